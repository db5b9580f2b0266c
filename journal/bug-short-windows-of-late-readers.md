# Clients saw challenge windows under their length

**Found by** the reference checker, which counts a window from the client's own observation of the claim.

**Runs.** Nine small scenarios ran once on `f7809f2`, at a load average of 85 to 120 on 32 cores. The reference checker applies to seven of them, and passed six:
`wipe-gateways`, `kill-gateways`, `default-lifetime-kill-gateways`, `rollback`, `dual-path-same-notes` and `dual-path-partitioned`. `default-lifetime-kill-all` had 159 short rows,
all in three blocks, 10 s after the restart, while the gateway worked off the backlog of the outage.

| Height | Claims | Timestamp | First status at the client | Last short one | Window between the headers | Least window at the client |
| --- | --- | --- | --- | --- | --- | --- |
| 139 | 2 | 26,245 ms | 26,716 ms | 26,887 ms | 20,169 ms | 19,637 ms |
| 145 | 138 | 27,129 ms | 27,499 ms | 28,069 ms | 20,255 ms | 19,410 ms |
| 147 | 14 | 27,562 ms | 28,069 ms | 28,123 ms | 20,154 ms | 19,667 ms |

**Cause.** No window was short on the ledger. Block 145 had 445 trades of one gateway, whose statuses reached the client in five bursts over 570 ms, between
hundreds of `overloaded` replies. A gateway applies a block in slices between its other inputs, which fits those bursts, but was not profiled. The settling
blocks reached the client within 95 ms of their timestamps.

On `3f2ec6c`, at a load average of 150 to 270, `wipe-gateways`, `partition-coordinators` and `default-lifetime-partition-8-8` passed. `dual-path-different-notes` had 53 short rows outside
its faults. Every window that its client saw short had at least 20,127 ms between the headers, and a claim's status trailed its block by up to 5.1 s.

On the `full` profile and an idle machine, the reference checker applies to seven scenarios, and passed six in one run each. `kill-everything` had 1,779 short rows among 100,000 orders.
Its least window between headers was 20,041 ms. All those claims were accepted 2 to 6 s after the restart of all 243 processes, and belonged to 5 of the 16 clients' gateways.
One such gateway answered its client first 3.8 s after the restart, and then took 2.5 s to deliver about 2,200 pending and 2,000 other statuses between `overloaded` replies.

**The native client's resubmissions.** A later run of `kill-everything` had 11,125 short rows. Its history showed that those pending statuses were not the gateway's events, but replies to
resubmissions: after a reset the client repeated every open order at once, although the gateway reports its pending trades by itself. The busiest client forwarded about 5,600 such replies in 9 s, and
few events meanwhile, so it saw new claims up to 8 s late. Its polls queue behind those calls, and their replies take precedence within the task's scheduling budget.
The client now has at most 256 resubmissions in progress, and skips an order that an event has reported
(`resubmit_few_of_the_open_orders_that_a_restarted_gateway_reports`).

In one run each with that change, `overlapping-faults` passed and `kill-everything` had 1,077 short rows. The busiest client then received its statuses in multiples of 128, about
two a half second: Tokio's budget let the client's task forward only that many in each turn of a busy thread. That task is now unconstrained (`queue_a_whole_batch_of_events_without_yielding`).
Most rows of that run came later, at most 0.9 s short, while the machine worked off the backlog. Two runs without a fault, on 12 and 8 cores, had 688 and 899 short rows before the second change.
With both changes, on `5b345dd`, `kill-everything` had 2,215 short rows and a run on 8 cores 1,032. So the second change showed no gain in one run each.

**The polled node.** A build with timestamps at each stage ran `kill-everything` three times on an otherwise idle machine with AVX2. The table has the mean delays of the short rows in ms,
each taken from the last claim of its gateway and block. The time until a block's certificate does not count, since the window starts after it.

| The load driver | Short rows | From the median node's certificate to the gateway | Until applied | Until the client's next poll | To the client | To its record | Rows in which the first stage was the longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 1,598 | 552 | 69 | 103 | 58 | 35 | 1,278 |
| Encoding its history outside the lock | 1,990 | 469 | 160 | 91 | 30 | 27 | 1,172 |
| The same, with 16 threads instead of 7 | 314 | 710 | 19 | 61 | 6 | 12 | 314 |

So the client was not the main cause, and neither change of the driver was kept. In most of those blocks the gateway got its receipts when the *slowest* node had the certificate, 370 to 680 ms after the median one.
It polled a single node, and left a stalled one only when its next audit, up to 700 ms later, found new records. Why those nodes stalled was not traced, but any five may.

A gateway now polls a second node once no record has arrived for 150 ms, and moves to it if it answers first. While records keep arriving it polls one node, as before.

- **Result:** three more runs had 1,006, 1,312 and 267 short rows by the same count, and 1,069, 1,390 and 279 by the reference checker's. The scenario still fails it, and the ranges overlap.
  The largest groups are now the claims of one block in the first 4 s after the restart, which reached the starting gateways 0.8 to 2.2 s after the median certificate, and those of the busiest gateway, late at every stage.
  No second poll runs before a gateway's first complete audit, but that block's delay was not traced further.
- **Cost:** an idle gateway sends twice as many polls, and gets the first response after a pause twice.
- **Failed attempts:** with a fixed delay, the copies saturated a simulated link that records filled to about 80%, and the mean lag rose from 0.2 to 8.8 s. Scaling the delay by the latest audit's latency reacted too late: 4.5 s at 70%.
  It is now at least twice the latency of a large response, and no second poll starts during a backlog or after a timeout.
- **Remaining cost:** at about 80% that link still falls seconds behind, and at 55% after a burst of four blocks. Without the second poll it did so at 80% after such a burst, and in one run of four at 70%.
- **Measured later,** on a small network at 250 orders/s, with three random settlement nodes paused for 600 ms of each second. The two parties' gateways reported 4.9% of the trades over 300 ms apart before this change, and 1.8% and 0.6% in two runs after it.
  The p99 fell from 582 ms to 313 and 213 ms. The machine was overloaded, and the two builds differ in other commits too. Runs on a link of 3.2 to 4.5 Mbit/s had lags of seconds with both builds, and were too noisy to compare.
  On the simulated link, the lag after 7 s was 2.1 s instead of 0.1 s at 55% with a burst, and 10 s instead of 0.1 s at about 74% without one. The second poll stays, since any five nodes may stall.
- **The cause of that cost:** a reader could not tell a stalled node from a response that is in transit. A node now sends `Sending`, 9 bytes, ahead of a response with over 8 records, and the
  second poll waits for that response's timeout. The rule of twice the latency is gone, and `keep_up_after_a_burst_with_records_that_fill_half_of_a_slow_link` passes.
  A node that announces and then stalls is left at the next audit, like one that sends a record every 140 ms.
  Two options lost on paper: a second poll of one record cannot tell the two cases apart either, and small pages that grow would add round trips to each burst on a fast link.
- **Tests:** `ledger-client::deliver_a_record_within_250_ms_although_the_polled_node_stalls`, `poll_one_node_while_records_keep_arriving` and `keep_up_with_records_that_fill_two_thirds_of_a_slow_link`.

On `11e8acc`, `kill-everything` had 849 short rows and a replay at 5,000/s had 841, both without a wrong winner or a missing trade. On `543c0a5` they had 423 and 999, the second with 21% of the CPU stolen.

**The 30 to 39 s to a match** at p99 in those runs are the backlog. About 500 and 300 trades a second reached the ledger from 25 to 35 s, and 1,300 to 2,200 from then on, with mostly 3 to 20% of the CPU idle.
The driver backs off exponentially after `overloaded`, so some orders wait until the backlog is gone.

**Not fixed** for a gateway that is paused or short of CPU. The client's view can be made whole only by holding back a final receipt, or by letting the ledger wait for a member
([both rejected](claim-windows.md#a-late-reader)). A faster gateway would narrow the gap but not close it. The watcher needs only the second half of a window.
The stall after a gateway's lost disk, which caused gaps of seconds, [is fixed](bug-resubmission-blocks-events.md).

**Test.** `show_a_whole_window_to_a_client_whose_gateway_reads_its_claim_late` is expected to fail.
