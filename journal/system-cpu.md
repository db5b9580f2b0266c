# CPU of the whole system

**Problem.** With the `lookup` proof the `full` profile used 21 ms of CPU a trade at 1,000/s, with 78% on time, and
collapsed at 2,500/s (0.6% on time, 17 ms). Thirty-two cores allow 12.8 ms at 2,500/s and 6.4 ms at 5,000/s.

Unless stated, each figure is one run of about 20 s with a short challenge window, on a machine that builds shared. They
guided choices; they are not before-and-after claims. `docs/performance.md` has the current figures.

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

## Overload

The first admission window shrank only after a trade took 1.5 s, and refused orders only after 2 s in the queue. Work then
outlasted the venues' timeouts, and escalations multiplied it. The gateway now sizes its window to hold attempt latency at
a target, and refuses at once when its queue has outlasted a burst. On a slower 32-core machine that saturates near
1,750/s, three alternating runs at 7,000/s offered gave 1,792, 1,489 and 1,671/s before, and 835, 1,641 and 1,681/s after
(the host starved the first of these). Median latency fell from 5.0 to 5.5 s to 4.0 and 4.5 s (10.8 s when starved), and
throughput did not improve. Those runs include the signature change too.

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
