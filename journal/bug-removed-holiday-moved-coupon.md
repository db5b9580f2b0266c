# Removing a holiday paid a coupon to the buyer of an ex-dividend trade

**Found by** an independent model tester of custody and reports. The seller had paid negative accrued interest, and got nothing.

**Cause.** The bond became cum-dividend again, and a later roll recorded its coupon a second time.

**Fix.** The first record stands. A change that would price trades with a recorded coupon again is refused, since their buyers would pay for a coupon that they do not get.
A scheduled roll can fall between that check and the block, so nodes check it too. They do so only for an update with the new `RequireUnchangedCoupons`, which
`propose` adds: stored updates keep their effect.

**Cost.** Such a change must wait until the bond would be ex-dividend with it too.

**Test.** `refuse_to_alter_or_attach_a_coupon_in_its_ex_dividend_period`.
