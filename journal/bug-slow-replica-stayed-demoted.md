# A slow replica stayed demoted, and its gateway stopped

**Found by** a run on [four sites](where-the-time-goes.md). A replica on a starved machine was demoted 16 s before the leader's site was cut off. It and the remaining voter then ran as standbys for 300 s, and no order that named their dealer traded.

**Cause.** A replica was demoted when Raft's requests had no answer for 5 s, which a stalled disk also causes. It was promoted only once it had caught up, which a slow one may never do under load.

**Fix.** Only a replica that answers nothing is demoted, and any response promotes it. [The design](demoted-replicas.md) says why one that is unreachable at the moment of the loss still cannot vote.

**Cost.** After a promotion, a start needs both peers again, so a replica that keeps coming and going can delay a peer's restart until its next response.

**Test.** `elect_a_leader_with_a_replica_that_has_not_caught_up_since_its_demotion`
