# Bonds in a withdrawal that was later rejected got no coupon

**Found by** the documented limits, and reproduced by an independent model tester: 1,500 instead of 9,000.

**Cause.** No wallet held those notes at the record time, so no gateway could claim them.

**Fix.** The issuer's book shows which withdrawals were pending then, so it pays their coupon itself, once for each withdrawal. The payment has its own kind of remittance,
because a gateway takes an ordinary coupon as the end of its claim. Only announcements of this release cover it: an issuer may have paid earlier ones outside the ledger.

**Cost.** The two parts are rounded separately.

**Test.** `pay_the_coupon_on_a_withdrawal_that_is_pending_at_the_record_time_and_then_rejected`.
