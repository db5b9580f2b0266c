# The cost of cryptography on a CPU without IFMA

With the backend `avx2`, the peak rate on `full` had not risen since the last release. In a profile at 5,000 orders/s offered, cryptography took about 45% of the
network's CPU. That run had 12% steal and was overloaded, so only its proportions count: settlement nodes 46% of the cryptography, decision nodes 26%,
dealers 11%, instruction nodes 9%. Every trade is verified by 11 or more settlement nodes and 5 or more decision nodes, so work moved to one sender is nearly free.

## Each change by itself

Microseconds an item, for the old and the new code called alternately in one process, without LTO, on a virtual Xeon (Emerald Rapids) under other load.
The ratio is the median over the pairs. **These are comparisons and not timing results.**

| change | operation | `avx2` | `ifma` |
| --- | --- | --- | --- |
| Hints replace square roots | decode 96 commitments | 1.81 to 0.22 | 0.58 to 0.07 |
| | verify 400 signatures under 100 keys | ×0.77 | ×0.84 |
| Karatsuba's method in radix 2^25.5, 75 products for 100 | verify 600 signatures | ×0.89 | unchanged |
| | verify 4 proofs of 96 trades | 38.8 to 32.7 a trade | unchanged |
| A signed comb with 6 teeth, for windows of 4 bits | sign 96 | ×0.72, with Karatsuba's 0.89 | ×0.88 |
| Commit to halves, and encode the doubles with one inversion | 96 commitments, with both changes above | 10.4 to 5.9 | 2.43 to 1.55 |
| Tables for committee keys | 5 and 11 signatures of a certificate | ×0.50, ×0.44 | ×0.54, ×0.55 |
| One multiscalar multiplication for signatures and openings | 25 auctions | ×0.93 | ×0.93 |
| One key cache for a process, in two generations, instead of 512 keys a thread | 11 signatures among 3,000 keys | ×0.57 | ×0.66 |
| Hints in a proposal of decision nodes | signatures and openings of 16 and of 80 auctions | ×0.76, ×0.66 | ×0.82, ×0.76 |
| Hints for the points of a proof | verify 4 proofs of 20 trades | ×0.92 | ×0.92 |
| Split the scalars of cached keys in a batch of any size, not only under 20 keys | 200 signatures under 60 keys | ×0.88 | ×0.87 |
| | the same under 200 keys that never recur | **×1.08** | **×1.07** |
| One signed table for 6 generators, for a table of each and one for every 4 | prove 1, 20 and 96 trades | **×1.03**, ×0.93, ×0.91 | **×1.03**, ×0.96, ×0.95 |

Hints cost 32 bytes a point: about 600 bytes a trade from the prover to each settlement node, beside 1,700, and about 550 from a coordinator to each signer.
A coordinator has them only after its own verification, which delays its proposal by about 0.1 ms an auction with `avx2`. So only a batch of 16 or more has hints.

| tried or estimated | why not |
| --- | --- |
| Keep each intermediate element of an addition in memory, so that the compiler does not copy it | 2% on `avx2`, for a macro around every line of the formulas |
| Products in double precision with FMA (estimated) | Exact products of 51-bit limbs take 4 or 5 instructions each and a carry after every addition: about 170 instructions for 210, and new bounds to prove. |
| Pippenger's passes with windows of two sizes, chosen by a cost model in multiplications | 3 to 6% on 25 to 600 signatures with `avx2`, and nothing on proofs or with `ifma` |
| A comb of 4 KiB for each client's key at dealers (estimated) | About 20 µs a trade, for 12 MB at each dealer |

## In the network

`full` with `avx2` at 3,000 orders/s for 14 s, without LTO, on 32 virtual cores with no steal and no other load. Each executable ran **once**, so differences of a few percent are noise.
Curve and scalar arithmetic is the sampled time of their functions over 5 s. The later executables have frame pointers, and the changes of other areas up to their commits.

| executable | curve and scalar arithmetic, µs a trade | all CPU, ms a trade | decision nodes | settlement nodes | proven p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| before | 2,842 | 7.52 | 1.35 | 3.27 | 361 / 531 |
| the first seven changes (`a7337756`, before a rebase) | 2,011 | 6.32 | 1.07 | 2.65 | 272 / 404 |
| all (`3955e7b4`) | 1,910 | 6.28 | 0.99 | 2.63 | 266 / 400 |

The arithmetic fell by a third, and the aim was a half. The last four changes gained less than their ratios suggest. The machine was 44% idle, so batches were probably
too small for most proposals to have hints; that was not counted, and no run compared them at the peak.

The largest remainder is the settlement nodes' multiplication for proofs: 9.4 terms of 253 bits a trade on 11 nodes, about a quarter of the arithmetic. Field
multiplications take most of it. These would shorten it further, and were only estimated:

| option | estimated gain on that multiplication |
| --- | --- |
| Negate scalars above half of the group order, so that 7 passes of 9 bits replace 8 of 8 | 5 to 8% with `avx2` from 3,500 terms on |
| Affine buckets with shared inversions, on a Weierstrass model | About 20%, but its formulas have exceptional cases that a prover can choose |
| Wider rows for small batches, since proofs share the generators | Up to 1.3 of 9.4 terms, with a new proof scheme and a slower prover |

## Why the verdicts are the same

**Hints.** Decoding needs `r` with `r²·a = 1`, where `a` follows from the encoding. The kernel checks that equation for a hint, and decodes without the hint if it
or any later condition fails. An accepted hint is thus one of the two roots. In RFC 9496 `x` is an absolute value and `y` has the factor `r²`, and in RFC 8032
the encoding fixes the sign of `x`, so both roots give the same point. Hints precede the submission's bytes, and no digest covers them. A node strips them on
arrival, and refuses history from a peer that has any, so stored bytes are as before. Hints longer than their submission make it undecodable.
A proof's transcript hashes its bytes, and a decision's root the auctions, so neither depends on the hints of a proof or a proposal.

**Split scalars.** A key's scalar is below `2^253`. It is cut at bits 63, 126 and 189, and each part multiplies the cached `2^(63·i)·A`. The sum is the same integer multiple of `A`.

**Listed change.** A verifier used to encode `inputs − legs` and compare bytes. It now decodes the listed change and compares elements. Decoding accepts only the
one canonical encoding of each element, so the two tests agree, and the second can use hints.

**Signatures and openings in one equation.** Let `e_i` be the error of signature `i` and `f_j` that of opening `j`, both after multiplication by the cofactor, and so in
the group of prime order. The verifier checks `e_0 + Σ z_i·e_i + Σ w_j·f_j = 0` with independent random weights of 127 bits. If any error but `e_0` is nonzero, at most one
value of its weight satisfies that; if only `e_0` is, none does. The representatives of a ristretto255 element differ by torsion, which the cofactor removes.

**Committee tables.** The verifier computes `s·B − k·A`, with `s` canonical and each scalar made odd by adding the group order, and compares its encoding with `R`.
Equality implies ZIP-215's equation, since the added multiples of the order are torsion. Any other outcome decides nothing, and the general equation is checked.

**Commitments of openings.** A small batch compares the encodings of recomputed commitments with the given bytes. Equal bytes are a valid encoding of that element.
The tables hold halves of the generators, so the double of the sum is the commitment.

**Karatsuba's method.** The sums of limb pairs must fit the 32-bit multiplier after the factor 19, so a subtraction now carries out of four limbs. The interval test proves
the bounds for each kind of loose element separately, since all limbs of a lane come from one operation.
