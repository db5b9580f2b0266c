# The upgrade made the rest of a half-paid coupon unpayable

**Found by** an independent model tester of the operator's tools, after a holiday that `47127f6` had accepted on a bond's last day with its coupon.

**Cause.** That release took the roll as the record time, and this one takes the holiday's change. The issuer keeps the time of a coupon's first payment, but gateways
attested only the new one, so it dropped every claim.

**Fix.** If the market's history has such an update of an earlier release, a gateway also claims at each time that the release could have taken. The issuer still pays one claim for each holder.

**Rejected.** Paying the other holders at the new time would pay twice for bonds that moved between the two.

**Cost.** For those coupons the issuer learns a holding at two times. A gateway that has a checkpoint after them needs a start from an empty disk.

**Test.** `pay_the_rest_of_a_coupon_at_the_record_time_of_its_stored_payment`.
