# What the correctness fixes cost

`vireo bench --profile full --rate 2500 --seconds 40` ran alternately on two commits, on an otherwise idle 32-core AMD EPYC. Every order settled at the best quote.
The later commit had nearly the code of `5840b97`. So it lacks the [periodic writes to the settlement nodes](bug-failure-copies-showed-their-time.md) and the fixes after them.

| Commit | On time, % | p99, ms | CPU a trade, ms |
| --- | --- | --- | --- |
| `47127f6` | 99.97, 99.99, 99.99 | 752, 573, 552 | 10.27, 10.25, 9.98 |
| The later one | 99.96, 99.97, 99.82 | 653, 553, 872 | 10.32, 10.23, 10.21 |

The last run missed 99.9%, while the host withheld about 3.8% of the CPU. Runs of 20 s on `f7809f2` were 99.89, 99.82 and 99.91% on time, against 99.94, 99.98 and 99.96%.

In the same comparison `5b345dd` was 99.96, 96.92 and 99.55% on time, and `47127f6` 99.99, 99.99 and 99.98%. One miss had only 0.6% of stolen CPU.
The median cost rose from 10.1 to 10.6 ms a trade, and the machine's I/O wait from 52 to 57 s a run to 74 to 105 s. The I/O wait came from [the gateways' periodic writes](bug-register-writes-delayed-trades.md), and is gone.

With that fix and [the second poll](bug-short-windows-of-late-readers.md), on nearly the code of `2817bb6`:

| Commit | Stolen CPU, % | On time, % | p99, ms | CPU a trade, ms | I/O wait, s |
| --- | --- | --- | --- | --- | --- |
| `47127f6` | 1.5, 0.9, 2.0 | 100.00, 100.00, 100.00 | 570, 565, 593 | 10.09, 10.15, 10.07 | 44, 44, 50 |
| The later one | 0.9, 1.2, 10.9 | 99.97, 99.97, **95.36** | 617, 603, 1,325 | 10.66, 10.53, 10.08 | 43, 42, 77 |

Stolen CPU decides such a run: with 16 and 20% of it, `47127f6` was 74.8 and 35.8% on time. The remaining 0.4 to 0.5 ms are mostly in the core threads of decision nodes and gateways, and were not profiled.

Two later comparisons follow. Their share of stolen CPU is of the whole run, and those above are of the order flow, so they are about twice as high for the same load on the host.

| Commit | Stolen CPU, % | On time, % | p99, ms | CPU a trade, ms |
| --- | --- | --- | --- | --- |
| `47127f6` | 1.8, 3.2, 0.4 | 99.95, 99.96, 100.00 | 790, 757, 544 | 10.5, 10.3, 10.1 |
| `11e8acc` | 1.0, 2.2, 0.2 | **99.85**, 99.93, 99.97 | 782, 720, 582 | 10.8, 10.7, 10.3 |

The late orders of the run that missed 99.9% were not traced.

| Commit | Stolen CPU, % | On time, % | p99, ms | CPU a trade, ms | I/O wait, s |
| --- | --- | --- | --- | --- | --- |
| `47127f6` | 1.76, 0.31, 1.39 | 99.987, 99.997, 99.994 | 716, 557, 596 | 10.13, 10.04, 10.22 | 65, 50, 64 |
| `a226b13` | 0.85, 0.12, 0.21 | 99.960, 99.976, 99.983 | 626, 538, 530 | 10.44, 10.34, 10.33 | 57, 48, 50 |

Each of these six runs settled all its 100,000 orders at the best quote. The median cost of `a226b13` is 2.1% higher, and it had 17 to 40 late orders against 3 to 13, although less of its CPU was stolen.
