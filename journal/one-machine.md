# One machine

Every run is `full` with three replicas on 32 virtual EPYC threads, with a release build without LTO, by `benchmarks/replay-line.sh` or its options. Refused orders are dropped, and count as late.
The host stole at most 1.5%. Each table is of one machine, and their speeds differ by about 20%. Latencies are a proven trade's, in ms.

## Does something grow with time?

An earlier build had held 3,500/s for 15 s, but was 61% on time over 300 s.

| Build | CPU | Load for 300 s | On time | p50 / p99 | CPU a trade, ms |
| --- | --- | --- | --- | --- | --- |
| `fc599e95` | IFMA | 3,500/s | 100.00%, all at the best quote. No checker ran. | 301 / 440 | 5.8 |
| `735fbf0f` | AVX2 | 2,500/s | **97.6%,** all at the best quote. The reference checker passed. | 358 / 1,443 | 9.6 |

In the first run the machine was 66% busy after a minute and 61% at the end, so no cost grew. It wrote 400 MB a second in 5,300 syncs, and left 40 GB. The second run's late orders were not traced.

## Before and after

`735fbf0f` has [less pacing](trade-path.md), [early execution](settlement-latency.md), and the [window of attempts](attempt-window.md) that was then removed. Three rounds alternated, with AVX2 and 20 s of orders.

| Load | | `fc599e95` | `735fbf0f` |
| --- | --- | --- | --- |
| 2,500/s | On time | 99.96, 99.97, 99.98% | 100.00% in each |
| | p50 | 395, 418, 393 | **322, 313, 306** |
| | p99 | 594, 545, 521 | 425, 412, 403 |
| | CPU a trade, ms | 10.3, 11.0, 10.3 | **11.4, 11.2, 11.4** |
| | Largest gateway, MiB | 229 in each | 303, 307, 277 |
| `sellout` at 5,000/s, above the capacity | At the best quote | 55, 60, 61% | 63, 52, 64% |
| | On time | 7, 8, 8% | 9, 7, 7% |
| | p99 | 14,780, 14,286, 17,999 | 8,614, 10,395, 12,811 |
| 12,000/s from a cold start | Settled | 15, 30, 28% | **15, 21, 24%** |
| | The worst 2 s from second 2 on, trades a second | 493, 2,846, 1,051 | 959, 1,103, 2,121 |

No accepted order of the last load failed. The reference checker failed all six sellouts. It counts each dropped order as a missing trade, and its other findings were not read.

On a faster AVX2 machine, `fc599e95` alternated with `c92f1260`, which has the first two changes alone. At 2,500/s the p50 fell from 379, 366 and 365 to 320, 304 and 303, and the CPU time rose from 8.6-9.0 to 10.0-10.3 ms.
**The sellout at 5,000/s was worse:** 37, 46 and 51% on time became 11, 14 and 19%. Frequent verification rounds were then confined to idle nodes. On a third machine, without a control, the earlier pressure curve gave 7, 32 and 10%,
and the earlier pacing of venues as well 11, 40 and 21%. So the cause was not found, and the table above does not show the difference.

## What stands in the way

- **Above its capacity one machine still collapses in part.** A sellout's rate halves within 20 s, and a trade then costs up to twice the CPU time.
- **No item is worth removing alone.** At 3,500/s, settlement nodes take 2.2 ms a trade, gateways 2.2, decision nodes 0.9 and instruction nodes 0.3. The largest symbols are the kernel's wake-ups (5% of the busy time), `memmove` (5%)
  and `malloc` (4%), whose time is four fifths one cache miss.
- **The best dealer's core thread bounds a sellout.** On four sites it is 60% busy at 5,000/s. In a call graph at 1,500/s, applying receipts takes 19% of it, sockets 12%, opening memos 6% and the allocator of notes 5%. Nothing else exceeds 5%.
