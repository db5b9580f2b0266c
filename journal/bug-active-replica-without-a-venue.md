# An active replica without a venue never yielded

**Found by** an independent model tester of the replicas, whose cut also removed the settlement nodes. The [first fix](bug-active-replica-without-the-ledger.md) looked only at those.

**Symptom.** A replica that had lost only its links to a venue stayed active beside two healthy standbys. Its clients' orders failed there, and its dealers lost every auction.

**Fix.** The rule for the settlement nodes now holds for each committee. The leader passes the session if it is connected to at most two of a venue's decision nodes, a voter reaches five of them
before and after the leader's own probe has failed, and that voter reaches every committee that the leader does. Each handover so gains a committee, and an outage of the venue causes none.
A connection that drops packets closes only once data is unacknowledged, and an idle dealer sends none. So each renewal of the lease also sends a status request to each decision node.

**Cost.** Seven small requests for each venue every 2 s from a gateway with replicas. During a venue's outage, each standby dials its seven nodes every 5 s.

**Test.** `pass_the_session_to_a_replica_that_reaches_the_venue`.
