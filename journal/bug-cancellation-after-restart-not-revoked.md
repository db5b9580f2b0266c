# An order that was cancelled just after a restart was not revoked

**Found by.** An independent model tester that reviewed the fixes of the front ends.

**Symptom.** An order was at a venue when its gateway restarted. The client cancelled it at once, the dealer quoted 0.5
s after the answer, and 7 of 8 such orders settled.

**Cause.** Only an attempt of the running process was revoked, although the log has the notes of the earlier one.

**Fix.** A restored order that holds those notes revokes them when it is stopped. One that was cancelled before the
gateway caught up does so once the wallets are complete.

**Cost.** The gateway no longer has that attempt's digest, so it cannot warn the coordinator, and a match on the revoked
notes counts against the client.

**Test.** `revoke_the_attempt_of_an_order_that_is_cancelled_just_after_a_restart` in
`crates/member/gateway/tests/gateway`.
