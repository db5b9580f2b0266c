# One slow coordinator cost the best quote

**Found by** an independent model tester. With 0.8 s of delay between a coordinator and its peers, 10 of 10 orders took the worse quote.

**Cause.** After 1 s without a certificate, another award took the dealer's only note. Each repeat lost the note again, and two refusals left the dealer out.
If backups repeated the award instead, the dealer did not answer, and was waived.

**Fix.** An order that has lost its notes gets a note of exactly its amount, so other awards use the rest. A funding whose notes are spent is sent again, and the ledger's refusal starts the repeat.

**Rejected.** Keeping the notes until the funding cannot trade: one lying coordinator could then lock a holding for 7 s at a time.

**Cost.** One split and one refused instruction for such an order.

**Tests.** `keep_the_best_quote_of_a_dealer_whose_note_other_orders_take_from_a_slow_coordinator` and `keep_the_best_quote_of_a_dealer_whose_note_another_order_takes_from_an_isolated_coordinator`.
The first had switched the client's venue list for its competing orders, which dropped its own orders from the slow venue. Another member now sends those.
