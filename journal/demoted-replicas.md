# Why a demoted replica does not vote

A leader demotes a replica that was silent for 5 s, and marks the two voters. If one of those is lost before the third has caught up, the gateway stops although two replicas run.

Letting the remaining voter B and the demoted replica C elect a leader looks safe, since B has every commit. It contradicts what the marker is for: a replica may start with a marked voter A as its only peer.

1. C is destroyed. B restarts with an empty disk beside A. They must go on, which is the loss of a site followed by that of one disk.
2. A is cut off. B and C elect a leader, and acknowledge orders. Then C is cut off, and B restarts with an empty disk beside A.

A and B see the same in both runs, so in the second they go on without the acknowledged orders, after the loss of one disk. The marker cannot be revoked without A, and a marker
that expires would end the first case whenever A's peers are both away. One of the two cases must stop, and stopping the second loses nothing: it ends when A returns, or with `--start-alone` on B, which has every commit.

`elect_a_leader_with_a_demoted_replica_after_the_loss_of_a_voter` remains an expected failure.
