# A rejected withdrawal got no coupon if the bond and its currency had different issuers

**Found by** a model review of the documented limits, and reproduced in a test.

**Cause.** No note held the bonds at the record time, and the cash agent can open neither the custodian's withdrawal nor its refund.

**Fix.** The custodian's book yields the claims, as it does for its own currencies. While one is open it polls the cash agent's announcements, and then repeats the
claim until the cash agent reports it as paid. The payment's nullifier derives from the withdrawal, so neither node stores anything.

**Cost.** The cash agent takes the face on the word of the bond's issuer, which controls that bond's supply anyway. There is no traffic without an open claim.

**Test.** `pay_the_coupon_on_a_withdrawal_that_another_issuer_rejects` failed before the fix.
