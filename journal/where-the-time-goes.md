# Where the time goes

**Questions that one machine cannot answer.** With spare cores and real delays between sites, which phases of an order take its time, and how far is that from the limit?
Does the latency at 5,000 orders a second grow over 300 s, or did stolen CPU explain the earlier long runs? What do orders wait for after the loss of a site, a power loss
of every machine, three times the load, or 50,000 challenges at once? One machine carries under 5,000/s, and cannot lose unsynced writes.

**Answer.** On quiet machines 5,000/s are 99.99% on time for 300 s, at 1.3 times the limit, and the latency does not grow. Steal explains the slower runs.
`sellout`, 13,000/s and the recovery from a power loss [miss their aims](#what-stands-in-the-way).

The new build below, `e4d6e674`, has a [window of attempts](attempt-window.md) that was removed because of these runs. It acts only once a stage is full, so the rows of an overload or a fault can differ without it.

## Method

Profile `full` with three replicas is 355 processes. They ran on 40 virtual machines (AMD EPYC with IFMA) in four sites, 30 ms apart by round trip, with an MTU of 60,000.
Each site has four settlement machines of 6 cores, and three venue and three gateway machines of 8. One gateway machine in each site has only replicas of the three busiest dealers.
The venues' first coordinators are spread over all sites, and each shares a site with its first prover. The driver has its own machine, with no delay to any site, and also reaches a site that is cut off.
That site had the active replica of the busiest dealer. Clocks were set to the driver's before each run, and `tcp_rmem` as the operator's guide says.

Each run has a new network, default settings and a new seed. The workload is the generator's default, unless it is `sellout`, whose best dealer then gets the separate machines. Clients drop refused orders, except there and with challenges.
A reference checker read every run's trades and balances; `vireo check` was not run.
Latencies are net of the dealers' think time and of a claim's window of 20 s, and on time means within 1 s. Builds are release builds without LTO.

**Most runs are not clean timing results,** since they lost over 3% to steal. Each has its share. Traffic passes through tunnels, which use the machines' cores and carried at most 1 Gbit/s from one machine.

```sh
vireo network create --directory net --hosts hosts.toml --workload workload --profile full
vireo network up --directory "$PWD/net"                              # on each host, with its own directory
benchmarks/sample_host.py "$PWD/net" HOST.jsonl.gz &                 # on each host, until the replay ends
vireo replay workload --network "$PWD/net" --output output --on-overload drop
benchmarks/report_orders.py workload output --start-second 10        # phases, the slowest 1%, and a timeline
benchmarks/report_hosts.py START END *.jsonl.gz                      # machines, threads and the nodes' histograms
```

**The limit** counts the protocol's 22 sequential hops between sites at 15 ms each, with every role in its best site, and 1 to 3 ms for each sync or computation. A hop between a gateway and the coordinator counts
three quarters, and one to the last of three dealers in full. A commit on two replicas, a certificate and FROST each take two hops, and a submission waits for part of a consensus view.

| Phase | Its stages in the limit, ms | Sum |
| --- | --- | --- |
| Due to acknowledged | the order's commit 33 | 33 |
| To the last quote | to the coordinator 11, to the last dealer 15, its answer 3 | 29 |
| To the block's proposal | the quote's commit and return 47, the award 11, the funding's commit 32 and return 11, the certificate 34, proof and signature 31, to 11 nodes 15, verifying and syncing 4, the wait for a block 26 | 211 |
| To the first receipt | votes 16, finality 32, execution 2, the header's signatures 15, the receipt's check 2 | 67 |

That is 340 ms for a proven trade, and 90 ms more for a claim's last receipt. Without replicas, and with every member beside its venue's leaders, five round trips would remain: about 165 ms.

## Before and after: 5,000 orders a second for 300 s

`fc599e95` (old) and `e4d6e674` (new) ran one after the other on the same machines, of which the host stole 2.7% and 4.3%. In both, all 1,500,000 orders settled at the best quote.
**99.993% and 99.987% were on time.** The checker found no violation in the old run, and 13 short windows in the new one. The table covers seconds 10 to 300.

| ms | limit | old: p50 | p90 | p99 | slowest | new: p50 | p90 | p99 | slowest | mean of its slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Proven trade** | **340** | **479** | 525 | 587 | 1,013 | **441** | 484 | 624 | 1,129 | |
| **Claim** | **430** | **597** | 649 | 709 | 1,508 | **551** | 604 | 712 | 1,216 | |
| Due to acknowledged | 33 | 50 | 63 | 77 | 191 | 44 | 55 | 109 | 349 | 95 |
| To the last quote | 29 | 38 | 51 | 66 | 986 | 34 | 43 | 69 | 542 | 75 |
| To the block's proposal | 211 | 299 | 336 | 380 | 587 | 275 | 307 | 362 | 742 | 370 |
| To the first receipt | 67 | 91 | 102 | 119 | 346 | 87 | 98 | 143 | 469 | 120 |
| To a claim's last receipt | 90 | 117 | 144 | 169 | 374 | 111 | 138 | 177 | 523 | 122 |

A proven trade's median fell from 1.41 to **1.30 times the limit,** which is 2.7 times the 165 ms of a design without replicas. [The trade's path](trade-path.md) and [settlement](settlement-latency.md) have each change's gain.
**The machines mostly waited,** for messages and timers, and hardly for the disk. Each cell is old / new.

| Machines | computing | kernel: sending, disk and scheduling | tunnels, devices and the measurement | stolen | idle | most Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- |
| 16 for settlement | 13 / 14% | 3 / 4% | 11 / 13% | 2 / 5% | 72 / 64% | 27 / 31 |
| 12 for venues | 11 / 10% | 3 / 3% | 12 / 11% | 2 / 3% | 71 / 74% | 315 / 342 |
| 12 for gateways | 13 / 17% | 5 / 7% | 12 / 14% | 3 / 5% | 66 / 57% | 171 / 183 |

| Role | cores of all its processes | of those, threads that write logs | its busiest thread runs | that thread waits for the disk | for input or a timer | mean sync, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Settlement | 14.4 / 16.9 | 0.3 / 0.6 | 32 / 38% | 3 / 4% | 62 / 52% | 0.5 / 0.6 |
| Decision | 9.1 / 8.6 | 0.6 / 0.5 | 29 / 44% | 0% | 71 / 53% | 0.7 / 0.8 |
| Instruction | 4.5 / 3.6 | | 17 / 15% | 0% | 82 / 84% | |
| Dealers' gateways | 12.0 / 16.0 | 1.8 / 2.6 | 43 / 47% | 0% | 57 / 54% | 0.5 / 0.6 |
| Clients' gateways | 5.0 / 6.4 | 0.8 / 1.1 | 29 / 35% | 0% | 67 / 58% | 0.6 / 0.6 |

**The gain costs 14% more CPU time and more memory.** Gateways sync twice as often. After 300 s the largest dealer's gateway had 1,067 MiB, against 521, and the largest client's 618, against 497.

**Why the last ones were last:** a slower machine. In the new run, 196 of the 200 late orders were due in the fifth minute, when one gateway machine lost 35% to steal. It had the last dealer of 41% of the slowest 1%,
against 4% of all orders. In the old run, 72% of the slowest 1% went through one venue, whose coordinator had the machine with the most steal. The medians of the five minutes are within 10 ms of each other in both runs.

Three pairs of 15 s then alternated. They include the network's first seconds, and the checker passed each. The new build was faster in every pair.

| Pair | old: proven p50 / p99 | claim | on time | stolen | new: proven p50 / p99 | claim | on time | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 516 / 772 | 619 / 874 | 99.70% | 5.1% | 437 / 620 | 533 / 700 | 99.93% | 4.2% |
| 2 | 482 / 669 | 581 / 771 | 99.79% | 3.2% | 453 / 659 | 554 / 736 | 99.90% | 5.3% |
| 3 | 512 / 764 | 613 / 854 | 99.69% | 5.2% | 476 / 678 | 572 / 777 | 99.84% | 7.5% |

## The limits, before and after

These ran on the same machines, except one that was replaced. The share that the host stole is in parentheses. No trade had a wrong price or balance, and no bond was lost.
The checker reported refused and expired orders as missing, and short windows where a claim's first receipt reached the client late.

| Case | `fc599e95` | `e4d6e674` |
| --- | --- | --- |
| 5,000/s, a site cut off at second 28 | Run only [with more steal](#the-limits-of-fc599e95): as before after 4.5 s, with successors active after 1.4 to 2.8 s (10%) | None refused. Successors are active after 1.3 to 1.8 s. **40 orders were late from 2.5 to 3.5 s after the cut,** and 0.006% in the next 18 s. In the last 41 s 3.7% were late, while a gateway machine lost up to 59% (5.1%). |
| 15,000/s offered for 60 s | 12,000/s in the last 20 s, and 93% of that in the worst 5 s. 5.2% refused, none expired (5.7%). | **11,000/s,** and 93% of that in the worst 5 s. 9.3% refused, none expired (5.4%, and 56% of a gateway machine). |
| 5,000/s, a power loss of every machine for 12 to 14 s | 75,945 refused, the last due 9 s after the restart. Gateways are active after 3.2 to 6.4 s. All are on time again after 12 s (2.6%). | 5,544 refused, **the last due 9 s after the restart.** Gateways are active after 2.7 to 5.0 s. The orders of the outage are now accepted, so **all are on time again only after 20 s** (2.9%). |
| The same on slow machines | The last refusal after 9.5 s, and none expired (13%, on other machines) | **419 accepted orders expired,** all of them due just before the loss. Refusals went on until the orders ended, 23 s after the restart (6.3%, and over 30% of the driver and three machines). |
| 2,650/s, 50,000 claims challenged at once | Run only with more steal: p99 of 1.9 s in the worst second (9%) | **p99 of 1.4 s** in the worst second, and as before after 3 s (4.8%). With 62% of the driver stolen it was 4.5 s (7.1%). |
| `sellout` at 5,000/s for 40 s | 97.2% of the orders and 98.6% of the trades on time, p50 528 / 635 ms (4.5%) | 97.9% of the orders and **99.0% of the trades** on time, p50 493 / 602 ms (8.6%). With 61% of the driver stolen, 96.7% and 98.0% (5.5%). |

No rate above 5,000/s, no `sellout` and no run with a site gone lasted 300 s. 13,000/s was not run.

## What stands in the way

1. **The settling of claims, above about 11,000/s.** Both builds carry 15,000/s for the first window of 20 s, and then fall. A first receipt then takes 435 ms at p50 and 3 s at p99 from its block's proposal, with no thread over 60% busy.
   Backups repeat 3,000 orders a second, and the slowest 1% wait over 20 s for their acknowledgement. What the receipts wait for was not traced.
2. **A slow machine at a gateway cannot be left out,** least of all with a site gone. The old build was 99.99% on time with 2.7% stolen, and 97.6% with 10.5%.
3. **A takeover takes 1.3 to 1.8 s,** and its backlog 1 s more, so [a site's loss](site-loss.md) is at the edge of 3 s and far from 1 s.
4. **The backlog after [a power loss](power-loss.md).** It drains at about 14,000/s, and the orders that were in an auction at the loss do not all end before their default lifetime does.
5. **`sellout` misses 99.9%.** Orders are late while awards pass to the next dealer, and the best dealer's one thread is 60% busy.
6. **22 sequential hops between sites.** The limit is three quarters of the median. Six hops are the three commits of gateways.

## With more steal: `fc599e95` on other machines

These runs came first, and chose what to change. At 5,000/s for 300 s, all 1,500,000 orders settled at the best quote, and the checker found no violation. **97.6% were on time.** The host stole 10.5%, and 40% of the worst machine. The table covers seconds 10 to 300.

| ms | limit | p50 | p90 | p99 | slowest | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| **Proven trade** | **340** | **562** | 725 | 973 | 1,597 | |
| **Claim** | **430** | **686** | 849 | 1,093 | 1,889 | |
| Due to acknowledged | 33 | 54 | 86 | 146 | 421 | 73 |
| To the last quote | 29 | 45 | 89 | 199 | 1,040 | 176 |
| To the block's proposal | 211 | 351 | 465 | 654 | 1,069 | **683** |
| To the first receipt | 67 | 101 | 127 | 177 | 425 | 110 |
| To a claim's last receipt | 90 | 119 | 160 | 216 | 459 | 134 |

The medians are 1.65 and 1.6 times the limit. **The machines mostly waited,** for messages and timers, and hardly for the disk.

| Machines | computing | kernel: sending, disk and scheduling | tunnels, devices and the measurement | stolen | idle | most Mbit/s sent |
| --- | --- | --- | --- | --- | --- | --- |
| 16 for settlement | 12% | 3% | 12% | 7% | 66% | 36 |
| 12 for venues | 10% | 3% | 12% | 12% | 64% | 314 |
| 12 for gateways | 12% | 5% | 12% | 13% | 57% | 172 |

| Role | cores of all its processes | of those, threads that write logs | its busiest thread runs | that thread waits for the disk | for input or a timer | mean sync |
| --- | --- | --- | --- | --- | --- | --- |
| Settlement | 13.9 | 0.3 | 36% | 3% | 58% | 0.7 ms |
| Decision | 8.7 | 0.6 | 33% | 0% (the log: 8%) | 67% | 1.3 ms |
| Instruction | 3.8 | | 14% | 0% | 84% | |
| Dealers' gateways | 11.5 | 1.9 | 41% | 0% (the Raft log: 9%) | 52% | 1.2 ms |
| Clients' gateways | 4.8 | 0.8 | 26% | 0% (the Raft log: 3%) | 71% | 1.3 ms |

**Why the last ones were last:** a slower machine. For 89% of the slowest 1% the last quote was the busiest dealer's, against 26% of all orders, and 91% lost their time between that quote and the proposal.

| Minute | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Stolen from the busiest dealer's machine | 53% | 43% | 7% | 7% | 4% |
| Late orders, of 300,000 | 29,128 | 3,078 | 260 | 685 | 2,314 |
| Mean of the medians of 10 s, ms | 766 | 679 | 671 | 686 | 676 |
| Cores of the 16 settlement nodes' `store` threads | 3.5 | 4.1 | 4.3 | 4.4 | 4.7 |
| Largest settlement node / dealer's gateway / client's gateway, MiB | 819/466/355 | 819/466/379 | 857/486/435 | 884/488/453 | 891/530/509 |

**The latency does not grow with time,** and the late orders follow steal. The `store` threads' CPU time and the gateways' memory do grow, and a settlement node's disk by 8 MB a second.
I first took the busiest dealer's thread, which ran 36% and then 46% of the time, for growth too. It rose as that machine's steal fell.

### The limits of `fc599e95`

Each row is one run. No trade had a wrong price or balance. Apart from refused orders, the checker's only complaint was short windows at the client, which it reports when a claim's first receipt arrives late.

| Case | Stolen | Result | What it waits for |
| --- | --- | --- | --- |
| 5,000/s for 70 s, a site cut off at second 28 | 10% | None refused. **The latency is as before after 4.5 s.** 96.3% on time from 3.5 s after the cut, and 93.1% before it. | Elections end after 0.8 s. The busiest dealer's successor runs at 1.1 s and has caught up with the ledger at 2.4 s. Its backlog takes 2 s more. |
| 15,000/s offered for 60 s | 12% | 4.4% refused, and **no accepted order expired.** 13,900/s in the last 20 s, after **a dip to 85%** of that for 5 s. 5% on time. | Provers' links carry 1 Gbit/s, and a `store` thread is 82% busy. Once claims settle, first receipts take 587 ms at p50, although blocks are certified in 118. Backups repeat 2,000 orders a second. |
| 5,000/s, a power loss of every machine for 10 to 13 s | 13% | **The last refused order was due 9.5 s after the restart.** Every accepted order settled. | Settlement nodes serve after 3.4 s. Gateways have caught up with the ledger after 3.9 to 7.8 s, the quiet ones last. |
| 2,650/s, 49,674 claims challenged at once | 9% | **p99 of 1.9 s** in the worst second, and over 1.1 s for 3 s. No bond was lost. | Gateways: first receipts take 407 ms at p50, then acknowledgements 206 and quotes 246. |
| `sellout` at 5,000/s for 60 s | 15% | **Collapse: 18% on time,** p50 8 s. | The best dealer shared a machine with 19 replicas, and 59% of it was stolen. Backups repeated 1,200 orders a second. |
| The same for 40 s | 16% | 35% on time, p50 1.1 / 1.2 s | The same machine lost 41%, and that dealer's thread ran up to 73% of the time. |
| The same, with the best dealer on its own machine | 15% | 89% on time, p50 668 / 765 ms. 6.0% missed their best quote, against 9.0% with instant settlement. | That machine lost 7%, and the thread ran 60%. Orders are late while awards pass to the next dealer. |
| 10,000/s for 40 s | 11% | None refused, 83% on time, p50 783 / 870 ms | No thread was over 63% busy, and no link over 560 Mbit/s. |

## What earlier runs taught

They ran on 37 to 45 machines with an MTU of 1,500, where the tunnels carried 650 Mbit/s, and the host stole 5 to 25%. The history of this file has their tables, with 24 stages for an order.

| Commit | At 5,000/s | What it showed |
| --- | --- | --- |
| `dc8603de` | p50 871 / 1,043 ms, 42% on time | Distance was 37% of a proven trade, and computing and syncing 10%. The rest was the intervals of rounds, batches, log entries and blocks, at about 20 hand-overs. After a site's loss, successors started cold, and recovery took 20 s. At 13,000/s, provers' links were full and 47% were refused. |
| `1ac33c7b`, `1abfbc38` | Collapse from second 20 | The busiest dealer's machine lost half its cores. Its auctions ended as incomplete and were repeated at once, 11,000 a second, since nothing paced the repeats. That led to [dealer windows](dealer-windows.md). |
| `e2778e80` | p50 594 / 708 ms, 94.7% on time | Stages that start when their input arrives: 438 batches and 21 blocks a second, against 206 and 14. With a site gone, ledger time lost 3.8 s, which made whole windows of claims late. 13,000/s and `sellout` collapsed. |
| `bf987a25` | p50 488 / 613 ms, and 99.3% on time from 3 s after a site's loss | [Warm takeovers](warm-takeover.md), with 4.6% stolen. The successor first sent 10,000 settled trades again, which took 0.5 s. 10,000/s was 96.7% on time for 30 s. |
| `ed2fcfad` | 82% and 39% on time in two runs of 330 s with a site gone | 11 to 12% stolen. The ledger then needs 11 of 12 nodes and a venue all of its 5, so a slow machine cannot be left out. In the second run a demoted replica did not vote, and its gateway never elected a leader. |

**Wrong guesses.**

- That a probe finds quiet machines. Steal rose with the network's own load, and moved between machines within minutes.
- That the collapse of `1ac33c7b` was a regression or the driver's fault. The driver's threads were under 30% busy, and a regression was neither shown nor excluded.
- That skipping silent nodes would shorten a takeover. Quiet dealers still needed 3.4 s, since their checkpoints were 35 s old and a settlement node decompressed a whole block for one record.

**A wrong layout.** A venue's first leader is its index modulo 7, so a plain round robin put the first coordinators of seven venues in the site that was cut off.

## One machine

[Later runs](one-machine.md) have their own file. Release builds of `fabc5773` (old) and `9b9ae515` (new) alternated for three rounds on a virtual AMD EPYC with 32 threads and AVX2 only. Each executable generated its own workloads, with a new seed
for each round and rate, and a window of 3 s. They last 12 s at 100/s, 20 s at 2,500/s and 15 s above. Both replayed the same sellouts, of 20 s with a window of 20 s.

The lines are the output of `benchmarks/replay-line.sh`, in the order of the runs. Latencies are p50/p99 in ms, `cpu` is ms a trade with the driver's, and `MiB` is the peak of a settlement, decision and
instruction node, and a gateway. `one` has `VIREO_REPLICA_COUNT=1`. `receipts/s` counts the first receipts in `trades.csv` from second 5 to 15. **The host stole over 3% in 16 of the 33 runs.**

```text
old 1 100/s on time 100% (100% of trades) best 100% proven 235/426 claim 467/624 cpu 63.42 gateways 11.583 MiB 604/79/44/116 steal 0%
old 1 2500/s on time 99.864% (99.864% of trades) best 100% proven 390/582 claim 465/682 cpu 10.2 gateways 2.016 MiB 708/82/44/204 steal 1.7%
old 1 sellout 2500/s on time 45.718% (67.767% of trades) best 64.65% proven 410/15186 claim 491/15263 cpu 20.97 gateways 2.82 MiB 642/108/62/278 steal 0%
old 1 3500/s on time 95.305% (95.305% of trades) best 100% proven 552/993 claim 690/1158 cpu 7.67 gateways 1.547 MiB 651/113/48/214 steal 0% receipts/s 3561
old 1 7001/s on time 23.625% (39.539% of trades) best 59.75% proven 925/4446 claim 1103/4625 cpu 6.89 gateways 1.362 MiB 713/112/66/240 steal 0% receipts/s 4178
new 1 100/s on time 100% (100% of trades) best 100% proven 55/151 claim 83/215 cpu 98.46 gateways 23.608 MiB 607/80/47/123 steal 0%
new 1 2500/s on time 100% (100% of trades) best 100% proven 330/437 claim 381/493 cpu 7.52 gateways 2.646 MiB 698/118/49/232 steal 0%
new 1 one 2500/s on time 99.764% (99.764% of trades) best 100% proven 372/771 claim 458/877 cpu 6.95 gateways 1.805 MiB 710/120/73/179 steal 7.9%
new 1 sellout 2500/s on time 93.164% (95.349% of trades) best 89.8% proven 572/1123 claim 611/1161 cpu 8.41 gateways 2.594 MiB 679/118/73/333 steal 12.5%
new 1 3500/s on time 14.17% (18.075% of trades) best 78.39% proven 1091/2855 claim 1303/3154 cpu 8.3 gateways 2.749 MiB 679/114/75/218 steal 17% receipts/s 2749
new 1 7001/s on time 3.676% (9.868% of trades) best 37.25% proven 1493/7002 claim 1649/7655 cpu 9.35 gateways 2.851 MiB 685/100/74/219 steal 14.8% receipts/s 2386
old 2 100/s on time 100% (100% of trades) best 100% proven 231/424 claim 463/621 cpu 62.09 gateways 11.267 MiB 603/79/44/116 steal 2.4%
old 2 2500/s on time 57.334% (57.823% of trades) best 99.15% proven 778/1515 claim 962/1705 cpu 9.57 gateways 1.945 MiB 710/96/56/194 steal 10.9%
old 2 sellout 2500/s on time 24.324% (39.111% of trades) best 61.54% proven 1101/15878 claim 1207/16006 cpu 21.77 gateways 2.698 MiB 648/90/58/276 steal 9.9%
old 2 3500/s on time 26.642% (34.74% of trades) best 76.69% proven 917/2121 claim 1123/2350 cpu 9.24 gateways 1.855 MiB 651/84/57/188 steal 9.3% receipts/s 2615
old 2 7001/s on time 6.16% (15.54% of trades) best 39.64% proven 1290/4364 claim 1472/4797 cpu 9.54 gateways 1.777 MiB 681/85/62/216 steal 7.4% receipts/s 2641
new 2 100/s on time 100% (100% of trades) best 100% proven 65/151 claim 89/199 cpu 100.95 gateways 23.608 MiB 604/80/46/123 steal 1.4%
new 2 2500/s on time 100% (100% of trades) best 100% proven 393/562 claim 456/634 cpu 7.79 gateways 2.625 MiB 651/126/69/224 steal 7.5%
new 2 one 2500/s on time 100% (100% of trades) best 100% proven 349/462 claim 404/528 cpu 6.81 gateways 1.787 MiB 653/118/67/164 steal 9.1%
new 2 sellout 2500/s on time 97.696% (99.951% of trades) best 90.47% proven 384/739 claim 414/763 cpu 8.12 gateways 2.359 MiB 631/116/69/307 steal 5%
new 2 3500/s on time 69.682% (69.682% of trades) best 100% proven 783/1469 claim 908/1607 cpu 6.65 gateways 2.182 MiB 683/124/71/259 steal 10.6% receipts/s 3595
new 2 7001/s on time 8.673% (17.645% of trades) best 49.15% proven 1160/4640 claim 1276/4882 cpu 7.44 gateways 2.201 MiB 655/112/73/280 steal 6.9% receipts/s 3477
old 3 100/s on time 99.917% (99.917% of trades) best 100% proven 238/333 claim 462/655 cpu 62.73 gateways 11.317 MiB 604/77/44/116 steal 1.3%
old 3 2500/s on time 54.826% (54.983% of trades) best 99.71% proven 767/1380 claim 981/1574 cpu 9.51 gateways 1.939 MiB 652/99/55/200 steal 10.6%
old 3 sellout 2500/s on time 40.426% (61.889% of trades) best 64.61% proven 706/14726 claim 824/14924 cpu 20.15 gateways 2.589 MiB 672/88/59/270 steal 8.1%
old 3 3500/s on time 33.35% (41.591% of trades) best 80.19% proven 903/2362 claim 1077/2496 cpu 9.15 gateways 1.826 MiB 651/82/52/194 steal 6.7% receipts/s 2751
old 3 7001/s on time 28.46% (46.149% of trades) best 61.67% proven 902/3130 claim 1037/3269 cpu 6.57 gateways 1.275 MiB 686/107/62/242 steal 0% receipts/s 4191
new 3 100/s on time 100% (100% of trades) best 100% proven 52/161 claim 81/194 cpu 93.95 gateways 22.2 MiB 604/78/46/123 steal 0%
new 3 2500/s on time 100% (100% of trades) best 100% proven 321/426 claim 370/476 cpu 7.2 gateways 2.533 MiB 663/120/51/225 steal 0%
new 3 one 2500/s on time 100% (100% of trades) best 100% proven 296/389 claim 340/442 cpu 6.59 gateways 1.728 MiB 657/116/51/168 steal 0%
new 3 sellout 2500/s on time 97.954% (99.973% of trades) best 91.75% proven 336/649 claim 375/694 cpu 7.86 gateways 2.317 MiB 707/116/51/307 steal 0%
new 3 3500/s on time 99.994% (99.994% of trades) best 100% proven 389/511 claim 445/566 cpu 6.27 gateways 2.042 MiB 675/120/49/261 steal 0% receipts/s 3479
new 3 7001/s on time 19.33% (28.746% of trades) best 67.24% proven 1099/3835 claim 1211/4229 cpu 5.93 gateways 1.786 MiB 775/116/73/289 steal 0% receipts/s 4621
```

Steal had left one clean run of each build at 3,500/s, so that load alone got three more rounds, on a new machine of the same kind.

```text
old 4 3500/s on time 70.924% (72.387% of trades) best 97.98% proven 669/1775 claim 817/2013 cpu 8.02 gateways 1.636 MiB 681/102/52/214 steal 0.4% receipts/s 3656
new 4 3500/s on time 100% (100% of trades) best 100% proven 390/511 claim 447/569 cpu 6.48 gateways 2.112 MiB 651/126/51/262 steal 0.2% receipts/s 3492
old 5 3500/s on time 95.183% (95.183% of trades) best 100% proven 573/971 claim 714/1150 cpu 7.82 gateways 1.578 MiB 651/102/50/216 steal 0.1% receipts/s 3551
new 5 3500/s on time 100% (100% of trades) best 100% proven 392/515 claim 450/571 cpu 6.42 gateways 2.089 MiB 713/116/49/259 steal 0.2% receipts/s 3489
old 6 3500/s on time 59.853% (60.261% of trades) best 99.32% proven 783/1703 claim 943/1966 cpu 8 gateways 1.597 MiB 687/104/57/227 steal 0.1% receipts/s 3462
new 6 3500/s on time 100% (100% of trades) best 100% proven 385/503 claim 440/554 cpu 6.27 gateways 2.052 MiB 683/120/49/252 steal 0% receipts/s 3477
```

The reference checker found no violation in the new build's three sellouts. In them 10.2, 9.5 and 8.2% of the orders missed their best quote or did not trade, against 13.9, 13.5 and 11.7% in the
workload's reference. The old build missed 35 to 38%, and failed each check: about 15,000 missing trades and 2,300 wrong statuses, and 7 short windows in the first round. No run lasted 300 s.
