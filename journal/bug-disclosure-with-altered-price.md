# A disclosure verified with an altered price

**Found by** an independent model tester of the offline verifiers. After a bond's coupon was corrected from 3% to 6%, a trade at 100 verified at 98.75.

**Cause.** A receipt commits to quantity and cash. The price follows from the accrued interest, and the verifier accepted that of any version of the terms.

**Fix.** Superseded terms keep the ledger time of their replacement, and the verifier takes those in force at the trade's block. Under ledger rules 1 an attempt outlives an update,
so both versions count for the quote timeout plus 10 s.

**Still open:** without the auction, a price can be altered within the rounding of its cash, which is under one minor unit of the whole trade. Closing that needs the price's
commitment in the event, and so new ledger rules; this was not attempted. `refuse_a_price_that_is_altered_within_the_rounding_of_its_cash` is expected to fail.

**Cost.** None.

**Test.** `accept_only_the_price_under_the_terms_at_the_time_of_the_trade`.
