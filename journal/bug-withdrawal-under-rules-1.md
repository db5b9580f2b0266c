# A withdrawal under rules 1 was never pending, and took no decision

**Found by** an independent model tester of the operator's tools, between an upgrade from release 0.1 and `adopt-rules`.

**Cause.** Rules 1 have no room for a remittance. The issuer therefore could not tell such a withdrawal from one of release 0.1, or record a decision.

**Fix.** Under rules 1 a gateway adds an output of zero to the issuer's payout, which no earlier gateway does, and that makes the withdrawal pending. The book recognizes
its decision by the nullifier, which derives from the withdrawal. A decision that pays the issuer itself is an approval.

**Rejected.** Treating every withdrawal as pending would offer those of release 0.1 for a second payout or a refund. Refusing withdrawals would stop them until the
operators adopt the rules. A record on the issuer's disk would not survive its loss.

**Cost.** One more output for such a withdrawal. A decision under rules 1 has no reference, and the member sees only a refund.

**Test.** `reject_a_withdrawal_that_was_signed_under_rules_1` failed before the fix. It decides before and after the adoption, and repeats each decision after a wipe.
