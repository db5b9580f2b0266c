# Consensus and recovery of the settlement committee

## Problem

Sixteen nodes must order about 10 blocks a second on a machine that they share with 227 other processes, continue
within 2 s when 5 fail, and never vote twice in a view, even after a disk is wiped or rolled back.

## Simplex without marshal

commonware's Simplex orders digests. Its `marshal` layer stores and backfills the blocks behind them.

| option | for | against |
| --- | --- | --- |
| Simplex with `marshal` and `Deferred` (read, not built) | block backfill is ready-made | it writes each block to a cache and to an archive; `Deferred` is alpha and votes before the application has verified; its floor, pruning and acknowledgements duplicate the store's certified height; none of it is a synchronous core |
| Simplex alone, with our own block store (built) | one append and one sync a block; the rules are unit-tested without sockets | about 250 lines of block tree and fetching (`chain.rs`) |

A voter syncs the block and its submissions *before* its notarize vote. A notarized block is therefore durable on 6
correct nodes, and Simplex's `certify` step is the default `true`. Old blocks are never backfilled: a node that lags
applies peers' certified blocks, and Simplex jumps to any finalization that it sees.

A consensus finalization covers a block's digest, not its result, so a second round of signatures certifies each
header. One batch verification checks 11 of them; single verification runs only after a failure.

## Timeouts

An idle leader waits 500 ms, so the leader timeout cannot be below that. The settings are leader 750 ms, certification
1,100 ms, skip 1,200 ms. Two leader timeouts exceed the skip timeout, so adjacent dead leaders cost two at most.

Measured with 16 processes on loopback, the optimized development profile, 200 bond top-ups a second sent to all
nodes, and a load average of 8 to 25 on 32 shared cores. The faulty nodes are adjacent leaders. The gap is the longest
time between two certified blocks at one client. Three runs each:

| fault | gap, s | until all 16 vote again, s |
| --- | --- | --- |
| 5 killed | 1.55, 0.91, 1.53 | 0.58, 0.69, 0.58 after the restart |
| 5 paused for 8 s | 1.55, 0.82, 1.57 | not measured; the gap on resuming was 0.11, 0.14, 0.14 |
| 5 killed, wiped and restarted at once (290 to 780 blocks of history) | 0.14, 0.15, 1.54 | 0.68, 0.49, 1.15 |
| 6 killed and restarted at once | 1.12, 1.11, 1.17 | 0.16, 0.33, 0.62 |
| 16 killed and restarted at once | 1.45, 1.41, 0.81 | 0.22, 0.22, 0.62 |

Every top-up was applied exactly once. Without faults the chain made 9.5 blocks a second, and the time from submission
to a served certificate was 102 ms at the median and 160 ms at the 99th percentile.

With real trades (the `small` profile, 300 orders a second for 40 s, load average above 100), 5 nodes were killed and
wiped and then 5 others were paused for 5 s. All 12,000 orders settled at the best quote. A wiped node applied 230
blocks and voted 2.8 s after its start. The independent checker flagged 47 claims as settled early: a client saw one
accepted only 4.64 s before its settlement, with a 5 s window. The window counts from the block's timestamp, so a delay
between proposal and receipt shortened the window that a client observed. `claim-windows.md` has the fix.

## Timeouts under overload

With fixed timeouts, a committee whose views took 1.2 to 3 s nullified every one: an independent run stalled for over 96 s
([fault runs](fault-runs.md)). Simplex takes its timeouts as constants, and asserts leader < certification < skip.

| option | why not |
| --- | --- |
| A long certification timeout | The skip timeout must be longer still, so each dead leader costs a leader timeout, and a leader that equivocates costs the whole long one. The leader timeout fails under overload too. |
| Timeouts in the application | It can refuse a proposal, but cannot nullify a view after its vote, or before a proposal. |
| Restart the engine with other constants | It takes the network's channels by value, and each restart replays the journal on a starved machine. |
| Double after each failed view, and reset on a finalization | Five faulty leaders could hide a claim for 34 s, and a slow committee would fail several views for each block. |
| **Give Simplex a slower clock** (built) | It needs a runtime context that forwards everything else, about 100 lines. |

The factor is the sixth longest of the 16 leaders' latest views over 600 ms, from 1 to 32. One rule gives exponential backoff
(a failed view lasts its timeout), growth before any view fails, and decay within 11 quick views. Five leaders cannot move it, so
the gap after five failures (0.97 to 1.65 s in six runs of `small` with five nodes paused or cut off) and the bounds on liars are unchanged. The price is that six views fail after a sudden slowdown. A voter's
tolerance for old timestamps grows by the same factor.

`continue_while_every_view_outlasts_the_initial_timeouts` delays each step of all 16 replicas by 400 ms. With the factor fixed at 1 it
fails at its 120 s timeout; with the clock the whole test takes about 50 s.

On real processes (`small`, 30 orders/s, the development profile, all 49 processes on 2 cores beside 250 busy loops for 60 s, one run each):

| | longest gaps, s | blocks in five 10 s periods of the load |
| --- | --- | --- |
| fixed timeouts | 15.0, 6.9, 6.4, 5.7, 5.4 | 4, 3, 3, 3, 1 |
| scaled | 12.1 (at the onset), 6.7, 6.5, 3.1, 3.0 | 1, 3, 6, 4, 2 |

So at this load the old build did not stop either, and the gain is within the noise. Overload by orders alone (1,200/s on 2 cores) gave
no gap over 2.6 s in the old build, since the gateway saturated first. The stall of 96 s was not reproduced on a few cores.
Not built: a view that outlasts its timeout by seconds proves slowness at once, which would shorten the first gap, but a partition
looks the same.

## Hold-back

A disk cannot show that it is old. The options:

1. *Always wait for a finalization above any view that the node could have reached.* Safe whatever the disk holds, but
   a restart of 6 nodes deadlocks, because no finalization can form.
2. *Compare the journal with the node's last vote as peers saw it.* It recovers from any restart, but misses a lost
   vote that none of the reporting peers recorded.
3. *A durable lease on views.* It needs no access to Simplex's journal, but hides a rollback within the lease.
4. *Run Simplex behind a closed gate.* It would journal votes while gated, which changes the evidence.

The node uses 1 whenever a quorum of its peers votes, and falls back to 2 only if consensus has halted (`hold_back.rs`
has the argument). Abstaining needs no special mode: Simplex is simply not started, the node follows certified blocks,
and it then starts Simplex with that finalization as its floor. Peers log each other's latest votes with every block,
so the evidence survives a restart of all 16.

The residual risk: consensus has halted, *and* the disk has lost votes, *and* no reporting peer has recorded any of
them. Such a node counts among the 5 faults.

## Snapshot or replay

A node with an empty disk can apply every certified block, or import a peer's checkpoint and verify it against a
certified `state_root` and `set_digest`. Applying blocks costs about 50 µs a trade, so a day of 400,000 trades takes
about 20 s of CPU and a year well over an hour. A snapshot's cost grows only with notes and nullifiers, but the node then
never holds the earlier receipts, and five such nodes would weaken the promise that an acknowledged receipt survives five
more crashes. Replay was therefore the default, until the node learned to backfill old blocks behind a snapshot
(`history.md`, `snapshot-start.md`).

## Wall time

A voter refuses a block whose wall time is more than 500 ms ahead of its own clock, or 1,350 ms behind it
([claim windows](claim-windows.md) says why that is no longer 500 ms too, and when it is more). It refuses at once instead of waiting
out the skew, so a skewed leader costs one block interval and no timeout. The tolerance plus the idle interval equals
the cap on a ledger time step, so one skewed leader's accepted block loses no ledger time. Pacing uses the monotonic
clock.

The first version let a block repeat its parent's wall time. The test with 5 skewed clocks showed slow leaders doing
exactly that, so a block must now be later than its parent. A slow leader can still hold ledger time back by up to
500 ms, which the next correct block recovers.

## CPU

All 16 nodes together used 0.43 cores when idle (2 blocks a second), and 3.2 cores at 200 top-ups a second. In a
profile under load, 55% of the samples were in the kernel, and 31% in two scheduler and wake-up functions. The cost is
the number of messages and thread wake-ups, not cryptography.

One runtime thread against two, alternating, at a load average of 36 to 89, with 200 top-ups a second:

| runtime threads | cores | median latency, ms |
| --- | --- | --- |
| 2 (chosen) | 3.01, 3.06, 2.72 | 153, 129, 161 |
| 1 | 2.68, 2.51, 2.54 | 172, 189, 193 |

One thread saves about 12% but adds latency, and it would also have to decrypt every submission. Not tried: every node
broadcasts each notarization and finalization, which is half of Simplex's messages.

A wrong guess: at 2,000 top-ups a second on starved cores the client saw almost no blocks, which looked like views
timing out. The nodes' logs showed about 5 certified blocks a second throughout. The likely cause is that the client's
reads queued behind its own submissions on its one connection to that node.
