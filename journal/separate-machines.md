# Separate machines

All runs used release builds on virtual machines (AMD EPYC with AVX-512, 4 GiB a core), one for each settlement node.
Their traffic passes through tunnels, which took 0.3 to 1.1 cores of each busy machine, with an MTU of 60,000 and a round
trip of about 3 ms. A sync took 1 to 2 ms. Equal work took up to 1.5 times as long on one machine as on another. Each row is
**one run**, so small differences mean nothing. The workload is the generator's default (40 dealers, 3,000 clients, Zipf
skew, 20 s window), with a new seed for nearly every run. Latencies are net of the window and of the dealers' think time.

```sh
vireo network create --directory net --hosts hosts.toml --workload workload --profile 4x8x16
vireo network up --directory <its copy>                       # on each host
vireo replay workload --network net --output output           # fault runs
vireo check output --network net                              # after gathering each host's nodes/
vireo bench --network net --output bench --on-overload drop --rate R --seconds S   # rate runs
```

## Faults, at 2,500 orders a second

21 machines: 16 for settlement, 3 that share the four venues, and 2 for the gateways, the issuer and the driver. In runs
1 to 4 each order settled, at the best quote, and `vireo check` found no violation in the 15 to 17 GB of gathered logs. Runs 1
and 2 used the first build, run 3 one from the middle, and runs 4 to 6 have all or nearly all of the changes under "Rate".

| run | settlement cores | faults | orders | what happened |
| --- | --- | --- | --- | --- |
| 1 | 2 | power loss (unsynced writes dropped) of 5 nodes for 27 s; of all 16 for 5 s; of all 16 for 1 s | 325,000 | No pause with 5 down. The longest gap between receipts was 8.2 s. Every acknowledged block was in all 16 logs. |
| 2 | 2 | 3 machines destroyed, and replaced by empty ones after 35, 67 and 100 s | 325,000 | Longest gap 0.9 s, 99.09% on time. Each new node abstained, and was ready 5.4, 13.8 and 20.2 s after its start. |
| 3 | 2 | three sites of 5, 5 and 6 nodes, 80 ms apart; a site of 5 cut off for 25 s, then that of 6 for 15 s, each with its venue nodes | 275,000 | The first cut kept the rate (145 blocks), with a pause of over 2 s about 5 s after it healed. The second halted the ledger (0 blocks); it resumed 3.7 s after the heal. |
| 4 | 8 | partitions of 10 s: 5 from 11; 5 that cannot send; 5 that cannot receive; then 8 from 8 for 8 s. Three disks at 20 operations and 2 MiB a second for 20 s; all 16 at 500 operations for 12 s | 325,000 | The rate held through all but 8 from 8 (0 blocks), whose gap was 13.4 s. |
| 5 | 8 | power loss of 5 nodes for 15 s; of all 16; then of all 16, every venue node and every dealer's gateway at once | 225,000 | 5,391 orders found no dealer, and the rest settled. One restarted gateway challenged 3,620 honest claims and lost those challenge bonds; the last defence took 19.4 s of 30. `vireo check` **reported S2 violated** until `external-faults.json` told it that the venues had exceeded their fault bound. All other promises held. |
| 6 | 8 | power loss of all 16 and of every dealer's gateway, with the venues up | 125,000 | 5,346 orders found no dealer, and the rest settled. No challenge, and no violation. |
| 7 | 8 | in turn: a machine destroyed, and replaced by an empty one after 45 s; power loss of 5 nodes for 14 s; of all 16 for 4 s; 5 that cannot send for 10 s; three disks at 20 operations and 2 MiB a second for 14 s | 337,500 | Every order settled at the best quote, 62.6% on time. Longest gap 6.9 s. No violation. |
| 8 | 8 | the same | 337,500 | Every order settled at the best quote, 61.9% on time. Longest gap 5.6 s. The new node was ready about 6 s after its start. No violation in 16 GB of logs. |

Run 7 used commit `932bf49` with timing probes, and run 8 commit `61941b7`. Neither declared its faults to `vireo check`, which
therefore excused nothing, and reported P7 as not exercised. A halt makes every pending claim late.

Run 5's loss is the documented price of a venue's outage, and run 6 shows that it needs one. But the gateway challenged 5 s
after the venue's nodes had started again, and why they had not served those decisions by then was not traced.

A ledger resumes seconds after a partition heals. That fits TCP's doubling retransmission timer, but was not traced. After
some heals a leader named a submission that an ancestor had named, and the voters refused that block, which costs one view.

## Three sites 80 ms apart, at 2,500 orders a second

The gateways are in one site. Each venue's nodes are spread over all three.

| build | profile | settlement cores | seconds | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| first | 4x8x4 | 2 | 60 | 5.4 s | 69 s |
| base latency from a mean | 4x8x4 | 2 | 60 | 1.13 s | 2.77 s |
| the same | full, on the same 21 machines | 2 | 120 | 6.7 s | 131 s |
| the same | 4x8x16 | 2 | 60 | 1.06 s | 1.80 s |
| + early dials | 4x8x16 | 2 | 120 | 1.08 s | 2.29 s |
| + first window opened by matches | 4x8x16 | 8 | 100 | 0.98 s | 1.45 s |
| + later changes under "Rate"; no violation | 4x8x16 | 8 | 100 | 0.93 s | 1.445 s |
| `932bf49` with timing probes | 4x8x16 | 8 | 60 | 0.94 s | 1.69 s |
| the same, 4 MiB receive buffers | 4x8x16 | 8 | 30 | 0.93 s | 1.34 s |
| `61941b7`; no violation | 4x8x16 | 8 | 100 | 0.94 s | **1.454 s** |
| the same, 4 MiB receive buffers; no violation | 4x8x16 | 8 | 100 | 0.95 s | **1.347 s** |

- **The admission window collapsed.** A gateway aimed at twice the *lowest* latency that it had seen, and one lucky
  trade put that below the ordinary latency. It settled about 1,600 a second on idle machines. The base is now the lowest mean
  of 64 trades.
- **The first seconds decide p99.** After them, p99 is 1.2 to 1.45 s in most intervals of 6 s. A late block is also paid for again
  a window later, when leaders hold their timestamps.
- **Much of that start is TCP's receive window.** Each of 28 provers has its own connection to each settlement node, and its first
  batches exceed Linux's initial buffer of 128 KiB. With `net.ipv4.tcp_rmem = 4096 4194304 33554432`, the longest time from
  match to claim fell from 2,000 to 690 ms. The nodes do not set `SO_RCVBUF`, which disables the kernel's tuning and is capped by
  `rmem_max`. With an MTU of 1,500 the congestion window would start far smaller too, which was not measured.
- **Early dials** were a guess at that start (a dial takes three round trips, and an order escalates after 150 ms). They did
  not show a gain on 2-core nodes here. At 10,000 a second the worst p99 of a second at the start fell from about 2.0 to 1.5 s.
- The `full` run put 56 gateways on one machine and 56 venue nodes on each of three. It stayed overloaded throughout; its
  CPU use was not sampled.

## Rate

This section covers the first builds. "Stalls" and "After the batched protocol" cover later ones.

Settlement nodes have 8 cores unless stated. "Passed" is the share of orders on time at the best quote; peak rate needs
99.9% for 300 s. With 12 venues there are 12 venue machines and 5 gateway machines, all of 8 cores, and one driver.

| build | venues | rate | seconds | passed | p99 | busiest threads |
| --- | --- | --- | --- | --- | --- | --- |
| first | 12 | 10,000 | 30 | 68% on time | 3.1 s | dealer 99%, store 46% |
| first | 12 | 9,000 | 40 | 84% on time | 2.9 s | |
| with the compressed ledger log | 12 | 8,000 | 35 | 99.60% | 0.90 s | dealer 84%, store 54% |
| + dealer's cryptography on workers | 12 | 10,000 | 40 | 72.5% | 3.0 s | store 72%, dealer 55% |
| + lookups and set hash on other threads | 12 | 10,000 | 40 | 94.9% | 1.32 s | driver 69%, dealer 52%, store 31 to 46% |
| the same, allocator never purging (not kept) | 12 | 10,000 | 40 | 87.1% | 1.71 s | |
| + early dials | 12 | 10,000 | 40 | 94.2% | 1.31 s | |
| the same | 12 | 7,000 | 30 | 99.78% | 0.83 s | |
| + driver quotes on its connection threads; first window opened by matches | 12 | 10,000 | 40 | 98.66% | 1.02 s | |
| + verification rounds of 25 ms | 12 | 10,000 | 300 | 51.3% | 3.1 s | p99 under 1.05 s from 2 s to 71 s, then a collapse |
| + window doubles until first too large | 18 | **8,000** | 300 | **99.97%** | 0.67 s | dealer 43%, store 36%, driver 29% |
| + dealer tasks exempt from the budget | 18 | 10,000 | 300 | 99.86% | 0.79 s | dealer 49%, driver 41%, store 28 to 34% |
| the same | 18 | 14,000 | 60 | 99.23% | 0.97 s | dealer 72%, store 47 to 60%, driver 50% |

With 18 venues there are 19 venue machines and 10 gateway machines: 46 machines and 368 cores in all. These runs raised
`max_evidence_weight` tenfold, to 7,200,000, and nobody challenged; whether such a backlog can be defended in time was not
measured. The highest rate that passed with these builds is 8,000 a second. At 10,000 all 3,000,000 orders settled at the best quote, but
0.14% were late, where 0.1% may be.

Against venues and cores, in probes of 30 s on 7 venue machines, with builds from early dials on. A probe of 30 s loses 0.2
to 0.3% to the first second alone, so about 99.7% marks a rate that may hold:

| venues | settlement cores | rate | passed | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 2 | 4 | 3,000 | 99.79% | 0.54 s | 0.76 s |
| 2 | 4 | 4,000 | 97.9% | 0.71 s | 1.14 s |
| 4 | 4 | 5,000 | 99.65% | 0.58 s | 0.86 s |
| 4 | 4 | 6,000 | 97.1% | 0.65 s | 1.15 s |
| 6 | 2 of 4 | 5,000 | 99.72% | 0.55 s | 0.83 s |
| 6 | 4 | 6,000 | 99.66% | 0.58 s | 0.85 s |
| 6 | 4 | 8,000 | 87.1% | 0.74 s | 1.80 s |

What the profiles showed, in the order in which each became the limit:

1. **The busiest dealer's core thread.** That dealer is asked on 58% of all orders, and about a third of its thread was curve
   arithmetic. Verifying requests and signing quotes on workers took it from 99% to 55% at 10,000 a second. What remains is
   the note pool, allocation and copying, with no symbol above 7%.
2. **The store thread,** at 72 µs a trade: a third in table lookups, an eighth in the set hash. Both now run on other threads
   for large blocks. The nullifiers' lookups moved in the same build, so the gain to 31 to 46% is that of all three.
3. **The driver.** It stalled for 300 ms, which stopped once its hash map of open orders became a tree, at about 31 s of each run. I first
   suspected the store's compactions; sampling every thread twice a second showed that all nodes went idle at that moment.
4. **The driver again.** In the collapse at 72 s, 418,000 quotes of the busiest dealer came after their requests had expired.
   I attribute it to the scheduler's budget on the task that I had just given that dealer. It did not recur without the budget, but
   that run also had more machines.

The changes were not measured on one machine, where CPU is the limit. The shorter rounds apply only from 6 workers on, for that
reason, and their gain was not measured apart from the other changes.

## Stalls

No stage was saturated at 10,000 a second, but the median was 0.5 s, so a stall of a few hundred milliseconds made orders late.
A build with probes logged every step of a core, the store or the driver above 30 to 90 ms, and the stages of every late order. A
separate process on each machine logged its own late wake-ups and the steal time.

The first touch of a page took **18.5 µs** on a new machine, since the host backs it only then, and 2.2 µs later. Doubling a
collection of 50 MB thus stops its thread for a quarter of a second. In one such stall, 70% of the samples were in the kernel's page allocation.

| thread | stall | cause | change | afterwards |
| --- | --- | --- | --- | --- |
| driver | up to 400 ms | By reading: one hash map of over a million expected balances, and six vectors of samples that double together | A map for each member; chunks | One order in 1,000 is sent 20 ms late, not 200 |
| driver | 206 ms | By reading: `trades.csv` is in order, so a window of proven trades waited for one claim, and was then written at once | 4 orders a call | At most 63 ms at 15,000 a second |
| gateway's core | 100 to 245 ms | Growth of the event buffer or the map of requests, which held large values inline | Boxes. The index of finished orders became a tree, as a precaution | No input above 35 ms |
| gateway's core | 90 to 220 ms | Encoding a checkpoint | A worker does it: `member-interfaces.md` | None seen |
| store | 130 to 320 ms | The map of open claims: `state-storage.md` | Shards | One stall remains, untraced |

All runs below have the **default `max_evidence_weight`**, so at most 180,000 claims are pending, and venues send the excess proven.
Nobody challenged. Every machine has 8 cores. Twelve venues ran on 36 machines and 18 on 45, each venue spread over at least 7.

| build | venues | rate | seconds | passed | p99 | sent proven instead | note |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0c18122` (first row above) with probes | 12 | 10,000 | 120 | 96.5% | 1.42 s | 7% | two machines lost 3 to 4 cores to steal |
| the same | 12 | 10,000 | 40 | 93.8% | 1.86 s | 6% | the same machines |
| the same | 12 | 10,000 | 90 | 99.975% | 0.76 s | 7% | those two replaced |
| the same | 12 | 10,000 | 300 | 99.978% | 0.78 s | 7% | |
| the same | 12 | 16,000 | 45 | 86.7% | 2.05 s | | three coordinators shared a machine |
| the same | 12 | 15,000 | 45 | 98.2% | 1.09 s | 34% | one coordinator a machine from here on |
| `932bf49` (all rows above) with probes | 18 | 15,000 | 60 | 26.0% | 3.3 s | 7% | the busiest dealer's machine lost 2.3 cores |
| the same | 18 | 13,000 | 60 | 99.6% | 0.88 s | 26% | that machine and another replaced |
| `61941b7` | 18 | 12,000 | 25 | 99.5% | 0.91 s | | the first run on new machines |
| the same | 18 | 12,000 | 300 | 99.996% | 0.74 s | 22% | dealer 61%, driver 44%, 3.3 cores a settlement node |
| the same | 18 | **15,000** | 300 | **99.990%** | 0.77 s | 36% | dealer 74%, driver 53%, 4.1 cores |
| the same | 18 | 18,000 | 300 | 99.08% | 1.13 s | 45% | dealer 90%, driver 70%, 4.6 cores; 5,827 orders refused |

A thread's share is that of its machine's busiest 5 s, and the cores are one settlement machine's mean, tunnel included.
Each run had a new network, and counts its first second. The three long runs of `61941b7` had different seeds, on machines that had already
run one network. An order that allowed a claim keeps its 20 s when it is sent proven, which flatters the share. The orders that asked to
be proven have no such allowance, and at 15,000 a second their p99.9 was 0.87 s.

- **The bottleneck is the busiest dealer's core thread,** which is asked on 58% of all orders. By extrapolation it saturates near 20,000 a
  second, so 25,000 needs a dealer's notes split over several threads. The driver's main thread and the store thread come next.
- **That dealer does not recover from saturation** while the load lasts. In the run at 26%, a third of the orders were refused, and one settled
  trade in six missed the best quote. The likely cause is that each escalation makes seven nodes ask it again, but this was not traced.
- **One slow machine fails a run.** With two contended machines, four fifths of the late orders went through the two venues whose coordinators shared
  one of them. Gateways avoid a venue that is silent, but not one that is slow.
- **The start** caused four fifths of the late orders at 13,000 a second, mostly in the wait for a match, and most often for the busiest
  client. I attribute it to wallets splitting their deposits. A match now opens a gateway's first window by two, and `61941b7` proves splits at
  urgent priority. Neither was measured alone.

## Three sites on commit `6d7003f`

Four runs of 100 s at 2,500 orders/s. All 250,000 orders of each settled at the best quote, and `vireo check` found no violation in the three that it read.

| receive buffers | one venue machine's stolen cores | p50 | p99 |
| --- | --- | --- | --- |
| 4 MiB | 3.1 of 8 | 1,131 ms | 110 s |
| default | 2.9 | 1,047 ms | 71 s |
| 4 MiB, that machine replaced | 0.2 | 894 ms | 1,099 ms |
| default | 0.2 | 924 ms | 1,353 ms |

The slow machine held a third of every venue's nodes. The ledger kept up, but the two busiest gateways' admission windows fell to about 100 and 180, where
the busiest needs 330, and their orders queued. A window shrinks for any latency above its target, also one that a smaller window does not reduce, and all
gateways tend to the same window whatever their demand. That is inferred from the refusals, and is not fixed. A run at 2,900/s on one machine had the same
signature: a median of 0.85 s and a p99 of 25 s.

## After the batched protocol

These runs used optimized builds with frame pointers and without LTO, and the bit proof. Each row is one run on a new network. Builds were made before
their rebase: **A** is `86583b23` and **B** is `31d5ac87`, each without the few commits that landed meanwhile. Neither has `82debb6d`, which changes recovery
from a power loss. Some machine lost over 3% to steal in each sampled run on 45 machines, so none of those is a clean timing result. No run gave a wrong answer.

| build | venues | rate | seconds | passed | p50 | p99 | busiest threads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e3510cf` | 18 | 25,000 | 30 | 11.4% | 2.4 s | 10 s | driver 98%, dealer 97% |
| the same | 12 | 18,000 | 30 | 95.2% | 679 ms | 1,966 ms | driver 94%, dealer 63% |
| + a driver task for each gateway | 18 | 22,000 | 20 | 99.31% | 539 ms | 961 ms | driver 55%, dealer 82% |
| + transport thread, batched digests, `4679e5ef` | 18 | 30,000 | 30 | 10.0% | 3.1 s | 29 s | dealer 96%; 43 machines |
| the same | 18 | 30,000 | 12 | 37.6% | 1.3 s | 8.1 s | dealer 100%, on a machine without steal |
| the same | 12 | 25,000 | 40 | 95.3% | 774 ms | 1,134 ms | dealer 90%, store 65 to 79% |
| A: + batched timeouts | 18 | 20,000 | 300 | 99.09% | 706 ms | 997 ms | dealer 69% |
| B: + fixed batch interval | 18 | 20,000 | 300 | 99.41% | 660 ms | 960 ms | dealer 70%, store 34 to 53% |
| B | 18 | 15,000 | 300 | **99.94%** | 628 ms | 891 ms | |
| B, five settlement nodes down | 18 | 19,000 | 300 | 93.98% | 711 ms | 2,008 ms | dealer 71% |
| the same | 18 | 14,250 | 180 | 99.66% | 615 ms | 928 ms | |

- **The driver's main thread** sent every order and verified every receipt. Each gateway now has a task on one of seven connection threads, and
  the main thread only scores outcomes. At 25,000 a second it fell from 98% to 29%.
- **The busiest dealer's core thread** spent about 30% on sockets and 8% on single order digests. I expected that removing both would allow 30,000 a second.
  It only went from saturated at 20,700 sustained to 90% at 25,000, and the two were not measured apart. The remaining profile is flat: ledger updates 31%
  (memos 6%), the note allocator 12%, quotes 10%, requests 7%, record proofs 5%. Allocation and copying lead by symbol, at 8% each. A higher rate needs
  a dealer's assets split over threads, which was not built.
- **Overload collapses.** At 30,000 a second the rate fell to 4,000 within 30 s, and one settled trade in seven missed the best quote. The venues'
  machines went from 2 busy cores to 7, probably because every signer asks an overdue dealer itself. The dealer spent a quarter of its thread signing
  timeouts one by one. They are now signed in a batch, whose gain was not measured.
- **Pacing that saves CPU on one machine costs latency here.** The decision interval grew to 150 ms on machines that were three quarters idle. Keeping it at
  50 ms from six workers on took 46 ms off the median. A claim's settlement still adds 190 ms at 20,000 a second, against 65 ms at 2,500. The pacing of blocks is
  the next candidate, and was not tried.
- **With five nodes down** at 19,000 a second, the ledger stalled for 1 to 2 s about every 20 s from second 160 on, and gateways refused 20,968 orders. Any one node's
  stall then stops the quorum. Its cause was not traced.
- **The evidence cap is shared equally by the venues,** so 6% of the orders went proven while only 364,000 of 600,000 claims were pending.
- **Machines of one core** held 2,500 a second with five nodes down for 180 s, often late, and then fell to 300 to 2,000. With two cores, none used over 0.9.

### Faults at 2,500 orders a second

A tenth of the CPU is SIGSTOP for 90 ms of every 100. Each slow fault lasts 12 s, so its first seconds decide p99. The slow venue machines hold each
committee's first leader and its successor; after an earlier fault of the same run, those may no longer lead. Figures are p99 in ms.

| fault | third build above, 8 cores | A, 4 cores | B, 4 cores |
| --- | --- | --- | --- |
| none | about 420 | 568 | 452 |
| one settlement node: delay, CPU, disk | | 569, 576, 551 | |
| five settlement nodes: delay, CPU, disk | 1,130, 539, 433 | | 2,097, 779, 641 |
| two of each committee: delay | 851 | | 1,671 |
| two of each committee: CPU | 1,101 to the first receipt (second fault) | 2,737 | |
| two of each committee: disk | | 589 (second fault) | |

A claim settles 20 s after its order, so a figure can include the start of a later fault. For B's delayed committees, p99 to the first receipt was 805 ms.

After every halt, the first receipt came promptly and the rate did not. It stayed near 500 a second for 4 s after a partition of 8 s, for 6 s after one of
60 s, and for 8 s after a power loss (those two on A), and the backlog then drained in waves. Suspended leaders and the probes of suspected venues are candidates, but
this was not traced. A first power-loss run was void, because I had not synced the copied keys and configuration.

Three sites 80 ms apart ran build B on 21 machines, with an MTU of 1,500. The median was 984 ms and p99 1,442 ms, so the batched protocol did not shorten that path. One venue machine's nodes were then confined to 4 of its 8 cores, which gave 974 and 1,548 ms. They used under 3 cores, so this is milder than steal.
