# A corrected rate changed a coupon that was partly paid

**Found by** an independent model tester of custody and reports. Two equal holdings got 20,000.00 and 30,000.00.

**Cause.** The issuer priced each claim with the current terms.

**Fix.** It uses the terms at the record time. If a stored ledger already has a payment of that coupon under corrected terms, the other holders get the same rate.

**Cost.** A wrong rate cannot be corrected for a coupon whose holders are recorded.

**Test.** `keep_the_holders_and_the_rate_of_a_recorded_coupon_after_a_correction`.
