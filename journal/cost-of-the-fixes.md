# What the correctness fixes cost

`vireo bench --profile full --rate 2500 --seconds 40` ran alternately on two commits, on an otherwise idle 32-core AMD EPYC. Every order settled at the best quote.
The later commit had nearly the code of `5840b97`. So it lacks the [periodic writes to the settlement nodes](bug-failure-copies-showed-their-time.md) and the fixes after them.

| Commit | On time, % | p99, ms | CPU a trade, ms |
| --- | --- | --- | --- |
| `47127f6` | 99.97, 99.99, 99.99 | 752, 573, 552 | 10.27, 10.25, 9.98 |
| The later one | 99.96, 99.97, 99.82 | 653, 553, 872 | 10.32, 10.23, 10.21 |

The last run missed 99.9%, while the host withheld about 3.8% of the CPU. Runs of 20 s on `f7809f2` were 99.89, 99.82 and 99.91% on time, against 99.94, 99.98 and 99.96%.

The same comparison on `5b345dd` is in [Performance](../docs/performance.md#this-release): two of its three runs missed 99.9%, and none of `47127f6`. One miss had only 0.6% of stolen CPU.
The median cost rose from 10.1 to 10.6 ms a trade, and the machine's I/O wait from 52 to 57 s a run to 74 to 105 s. The gateways' periodic writes, which each settlement node syncs, are the first suspect, but nothing was profiled.
