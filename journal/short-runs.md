# Short runs that the manual once reported as rates

The manual listed these runs, of 12 to 70 s but for two. A longer one then showed that they do not hold: 3,500 orders/s, on time in three runs of 15 s, was 60.8% on time over 300 s
(one run, 1.6% steal, 91.1% settled at the best quote, p99 3.1 s, no checker). [Later runs](one-machine.md) found no cost that grows with time. "This release" below is the code before the fixes that followed `312cf5e5`.

## One machine

These are three alternating replays of each load on `full`, with release builds of `fabc5773` and `9b9ae515`, on an otherwise idle virtual AMD EPYC with 32 threads and **AVX2 only**.
Each is `benchmarks/replay-line.sh` on 12 to 20 s of new orders, with a window of 3 s, or 20 s for the sellout. A refused order counts as late.
**The host stole 5 to 17% in the runs marked †, so they are no timing results.** [The journal](where-the-time-goes.md#one-machine) has each run's output.

| Load | | Previous release, without replicas | This release |
| --- | --- | --- | --- |
| 100/s | Proven p50, ms | 235, 231, 238 | **55, 65, 52** |
| | Claim p50, ms | 467, 463, 462 | **83, 89, 81** |
| | CPU a trade, ms | 63, 62, 63 | 98, 101, 94 |
| 2,500/s | On time | 99.86%, 57%†, 55%† | **100%, 100%†, 100%** |
| | Proven p50, ms | 390, 778†, 767† | 330, 393†, 321 |
| | Proven p99, ms | 582, 1,515†, 1,380† | 437, 562†, 426 |
| | CPU a trade, ms | 10.2, 9.6†, 9.5† | **7.5, 7.8†, 7.2** |
| | The same with one replica | | 7.0†, 6.8†, 6.6 |
| | Peak MiB of a settlement, decision and instruction node, and a gateway | 710, 99, 56, 204 | 698, 126, 69, 232 |
| 2,500/s, and the best dealer sells out | Trades on time | 68%, 39%†, 62%† | 95.3%†, 99.95%†, **99.97%** |
| | Proven p99, ms | 15,186, 15,878†, 14,726† | 1,123†, 739†, 649 |
| 3,500/s | On time | 95.3%, 27%†, 33%† | 14%†, 70%†, 99.99% |
| 3,500/s, in three more rounds | On time | 71%, 95%, 60% | **100%, 100%, 100%** |
| | Proven p99, ms | 1,775, 971, 1,703 | 511, 515, 503 |
| | CPU a trade, ms | 8.0, 7.8, 8.0 | 6.5, 6.4, 6.3 |
| 7,000/s | On time | 24%, 6%†, 28% | 4%†, 9%†, 19% |
| | Trades a second, from second 5 to 15 | 4,178, 2,641†, 4,191 | 2,386†, 3,477†, 4,621 |

**Without steal, this release carries 3,500 orders/s on time for 15 s, and the previous one about 2,500.** Under overload it settles only a tenth more, so its peak is not twice as high.

The rest ran on an Intel Xeon of 32 threads with AVX-512 IFMA, without LTO, mostly beside other work, and on earlier commits of this release. Each figure is one replay, and no worse quote won in those with a share.

| Load | On time | Result |
| --- | --- | --- |
| The best dealer sells out | 99.99% twice, and at 5,000/s 93.1% and 99.93% | [Tight funding](sellout.md) has the four workloads. |
| Proceeds are reused after 2 s | 100% twice | |
| One-sided flow | 100%, and at 5,000/s 100% | |
| Bursts from one holding | 99.98% and 99.99%, and at 5,000/s 99.56% | |
| `paused-proposers`: all 12 venues, every claim challenged, two members of each committee paused | 99.95% | 100,000 challenges, and no forfeit |
| Six kills or pauses of active replicas | 99.75% | The slowest order took 1.2 s. |
| 35,000 clients, 75 dealers and 50,000 instruments | 100% on 40 dealers' gateways, and **94.7%** on 75 | |
| 15,400/s | | About 7,000 trades a second settle. |

A load without a rate is 2,500/s. [A day of 400,000 netted trades](netting-beside-trading.md) settled within 4 minutes on the AVX2 machine, but **most immediate orders beside it were late or refused.**

On the Xeon, the idle network takes 1.6 cores.

## Four sites

`full` ran on 44 virtual machines of 8 threads in four sites, 30 ms apart by round trip, with an MTU of 1,500. Each row is one run without LTO, of `bf987a25` or, for 330 s, of `ed2fcfad`.
After a site's loss, the share counts the orders from 3 s later on. **The host stole over 3% of the CPU time in every run.**

| Load | Steal | On time | Result |
| --- | --- | --- | --- |
| 5,000/s for 70 s, with a site cut off | 5% | 99.3% | 99.96% from 4 s on, and all at the best quote. p50 508 ms proven and 615 ms for a claim, where the distance allows 340 and 430. |
| The same for 330 s | 12% | **82.3%** | All at the best quote. p50 685 and 868 ms. |
| The same again | 11%, and 54% at one machine | **39.1%** | 6,497 orders did not trade, and [one gateway stopped](../docs/known-issues.md#other-bugs). |
| 5,000/s for 40 s, and the best dealer sells out | 6% | 95.5% | No worse quote won. |
| 10,000/s for 30 s | 7% | 96.7% | 99.8% from second 4 on, and all at the best quote |

With a site gone, a venue needs all its 5 remaining members and a gateway both its replicas, so any slow machine delays every order. [The journal](where-the-time-goes.md) has each stage's time and the method.
