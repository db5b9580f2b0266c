# Curve arithmetic and hashing in vector lanes

In a profile at 2,300 trades/s, curve25519-dalek took about 30% of all CPU, and its serial squaring alone 12.5%: each decoding or encoding
of a point is one exponentiation. The library vectorizes only within one point, and hides its coordinates. commonware's batch verifier also
spent 0.35 cores on page faults of temporary buffers.

**Decision.** `vireo-kernel` computes independent points in the lanes of a vector, and `vireo-crypto` calls it behind its batch functions.
The libraries remain as the backend `library`, which `vireo audit` and `vireo check` use. [docs/reference/proofs.md](../docs/reference/proofs.md) has the methods.

## Unit costs

Microseconds an item from `crates/base/crypto/benches/crypto.rs`, as the range of three interleaved runs' minimums, without LTO. **The machine
(virtual AMD EPYC, Zen 5) had a load average near 100 on 32 threads, so these are comparisons and not timing results.** All columns ran under that load.

"Before, IFMA" is curve25519-dalek and commonware. "Libraries, AVX2" is the backend `library` with curve25519-dalek's AVX-512 code left out.
That is what verified before on such a CPU; its signing and commitments are slower than the earlier code, so they are omitted. "AVX2" is this
CPU restricted to AVX2. No CPU without AVX-512 and no ARM CPU was measured.

| operation | before, IFMA | `ifma` | libraries, AVX2 | `avx2` | `portable` |
| --- | --- | --- | --- | --- | --- |
| decode 1 | 4.8 | 4.2 to 4.3 | 4.5 to 4.7 | 4.1 to 4.3 | 4.1 to 4.3 |
| decode 3 | 4.8 to 4.9 | 1.6 | 4.6 to 4.8 | 2.2 to 2.3 | 3.9 to 4.0 |
| decode 96 | 4.8 | 0.51 to 0.52 | 4.7 to 4.8 | 1.6 | 3.7 to 3.9 |
| encode 96 | 4.6 to 4.8 | 0.51 to 0.55 | 4.6 to 4.7 | 1.6 | 3.8 to 3.9 |
| commit 1 | 24.8 to 25.5 | 9.9 to 10.5 |  | 14.5 to 15.0 | 21.3 to 22.3 |
| commit 3 | 25.2 to 25.8 | 4.5 to 4.7 |  | 11.8 to 12.1 | 20.8 to 21.6 |
| commit 96 | 25.7 to 26.6 | 2.4 |  | 8.6 to 8.9 | 21.1 to 22.0 |
| check 4 openings | 17.2 to 17.6 | 3.6 to 3.8 | 24.8 to 27.4 | 8.8 to 9.4 | 21.7 to 22.6 |
| check 256 openings | 6.7 to 7.1 | 1.8 to 1.9 | 9.0 to 10.0 | 4.7 to 5.1 | 9.7 to 9.8 |
| sign 1 | 7.5 to 7.8 | 10.0 to 10.2 |  | 14.1 to 14.5 | 19.1 to 19.8 |
| sign 8 | 7.5 to 7.7 | 3.1 to 3.2 |  | 7.4 to 7.5 | 15.2 to 15.9 |
| sign 96 | 7.5 to 7.7 | 2.5 to 2.6 |  | 7.0 to 7.1 | 15.0 to 15.7 |
| verify 1 under 1 key | 18.0 to 18.4 | 20.1 to 20.6 | 39.7 to 41.2 | 40.9 to 41.7 | 50.5 to 51.5 |
| verify 5 under 5 keys | 23.4 to 24.1 | 8.9 to 9.1 | 25.6 to 26.5 | 22.1 to 22.9 | 31.7 to 32.5 |
| verify 11 under 11 keys | 15.7 to 16.1 | 7.1 to 7.3 | 22.7 to 23.5 | 18.4 to 18.7 | 28.8 to 29.2 |
| verify 64 under 16 keys | 5.4 | 3.4 | 12.5 to 12.7 | 8.1 to 8.2 | 14.7 to 15.2 |
| verify 256 under 256 keys | 7.8 to 8.1 | 4.2 to 4.3 | 18.5 to 23.0 | 11.5 to 11.8 | 22.4 to 51.3 |
| verify 1 under a new key | 18.7 to 19.0 | 44.3 to 44.6 | 40.6 to 41.5 | 83.5 to 87.5 | 77.0 to 78.2 |
| verify 5 under new keys | 23.5 to 24.1 | 14.1 to 14.6 | 25.2 to 27.3 | 40.7 to 41.2 | 58.7 to 58.9 |
| verify 11 under new keys | 15.7 to 16.2 | 11.9 to 12.2 | 22.7 to 24.5 | 31.6 to 32.6 | 55.3 to 55.4 |

**What became slower.** With IFMA, a single signature takes a third longer to make and a tenth longer to verify. Under a key that the thread has
not cached, a single verification takes over twice as long, and with AVX2 a small batch takes 1.4 to 1.6 times as long. Adding two points takes 0.28 µs, not 0.23.

With the core's own caches evicted before each sample (`--cold`, medians), `ifma` verifies 11 signatures at 7.4 µs each (before: 16.4), and
computes 3 commitments at 4.9 µs each (27.1). The tables of a commitment take 20 KiB, and each formula's code exists once.

| hashing, µs a message, best of seven | `blake3` crate with AVX-512 | `ifma`, scalar moves | `ifma` | `avx2`, scalar moves | `avx2` |
| --- | --- | --- | --- | --- | --- |
| 256 messages of 32 B | 0.10 | 0.05 | 0.05 | 0.06 | 0.05 |
| 256 of 128 B | 0.25 | 0.10 | 0.09 | 0.12 | 0.10 |
| 256 of 1,000 B | 1.20 | 0.45 | 0.34 | 0.55 | 0.43 |
| 4 of 32 B | 0.11 | 0.13 | 0.14 | 0.15 | 0.16 |
| 4 of 1,000 B | 1.21 | 1.04 | 0.97 | 1.41 | 1.31 |
| `sum_expansions` of 256 | 0.40 | 0.38 | 0.39 | 0.59 | 0.58 |

The disassembly showed that the compression function was vectorized, but moving words into and out of the lanes one by one took more time than it.
Register transposes replaced the moves, and a thread now reuses its message buffer; the two were measured together. Batches now start at 5 messages, not 4.

## The limit

An IFMA addition of 8 points has 7 field multiplications, which are 350 multiply-adds. The first version took 1,082 instructions for it. In a profile of the
full network at 6,000 trades/s with that version, the kernel's curve arithmetic took 20% of all CPU: 7% in Pippenger's method and 5.8% in exponentiations.

| change, measured alone | result, µs an item |
| --- | --- |
| IFMA: one accumulator a column, and no carry of a product that is only added | 96 commitments: 2.83 to 2.44. 11 signatures: 8.25 to 7.27. Decoding: 0.55 to 0.53. |
| The same, written column by column | **Worse**: decoding 8 points takes 0.71, against 0.66 row by row. Dependent instructions were adjacent. |
| IFMA: multiply by 19 with rotations and additions, to spare the multiplier | **Worse**: 96 commitments 2.51 to 2.74, decoding 0.54 to 0.61. |
| Decode or encode a single point without vectors | 4.94 to 4.41 with IFMA |
| AVX2: hide the multiples of 19 from the compiler, read factors from memory, write products in place | 96 commitments: 9.7 to 8.8 |
| AVX2: square in place | Decoding: 1.87 to 1.52 |

Hiding the constant 19 instead of its products was a wrong guess: the compiler then emulated a 64-bit multiplication, in 8 instructions each.

These were estimated and not built then. [A later entry](cryptography-without-ifma.md) built the second and the fourth, which gained more than estimated.

| option | why not |
| --- | --- |
| One table for each window of a commitment | It saves 12 of 93 point operations, and takes four times the memory in processes whose caches are cold. |
| A comb of 8 KiB for each cached key | A header's 11 keys would fetch 88 KiB. Four multiples a key already halve the doublings, and the 127-bit weights need the rest. |
| Four lanes for the coordinates of one point, in the chain of doublings | Summing the lanes for each window costs what the shorter chain saves. |
| Commit to halves, and encode the doubles with one shared inversion | It saves at most a fifth of a commitment, and only in large batches. |

## Constant time

`scripts/check-constant-time.sh` passes on `avx2` and `portable`, in an optimized build without LTO. It marks the secrets through `vgdb`, since a client
request needs `unsafe`. Its first run reported a branch on an iterator's uninitialized state while a public table was built; a plain loop replaced the iterator.

Valgrind cannot run AVX-512. So the same operations ran once on `ifma` under a single-stepping tracer, with the code of commit `8d99c15`. For three secrets, one of
them zero, all 2,897,621 instruction addresses and the address registers of the executable's 486,174 memory accesses had equal hashes. In an earlier run with a variable-time
multiplication added, the addresses differed. The tracer is not in the repository.
