# What settlement nodes pay for a block and for a trade

**Problem.** At 6,000 trades/s on `full` with IFMA, settlement nodes took 1.66 of the network's 4.19 ms a trade, and seemed to write 53 KB. At 100/s they took 4.0 of its 6.9 cores.
The figures are from an Intel Xeon of 32 threads, without link-time optimization except in the store's benchmark. Unless a row says otherwise, other programs ran beside them.

**The result is small:** a few percent of a settlement node's time. Outside the verification of proofs and signatures, the largest single part is the set hash, at a tenth.

## Changes

| change | before | after | method |
| --- | --- | --- | --- |
| A batch hashes its messages where they were serialized, and keeps chaining values in their lanes | 15.1, 16.0, 18.3 µs a trade | 14.0, 15.2, 16.9 | The writer thread in the store's `execution` benchmark, in three pairs side by side |
| Simplex's votes use the committee's key tables | 0.94 cores with IFMA, 0.87 with `avx2` | 0.90, 0.84 | The 16 Simplex threads of `small` at 100/s, one pair side by side. Only the new build had frame pointers. In profiles, verification fell from 2.2 to 1.1 times the journal's time. |
| Under pressure, a standby node waits up to 250 ms more while earlier ones could complete the quorum | 12.3, 11.4, 11.5 verifiers a trade | 11.5, 11.3, 11.6 | `small` with `avx2` at about four times its capacity, in three pairs side by side. The difference is within the noise. |

## Wrong guesses

- **That 13 nodes verify under overload.** That estimate came from a profile with 12% steal. Counted on `full` with `avx2` at 5,000/s and no steal, it was 11.27.
- **That the submission log writes 1.5 times its bytes.** `write_bytes` of `/proc` charges a whole folio when a recycled file's page is dirtied. For the same pattern of writes it showed 1.43 to 1.5, and `block:block_bio_queue` 1.04.
  Settlement nodes therefore write about 41 KB a trade without checkpoints, of which 26 are submissions, once on each node.
- **That AES would expand the set hash's elements faster.** AES-256 in counter mode, with VAES, took 535 ns for an element and its sum, plus 47 ns for its key. BLAKE3 takes 369 ns with AVX-512 and 728 with AVX2.
- **That a rotation of the verifiers makes all nodes verify.** It accounted for under 0.01 verifiers on `full`. Counting silent standby nodes as available was built, and removed: five liars could have delayed every submission by 250 ms.

## What a block costs

At 100/s on `full`, without other load and before these changes:

| threads | cores | largest parts |
| --- | --- | --- |
| replica | 1.39 | Sockets and TLS about half, a header's certificate 0.11 |
| Simplex and registers | 1.38 | Votes' signatures 0.34, the journal 0.15, sends 0.13 |
| verification | 0.49 | The fixed terms of a round's proof |
| store | 0.39 | The state tree 0.08, syncs 0.07 |
| reads and the two other logs | 0.33 | |

Nearly all of it is proportional to the 43 blocks a second. Only a longer interval would remove much of it, at the price of the latency that [the pacing](settlement-pacing.md) bought.

In the same run the idle network's threads took 1.32 cores, and the machine, with its interrupts, 1.6. Settlement nodes took 0.49, mostly to answer polls, clock probes, lease renewals and the gateways' periodic copies.
Each of those bounds the time to detect a fault, or hides a rate, so none was lengthened.

## Not built

| option | estimated gain a trade | obstacle |
| --- | --- | --- |
| Hash only the net change of the sets over many blocks | 60 µs | New headers, and a long block at each boundary |
| Restore open claims from the log, instead of writing them to the tables | 50 µs and 8 KB | A node that started from a snapshot lacks that log. |
| Let the replica's thread sleep between bursts, as a gateway's does | 30 µs | A trade passes it about seven times. |
