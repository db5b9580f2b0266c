# The peak rate on one machine

## Problem

The `full` profile peaked at 2,000 trades/s, and needs 6,000. At 2,300/s a trade cost 13.9 ms, and 43% of the orders were on time.

## Steps

Each row is one run of `vireo bench --profile full` on one 32-thread AMD EPYC (family 25) with IFMA. The short runs used a profiling build and a 3 s window.
Several changes landed between rows, so only huge pages were measured alone here. Each change's own entry has its unit costs.

| commit | what it added | rate, seconds | ms a trade | on time |
| --- | --- | --- | --- | --- |
| `a4c0bb8` | | 2,000, 12 | 12.9 | 100% |
| `2135a99` | [Vector kernel](vector-kernel.md), [bit proof](bit-proof.md), batched validation, [threads](memory.md) | 4,000, 14 | 6.2 | 100% |
| `2135a99` | | 6,000, 14 | 5.0 | 45% |
| `2135a99` | Huge pages | 6,000, 14 | 4.6 | 91% |
| `58e9a25` | [Rounds](rounds.md), a flat state tree | 6,000, 14 | 4.6 | 85% |
| `4393169` | Sealed batches, batched quotes, a prefaulted heap | 7,000, 14 | 3.7 | 99.7% |
| `e3510cf` | A 20 s window from here on | 8,000, 45 | 3.7 | 76% |
| `2adb8772` | Batches that grow with the rate | 7,000, 45 | 3.8 | 94% |
| `f842d4c2`, release | Deposits in more notes | 6,000, 300 | 4.5 | 87.5% |
| `f842d4c2`, release | | 4,500, 300 | 5.1 | 99.99% |

## Why the last runs cost more

The cause is not separated. Forty-five minutes after its run above, the executable of `4393169` took 6.0 ms a trade at 6,500/s for 8 s, and was 29% on time.
A release build of `ad853bc6` took 5.2 ms directly afterwards. The load driver's own cost had risen from 0.14 to 0.19 ms, with no reported steal, so the host was slower.
But deposits in more notes also add inputs to each trade, and that change was never compared alone.

## What limits the rate

Cores at 8,000/s, of 29 busy:

| part | cores | largest items |
| --- | --- | --- |
| Settlement: verification | 5.6 | The proofs' multiscalar multiplication 1.9, decoding and encoding points 1.1, signatures 0.8 |
| Settlement: execution and store | 3.2 | |
| Settlement: sockets, consensus, logs, reads | 3.2 | |
| Decision nodes | 6.5 | Verification and derivation 3.5 |
| Gateways | 5.9 | No item above 0.8 |
| Instruction nodes | 2.9 | |
| Load driver | 1.1 | |

- **Latency fails before the CPU is full.** The median passes 0.5 s at about 24 busy cores. At 26, about 6 cores idle while threads queue on the others.
- **A claim takes one more block** than a proven trade, to start its window. At 4,500/s p99 was 786 ms with claims, and 458 ms in a 30 s run without.
- **The first seconds of a step are late,** from splits and new pages.
- Square-root hints and a parser that borrows were not built.

## Other cases, on profiling builds

| case | result |
| --- | --- |
| 2,500/s for 12 s, `e3510cf` | p99 376 ms, against 400. Pacing changed afterwards. |
| Bursts from 3,000 to 6,000/s with 5 quotes, 18 s | 96.4% on time, against 99.9% |
| 13,000/s offered for 15 s | 6,150/s sustained, every trade at the best quote. p99 was 4.3 to 5.3 s for 4 s and then 1.4 to 2.4 s, against 2 s. |
| A burst of 200 orders with tightly funded dealers | 192 on time, on a busy machine |

## Fault scenarios

On `762522d` and a machine with AVX2 only, `vireo check` passed all 26 scenarios, and the independent checker 22.

| scenario | violation |
| --- | --- |
| `full/kill-everything` | 43 wrong winners, and 10,809 short windows |
| `wipe-gateways`, `full/dual-path-different-notes`, `full/partition-8-8` | 344, 341 and 40 short windows |

A short window is one that a client observes. A late report of the acceptance is the likely cause, and was not traced. Two causes of wrong winners after a restart
were [fixed afterwards](gateway-restarts.md). On `f842d4c2` with IFMA, one run of `full/kill-everything` had no wrong winner and 7,995 short windows.
