# New orders during a burst of challenges

## Problem

At 2,650 orders/s one account challenges all 50,000 pending claims at once, amid 21,000 invalid challenges a second, while two members of each committee of seven are paused.
The p99 of new orders had been 15 s on `b0d8e7dc`. It should stay under 2 s, with a goal of 1 s, and every challenge must still be answered in 30 s.

`fc599e95` already reached 1.9 s on `full` with 32 threads and IFMA, and 2.2 s in its worst two seconds. Every other run here has the same load on **half of that machine:** 16 threads, the profile `3x8x4`,
and development builds. Compilers ran on the other half, and the host stole at most 0.1%. A latency ends with the order's first receipt, and covers the 20 s from the burst on.

## What new orders wait behind

The CPU, and no single queue. The burst cost about 28 core-seconds, or 0.56 ms a claim, and all of it ran within 4 s on a machine with 4 idle cores.

| Work | core-seconds |
| --- | --- |
| 16 nodes execute and store 100,000 events | 8.6 |
| Proving the evidence, and verifying it at 16 nodes | 7.7 |
| Venue nodes and gateways read the events | 5.6 |
| Settlement nodes serve those reads | 2.6 |
| Admission of challenges and evidence | 2.3 |

All of that runs at a process's own priority, while trades are proved and verified on nicer threads, which fell from 2 cores to 0.1. Gateways' and venues' cores waited for a CPU two to five times as long as they ran.
The invalid challenges take a steady 0.5 cores, with or without a burst.

**The limit** is about 0.15 ms a claim, by an estimate: the measured curve arithmetic for one prover and 11 verifiers (50 µs), 2 µs of hashing for each of two events at 16 nodes, and 1 µs for each at 16 readers.
Even that is 7.5 core-seconds, so making the work cheaper cannot suffice. But over half of it is the evidence and its events, which have 30 s.

## Changes

**A defender spreads a burst** evenly up to 10% of the response window, or up to 33% at the full CPU pressure. From that time on it proves without a pause. Other nodes take over from 43%, and a client's gateway from 50%.
The schedule is open loop, so a ledger that is slower than it always has evidence queued: in the model of [the defence](defence.md), a ledger that needs 10.5 to 25.2 s finishes 0.4 s after that.
The slack is counted from the latest header, since a node that reads its events late would overestimate it. Faulty members that seem present are replaced later than before: under pressure the slowest answer is 11.3 s, against 5.1 s.

**Merkle paths are hashed together,** level by level in vector lanes, with each shared node once. Every reader had hashed about 14 nodes singly for each event, and each settlement node a decision's path twice.
Admission also looks up a submission's claims under one lock.

| Build | p99, ms | in the worst 2 s | refused | slowest answer, s |
| --- | --- | --- | --- | --- |
| `fc599e95` | 4,250 | 4,612 | 6,560 | 3.3 |
| with the spreading | 3,197 | 3,994 | 2,236 | 8.4 |
| and the Merkle paths | 2,264 | 2,697 | 471 | 7.3 |
| `fc599e95` again, on a busier host | 4,637 | 4,995 | 7,018 | 2.9 |
| the final pacing on a later commit, just before that run | 2,529 | 3,305 | 2,881 | 8.3 |
| that build again | 3,988 | 4,307 | 7,067 | 8.4 |
| `fc599e95`, next | 3,855 | 4,391 | 6,069 | 3.4 |
| that build a third time | 2,737 | 3,475 | 5,931 | 8.4 |
| `fc599e95` with AVX2, and 2% of the best quotes late | 7,046 | 7,559 | 12,516 | 4.3 |
| both changes, the same | 4,659 | 6,203 | 10,544 | 8.8 |

Each row is one run, and none lost collateral. With AVX2 the 16 threads were 88% busy before the burst. In those two runs 2,265 best quotes were given 0.7 to 1.3 s after their timeout, and none won.

**The gain needs idle CPU time, and one pair shows none.** In the final build's second and third runs every role took about 10% more CPU time a trade than in its first, and in the second only 3 cores were idle before the burst.
Orders were then late for longer: 75 and 70% were on time, against 86% in its first run and 76 to 80% for `fc599e95`. The final build was not run on `full`.

**The first pacing delayed a steady flow.** Its least rate was 1.2 times the mean arrivals, which come in whole batches. With every claim challenged at an age of 19.5 s (700/s on 8 threads), the p99 of an answer rose from 584 to 1,830 ms,
and the share on time fell from 99.4 to 92.7%. Now only a queue of over four steady jobs is a burst, and the same case gave 583 ms and 99.99%.

## Options that were not built

| Option | Why not |
| --- | --- |
| Evidence on the nicer threads | The store and the readers, which are most of the cost, handle a block's events in order. A saturated machine would also starve the defence. |
| One unanswered job for each node | It follows a remote bottleneck, but leaves a slow ledger idle for each round trip, and its rate grows with the number of venues. |
| Leaders spread the challenges | A challenge that is sent 9 s before its deadline must survive five lying leaders. Nearly half of a burst has less time, and the batches expire in 10 s. |
| Decision nodes read disputes lazily | About 1 of the 12 core-seconds of the first phase, for a later last resort. |
| 11 verifiers for evidence | About 1 core-second, in the phase that is now spread. It matters more with AVX2. |

## What stands in the way

**The challenges themselves.** They execute in about four blocks of up to 16,000, each of which takes 0.3 to 1.1 s from its proposal to its receipts. That phase costs about 12 core-seconds in 2.5 s with the first evidence: 5.6 for the store,
2.8 for the venues' 30 readers, of which 1.2 are first touches of heap pages, and 1.6 to serve them. Half of the machine therefore still misses 2 s and refuses orders. The store takes 5 to 7.5 µs for each event on each node.
