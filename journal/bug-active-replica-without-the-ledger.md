# An active replica without the ledger never yielded

**Found by** an independent model tester of the replicas. The active replica lost its links to every node but its two peers. It stayed active, and 40 of 40 orders took a rival's worse price.

**Cause.** A session ended only without a Raft quorum.

**Fix.** Once at most five settlement nodes grant its lease, the leader asks a current voter to probe them on new connections. It passes the session if that peer reaches 11, its own probe then reaches at most five,
and the peer reaches 11 again. A timeout on the lease or on blocks alone was rejected: every halt would pass the session around, and a successor takes no order until the halt ends.
One probe by the peer alone was rejected too, since at the end of a halt it can precede the leader's reconnection.

**Cost.** Two appended messages between replicas. The takeover follows the lease's 6 s and a probe of 2 s. A leader that has lost only a venue has [a later fix](bug-active-replica-without-a-venue.md).
One that cannot dial the settlement nodes but is dialed by them keeps the session, which a first version of the test showed: it has the lease, and stays `starting`.

**Test.** `pass_the_session_only_to_a_replica_that_reaches_the_settlement_nodes`.
