# The Ed25519 library

The [vector kernel](vector-kernel.md) has since replaced this decision.

Signatures took about 3.0 of 24.5 cores in a profile at 2,500 trades/s.

**Decision.** commonware-cryptography-curve25519 signs on every CPU, and verifies on CPUs with AVX-512 IFMA.
ed25519-zebra verifies on the others. `SignatureBackend` in `crates/crypto/src/signature.rs` selects at run time.

The development machine is a 32-core AMD EPYC, family 26, with AVX-512 IFMA. A second 32-core machine, otherwise idle, is
an AMD EPYC, family 25, model 1, with AVX2 and without AVX-512.

## With IFMA: commonware is faster

Commit `30e5b55` replaced ed25519-zebra. Microseconds a signature on the development machine, best of 300:

| library | sign | verify | batch of 1 | 2 | 5 | 11 | 40 | 128 | 512 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ed25519-zebra | 16.8 | 25.8 | 31.1 | 22.5 | 17.9 | 15.8 | 14.7 | 13.1 | 12.1 |
| commonware | 7.3 | 15.4 | 67.1 | 34.7 | 13.7 | 9.5 | 5.2 | 5.2 | 4.7 |

Its batches have a high fixed cost, so fewer than 5 signatures are verified one by one.

## What failed: commonware on every CPU

We measured that change on one CPU only. On the second machine, the network then used more CPU a trade, not less. These
are three alternating runs each, all saturated, of
`vireo bench --profile full --rate 2500 --seconds 15 --challenge-window-ms 3000 --on-overload drop`:

| commit | sustained trades/s | total CPU a trade, ms | decision | gateway |
| --- | --- | --- | --- | --- |
| `0b6236b` | 1,397 / 1,698 / 1,790 | 17.6 / 14.4 / 14.6 | 3.46 / 2.69 / 2.73 | 2.59 / 2.19 / 2.24 |
| `30e5b55` | 1,557 / 1,804 / 1,656 | 17.9 / 15.2 / 16.9 | 3.73 / 3.00 / 3.37 | 2.90 / 2.55 / 2.74 |

The development machine needed 8.4 ms in total. The two commits also differ in the replay driver and the admission window,
and the ranges overlap, so this only suggested a regression. `cargo bench -p vireo-crypto --bench crypto -- signature`
confirmed it: commonware has no AVX2 backend, and its portable code is up to 1.9 times slower than ed25519-zebra.
Microseconds a signature on the second machine, as the range of three alternating runs' minimums:

| operation | ed25519-zebra (`9deb5fc`) | commonware (`30e5b55`) | selected at run time (`039cb51`) |
| --- | --- | --- | --- |
| sign | 18.6 | 19.1 | 19.2 to 19.3 |
| verify | 42.1 | 51.5 to 51.6 | 42.4 to 46.7 |
| batch of 1 | 50.7 to 54.7 | 49.2 | 41.1 to 45.6 |
| batch of 2 | 35.9 to 38.1 | 49.1 to 49.2 | 36.0 to 36.7 |
| batch of 5 | 26.9 to 28.0 | 50.8 to 50.9 | 27.0 to 27.6 |
| batch of 11 | 23.8 to 24.5 | 44.0 | 23.9 to 24.5 |
| batch of 64 | 25.2 to 25.8 | 31.3 to 31.4 | 25.2 to 25.7 |
| batch of 64 under 16 keys | 13.2 to 13.5 | 21.2 | 13.2 to 13.6 |
| batch of 256 | 20.3 to 21.1 | 24.0 to 24.1 | 20.3 to 20.4 |

The last column alternated with its parent commit, which repeated the middle column within 1%. Signing differs by 3%, so
it has one implementation. The selection's effect on a saturated network is not measured, and neither is any ARM CPU,
where ed25519-zebra verifies although commonware has a NEON backend.

## Risks

- **commonware marks this library as alpha.** Its version is pinned exactly.
- **Nodes on different CPUs verify with different libraries,** and would diverge on a signature that only one accepts.
  Both implement ZIP-215. `crates/crypto/tests/signatures.rs` runs both on every case, alone and in batches: changed bytes,
  unreduced scalars, torsion components and non-canonical points. commonware selects its own arithmetic by CPU, so only a
  test machine with IFMA covers the code that nodes use.

## The whole system against the baseline, on the second machine

This measures every change since the tag `baseline`, not signatures alone. Three alternating runs each, of one workload:

```sh
vireo workload generate workload --rate 40 --seconds 15 --clients 200 --instruments 50 --challenge-window-ms 3000
vireo replay workload --profile full --output output
```

| | `baseline` | `039cb51` |
| --- | --- | --- |
| settled on time at the best quote, of 600 | 600 in every run | 600 in every run |
| total CPU a trade, ms | 354 / 330 / 326 | 140 / 136 / 136 |
| settlement | 194 / 190 / 187 | 87 / 84 / 84 |
| instruction | 132 / 116 / 116 | 29 / 28 / 29 |
| decision | 14.3 / 11.6 / 11.4 | 10.6 / 10.1 / 9.8 |
| gateway | 10.7 / 9.1 / 9.0 | 10.9 / 10.7 / 10.4 |
| optimistic latency overhead, p50, ms | 294 / 272 / 293 | 197 / 188 / 192 |
| optimistic latency overhead, p99, ms | 682 / 689 / 688 | 343 / 333 / 337 |

The median CPU a trade is 2.4 times lower, although the gateway's is 17% higher. At a rate that the baseline can sustain,
batches hold few trades, so these figures do not predict the peak rate.
