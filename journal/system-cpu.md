# CPU of the whole system

**Problem.** With the `lookup` proof the `full` profile used 21 ms of CPU a trade at 1,000/s, with 78% on time, and
collapsed at 2,500/s (0.6% on time, 17 ms). Thirty-two cores allow 12.8 ms at 2,500/s and 6.4 ms at 5,000/s.

Unless stated, each figure is one run of about 20 s with a short challenge window, on a machine that builds shared. They
guided choices; they are not before-and-after claims. `docs/reference/performance.md` has the current figures.

| change | result | kept |
| --- | --- | --- |
| Allocator without transparent huge pages | Zeroing huge pages had been up to 13% of all samples | yes |
| Workers niced by 7, decision batches every 100 ms instead of 50, verification rounds every 70 ms instead of 40 (applied together, so not separable) | 1,800/s became 99.9% on time, at 14.3 ms | yes |
| 12 of 16 nodes verify a batch; the rest accept it after 11 announcements and use its listed change | Settlement workers 5.74 to 4.83 cores | yes |
| A busy core thread polls at most every 6 ms | 14.13 to 12.82 ms | replaced by `runtime/src/linger.rs`, 8 ms |
| Blocks and batches every 150 ms instead of 100 | 12.82 to 12.04 ms, but 99.81% on time | no |
| Link-time optimization, one codegen unit | 14.1 to 11.6 ms (fat); the release profile uses thin | yes |
| `target-cpu=x86-64-v3` | No gain: a decompression stays at 5.6 µs | no |
| AVX-512 Ed25519 library | `journal/signatures.md` | yes |

## Two designs that were built and lost

- **Eight-lane curve arithmetic** (commit `4279089`). Our own AVX-512 IFMA decompression and multiscalar multiplication cut
  ledger validation from 135 to 68 µs a trade and halved the prover. It is unsafe, unaudited field arithmetic under every
  balance check, and the system is meant to stand on maintained libraries. It is the largest known gain.
- **Compressed proofs** (commit `47edb1f`). 572 bytes a trade instead of 2,012, for 0.37 ms more CPU. CPU is the limit on
  one machine, and six copies of a proof fit the disk.

## Where the time goes

A call-graph profile at 2,500/s, before the signature change, in cores of 24.6. Other builds took 7 more, which inflates
every row by about a quarter.

| role | cores | largest parts |
| --- | --- | --- |
| settlement | 10.4 | decompressing and compressing commitments 2.3, range proofs 1.9, sockets and consensus 1.8, execution and storage 1.5, signatures 1.0, proof log 0.6 |
| instruction | 5.0 | proving 2.5, checking certified batches 0.4, headers 0.2, sockets about 0.8 |
| decision | 4.6 | openings 1.2, signatures 0.9, sockets about 0.7 |
| dealer gateways | 3.0 | checking requests 0.6, signing quotes 0.5 |
| client gateways | 1.7 | commitments and signing 0.3, syncs 0.2 |

No single item is a tenth of the total. The largest, ristretto255 decompression, is scalar code in `curve25519-dalek`, which
has no batched form and no way to build a point from coordinates. Considered and not built: a cache of recent notes' points
(about 0.3 cores by estimate), and checking listed change with `double_and_compress_batch`, which encodes twice the point and
so does not apply.

## Towards 2,500 a second

The same machine, 2,500 or 2,600 orders/s for 12 to 25 s. Other work and the host move CPU a trade by about 4% between equal runs.

| change | result | kept |
| --- | --- | --- |
| A rotating window of venues (`gateway/src/rotation.rs`) | 11.46 to 10.28 ms; p99 766 to 657 ms | yes |
| `subtle` with the standard library's optimization barrier | Proving 760 and 783 to 537 and 553 µs a trade, single-threaded | yes |
| A package's ranking from its cash alone; checkpoints at a random size and low priority; a 32 KiB buffer under TLS; urgent split proofs | With the barrier, 10.1 to 9.3 ms. Not separated. | yes |
| Core threads poll every 16 ms instead of 8, and run 24 items inline instead of 8 | Gateways 1.95 to 1.73 ms | only 16 items inline: distant sites and FIX have no latency to spare |
| Huge pages without purging, in all nodes or in settlement nodes | No gain, and 97% and 83% on time | no |
| Purging freed memory after 30 s | No gain | no |
| `target-cpu=native` or `x86-64-v3` | No gain in any microbenchmark | no |
| Proof rows of 512, with one consensus thread | No gain | no |

**Fewer, larger batches.** A round robin over 12 venues gave each 20 auctions in 100 ms, and each batch costs five syncs, a certificate that
about 50 processes verify, a threshold signature, and the fixed part of a proof. Networks of 12, 4 and 2 venues took 11.5, 10.0 (9.5 on
repetition) and 9.1 ms a trade, and 4 had the lowest latency. Longer batch intervals would gain the same at the price of latency. Instead all
gateways use the same few venues at a time, and move on every 400 ms, so each venue still gets an equal share of any challenge window.

**The barrier.** `subtle::black_box` was a function call for each table entry of each constant-time lookup. It showed as only 0.3 cores; most
of the gain is the vector registers that no longer spill around it. The valgrind check of `range-proof.md` was not repeated.

**Short runs flattered the result.** On commit `6d7003f`, 300 s at 2,500/s had 91.1% on time at 10.6 ms a trade, and at 2,900/s 71.7%. In the first, the
median latency was 0.5 s for a minute and then rose to 0.9 s. Decision nodes, whose work does not grow with history, cost 1.48 ms a trade against 1.17 in short
runs an hour before, so the host was slower too. Table lookups and compactions are the first suspects, but no profile was taken late in a run.

### Batch interval against latency

Commit `158eb50` reads the intervals from the environment. One run each, of 10 s at 1,500 orders/s; the first and last had about 4 cores of
other work beside them.

| decision batch, verification round, block | settlement CPU | total CPU a trade | p50 | p99 | on time |
| --- | --- | --- | --- | --- | --- |
| 50, 35, 50 ms | 7.55 ms | 14.6 ms | 274 ms | 422 ms | 100% |
| **100, 70, 100 ms** | 5.55 ms | 11.9 ms | 414 ms | 588 ms | 100% |
| 200, 140, 200 ms | 4.76 ms | 11.4 ms | 600 ms | 981 ms | 99.18% |

At 2,600/s, blocks of 150 ms with rounds of 100 ms saved about 0.3 ms a trade and added up to 80 ms. The goal of 400 ms at p99 needs the first
row, whose 4 extra cores one machine does not have at 2,500/s.

## Overload

The first admission window shrank only after a trade took 1.5 s, and refused orders only after 2 s in the queue. The second held attempt latency
at twice the lowest mean that the gateway had seen. It did not improve throughput: with 6,000/s offered to a network that could carry 3,100, it
sustained 1,881/s. A profile showed three causes.

- **The base latency contained the queue.** A gateway that starts under overload measured a base of about 2 s, and so aimed at 4 s. The target is
  now 700 ms plus ten round trips, where the round trip is the median over venues of the fastest `Opened`, which no queue raises. The window also
  corrects its whole error in one round instead of half.
- **Timeouts were fixed when an order was sent,** so a backlog escalated every order in it, and each escalation of a match sent a whole batch
  again. They now follow the mean latencies at the time at which they fire.
- **Each escalated order rebuilt its batch's Merkle tree,** at 1.3 cores in all. A batch now keeps it.

Together they gave 2,858/s in the same 24 s run, and about 3,150/s after its first 3 s.

### Before and after, on a second machine

Three alternating runs on an otherwise idle AMD EPYC without AVX-512, in order. The host starved the first run of `d19fd21`.

| | `d19fd21` | `3f23c3d` |
| --- | --- | --- |
| 1,200/s for 12 s: CPU a trade, ms | 24.6, 18.9, 18.4 | 15.7, 15.4, 14.9 |
| the same: p99, ms | 7,985, 536, 531 | 580, 559, 563 |
| 4,000/s offered for 25 s: sustained trades/s | 590, 1,319, 1,114 | 1,336, 1,682, 1,539 |

Larger batches cost about 30 ms at p99 on a machine with spare cores. Under overload that machine still spends much of so short a run recovering from its first seconds.

## A rate that was lost

Commit `4f919b5` held 2,500/s for 18 s with 99.98% on time, at 8.4 ms a trade. Commit `a2d1d0b`, which adds changes, metrics,
history and helper threads, collapsed at that rate a few hours later: 1,467 and 2,045/s sustained, at 15 to 20 ms. Decision
nodes' own threads then use three times their usual CPU, which points to escalations.

The host was busier by then (5 to 7% steal), so code and machine are confounded. At 1,800/s for 18 s, in ms a trade:

| build | on time | settlement | decision | instruction | gateway | total |
| --- | --- | --- | --- | --- | --- | --- |
| near `4f919b5`, without link-time optimization | 99.92% | 6.02 | 2.30 | 2.85 | 2.68 | 14.3 |
| `a2d1d0b` | 95.68% | 6.18 | 2.17 | 2.63 | 3.62 | 15.0 |
| `a2d1d0b` | 99.33% | 6.12 | 2.11 | 2.59 | 3.51 | 14.7 |
| small gateway jobs inline, with the commits since `a2d1d0b` | 99.36% | 6.24 | 2.13 | 2.66 | 2.81 | 14.3 |

One part is certain. Moving a gateway's signing to workers was right for one busy gateway, and cost 0.7 ms a trade across 56
quiet ones, which hand over one or two items at a time. Up to eight items now run on the core's thread.

The rest is mostly the machine. On a second, otherwise idle machine (AMD family 25, AVX2), three alternating replays at 800/s
took 21.9, 21.7 and 21.2 ms a trade at `4f919b5`, and 23.9, 22.3 and 22.0 ms at `417b240`: 3% more at the median, from settlement
nodes (7%) and gateways (8%). That does not explain 8.4 against 15 ms. It does not cover the AVX-512 code or a saturated machine,
and a design that collapses on a slower host has too little headroom either way.
