# A correction detached a coupon without recording it

**Found by** an independent model tester of the corrected coupons, in 3 of 61 randomly corrected bonds. A first period of 14 December to 9 February was corrected on 2 February to 21 September to 2 February.

**Symptom.** `distributions` did not list the coupon, and `pay-coupon` refused it for good. Buyers had paid accrued interest for it.

**Cause.** `list_detached_coupons` takes a period whose midpoint precedes the open period's start for a version of the previous coupon, even if there was none.
It also records nothing at a correction if no period was open, as for a bond that was listed without coupons or has matured.

**Fix.** A correction is refused if it leaves a coupon detached without a record, unless that precedes the listing or the last detached coupon. A scheduled roll can follow the operators' check,
so nodes void the update too, if it has the new `RequireCouponRecords`. The error names the two corrections that do record the coupon. The records of a stored history are unchanged,
and a coupon that it already lacks blocks no later update.

**Rejected.** Recording the coupon. The same terms can mean that the open coupon became longer, or that the previous one moved by a day, which the issuer has paid outside the ledger. Only the operators know which.
Extending `RequireUnchangedCoupons` would have voided stored corrections on replay.

**Cost.** Such a correction takes two changes, and a matured bond cannot gain a period that has already ended. One more variant of `MarketChange`.

**Tests.** `record_each_coupon_once_or_refuse_a_random_correction` applies 16 random rolls and corrections for each of 2,000 seeds. It failed at seed 25 without the fix, and passed 100,000 seeds with it.
`void_a_correction_that_a_roll_has_left_without_a_record_and_keep_a_stored_one` also failed without it. `record_a_first_coupon_that_a_correction_detaches_and_more_than_doubles` pays the coupon after the two corrections.
