# A revocation that failed was not repeated

**Found by** model reviews of the code. Simulations reproduced both cases.

**Symptom.** A cancelled order traded at a resumed venue, if its notes came from a split that the ledger executed after the revocation. Under rules 1, one also traded
after a halt in which no settlement node had been reachable for 20 s.

**Cause.** The gateway submitted the revocation once, and ignored its outcome. The ledger refused it while its notes did not exist, and the ledger client drops a submission after 20 s.
After a restart the wallet lacked those notes, so no revocation was made at all. A split that never executes is harmless, since the attempt spends the same notes.

**Fix.** A revocation is made again when its notes reach the ledger, and when its submission times out.

**Cost.** None without a fault.

**Tests.** `revoke_an_attempt_whose_split_executes_after_its_cancellation` and `repeat_a_revocation_that_no_settlement_node_received_during_a_long_halt`.
