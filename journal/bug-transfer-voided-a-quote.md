# A transfer voided a firm quote

**Found by** an independent model tester, without a fault.

**Symptom.** A dealer quoted 99, and transferred the bonds before its rival had answered. The client bought at 100.

**Cause.** A quote reserves nothing, and a payment took notes without regard to open quotes.

**Fix.** A dealer's transfer or withdrawal waits while the rest of the holding would not cover its earlier open quotes together. Later quotes count its amount as paid, so a busy dealer cannot starve it.

Keeping only the largest quote covered would delay fewer payments. But a dealer could then void a second quote that the holding had covered beside the first.

**Cost.** Such a payment waits for up to T + 4 s, or until a funded quote has expired. The gateway scans the dealer's open quotes when one arrives, and at each block while one waits.

**Tests.** `keep_a_sent_quote_fundable_while_its_dealer_transfers_the_holding` and `apply_a_waiting_transfer_after_the_earlier_quotes_and_sign_no_later_one_against_it`.
