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

The comparison on `11e8acc` is in [Performance](../docs/performance.md#this-release). One of its runs was 99.85% on time with only 1.0% of stolen CPU, and its late orders were not traced.
That share is of the whole run, and those above are of the order flow, so they are about twice as high for the same load on the host.
