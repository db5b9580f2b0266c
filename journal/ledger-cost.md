# What a trade costs a settlement node

**Problem.** Sixteen nodes execute every trade. At 2,300 trades/s a profile of the full network gave about 60 µs a trade to each
node's store, against a target of 15. Validation spent half its time decoding and encoding points one by one.

**The target is missed.** At 7,000 trades/s the store's threads take about 26 µs a trade, checkpoints included: 6 for the set hash,
4 for the log's encoder, 4 for checkpoints, 3 for the maps of ids, 2 for the record tree and 1 for the update of the state tree.
Those runs lasted 12 to 14 s and had blocks of different sizes.

## Execution and storage

`cargo bench -p vireo-store --bench execution -- --trade-count 600000 --report-interval 300000`, second line, in µs of CPU a
trade. The five builds ran once, side by side, at a load average of about 70 on 32 cores. They compare designs and are not timing
results. Each row adds to the one above, and the changes within a row were not measured apart.

| change | writer thread | other threads | peak memory |
| --- | --- | --- | --- |
| before | 31.5 | 22.8 | 395 MB |
| batched lookups, writes and hashes; note cache; nullifier filter; streamed checkpoints | 29.7 | 6.3 | 352 MB |
| shared effects; fused set hash kernel; byte strings compared and hashed as integers | 25.0 | 6.4 | 335 MB |
| state tree with buckets of 32 entries | 20.7 | 6.2 | 348 MB |
| huge pages; 32 MiB of recent blocks; change logs that keep their capacity | 19.1 | 6.8 | 431 MB |

- A block loads all its ids at its start and writes them at its end, with one lock acquisition for each set.
- The newest million unspent notes stay in memory. Before, a note older than two checkpoints cost a table lookup of about 9 µs.
- A 16 MiB Bloom filter answers for new nullifiers. It loads gradually after a restart and is dropped at 33 million nullifiers.
  An older store pays for a table lookup again, 3 to 4 µs.
- Changes are appended to vectors, which the checkpoint's thread sorts and streams into the tables.
- Four persistent threads take the set hash of a block of about 1,500 trades or more, and its table lookups.

**A wrong guess** was that hashing the state tree by level would remove its cost. It still took 5.5 µs, of which 0.7 hashed
branches. The rest allocated, visited and freed a node for each changed branch. Buckets brought it to 2.6 µs.

**No gain:** writing the maps before hashing, while their rows should still be cached, gave 19.9 against 19.1 µs.

**Not built.** The set hash needs 32 BLAKE3 compressions for each of about 11 elements, and those now take 80% of its time.
Hashing only the net change of many blocks would skip short-lived notes, but ties checkpoints to fixed heights. zstd level 1 could
save at most 0.8 µs, and changes the stored bytes.

With 600,000 claims pending (`--pending-count`), the benchmark peaked at 1,113 MB after 1.5 million trades, against 531 MB with 100,000.
Both include the load generator's copy of each claim. One block of that run took 1.5 s at a load average of 129, for an unknown cause.
The log takes 686 bytes a trade, of which 64 are salts.

One run of 4 million trades with 200,000 pending went from 22.3 and 8.0 µs in its second half million to 27.5 and 11.4 µs in its last.
The load average was 60 to 75, and the run was suspended three times, so it does not show whether the store slows down. Its peak of 718 MB
did not grow after 2 million trades. The tables then took 128 to 201 bytes a trade, and the restart 1 s.

## Validation

Each submission's points are decoded with one call and its change is encoded with one, and its digests are hashed by kind.
Together with the vector kernel, `cargo bench -p vireo-ledger-rules` went from 156 to 73 µs for a claim with the lookup proof,
and from 115 to 81 µs for a proven trade. The bit proof takes 33 and 65 µs. The batching was not measured alone.

## The evidence cap

A cap of 720,000 holds 180,000 claims of up to four quotes, or 8,900 a second if the venues are equally busy. At 8,000 trades/s it
sent 54,763 claims proven in 45 s. Evidence for three quotes takes 18.5 µs to verify with the lookup proof and 12 µs with the bit proof, on
each of 12 nodes. Proving its two values takes at most 300 and 36 µs, by the figures in [the bit proof](bit-proof.md). So 600,000 claims
with the bit proof cost what 180,000 do with the lookup proof, about 100 s of CPU, and the default for the bit proof is 2,400,000.
This is arithmetic: no run has challenged that many claims.
