# A paced window of attempts in flight

**This design is not used.** Commit `d81a36cf` has it with its tests, and the release admits orders by [credits](admission.md). It refused far fewer orders in a stall, but on [four sites](where-the-time-goes.md) it settled no more
of 15,000 orders a second. After a power loss it accepted the outage's orders, so the backlog lasted 8 s longer, and in one of two runs 419 accepted orders expired. Two tests had also needed looser bounds.

## Problem

Under [credits](admission.md), the settled rate of an overload oscillated, a stall of 2 s refused orders below the capacity, and a machine that lost half of its CPU time could collapse.

All runs are of `4x8x4` on 8 virtual CPUs, in development builds, with a window of 3 s and refused orders dropped. **The host was shared with compilers, and its speed varied by about 25%, so none is a timing result.**
The capacity was about 2,400/s. That is the limit for these runs: 8 CPUs at 3.3 ms a trade.

| Case | Load |
| --- | --- |
| Overload | 1,500/s for 4 s, then 7,500/s for 22 s |
| Starvation | 1,500/s. From second 4, a real-time process takes 50 or 60% of each CPU, in slices of about 30 ms. |
| Stall | 1,200/s, with all instruction nodes paused for 2.5 s |

## Causes

Each client gateway logged its orders by phase four times a second.

| Observation with credits | Cause |
| --- | --- |
| All orders moved as one group, with a period of 2 to 3 s. Open auctions swung between 1 and 3,895 while matches swung between 2,983 and 36. | An auction held its credit for a quarter of a period, and took 0.5 to 0.9 s. Credits reacted to matches alone, with that delay, and were all spent at once. |
| At the onset, 17,000 orders were queued and waited up to 21 s. | The auctions took the CPU time, so trades paused. That counted as a stall, in which nothing is refused. |
| The stall refused 881 orders, all after its end. | The queue's limit followed the recent outcomes, which the stall had lowered. |
| In the model, a ledger that slows to 1.5 s in an overload delivers 25% of its capacity. | Credits never covered more than a period, so the rate fell in every round. |

**Starvation has two collapses, on either side of the right load.** With 60% taken:

| Attempts in flight | Settled a second | What limits |
| --- | --- | --- |
| About 700 | 380 | Blocks, batches and rounds have fixed costs, so an attempt took 1.8 s however few there were. A smaller window only raises the CPU time of a trade. Nothing was repeated. |
| About 1,500 | 620 to 720, on a faster host | |
| Over 2,000, with a target of 2.2 s | 280 | Batches waited 1.9 s at the provers, whose terms ended 158 times, counted at each member. The ledger refused 3,798 expired instructions and 534 duplicates, for 18,212 trades. Backups took 2,102 orders. |

So the work that feeds on itself is attempts that expire after they have been certified and proved, and then start again. Escalation and probes follow from the same delay. A bound on the time in flight removes all three.

## Design

Nothing limits orders until a stage is full, as before. From then on:

- **A window bounds the open auctions and the matches together.** It starts from the last period's outcomes. Each outcome moves it by the ratio of a target to that attempt's latency, as in FAST TCP.
  The target is one period, plus 250 ms at full CPU pressure. An auction counts for at most 1.25 periods, after which its [dealer's window](dealer-windows.md) bounds it.
- **Starts are paced** at 1.1 times the window divided by the mean latency.
- **The target rises if a window that is a quarter smaller leaves the latency as it was,** since that latency is then no queue. It falls again if a larger window only adds latency.
- **A full queue refuses only while it would not shrink.** For five periods after an outage or a drop in the outcomes, that means orders above 1.25 times the earlier rate. Later it means orders above 0.9 times the outcomes.
- **A restart takes its rate from the attempts that it restores.** Trades that the catch-up replays are no outcomes.
- **Late auctions start the metering too,** if 1.5 periods of the highest rate are in flight and matches are queued. That is about 0.6 s earlier.
- **Every second start goes to the oldest order.** With turns alone, a busy member's accepted orders waited up to 22 s behind the new orders of 150 others.

That replaces the credits of each venue, their three moving sums, the second credit for a prompt trade, the falling share of a period, and the two periods without refusals.

## Results

Each cell lists adjacent runs of `fc599e95` and of this change. The new builds also contain other work on pacing, so the gain was not measured alone. Rates count from 3 s after the step.

| Case | Figure | Credits | Window |
| --- | --- | --- | --- |
| Overload | Settled a second | 2,377, 2,431, 1,704 | 2,758, 2,568, 1,839 |
| | The worst second, as a share of that | 13, 42, 15% | 45, 44, 44% |
| | The longest wait for a first receipt, s | 7.7, 9.3, 10.8 | 5.9, 6.2, 7.6 |
| Stall | Refused | 881 | 1, 78 |
| A site of four is cut off at 720/s | Refused | 52 | 0 |
| Starvation at 50% | Settled a second | 581, 469 | 649, 458 |
| | The worst second | 18, 6% | 64, 27%. A third run had 16%. |
| | The longest wait, s | 5.8, 7.1 | 8.7, 18.1 |
| `sellout` at 2,800/s | Settled a second; the worst second | 1,653; 39% | 1,919; 64% |
| | CPU a trade, ms; the longest wait, s | 5.3; 12.5 | 4.4; 6.0 |
| `sellout` at 1,300/s | On time | 99.99% | 99.98% |

No accepted order of the overload, the stall or the starvation failed or took a worse quote. The stall's 78 refusals came on a slower host, whose backlog outlasted the five periods.

## What was tried

| Variant | Overload | Starvation at 60% |
| --- | --- | --- |
| Credits | 1,970 and 2,296/s. The worst second had 30 and 47% of that. | 522 and 533/s, with seconds at 1 to 2% |
| A window, paced at 1.25 times by a short average; the target follows any latency above it | 2,222/s, and as uneven. The onset's queue raised the target to 2.4 s, and orders were repeated. | 621/s, worst second 43% |
| The same with a fixed target of 1.5 s | 2,234/s, as uneven | 720/s, 39% |
| Paced at 1.1 times by the mean of a round, target 1 s, on a slower host | 1,896/s, and mostly within 15% of that from 9 s after the onset | 413/s, 45% |
| Paced at 1.0 times | 1,951/s, no steadier | 397/s |
| Target 1.5 s | 2,085/s, less steady | 339/s, with expired attempts |
| Target 2 and 2.2 s | 2,038/s | 284/s |

- **Wrong at first: a window alone ends the oscillation.** It keeps whatever group has formed, since a batch's outcomes start the next batch. Only the pacing dissolves it.
- **Wrong at first: the window starts from the peak rate.** After a loss of CPU time that was five times too large, for several rounds of 4 s.
- **The shorter target of a long overload is gone.** It was 650 ms, and a saturated machine needs about 1 s. In the model, the longest attempt of an overload now takes 1.1 s, not 0.8 s.

## What stands in the way

- **The first 3 s of a step to three times the capacity settle at 15 to 50% of it on one machine.** The orders of the first second all start, and their auctions take the ledger's CPU time. An earlier limit would also
  delay a step to a rate that the machine can hold, which looks the same for that second.
- **Single seconds still fall to about half of the mean.** Starts are even, but on saturated CPUs the matches wait and then settle in groups of 1,000 to 2,000.
- **A loss of capacity looks like a stall for five periods,** so the orders of those seconds wait longer than under credits: up to 19 s against 7 s where the capacity fell to under a third of the load. A smaller capacity still could let them expire.
- **Backups repeat overdue matches at a fixed rate,** four orders for each poll and venue. On four sites at 15,000/s that was 2,000 a second, in small batches. Only a gateway whose own machine is saturated waits longer before a poll.
  Doing so whenever it refuses orders was not built, since one machine cannot show the gain.
- **The window counts orders, and applies only once a stage is full,** so it does not stop [one member's burst of large packages](bug-burst-of-packages-took-all-credits.md).

**Tests.** In `orders/admission/tests.rs`: `hold_the_rate_of_each_second_at_three_times_the_capacity`, `keep_the_throughput_of_a_ledger_that_becomes_slower_than_a_period`,
`refuse_no_order_for_a_stall_of_a_ledger_that_keeps_producing_blocks` and `refuse_no_order_behind_the_backlog_of_a_restart`. Also `give_an_old_backlog_half_of_the_starts_beside_the_new_orders_of_many_members`. All five fail with credits.
