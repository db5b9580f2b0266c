# A withdrawal under rules 1 is never pending, and takes no decision

**Found by** an independent model tester of the operator's tools, between an upgrade from release 0.1 and `adopt-rules`. It is open.

**Cause.** Rules 1 have no room for a remittance. The issuer therefore cannot tell such a withdrawal from one of release 0.1, and could not record a decision either.

**Why it stays.** Treating it as pending would offer every withdrawal of release 0.1 for a second payout or a refund, although they were paid without a decision.
Refusing it would stop all withdrawals until the operators adopt the rules. `movements` lists it, and the issuer pays it out as under release 0.1.

**Test.** `reject_a_withdrawal_that_was_signed_under_rules_1` is expected to fail.
