# The seconds after a site's loss

## Problem

At 5,000 orders a second on four sites 30 ms apart, the latency was as before only 4.5 s after one site was cut off. The aim is 3 s, and the goal 1 s.
A build that logged each step gave this timeline. The first column is from 40 virtual machines that lost 14% of their time to steal.
The second is from profile `2x2x2` at 900 orders a second on 8 CPUs of a busy machine, whose busiest dealer gateway has 45% of the real one's load.

| Step, ms | Four sites | One machine | Limit |
| --- | --- | --- | --- |
| Gateways move to the next coordinator | | 230 to 300 | 100 and two round trips |
| The provers vote for their next leader | 400 to 700 | 450 to 620 | |
| **The gateways' elections** | 750 to 900 | 610 to 690 | 500 and three round trips |
| The busiest dealer's successor reads its log | 180 | 40 to 90 | |
| **It decodes the log, and rebuilds its state** | **600** | 230 to 270 | |
| It dials, and gets the lease | 180, and up to 520 on a crowded machine | 150 to 170 | four round trips |
| **It applies the cached events,** beside the registers' five round trips | **460** | 110 to 120 | |
| It applies the ledger's later events, and expires quotes | 150 | 120 to 140 | |
| **The backlog drains,** at 8,000 trades a second | **3,000** | 500 | |

The venues' changes end before the gateways' elections do, so they were left alone. The backlog takes 1.3 times as long as the outage, so 100 ms of a takeover are 230 ms of late orders.

## Changes

| Cause | Change |
| --- | --- |
| The dial followed the rebuild | They overlap. Messages wait for the core, and the front ends start with it. |
| A successor sent its first orders to a coordinator that was lost with the site, which cost them 200 to 250 ms | It polls the venues while it catches up. |
| A client's successor had seen no completion, so the overdue report of an inherited auction gave that dealer a window of 64. New orders waited up to 0.7 s for a dealer that was back. | Such a report counts only T after the successor has sent the attempt. Without any completion, the open auctions stand for the rate. |
| A dealer's requests followed 10,000 repeated events, or 0.5 s | The repeats wait in a backlog, from which each poll takes 1 MiB. Requests pass it. |

A reader that asks for a stream head gets the whole backlog first, since its cursor must follow those events. So REST and FIX dealers gain nothing from the last change.
Inserting requests into each reader's own sequence was rejected on paper: retention and the dealers' timers rely on that sequence being in the order of the events.

## Why the election is no shorter

A follower cannot tell a lost leader from one that has stalled. A false takeover costs 0.5 to 1.6 s, so a shorter timeout than the present 0.5 to 0.6 s would lose more on a busy machine than it gains in a site's loss.

## Page faults

A profile of the successor showed that **70% of the rebuild was the kernel clearing huge pages.** A fresh one cost 2.7 ms a MiB on that virtual machine, whose host must back it first. I had expected decoding and hash tables.
A standby now touches six times its log's size, less one segment, whenever that has grown by a quarter. The allocator never returns memory, so the takeover finds it.
A quiet gateway's standby touches little or nothing. Touching it only at an election was rejected: a stall of a shared machine would start that in every standby at once.

The four-site log also showed a window that did not reopen: a few auctions of the busiest dealer completed after their venue's failover, so it did not count as stalled.
It now does if the last T/2 has under an eighth of the period's completions. That was measured only together with the prefault.

## Results

Each cell is three alternating runs of development builds at 900 orders a second, on 8 CPUs of a machine with a load average over 100. **They are no clean timing results.** Every order settled at the best quote, and none was refused.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| The four in the table above, on `2x3x3` | A client gateway's session to active, ms | 398, 432, 385 | 347, 330, 319 |
| | The busiest dealer's | 594, 503, 532 | 455, 540, 437 |
| | Late orders of about 1,800 that were due 0.5 to 2.5 s after the cut | 1,016, 697, 725 | 1,523, 778, 465 |
| The prefault and the stall rule, on `2x2x2` | The busiest dealer's session to active, ms | 536, 613, 518 | 481, 415, 360 |
| | Late orders, likewise | 626, 591, 446 | 490, 332, 415 |
| | The largest gateway's peak, MiB | 263, 270, 240 | 306, 292, 292 |

Only the overlapping dial shortens the start in the first rows. The run with 1,523 also had late orders before the cut, so the first changes show no gain in that count. The poll, the windows and the backlog
have only their deterministic tests: this load repeats far fewer events, and needs smaller windows. In the last six runs, at least 98.7% of the orders that were due from 1.5 s after the cut on were on time, as before it.

One run on four sites had all these changes, at 5,000 orders a second with a development build. **Its host stole 3.6%, against 10% in the first run, and it had other speed work too,** so the gain is not theirs alone.

| | Before | After |
| --- | --- | --- |
| Successors are active, s after the cut | 1.4 to 2.8 | 1.3 to 1.8 |
| The busiest dealer's session to active, s | 1.6 | 0.9 |
| Late orders of 5,000, in the second of the cut and the next four | 3,348, 4,195, 3,897, 3,531, 1,286 | 1,449, 3,895, 2,732, 33, at most 3 |
| Refused orders | 0 | 0 |

Orders were on time again after 2.3 s, apart from those 33. The goal of 1 s was missed, and no run went on for minutes after the cut.

## What stands in the way

- **The election and the start are about 1 s of round trips and timeouts,** even for an idle gateway: 0.65 s, and 0.35 s for ten round trips. So orders that are due within about 0.7 s of the cut are late.
- **The busiest dealer's successor repeats its state's history.** On four sites, decoding and applying took 1.4 of its 1.6 s before these changes. A standby that keeps a running core would remove that, at the cost of applying every change three times.
- **The backlog drains at only 1.6 times the load** of 5,000 orders a second.
- **Claims that end during a takeover are late,** since their gateway reports them.
