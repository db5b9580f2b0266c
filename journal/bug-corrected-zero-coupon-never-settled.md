# A netted trade in a corrected zero-coupon bond did not settle

**Found by** an independent model tester, in the fix that [passes a coupon on](bug-netted-coupon-kept-by-seller.md). After a correction from no coupon to 6%, the trade showed `coupon_changed` until the bond's last coupon.

**Cause.** "No attached coupon" meant that the last one was detached. Terms without a schedule have none either.

**Fix.** If the priced terms have no schedule, the current terms name the buyer's first coupon.

**Test.** `settle_a_trade_in_a_bond_that_was_listed_without_its_coupons`.
