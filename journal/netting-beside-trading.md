# Netting beside trading

## Problem

A day's obligations all become due at one roll. On a loaded host, with 90,000 netted orders and then 60,000 immediate ones, the median immediate order took 43 s, and gateways lost
their quorums. Every account submitted its largest batch at once, and settlement nodes verified those in the same rounds as trades.

A profile of 100,000 netted trades first showed something else: 16 threads were busy for minutes with [holders' scans](holding-scans.md) after the roll.

## Options

| Option | Result |
| --- | --- |
| Verify netting on threads of the lowest priority | Not built. A block that names a starved submission would wait for it, and priorities do not act across processes in separate groups. |
| Limit each gateway's rate by its own CPU pressure | Not built. The cost falls on settlement nodes, which are other machines. |
| A fixed limit on what a gateway has in progress | Not built. A value that protects a busy network leaves an idle one over 5 minutes behind. |
| **A worker for netting at each settlement node, paced by its CPU pressure, and a window at each gateway that follows the resulting rate** | Chosen |

A netting round has at most 256 KiB, and under full pressure the next one starts 640 ms later for each MiB. What a block names is verified at once, by the general workers.
A gateway's window has 64 to 3,072 lines and positions. It doubles while batches take under 1.5 s, and otherwise halves. The two parts were measured only together.

## The day of 400,000 trades

`vireo workload generate --seconds 320 --netted-fraction 1 --netted-seconds 160` books 400,023 trades, rolls the date, and goes on with 2,500 immediate orders a second for 160 s.
Each account holds its net need plus 5% of the rest. These are single runs of `full` on one otherwise idle machine of 32 threads with AVX2 only, without LTO, and with under 1% steal.

| | Before, `bf3a0740` | After, `839448b6` |
| --- | --- | --- |
| Obligations settled | all | all |
| From due to settled, p50 and maximum | 73 and 193 s | 158 and 233 s |
| Immediate orders refused, of 400,000 | 179,555 | 70,038 |
| A claim beyond its window, p50 and p99 | 1.5 and 13.8 s | 1.2 and 3.5 s |
| All 800,000 orders on time | 56.9% | 61.3% |

**The day settles within 5 minutes, but immediate orders are not on time beside it on that machine.** Without netting, 2,500 orders/s already take about 21 of its 32 threads.

A third run, of `e0b4a261` with frame pointers, had 100 s of immediate orders and 4% steal. It refused 10% of all orders, some of them netted, and 164 of 395,619 obligations stayed open.
The funding assumes that every order is booked, which may be their cause.

## Wrong guesses

- We expected the busiest dealer's core to be the limit, since each round plans over its whole book. In the third run's profile that thread was 13% busy, and no thread over 17%.
  The machine was: CPU pressure was 59% and I/O pressure 41%, with settlement nodes' verification at 4.5 cores and their stores at 2.9.
- Immediate orders share funds with escrows. About 700 of 400,000 ended as `unfunded`, since the generator funds the two kinds together.
