# A starting gateway traded outside the published collar

**Found by** an independent model tester of the operator's tools.

**Symptom.** A gateway started from a backup 2.5 s before the decision nodes. With every node ready, a buy without a limit settled at 1.10011, although the published collar ended at 1.0605.

**Cause.** A node asked for the latest publication once at its start, and then every 10 s. That request has no answer if nothing is newer, so nothing could wait for it.

**Fix.** A gateway asks all decision nodes for the time of their publication every 500 ms, and fetches a later one. It starts no attempt until five nodes of one venue have reported
none later than its own. If five of that venue have stored a publication, one of the two quorums' common nodes is correct. The check is repeated when the publisher changes.

**Rejected.** Delaying readiness would stop payments, reads and challenges during an outage of the venues. Asking every node for the publication itself could transfer 84 MB.

**Cost.** One round trip before a process's first attempt. Until then, `/v1/instruments` and the validation of a new order still use the earlier prices.

**Remains.** A publication is confirmed by any five decision nodes, so a whole venue can lack it, and answer first. Requiring every venue would let one venue's outage stop restarted gateways.
A running gateway that misses a publication still finds it only at its next poll.

**Test.** `sign_no_outdated_collar_after_a_start_that_missed_the_publication`.
