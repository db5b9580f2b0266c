# Two processes could run as one replica

**Symptom.** A second process with a running replica's `replica_index` and an empty directory joined the group, and both could become active.

**Cause.** A replica's transport key follows from its index. A peer took each new connection as that replica's, so each of the two processes could form a quorum with another peer.

**Fix,** in `group/duplicates.rs`:

1. Before it listens, a process dials its own address. If a process with its key answers, the start is refused. This keeps the running replica.
2. That check misses a process that is paused, cut off or at another address. So each packet names the latest process of every replica, and a peer ignores
   the earlier ones. A recovery counts only the answers of peers that have seen its id, so to the group the earlier process has crashed. It exits when it next reaches a peer.

An id starts with the time of the start. A process whose recovery meets a higher id, as after a step of the clock, starts over above it. No test covers that case.

**Rejected: letting the peers refuse the later process.** They cannot tell a paused predecessor from a dead one, so every restart would wait for a timeout.

**Limit.** The ids are in memory. The only voter of a start alone needs no peer, and so is not fenced.

**Tests.** `refuse_a_second_process_with_the_index_of_a_running_replica` and `stop_a_replica_whose_replacement_runs_at_another_address`.
