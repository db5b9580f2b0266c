# The range and product proof

## Problem

A trade is proved once and verified by 16 nodes, and the whole system has about 6 ms of CPU for it. With library
Bulletproofs+ the proof alone takes 49 ms (34.7 to prove, 0.9 to verify). An earlier prototype of a digit lookup
argument took 4.3 to 4.6 ms and 4,500 bytes; it was not run again beside these measurements.

## Method

`cargo bench -p vireo-crypto`, one thread of a virtual AMD EPYC (Zen 5) that was compiling other code throughout.
Figures are µs for each trade, at 20 trades a proof and 15 proofs a batch. Each variant removes one change from the final
code. The variants ran alternately five times; cells give the best, median and worst of the five minimums. The same
binary varied by 40%, so differences under 10% mean nothing.

## Each change by itself

| variant | prove | verify | prove + 16 × verify (medians) |
| --- | --- | --- | --- |
| **final** | 776 / 972 / 1,121 | 37 / 44 / 51 | **1,680** |
| AVX2 instead of AVX-512 | 1,259 / 1,473 / 1,583 | 74 / 80 / 83 | 2,750 |
| dalek's `Scalar` instead of fiat-crypto | 1,254 / 1,360 / 1,415 | 79 / 100 / 108 | 2,960 |
| base 16 throughout (3,971 bytes, not 2,012) | 1,359 / 1,481 / 1,605 | 60 / 65 / 67 | 2,530 |
| no histogram: window tables for `D`, constant-time multiplication for `R` | 1,048 / 1,336 / 1,345 | unchanged code | 2,040 |
| full-width scalars for the multiplicities | 815 / 1,025 / 1,076 | unchanged code | 1,730 |
| masks in one multiplication, not chunks of 128 | 785 / 961 / 1,005 | unchanged code | 1,670 |
| rows of 512 | 794 / 1,067 / 1,095 | 36 / 50 / 52 | 1,870 |
| rows of 2,048 | 700 / 861 / 911 | 40 / 52 / 54 | 1,690 |

**One response vector.** The prototype opened the digits and the reciprocals separately, each under its own mask.
Opening `d + x·r + x²·m + x³·s` once, and taking the product `d·r` from its square, halves the masks, the responses and
the bytes (4,500 to 2,012). It costs eight coefficient commitments instead of two. The two-vector form was not rebuilt,
so this change has no timing of its own.

**Rows.** Long vectors are cut into rows under the same generators, but share the challenges, the multiplicities and
the coefficient commitments. A product may then refer to any values, and no planner has to keep them in one chunk.
Row length hardly matters in a batch of 15. It does for a proof verified alone, which at 45 trades takes 66, 87 and
122 µs a trade with rows of 512, 1,024 and 2,048, so the prover's preference for long rows was not followed past 1,024.

**The histogram.** `r[i]` takes only 256 values, and they are public. Once a sorting network has grouped the generators
by digit, `R` is a 256-term multiplication with public scalars and secret points, which may run in variable time, and
`D` is a plain sum.

**The field.** A dependent chain of multiplications took 147 ns a step with dalek, 61 with crypto-bigint and 51 with
fiat-crypto; additions took 40, 27 and 19. The estimate had been 20 ns.

**One constraint function.** The prover gets the coefficients of `F` by running the verifier's function at nine points
and interpolating. A direct expansion would need about 12 multiplications a digit instead of 27, but would state every
constraint twice. It was not built.

## What did not help

- dalek's precomputed generator tables: 2.9 µs a point at 256 points and 4.9 at 1,024, against 2.9 and 2.7 for its plain
  Pippenger. The tables take 10 KB a point.
- Chunking the masks for the cache gained nothing. It stays because it spreads one row over threads.
- 128-bit batch weights were dropped unmeasured: each weight is multiplied by a full-width challenge in nearly every term.

## Compressing the response

The branch `compressed-proof` replaces `z` by rounds of the Bulletproofs++ weighted norm argument, each of which halves it.
It is built on eight-lane curve arithmetic that is faster than the library's, and so is the first row below. The five
binaries ran alternately five times on an overloaded machine; cells give the best and the worst minimum.

| rounds | bytes a trade | prove | verify | prove + 16 × verify (best) |
| --- | --- | --- | --- | --- |
| none | 2,012 | 258 / 424 | 22 / 34 | 620 |
| 1 | 1,062 | 404 / 656 | 28 / 43 | 850 |
| 2 | 572 | 539 / 777 | 28 / 43 | 990 |
| 4 | 214 | 811 / 1,246 | 28 / 34 | 1,260 |
| 6 | 134 | 1,036 / 1,616 | 29 / 47 | 1,510 |

Two rounds spend 370 µs to save 1,440 bytes on each of 16 nodes. That pays only if receiving and storing a byte costs
more than 16 ns, or if bandwidth or disk runs out before CPU does, so the response stays uncompressed. The variant was
not run in a whole network.

## Roofline

With dalek, a constant-time multiplication costs about 7.5 µs a point and a variable-time one 2.6. A trade has 62
masks, so proving cannot go below 470 µs. A batch of 300 trades has about 10 points a trade, generators included, so
verifying cannot go below 26 µs. The total of 1.7 ms is within a factor of two of that 0.9 ms. Going further takes
faster curve arithmetic than the library has: see `curve-arithmetic.md`. Everything above was measured before that.

## Checks

- Removing the lookup, reciprocal or product term, fixing `λ` or the batch weights at 1, or leaving the statement out of
  the challenges each makes at least one forgery test fail.
- Valgrind's memcheck, with values, blindings and the signing seed marked undefined, on the AVX2 release build, reported
  only validity checks, overflow checks that never fire, rejection sampling, the `|value| < 2^64` test of `commit`, and
  the multiplication by public challenges. It cannot run AVX-512 code.
