# A correction detached a coupon without recording it (open)

**Found by** an independent model tester of the corrected coupons, in 3 of 61 randomly corrected bonds. A first period of 14 December to 9 February was corrected on 2 February to 21 September to 2 February.

**Symptom.** `distributions` does not list the coupon, and `pay-coupon` refuses it for good. Buyers have paid accrued interest for it.

**Cause.** `list_detached_coupons` takes a period whose midpoint precedes the open period's start for a version of the previous coupon, even if there was none.

**No fix has been tried.** Recording it would change the records of stored histories, unless new updates carry a marker. Refusing the correction must spare one that only moves a coupon from before the listing.

**Cost.** None, since nothing changed.

**Test.** `record_a_first_coupon_that_a_correction_detaches_and_more_than_doubles` is expected to fail. With the issue date unchanged, its coupon is listed.
