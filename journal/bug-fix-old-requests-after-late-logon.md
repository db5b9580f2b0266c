# A FIX dealer could get requests that had closed long ago

**Found by.** An independent model tester of the connectors, from the code.

**Symptom.** If the last session ended within 5 s of a start, the next Logon got every request since then, each with a
new ExpireTime.

**Cause.** The acceptor keeps its event cursor during those 5 s, and learned of their end only with that Logon.

**Fix.** It drops the cursor when it learns that the period has ended without a session.

**Cost.** None.

**Test.** `forward_no_old_request_to_a_dealer_that_left_in_the_reconnection_period` in `crates/member/fix/tests/fix`.
