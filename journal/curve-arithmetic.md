# Curve arithmetic on eight lanes

## Problem

With the lookup proof in place, the other curve operations cost more than the proof. A settlement node spent about
135 µs on validating a trade, half of it on decoding and encoding commitments, and 16 nodes do that. Seven decision
nodes also verify every order and quote, and their openings. All of these handle many independent points.

curve25519-dalek vectorizes only multiscalar multiplication, and only across the four coordinates of one point. Decoding
(6 µs), addition (0.3 µs) and fixed-base multiplication (21 µs) are serial.

## Options

1. Keep the library. That is the commit "Specify the proof schemes and record their measurements".
2. `ed25519-simd` verifies signatures on eight lanes. By its documentation it has no fallback for other CPUs, and neither
   ristretto255 nor signing. It was not measured.
3. Write the group operations once over a field of `N` lanes, with AVX-512 IFMA for eight and fiat-crypto for one. The
   library keeps its coordinates private, so `Point` has to become our own type.

## Measurements

`cargo bench -p vireo-crypto`, one thread of a heavily loaded virtual AMD EPYC (Zen 5). The four binaries ran alternately
three times; cells give the median of the three minimums, in µs. Runs differ by up to 40%.

| operation | library, AVX-512 | **eight lanes** | library, AVX2 | one lane |
| --- | --- | --- | --- | --- |
| decode one commitment | 5.8 | **4.3** | 4.4 | 4.9 |
| decode many, each | 5.8 | **0.6** | 4.4 | 4.0 |
| commit | 33 | **8.8** | 31 | 55 |
| 32 openings, each | 9.5 | **3.2** | 11 | 15 |
| sign | 26 | **7.9** | 26 | 36 |
| 11 signatures, each | 17 | **8.7** | 27 | 51 |
| 64 signatures, each | 23 | **4.9** | 25 | 28 |
| 64 signatures under 16 keys, each | 11 | **3.4** | 15 | 19 |
| prove, for each of 20 trades | 890 | **430** | 1,330 | 4,100 |
| verify 15 such proofs, for each trade | 47 | **35** | 83 | 80 |

`cargo bench -p vireo-ledger`, alternately three times: validating an optimistic trade took 124, 150 and 135 µs with the
library, and 66, 82 and 68 µs with eight lanes. Over 16 nodes that saves about 1.1 ms a trade, and the prover saves 0.5 ms.

## Decision and its price

Option 3. The price:

- About 1,100 lines of unaudited curve code decide what the ledger accepts. Differential tests compare both fields with
  the library, on torsion points, non-canonical encodings and extreme limbs too. One file uses `unsafe`.
- A CPU without IFMA proves three times slower than with the library, and commits and verifies small signature batches
  about twice as slowly.
- Memcheck finds no secret-dependent branch or index on one lane, other than validity checks, overflow checks and rejection
  sampling. It cannot run the eight-lane field, which is constant-time by construction only.

## What else was tried

- The estimates were 0.6 µs for decoding, 1 µs for a constant-time term and 6 µs for `commit`. Only the first held.
- LLVM turned the shifts and additions that multiply by 19 into pairs of 32-bit multiplications. One `vpmullq` instead
  took decoding from 5.3 to between 4.5 and 5.5 µs, which is near the noise.
- The prover's histogram went: with fast fixed-base terms, committing to the reciprocals directly is simpler. The
  combination of both was not measured, and its absence is one reason why the one-lane prover is slow.
- Two signatures in one batch cost 39 µs each, more than the library's single verification, because 253 doublings use one
  lane in effect. Batches under three signatures or eight openings are checked one by one.

## Headroom

Scalar field arithmetic is now over a quarter of a proof's profile, and could use the same lanes. A change note's
commitment is still encoded alone, at the cost of eight.
