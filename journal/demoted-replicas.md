# Why a demoted replica does not vote

A leader demotes a replica that was silent for 5 s, and marks the two voters. If one of those is lost before the third has caught up, the gateway stops although two replicas run.

Letting the remaining voter B and the demoted replica C elect a leader looks safe, since B has every commit. It contradicts what the marker is for: a replica may start with a marked voter A as its only peer.

1. C is destroyed. B restarts with an empty disk beside A. They must go on, which is the loss of a site followed by that of one disk.
2. A is cut off. B and C elect a leader, and acknowledge orders. Then C is cut off, and B restarts with an empty disk beside A.

A and B see the same in both runs, so in the second they go on without the acknowledged orders, after the loss of one disk. The marker cannot be revoked without A, and a marker
that expires would end the first case whenever A's peers are both away. One of the two cases must stop, and stopping the second loses nothing: it ends when A returns, or with `--start-alone` on B, which has every commit.

`elect_a_leader_with_a_demoted_replica_after_the_loss_of_a_voter` remains an expected failure.

## Only a silent replica is demoted

On [four sites](where-the-time-goes.md) a gateway stopped for good in that way, although its third replica ran all the time. That one was slow, and a promotion required it to have caught up.
The marker is needed only while a start cannot ask the third replica for its position. So a replica now counts as lost only if it answers no request at all, and the leader also sends it one that needs no disk.
It is promoted at its first response, within 0.5 s and three commits, however far behind it is. Two voters commit without it, and after the loss of one the other brings it up to date.

What remains is the loss of a voter while the third replica is unreachable, which is two faults at once. `elect_a_leader_with_a_replica_that_has_not_caught_up_since_its_demotion` shows the rest.

**Not built: a witness.** B could revoke the marker in a register at the settlement nodes before it votes with C, and each start beside one marked voter would read that register. That tells the two cases apart.
It needs a register client outside any session, a change of the voters that openraft does not allow without their quorum, and it makes such a start wait for the ledger.

## A stall of one of two voters

A session ended after 1 s without a quorum, so that callers turn to a successor. With two voters there can be none without the leader's vote, and a stall of either cost a whole takeover on top.
Such a session now lasts for 5 s, fenced. A leader also refuses every pre-vote: openraft grants one once the lease has expired, so the first replica to resume could depose a working leader.
`keep_the_session_through_a_pause_of_either_of_two_voters` shows both. In the 5 s before the demotion, a stall of 1 s still ends the session.
