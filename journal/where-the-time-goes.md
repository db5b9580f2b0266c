# Where the time goes

**Questions that one machine cannot answer.** With spare cores and real delays between sites, which phases of an order take its time, and how far is that from
the limit? Does the network keep 5,000 orders a second on time through the loss of a site? Which thread or link ends first as the rate rises?
Do warm takeovers, the dealers' windows and the fix of split views bring the recovery from a site's loss under 3 s?

**The next questions, for `fc599e95` and its successor.** Does the latency at 5,000/s grow over 300 s, or did stolen CPU explain the long runs? With real delays, what do orders wait for
after the loss of a site, a power loss of every machine, three times the load, or 50,000 challenges at once? One machine carries under 5,000/s, and cannot lose unsynced writes.

**Answer: the aim of 99.9% on time from 3 s after a site's loss was not reached.** With 5% of the CPU time stolen by the host, a run of 70 s reached 99.3%, and 99.96% from 4 s on.
Two runs of 330 s, with 12% and 11% stolen, reached 82% and 39%. The second also left one gateway without an active replica for good.

## Method

Profile `full` with three replicas is 355 processes. They ran on 44 virtual machines of 8 cores (AMD EPYC with IFMA) in four sites, 30 ms apart by round trip, with an MTU of 1,500.
Each site has four settlement machines, four venue machines and three gateway machines, one of which has only replicas of the three busiest dealers. They were the best 11 of 14 to 19 in a probe of stolen time.
The driver has its own machine, with no delay to any site, and also reaches a site that is cut off. That site always had the active replicas of the busiest dealer and the busiest client gateway.
Clocks were set to the driver's, within about 1 ms, and `tcp_rmem` as the operator's guide says. The workload is the generator's default. Latencies are net of the dealers' think time and of a claim's window of 20 s.

**These are not clean timing results,** since every run lost over 3% to steal. Traffic passes through tunnels, which take about another 10% and carry about 650 Mbit/s from one machine. Each row is one run of a release build without LTO.

```sh
vireo network create --directory net --hosts hosts.toml --workload workload --profile full
vireo network up --directory "$PWD/net"                              # on each host, with its own directory
benchmarks/sample_host.py "$PWD/net" HOST.jsonl.gz &                 # on each host, until the replay ends
vireo replay workload --network "$PWD/net" --output output
benchmarks/report_orders.py workload output --start-second 10        # phases, the slowest 1%, and a timeline
benchmarks/report_hosts.py START END *.jsonl.gz                      # machines, threads and the nodes' histograms
```

## All runs of the present design

| Run | Commit | Load | Stolen: mean, worst machine | On time | Answers |
| --- | --- | --- | --- | --- | --- |
| A | `bf987a25`\* | 5,000/s for 70 s, a site cut off at second 33 | 4.6%, 19% | **99.3% from 3 s after the cut,** and 94.8% of all | All 350,000 at the best quote |
| B | `bf987a25`\* | 10,000/s for 30 s | 7.1%, 29% | 96.7%, and 99.8% from second 4 on. p50 588 / 685 ms. | All 300,000 at the best quote |
| C | `bf987a25`\* | `sellout` at 5,000/s for 40 s | 5.6%, 30% | 95.5% of the trades. p50 550 / 654 ms, p99 1.2 / 1.3 s. | 6.0% missed their best quote, against 9.0% with instant settlement |
| D | `ed2fcfad` | 5,000/s for 330 s, a site cut off at second 30 | 12.1%, 40% | **82.3% from 3 s after the cut,** and 80.8% of all | All 1,650,000 at the best quote |
| E | `ed2fcfad` | the same, after 18 machines were replaced | 10.8%, 54% | **39.1% from 3 s after the cut,** and 37.9% of all | **6,497 did not trade,** and the replay did not finish |

\* Its three takeover commits on `a22a1d9f`, without the four commits of cryptography and verification between them. 13,000/s was not run, and B and C were not repeated on `ed2fcfad`.

The reference checker passed B and C. In A and D its only complaint was short windows at the client: 670 and 8,093 claims. On ledger time no window of D was under 20,073 ms, so their first receipts had arrived late.
`vireo check` read D's history and one node's ledger, which lacked the proofs of 847,595 events. It reported P1 and P11 as violated, since it lacked the other ledgers and the gateways' seeds, and no other promise. Neither checker finished E.

## The table: 5,000 orders a second with one site gone

Run D from 4 s after the cut to its end, and beside it the same part of run A.

| ms | limit | D: p50 | p99 | slowest | mean of the slowest 1% | A: p50 | p99 | slowest | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Proven trade** | **340** | **685** | 1,805 | 9,579 | | **508** | 716 | 960 | |
| **Claim** | **430** | **868** | 1,936 | 11,739 | | **615** | 830 | 1,404 | |
| Due to acknowledged | 33 | 72 | 328 | 8,323 | **1,071** | 58 | 101 | 307 | 70 |
| To the last quote | 29 | 49 | 312 | 7,785 | **993** | 37 | 79 | 871 | 63 |
| To the block's proposal | 211 | 406 | 873 | 5,076 | **1,196** | 306 | 496 | 735 | **498** |
| To the first receipt | 67 | 142 | 372 | 1,477 | 285 | 102 | 155 | 251 | 120 |
| To a claim's last receipt | 90 | 170 | 386 | 912 | 74 | 105 | 186 | 232 | 126 |

**The limit** counts the protocol's sequential hops between sites at 15 ms each, with every role in its best site, and 1 to 3 ms for each sync or computation. The medians are 2.0 times the limit in D, and 1.5 and 1.4 times in A.
The loss itself hardly moves them: A had 488 and 613 ms before it, and D 653 and 794.

**The machines mostly waited,** as D's 280 s from second 45 on show. The rows include the idle machines of the lost site. No profile was taken, so sending and the disk's CPU time are one column.

| Machines | computing | kernel: sending, disk and scheduling | tunnels, devices and the sampler | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| 16 for settlement | 9% | 2% | 8% | 9% | 73% |
| 16 for venues | 9% | 3% | 9% | 14% | 66% |
| 12 for gateways | 10% | 4% | 10% | 12% | 64% |

| Role | its busiest thread runs | of that in the kernel | waits for the disk | for input or a timer | mean sync |
| --- | --- | --- | --- | --- | --- |
| Settlement | 43% | 10% | 4% | 49% | 0.9 ms |
| Decision | 25% | 36% | 0% (the log: 10%) | 61% | 1.7 ms |
| Instruction | 15% | 21% | 0% | 82% | |
| Dealers' gateways | 51% | 12% | 0% (the Raft log: 16%) | 45% | 1.2 ms |
| Clients' gateways | 22% | 12% | 0% (the Raft log: 9%) | 74% | 1.3 ms |

Distance is almost half of a proven trade's median in D, and almost two thirds in A.

**Why the last ones were last.** In D, 58% of the slowest 1% were due in seconds 34 to 37, behind the takeovers. The other late orders are spread over the run: a claim's p90 was 1,079 ms, and 35 to 99% were on time in an interval of 10 s.
Every phase was slower than in A, which fits steal: with a site gone, the ledger needs 11 of 12 nodes and a venue all of its 5, so a slow machine cannot be left out. D and A also differ in their commits, so a regression is not excluded.
In A, 88% of the slowest 1% lost their time between the last quote and the proposal, and only 0.04% were late.

## Where the time goes after the loss

| Seconds after the cut | A | D |
| --- | --- | --- |
| The elections of 16 and 17 gateways end | 0.7 to 1.1 | 0.7 to 1.2 |
| Their successors are active | 1.1 to 2.2 | 1.4 to 2.8, and one at 5.4 |
| The busiest dealer's is active | 1.95 | 2.8 |
| Its program gets the waiting requests | 2.6 | |
| The latency is as before | 4 | about 15 |

- **The requests wait behind repeated events.** In A that successor first sent 10,000 settled trades again, all since its checkpoint, which took 0.5 s. This is not changed.
- **Later orders reached that dealer only from 3.0 to 3.7 s,** which fits the [dealer windows](dealer-windows.md). `ed2fcfad` reopens a window sooner, but D and E were too noisy to show its gain.
- **Claims that end during a takeover are late too,** although their orders precede the cut by 20 s: 3,700 in A.
- The ledger did not pause: the longest gap in receipts was 77 ms in A and 223 ms in D.

**Run E lost a gateway.** Two gateway machines lost 44 to 64% of their time in the first 90 s, and sessions ended 57 times for lack of a quorum, counting the lost site's. One dealer's leader demoted its replica on the worse machine 16 s before the cut,
and had not promoted it again when its own site was cut off. The one remaining voter and the demoted replica both ran as standbys for the other 300 s, and never elected a leader. Each order that did not trade from second 100 on had named that dealer,
and the replay still waited for closing balances when I ended it. About 4,400 of the 6,497 were due in the first minute, and those were not traced. The first two that I read had expired while reserving their notes.

**A wrong guess:** that a probe finds quiet machines. Steal rose with the network's own load, from 2% to 18% in D, and moved between machines within minutes.

## What stands in the way

1. **A demoted replica does not count.** A replica that is slow for some seconds, followed by the loss of another, stops its gateway although two of three run.
2. **A takeover has no slack.** The election, the catch-up and the repeated events take 2.6 of the 3 s on quiet machines. Requests should pass the repeated events.
3. **With a site gone, any slow machine is on every order's path,** and a claim has under 400 ms to spare. With two replicas left, a stall of 1 s at either also ends a gateway's session.
4. **22 sequential hops between sites.** Six are the three commits of gateways. The quote's commit could overlap its way to the coordinator only if a lost quote could never be replaced by another.
5. **The start.** In B, 39% of the first 2 s were late, and the slowest were nearly all at the two venues that a network starts with. `ed2fcfad` widens sooner, which was not measured at that rate.

## Earlier designs

These ran on 37 machines: in each site four of 6 cores for settlement, three of 8 for venues and two of 8 for gateways. The host stole 7 to 25% of their CPU time, and half of some machines'.
The finer stages come from a build that also logged a timestamp at each of them for one order in eight, and the split of CPU time from `perf`. Stages' medians mostly repeated within a fifth, and tails did not.

### First table: commit `dc8603de`, 5,000 orders a second

All 300,000 orders of 60 s settled at the best quote, and `vireo check` found no violation in all 16 ledgers. **Only 42% were on time.** The table covers seconds 10 to 50.

| ms | limit | p50 | p90 | p99 | slowest |
| --- | --- | --- | --- | --- | --- |
| **Proven trade** | **340** | **871** | 1,195 | 1,867 | 3,902 |
| **Claim** | **430** | **1,043** | 1,365 | 2,020 | 4,554 |
| Due to acknowledged | 33 | 63 | 128 | 435 | 3,265 |
| To the last quote | 29 | 94 | 185 | 328 | 1,687 |
| To the block's proposal | 211 | 570 | 788 | 1,129 | 2,674 |
| To the first receipt | 67 | 112 | 173 | 459 | 1,780 |
| To a claim's last receipt | 90 | 156 | 236 | 537 | 1,437 |

In the limit, a hop between
a gateway and the coordinator counts three quarters, and one to the last of three dealers in full. A commit on two replicas, a certificate and FROST each take two hops,
and a submission waits for part of a consensus view.

| The stage ends when | limit | p50 | p90 | p99 | slowest | mean of the slowest 1% | p50 of a second run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the order is signed and committed | 33 | 58 | 112 | 449 | 3,222 | **796** | 57 |
| its auction opens | 11 | 25 | 44 | 98 | 519 | 54 | 25 |
| the last dealer has the request | 15 | 48 | 95 | 196 | 683 | 72 | 43 |
| that dealer's program has answered | 3 | 36 | 117 | 235 | 398 | 68 | 32 |
| the quote is committed, and at the coordinator | 47 | 96 | 166 | 279 | 442 | 118 | 86 |
| the notes are checked, and the award leaves | 0 | 0 | 36 | 77 | 235 | 11 | 0 |
| the winner has the award | 11 | 22 | 45 | 102 | 473 | 32 | 22 |
| it has notes | 0 | 0 | 2 | 16 | 751 | 4 | 0 |
| its funding is committed | 32 | 56 | 89 | 163 | 363 | 66 | 52 |
| the coordinator has it | 11 | 23 | 38 | 75 | 206 | 30 | 23 |
| a batch starts | 0 | 34 | 92 | 141 | 485 | 89 | 34 |
| the batch is certified | 34 | 68 | 115 | 347 | 1,782 | **520** | 67 |
| its proof starts | 0 | 26 | 47 | 121 | 688 | 24 | 11 |
| it is proved and signed | 31 | 41 | 55 | 107 | 290 | 45 | 41 |
| 11 settlement nodes have it | 15 | 25 | 38 | 218 | 411 | 33 | 25 |
| their verification starts | 0 | 40 | 76 | 150 | 252 | 56 | 29 |
| they have verified it | 3 | 22 | 38 | 60 | 103 | 28 | 15 |
| they have synced it | 1 | 4 | 9 | 21 | 71 | 6 | 2 |
| a block names it | 26 | 50 | 87 | 125 | 223 | 54 | 50 |
| 11 nodes have voted | 16 | 18 | 24 | 38 | 51 | 20 | 18 |
| the block is final | 32 | 35 | 37 | 39 | 83 | 37 | 35 |
| it is executed | 2 | 15 | 21 | 31 | 33 | 19 | 15 |
| it is certified | 15 | 17 | 18 | 19 | 21 | 17 | 16 |
| the client has verified its receipt | 2 | 25 | 84 | 370 | 1,567 | 159 | 25 |

**The machines mostly waited.** No thread ran for over 28% of the time.

| Machines | computing | sending | disk | scheduling and other kernel work | tunnels, devices and the sampler | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 for settlement | 8% | 1% | 1% | 1% | 11% | 10% | 68% |
| 12 for venues | 7% | 2% | 0% | 2% | 11% | 17% | 61% |
| 8 for gateways | 12% | 3% | 4% | 3% | 12% | 23% | 43% |

| Role | CPU a trade, µs | computing | TLS and sockets | disk | its busiest thread runs | that thread waits for the disk | for input or a timer | mean sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Settlement | 2,600 | 1,820 | 250 | 280 | 28% | 0% (the submission log: 10%) | 69% | 0.9 ms |
| Decision | 1,790 | 1,160 | 240 | 90 | 25% | 0% (the log: 3%) | 60% | 1.3 ms |
| Instruction | 790 | 510 | 130 | 0 | 11% | 0% | 92% | |
| Dealers' gateways | 2,050 | 1,110 | 250 | 360 | 26% | 0% (the Raft log: 9%) | 73% | 2.1 ms |
| Clients' gateways | 1,020 | 570 | 110 | 180 | 20% | 0% (the Raft log: 21%) | 50% | 2.2 ms |
| Driver | 250 | 170 | 30 | 20 | 21% | 0% | 83% | |

The rest of a role's CPU time is scheduling, and the rest of a thread's time is spent in the run queue. **An order waits for** the distance between sites for 37% of a proven trade's median.
Verifying, proving, executing and syncing take about 10%. The other half is the intervals of rounds, batches, log entries and blocks, and the cores' sleeps between bursts, at about 20 hand-overs.

**Why the slowest 1% were slowest:** slower machines. In 40% the longest excess was the order's commit and in 17% its last receipt, and 60% came from the gateways of two machines that carried 24% of the orders.
One of those lost 4.7 of its 8 cores to steal. In 38% it was the certificate, and 47% went through venue 1, which had 25% of the orders and its coordinator on a machine that lost 3 cores.
Four seconds hold 54% of them. None was asked twice.

#### Limits of `dc8603de`

| Case | Result | Cause |
| --- | --- | --- |
| A site is cut off for good, at 5,000/s | **20 s** until the latency is as before. Of 450,000 orders, 1,570 traded at a worse quote and 30 did not trade. `vireo check` reported one of those as a **violation of P12**. | Elections took 0.7 to 1.1 s, but successors needed another 0.6 to 5.1 s to read the ledger. See below. |
| 13,000/s for 40 s | 47% refused. At second 12 the gateways refused 99%, and from second 33 on the network carried 11,400/s at a median of 1.3 s. No thread was over 47% busy. | A prover sends 16 copies of each batch, 230 Mbit/s for each 1,000 trades a second, and the busiest venue's machines reached their 650 Mbit/s in the first seconds. Coordinators refused 93,811 orders as busy, backups started, and provers' terms ended 385 times, counted at each member. |
| `sellout` at 5,000/s | 50% on time, and 13.6% of the orders missed their best quote, against 9.3% with instant settlement. The reference checker found no wrong answer. | The best dealer's awards waited for its change notes: 124 ms at p50 and 673 ms at p90, which is one trip through the ledger. |

**A successor starts cold.** It reads each event since its last checkpoint again, which took the busiest dealer about 2 s of CPU time. It also sent each read to a random settlement node, of which
a quarter was gone, and each of those cost a timeout of 700 ms: a nearly idle gateway needed 4.2 s. The busiest dealer is named on 58% of the orders. Its absence outlasted the quote timeout plus 3 s,
so clients waived it, and the backlog escalated to 29,639 auctions at backups. One gateway on a starved machine then lost its only follower twice for a second, and started cold each time.

**Short windows.** The reference checker counted 2,605 of 285,180 claims as settled before their window, in the run without a fault. On ledger time their windows lasted 20,084 to 20,287 ms, and no claim
of any run settled before its deadline. Their first receipts had reached the client 0.3 to 1.7 s later than the median one, and up to 8 s later during the takeovers.

### Between the tables

| Commit | Machines | Result at 5,000/s |
| --- | --- | --- |
| `e5ee161a`: two venues at first, blocks by events, no reads from silent nodes | AVX2 only, 1 to 6% stolen | From second 24 on, p50 630 / 713 ms and 99.9% on time. The first 6 to 14 s were late, since two provers' links were full. After a cut, 17 s to recover, and 99.99% at the best quote. |
| `1ac33c7b` | 19 to 23% stolen, and 40% of the driver's | **Collapse** from second 20, before any fault: p50 12 s over the run, and 94.8% at the best quote |
| `1abfbc38` | 16 to 21% stolen | **Collapse** from second 22, before any fault: 94.6% at the best quote |
| `dc8603de` again | the same as the last row | No collapse: p50 1,079 / 1,329 ms, 5% on time, all at the best quote |

**The collapse.** The busiest dealer's machine lost 4 to 5 of its 8 cores. In the run that was traced, its answers passed the quote timeout, its leader lost its quorum for a second, and it started cold.
It never recovered while the load lasted. Requests reached its core 1.3 to 4.3 s late, in the order of their arrival, so the auctions ended as incomplete and were repeated at once: 11,000 attempts and
2,200 awards a second, and 24,000 requests a second at that machine. Nothing paces the repeats by what the late dealer completes.

I first suspected a regression, and then the driver's new steps. The driver's threads were under 30% busy. The last row is no clean control either, since that dealer's machine lost only 0.9 cores in it, and
`separate-machines.md` has the same collapse at a higher rate. So a regression is neither shown nor excluded.

**Skipping silent nodes did little for a takeover.** In the ledger client's tests a start beside five stopped nodes no longer waits for a timeout, but quiet dealers still needed up to 3.4 s. Their last checkpoint
was over 35 s old, and a settlement node decompresses and hashes a whole block for one record of it. Those nodes' reading threads were 70 to 99% busy for 3 s.

**A wrong layout.** Until `1ac33c7b` my `hosts.toml` put the first coordinators of seven venues in the site that was cut off, since a venue's first leader is its index modulo 7. Later runs spread them over all sites.

### Second table: commit `e2778e80`, 5,000 orders a second

The gateway and venue machines were the five of eight in each site that lost the least time in a probe of 6 s. The host still stole 7 to 20%. All 250,000 orders of 50 s settled at the best quote, and the reference checker
found no violation. **94.7% were on time,** and 99.7% of those from second 30 on. The ledgers were not copied in time for `vireo check`. The table covers seconds 10 to 44.

| ms | limit | p50 | p90 | p99 | slowest | p50 of the first table |
| --- | --- | --- | --- | --- | --- | --- |
| **Proven trade** | **340** | **594** | 749 | 1,124 | 2,282 | 871 |
| **Claim** | **430** | **708** | 876 | 1,336 | 2,637 | 1,043 |
| Due to acknowledged | 33 | 48 | 69 | 131 | 279 | 63 |
| To the last quote | 29 | 45 | 77 | 162 | 1,359 | 94 |
| To the block's proposal | 211 | 381 | 497 | 836 | 2,209 | 570 |
| To the first receipt | 67 | 110 | 140 | 193 | 352 | 112 |
| To a claim's last receipt | 90 | 110 | 160 | 238 | 363 | 156 |

The medians are 1.75 and 1.65 times the limit. The two tables ran on different machines, and the first lost more time on its gateways' machines.

| The stage ends when | limit | p50 | p90 | p99 | slowest | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| the order is signed and committed | 33 | 46 | 65 | 125 | 1,274 | 90 |
| its auction opens | 11 | 18 | 27 | 59 | 517 | 50 |
| the last dealer has the request | 15 | 23 | 37 | 79 | 322 | 55 |
| that dealer's program has answered | 3 | 9 | 33 | 86 | 222 | 16 |
| the quote is committed, and at the coordinator | 47 | 68 | 109 | 170 | 272 | 116 |
| the notes are checked, and the award leaves | 0 | 0 | 0 | 35 | 160 | 18 |
| the winner has the award | 11 | 17 | 24 | 50 | 183 | 37 |
| it has notes | 0 | 0 | 0 | 4 | 290 | 0 |
| its funding is committed | 32 | 44 | 63 | 105 | 214 | 52 |
| the coordinator has it | 11 | 18 | 25 | 50 | 154 | 41 |
| a batch starts | 0 | 11 | 27 | 59 | 1,338 | 130 |
| the batch is certified | 34 | 47 | 76 | 246 | 1,431 | **616** |
| its proof starts | 0 | 5 | 21 | 73 | 5,517 | 51 |
| it is proved and signed | 31 | 36 | 45 | 88 | 175 | 60 |
| 11 settlement nodes have it | 15 | 19 | 23 | 46 | 189 | 47 |
| their verification starts | 0 | 29 | 47 | 76 | 200 | 46 |
| they have verified it | 3 | 22 | 39 | 68 | 124 | 32 |
| they have synced it | 1 | 2 | 7 | 18 | 49 | 4 |
| a block names it | 26 | 40 | 68 | 103 | 188 | 45 |
| 11 nodes have voted | 16 | 19 | 25 | 44 | 56 | 22 |
| the block is final | 32 | 36 | 40 | 45 | 68 | 39 |
| it is executed | 2 | 14 | 22 | 34 | 35 | 15 |
| it is certified | 15 | 17 | 19 | 27 | 28 | 17 |
| the client has verified its receipt | 2 | 22 | 45 | 99 | 267 | 33 |

The 5,517 ms exceed the slowest order, so that sample followed another path of its order than the one that traded.

| Machines | computing | sending | disk | scheduling and other kernel work | tunnels, devices and the sampler | stolen | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 for settlement | 13% | 2% | 1% | 1% | 13% | 11% | 59% |
| 12 for venues | 11% | 2% | 1% | 2% | 13% | 20% | 51% |
| 8 for gateways | 14% | 3% | 3% | 2% | 16% | 7% | 55% |

| Role | CPU a trade, µs | computing | TLS and sockets | disk | its busiest thread runs | that thread waits for the disk | for input or a timer | mean sync |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Settlement | 3,550 | 2,700 | 320 | 280 | 42% | 4% | 50% | 0.9 ms |
| Decision | 2,070 | 1,410 | 260 | 120 | 28% | 0% (the log: 10%) | 67% | 1.0 ms |
| Instruction | 1,110 | 790 | 170 | 10 | 20% | 0% | 79% | |
| Dealers' gateways | 1,830 | 1,180 | 240 | 220 | 29% | 0% (the Raft log: 5%) | 64% | 0.7 ms |
| Clients' gateways | 880 | 560 | 100 | 130 | 20% | 0% (the Raft log: 3%) | 73% | 0.8 ms |

Spare CPU time now buys latency: there are 438 batches and 21 blocks a second, against 206 and 14. The machines still mostly wait, and distance is now 54% of a proven trade's median.

**Why the slowest 1% were slowest:** one slow machine. 94% went through venue 7, which had 11% of the orders. Its coordinator's and its prover's machines lost 4.5 and 4 of their 8 cores, and in 82% the longest excess was the certificate.

#### Limits of `e2778e80`

| Case | Result | Cause |
| --- | --- | --- |
| 5,000/s for 330 s, with a site cut off for good at second 30 | **22.3% on time from 3 s after the cut, where the aim is 99.9%.** p50 787 / 1,360 ms, and p99 3.5 / 3.9 s. All 1,650,000 orders settled at the best quote. | Takeovers took 1.3 to 6.0 s, and the backlog about 10 s more. With 12 nodes left, 25 blocks followed their parents by a second or more, which was not traced. Ledger time advances by at most a second in a block, so it lost 3.8 s in all, and each loss made the pending claims of a whole window late. |
| 13,000/s for 30 s | **Collapse.** Orders were still open after 90 s, when I ended the run. No thread was over 42% busy. | 15 to 27% stolen. 13 of the 56 gateways changed their sessions, and orders were repeated. `dc8603de` had finished this case, by refusing 47%. |
| `sellout` at 5,000/s | 24% on time, p50 1.6 / 1.8 s and p99 17 s, which is worse than in the first table. 10.8% missed their best quote, against 13.6%. | 19% stolen. The best dealer's core thread was 72% busy, and its awards waited 916 ms for notes at p90. |

In the long run, `vireo check` read the history and one node's ledger without its proofs. Every promise that it could check held, and P1 needs 11 ledgers. The reference checker reported short windows, and had not finished
when the machines were released. By its rule, 11,654 claims were short at the client, and on ledger time they lasted 20,095 to 21,009 ms. In `sellout` it reported 240 short windows and nothing else.

## One machine

Release builds of `fabc5773` (old) and `9b9ae515` (new) alternated for three rounds on a virtual AMD EPYC with 32 threads and AVX2 only. Each executable generated its own workloads, with a new seed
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
