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
and 2 used the first build, run 3 one from the middle, and runs 4 to 6 have all or nearly all of the changes below.

| run | settlement cores | faults | orders | what happened |
| --- | --- | --- | --- | --- |
| 1 | 2 | power loss (unsynced writes dropped) of 5 nodes for 27 s; of all 16 for 5 s; of all 16 for 1 s | 325,000 | No pause with 5 down. The longest gap between receipts was 8.2 s. Every acknowledged block was in all 16 logs. |
| 2 | 2 | 3 machines destroyed, and replaced by empty ones after 35, 67 and 100 s | 325,000 | Longest gap 0.9 s, 99.09% on time. Each new node abstained, and was ready 5.4, 13.8 and 20.2 s after its start. |
| 3 | 2 | three sites of 5, 5 and 6 nodes, 80 ms apart; a site of 5 cut off for 25 s, then that of 6 for 15 s, each with its venue nodes | 275,000 | The first cut kept the rate (145 blocks), with a pause of over 2 s about 5 s after it healed. The second halted the ledger (0 blocks); it resumed 3.7 s after the heal. |
| 4 | 8 | partitions of 10 s: 5 from 11; 5 that cannot send; 5 that cannot receive; then 8 from 8 for 8 s. Three disks at 20 operations and 2 MiB a second for 20 s; all 16 at 500 operations for 12 s | 325,000 | The rate held through all but 8 from 8 (0 blocks), whose gap was 13.4 s. |
| 5 | 8 | power loss of 5 nodes for 15 s; of all 16; then of all 16, every venue node and every dealer's gateway at once | 225,000 | 5,391 orders found no dealer, and the rest settled. One restarted gateway challenged 3,620 honest claims and lost those challenge bonds; the last defence took 19.4 s of 30. `vireo check` **reported S2 violated** until `external-faults.json` told it that the venues had exceeded their fault bound. All other promises held. |
| 6 | 8 | power loss of all 16 and of every dealer's gateway, with the venues up | 125,000 | 5,346 orders found no dealer, and the rest settled. No challenge, and no violation. |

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
| last; `vireo check` found no violation | 4x8x16 | 8 | 100 | 0.93 s | 1.445 s |

- **The admission window collapsed.** A gateway aimed at twice the *lowest* latency that it had seen, and one lucky
  trade put that below the ordinary latency. It settled about 1,600 a second on idle machines. The base is now the lowest mean
  of 64 trades.
- **The first seconds decide p99.** After them, p99 is 1.2 to 1.45 s in most intervals of 6 s. A late block is also paid for again
  a window later, when leaders hold their timestamps.
- **Early dials** were a guess at that start (a dial takes three round trips, and an order escalates after 150 ms). They did
  not show a gain on 2-core nodes here. At 10,000 a second the worst p99 of a second at the start fell from about 2.0 to 1.5 s.
- The `full` run put 56 gateways on one machine and 56 venue nodes on each of three. It stayed overloaded throughout; its
  CPU use was not sampled.

## Rate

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
measured. **The highest rate that passed is 8,000 a second.** At 10,000 all 3,000,000 orders settled at the best quote, but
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

What limits the rate now is the 1 s objective, and no saturated stage. The median is 0.5 s, mostly batching intervals, and
grows with each venue's rate, so a stall of a few hundred milliseconds makes orders late. At 10,000 a second the driver itself
sent one order in 1,000 at least 0.2 s late, and up to 0.4 s; that stall was not traced. At 14,000 a settlement node uses 2.9
of its 8 cores. By extrapolation the busiest dealer's thread saturates near 19,000 a second and the store thread near 23,000, so
25,000 needs a dealer's notes split over several threads.

The changes were not measured on one machine, where CPU is the limit. The shorter rounds apply only from 6 workers on, for that
reason, and their gain was not measured apart from the other changes.
