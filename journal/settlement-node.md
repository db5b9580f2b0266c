# The settlement node's fixed costs, pacing and slow leaders

Every figure is one run on 32 cores that builds and other networks shared, with a load average of 50 to 140. They guided choices and are
not timing results.

## Fixed costs

At 2,300 orders/s and 10 blocks a second, the 16 nodes' runtime threads took 2.3 cores and 25,800 switches a second, and the replica and
ingress threads 0.8 cores and 11,500 more. Simplex's signatures were under 0.1 cores of that. The rest was messages and wake-ups.

| change | reason |
| --- | --- |
| The replica shares one thread with its sockets, and Simplex another with its own | A message woke up to three threads. |
| A known source's submission is parsed on that thread, for at most a tenth of its time | Two wake-ups cost more than parsing a payment. |
| A certificate goes only to peers whose votes do not show, 50 ms later, that they have left its view | Certificates were half of Simplex's messages. |
| Simplex's journal is one log | Each view created and deleted a file, with four syncs of metadata. The four syncs of votes and certificates remain. |
| Read threads wake only if they hold a read, and logs are pruned every eighth block | Each block woke six threads. |

These were applied together with the pacing, so none was measured alone. At 6,000/s the same threads then took 2.0 cores and 15,000
switches a second, of which Simplex had 0.3 cores.

| change, on `small` at 60 orders/s | before | after |
| --- | --- | --- |
| A log's padding is written a page at a time: `write_bytes` of the 16 nodes | 126 MB/s | 20 MB/s |
| The same 12 nodes verify for eight blocks, payments too: their workers | 0.29 cores | 0.27 cores |

The nodes passed only 13 MB/s to `write`. One write of 256 KiB of zeros had made one folio, and Linux counts a folio whole each time
that it is dirtied. The second row is within the noise; it should gain more where a round's fixed cost is a larger share.

**What failed.** On one thread the replica first ran once for each message, since the scheduler runs a woken task next.
`continue_while_every_view_outlasts_the_initial_timeouts`, which delays each run by 400 ms, then timed out. The replica now yields
until the ready sockets are read. That test still takes about twice its earlier time, since its delay now stops the sockets too.
On tokio's scheduler for several threads, the yields raised the replicas' write calls from 8,000 to 12,000 a second at 60 orders/s, probably to wake the
idle driver. The replica now has the single-threaded scheduler, whose CPU was not measured.

**Not built.** Decoding instructions on the workers would save the allocator's traffic between threads, 0.15 cores at 6,000/s, but admission needs their
expiry and shape. Sleeping between bursts might save 0.2 cores, and would add about 13 half sleeps to a trade. All 16 nodes still write each submission,
since a vote promises that it is synced and any node may have to file its pack.

## Pacing

[Pacing by CPU pressure](settlement-pacing.md) has replaced this and the next section.

Fixed intervals of 70 and 100 ms were too long for an idle machine and too short for a full one. The interval is now four times the stage's
recent duration, including its wait for a core. For blocks that is local execution. The time to a certificate would have slowed distant sites for nothing.

| stage | interval | small batch | at once |
| --- | --- | --- | --- |
| verification round | 25 to 100 ms | 70 ms under 32 KiB | 1 MiB |
| block | 40 to 150 ms | 100 ms under 64 KiB | 4 MiB, after 40 ms |

Blocks of 8 MiB every 40 ms carry 200 MB/s, against about 80 MB/s at 60,000 trades/s. That rate was not run.

A claim also waited half an interval, on average, for the first block after its deadline. A leader now moves a block by up to a third of the
interval to the nearest deadline, so blocks follow those of one window earlier. On `small` at 60 orders/s, the time from acceptance to
settlement, net of the window, fell from 177 to 129 ms at the median, and from 263 to 190 ms at the 90th percentile.

## Light loads

At 60 orders/s `full` used 4.1 cores, with ten blocks a second and nearly one submission an order. Under a light load blocks are now 200 ms apart, and one
round runs 135 ms after each, so that the two waits overlap. A block of 40 trades ends that for a window and 1 s, which leaves heavier loads as they were.
The profile suggests a gain of about 1 core. The final rule has not been measured.

| option | result |
| --- | --- |
| A block of 64 KiB ends a light load | No gain in one run: 4.4 cores, 547 packets an order against 606, and p99 548 ms against 448. The block log woke as often as before, probably because the fixed parts of proofs make most blocks that large. |
| Decision batches of under eight auctions 150 ms apart | Six tests of the committee failed, among them limits on latency under faults. |
| One venue at a time | By default each client has its own venue, so the gateways' rotation does not apply. |
| Blocks 300 ms apart | Not run. Peers skip a leader after 250 ms, and a claim waits for three blocks. |

## Slow and failed leaders

| option | assessment |
| --- | --- |
| A leader schedule by reputation | Simplex requires a pure function of the view. Nodes that disagree on it halt. |
| A slow node gives up its turn | Its message is as late as its proposal, and a paused node sends none. |
| Shorter timeouts | An idle leader waits 500 ms, and each slow leader would still cost one. |
| **Each node expires its own view timer early** (built) | Nodes may disagree. So a node joins six nullify votes, or a split view would last its whole timeout. |

The measure is how long after a height's certificate a peer's own signature arrives, which covers its link, CPU and disk. The same peers are passed
over as verifiers.

**Liars.** Safety depends on no timeout. But while five liars abstain, one correct node that leaves early defeats a correct leader. So skipping by lag or
by an unproposed submission stops once a proposable dispute was admitted 300 ms ago, any submission has been proposable for 1 s, or nothing has been finalized for 1 s. After
that only a leader that has been silent for 750 ms is skipped, which breaks the delay bound of the leader timeout anyway. A correct leader that is skipped in
those first 300 ms costs one more view; see the [review](#review-of-skipping). Joining needs one correct node's vote, after which the correct nodes could not
finalize the view alone. The certification timeout is 50 ms shorter, so that a view with a relayed certificate still ends within 1,100 ms.

On `small` at 150 orders/s and opt-level 1, five nodes had each fault in turn. The longest gap in receipts of the whole run was 268 ms, and all 7,800 orders settled
at the best quote. Other work took 29 cores, so even the healthy latency is high.

| fault | median latency in each second, net of the window |
| --- | --- |
| none | 568 to 637 ms |
| 300 ms of delay | 570 to 730 ms |
| a tenth of the CPU | 504 to 786 ms |
| 20 disk operations a second | 462 to 573 ms |
| paused | 644 to 700 ms |
| killed | 784 to 867 ms |

The first version also skipped while the whole committee was slow, and lost 8 of 24 views in that test. A node whose timeouts have grown now skips only silent leaders.

The test's liars now answer every progress report. Otherwise those that withhold would be skipped, and would never get to equivocate.

### Review of skipping

A model that did not write the skipping reviewed it, by reasoning. No test has liars that provoke a skip.

P4 holds, since every vote checks the timestamp and the carried height, whoever leads. P5 had three weaknesses.

| finding | change |
| --- | --- |
| Liars that announce a dispute to one node only made that node omit its own announcement. The other ten then lacked a quorum for up to 1 s. | A dispute is always announced. |
| The 300 ms began when a dispute became proposable, and so came on top of the time for storage. | They begin at its admission. |
| A skipped correct leader was counted as a sixth fault, which is wrong. Liars that sign early make the five slowest peers correct ones, and 30 ms is far within the delay bound. One node's skip, while liars abstain, wastes 1.1 s just before their own five views. | See below. |

The wasted view takes real time, but has no block, and ledger time advances by at most one step a block. Five lying blocks and one correct block add 6 s.
Timestamps (1.85 s), the watcher's interval (0.5 s) and storage (about 0.6 s) make 8.95 s. So `INCLUSION_MARGIN_MS` stays 9 s, with almost no slack; the default window gives a watcher 10 s.
With a longer `max_time_step_ms` the bound is the real time of 9.95 s, so the watcher then adds 1 s.

A unit test runs Simplex and fails unless it takes an early expiry, which depends on the label of its `voter` context.

## After a partition

Linux repeats a lost SYN after 1 s and 3 s. Simplex's network now starts another attempt every 250 ms, and keeps the earlier ones, so a long round trip still connects.
A halt counts as one slow view, so it does not raise the timeouts.

With eight nodes cut off for 8.0 s on `small` at 60 orders/s, the gap in receipts was 8.23 s. Orders still took 2 to 4 s for the remaining 4 s of the run, which was not
traced. The partition was made by relays, so it does not test the kernel's backoff.
