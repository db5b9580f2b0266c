# The bit proof

## Problem

With `lookup`, a trade adds 62 responses to its proof. That is 2 KB, about two thirds of a submission, which 16 nodes receive, hash and store. The prover
masks each response with a constant-time multiplication, at 0.5 to 0.9 ms a trade. At 10,000 trades/s the whole instruction quorum has 0.25 ms.

## Options

| option | bytes a proof at 1, 5, 20 and 96 trades | outcome |
| --- | --- | --- |
| `lookup` | 4,384; 10,368; 40,256; 191,552 | Kept, since stored networks use it. |
| Rows of bits, one trade a row (a prototype) | 15,936; 16,192; 17,152; 22,016 | Longer than `lookup` below 9 trades, which is every batch of a quiet network. |
| Rows of bits, about `√values / 4` values a row | 4,160; 6,912; 10,816; 22,144 | Chosen, as `bits`. [The specification](../docs/reference/proofs.md#the-bit-argument) has the layout. |

A narrow row cannot hold a whole trade, so each product has four columns with its factors as whole numbers, tied to the same commitments.

## Measurements

The ranges of three runs' minimums of `cargo bench -p vireo-crypto`, in µs an item. The schemes ran at the same time, each on one thread, with AVX-512 IFMA
and no link-time optimization. The load average was about 140 on 32 cores, so these compare the schemes but are not timing results. AVX2 was not measured.
Both verifiers use the vector kernel. The `lookup` prover still uses the curve library, so part of the gain in proving is the kernel's.

| items a proof | scheme | prove | verify 1 | verify 4 | verify 15 | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 1 trade | `bits` | 451 to 521 | 364 to 412 | 129 to 143 | 68 to 84 | 4,160 |
| 1 trade | `lookup` | 1,401 to 1,433 | 411 to 427 | 163 to 166 | 100 to 103 | 4,384 |
| 5 trades | `bits` | 142 to 170 | 110 to 129 | 44 to 51 | 26 to 31 | 1,382 |
| 5 trades | `lookup` | 915 to 2,518 | 158 to 163 | 63 to 63 | 40 to 44 | 2,073 |
| 20 trades | `bits` | 70 to 83 | 43 to 50 | 22 to 26 | 17 to 20 | 540 |
| 20 trades | `lookup` | 693 to 1,694 | 71 to 89 | 34 to 35 | 26 to 66 | 2,012 |
| 20 trades | `bulletproofs-plus` | 34,257 to 37,116 | 1,148 to 1,952 | 1,135 to 2,757 | 979 to 1,839 | 1,073 |
| 96 trades | `bits` | 39 to 52 | 19 to 24 | 13 to 35 | 14 to 26 | 230 |
| 96 trades | `lookup` | 675 to 1,074 | 34 to 35 | 26 to 37 | 21 to 29 | 1,995 |
| 150 trades | `bits` | 40 to 69 | 16 to 17 | 13 to 20 | 19 to 28 | 277 |
| 150 trades | `lookup` | 661 to 984 | 28 to 29 | 22 to 35 | 27 to 39 | 1,994 |
| 2 outputs | `bits` | 157 to 159 | 117 to 120 | 40 to 41 | 20 to 21 | 1,216 |
| 2 outputs | `lookup` | 342 to 350 | 89 to 94 | 49 to 51 | 35 to 36 | 736 |
| 32 outputs | `bits` | 17 to 18 | 15 to 15 | 6.1 to 6.2 | 3.5 to 3.8 | 168 |
| 32 outputs | `lookup` | 127 to 128 | 22 to 23 | 9.1 to 9.3 | 5.7 to 5.8 | 270 |
| 256 outputs | `bits` | 6.3 to 6.5 | 4.1 to 4.1 | 2.3 to 2.5 | 2.0 to 6.2 | 49 |
| 256 outputs | `lookup` | 81 to 146 | 8.3 to 8.5 | 4.1 to 4.3 | 3.2 to 5.4 | 258 |
| 4,096 outputs | `bits` | 4.2 to 9.2 | 1.7 to 2.6 | 2.4 to 4.8 | 2.4 to 4.3 | 26 |
| 4,096 outputs | `lookup` | 83 to 124 | 3.0 to 7.0 | 3.1 to 6.9 | 3.5 to 6.8 | 257 |

`bits` is worse for a payment of two outputs: 2,432 bytes against 1,472, and 30% more time if it is verified alone.

| change | gain alone, at 96 trades a proof |
| --- | --- |
| The scheme, with both schemes on the curve library (one run) | prove 939 → 283; verify 4: 51 → 24 |
| The vector kernel under `bits` | prove 283 → 65; verify 4: 24 → 14 |
| `pulp::WithSimd` instead of a closure for the weighted distances | prove 65 → 39 |

The last row was a mistake found in a profile. `Arch::dispatch` called the closure through a `FnOnce` shim that was not inlined, so the dot products were
compiled for SSE2 in spite of `#[inline(always)]`.

In a profile of proving and verifying at 5 trades, over 75% of the samples are in the curve kernel, and about 7% in the largest functions of scalar
arithmetic and hashing. What remains for the verifier is therefore its terms: one for each value and row, and one for each column once a batch.

## Decisions that were not measured alone

- **Lazy reduction.** `WideSum` adds products with short integers and reduces once: for `Σ y_i·…`, the weighted sums of bits, the folded row, and each
  generator's scalar over all proofs of a batch.
- **No conversions.** The verifier passes Montgomery forms to the multiscalar multiplication. That multiplies the whole sum by `2^256`, which keeps zero at zero.
- **Parts of at most 128 rows,** because the quotient needs every pair of rows. The parts are of equal size, and share one transcript and one stream of masks.
  Each repeats the row's responses: 277 bytes a trade at 150 trades, against 230 at 96.
- **Rows narrow again** when products force more rows than the values need.
- **Packed rows.** Each pair's exclusive or is expanded into one small buffer. A matrix of `i16` would be about 100 KB to allocate and erase for each proof.

## Tests

The prototype's tests passed with every `y_i = 0`, because its prover could not commit to a digit that is no bit. So the forger here takes any field elements,
and each of 28 mutants of the verifier must accept a forgery that the real one refuses. A mutant is another `Challenger` or another source of equation
weights, so release code has no switch for it. The mutant that hashes a row too late at first accepted nothing: the forger had hashed the row from before its correction.

For constant time the prover relies on `subtle`, and on `black_box` to hide from the optimizer that a digit is a bit. `scripts/check-constant-time.sh` checks the result.

## The default

It became the default of new networks after one model had reviewed the argument, and another [the code](cryptography-review.md#the-bits-proof). A stored network needs
`adopt-rules --proof-scheme bits`. Version 1 of the rules refuses it, because release 0.1 cannot decode the variant.
