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
