# When blocks and verification rounds start

## Problem

At 100 orders/s a proven trade waited 64 ms for its verification round and 54 ms for its block, and a claim waited another 230 ms for the blocks that start and end its
window. Those were timers: a light load level spaced blocks 200 ms apart, and otherwise each stage took four times its own recent duration as its interval.
That estimate also spent spare CPU on blocks, and said nothing of the other processes on the machine.

## Decision

A block starts when a submission becomes proposable, or when it would start or end a window, unless its parent is less than an interval old. The interval is 20 ms without
CPU pressure and 100 ms at the full pressure. `pacing.rs` has the rules.

A submission needs the eleventh verifier, so twelve nodes with unrelated phases would make it wait 11/13 of a round's interval on average, against a half for one common phase.
Each node therefore runs one round, half an interval after a block arrives. A first version ran a second one half an interval later, which finished too late for the next block.
Nodes with spare CPU time have since [stopped waiting for blocks](settlement-latency.md).

Every figure below is one run of `full` on 32 virtual cores of an Emerald Rapids Xeon, without link-time optimization between crates. Changes to other roles landed between the runs, so
only the figures of the settlement nodes' own threads belong to these changes.

| at 100 orders/s, with a 3 s window | before (another machine) | first version, with two venues in use |
| --- | --- | --- |
| p50, proven and as a claim net of its window | 216 and 466 ms | 79 and 109 ms |
| blocks a second | 5 | 43 |
| from a block's timestamp to its synced certificate | | 6.2 ms |
| cores of the settlement nodes | | 3.3 |

**The price is blocks.** With its round, one costs the 16 nodes about 75 ms of CPU at that rate, of which Simplex's threads take 28. It also costs each node about 1 KB for ever, which is
150 MB an hour at 43 blocks a second. A lone claim takes three blocks.

## Under a heavy load

At 7,000 orders/s the machine was a fifth idle, and the disk was the limit; see [the log](log.md#recycling-segments). A block passed nine syncs in series.

| run | window | longest interval | pressure | mean sync | timestamp to certificate | settlement threads, µs a trade |
| --- | --- | --- | --- | --- | --- | --- |
| first version | 3 s | 120 ms | 100% | 18.8 ms | 219 ms | 1,291 |
| recycled segments, the twelfth verifier as a spare; other tests ran | 20 s | 120 ms | 100% | 12.7 ms | 173 ms | 1,229 |
| one round a block, and a voter syncs a block beside its leader; other tests ran, and the pressure had a new scale | 3 s | 100 ms | 55% | 4.9 ms | 68 ms | 1,158 |

In the second run verification took 487 µs a trade, against 549 in the first. Reads of records no longer loaded an old block to compare a reader's header with it, which had taken 19 µs.

**An overload made almost every node verify.** A standby node waited 300 ms from a submission's arrival, counted a peer as responsive for 400 ms, and replaced each of the five slowest. All three
trigger when the verifiers are slow because the CPU is short. The times now count from the sixth announcement, and the replacement of a slow verifier waits under pressure.
On `small` with AVX2, at 3,500 orders/s on ten cores that other work shared, all nodes together spent 13.8 times one verifier's CPU time before, and 11.7 times after. Those runs say nothing about the rate.

## What remains

In µs a trade for all 16 nodes, from the second run. The roofline, from warm benchmarks on a faster core, is 545.

| part | µs | of which |
| --- | --- | --- |
| verification | 510 | About 205 in multiscalar multiplications, 145 in decoding and encoding points, and 45 in single additions of points |
| the store | 400 | 95 for the set hash, 80 to execute, 55 to encode, 36 for the maps, 35 for the record tree |
| the replica's thread and ingress | 200 | About 50 to parse submissions; the rest is mostly sockets |
| checkpoints | 70 to 110 | |
| Simplex, logs and reads | 120 | |

| not built | why |
| --- | --- |
| A pipeline in the store | Its thread was 18% busy at 7,000 trades/s. |
| Hashing only a block's net change of the set | A note is rarely spent in the block that creates it, and a claim never ends in its own. A net change over several blocks would change the headers. |
| Decoding into flat arrays; additions of points in vector lanes | Each would save about 30 µs, or 1% of a trade, and change the protocol's types. |
| Executing before the journal has synced a finalization | A [recovery](committee-recovery.md) relies on a survivor that has executed a block to hold its finalization. |
| Standby nodes that do not log a submission | They could not vote, so every block would wait for the slowest of 11. |

## Idle blocks

[Their storage](idle-blocks.md) has its own entry.

## Dropped tests

Three tests stated the old intervals: `pace_proposals_by_load`, `space_rounds_by_their_size_and_duration`, and `defer_the_round_and_the_block_under_a_light_load_except_for_a_dispute`.
Their successors state the new ones. The last one's outcome for a dispute is now `verify_a_challenge_at_once_and_propose_it_after_one_interval`.
