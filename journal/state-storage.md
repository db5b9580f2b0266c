# Storing the ledger's state and receipts

**Problem.** Each of 16 nodes executes and stores every trade, so at 5,000 trades/s the budget is about 40 µs of CPU and
900 bytes of disk a trade. A trade looks up one nullifier that is absent and two to four notes that are present, and then
writes about ten rows with uniformly random keys. Nullifiers and receipts are kept for ever, but memory must not grow with them.

All numbers are CPU time on a 32-thread AMD EPYC with AVX-512 and ext4, which other jobs shared (load average from 5 to over
400). Each is from one run, so a difference of a few microseconds means little.

## What is written, and when

- Records and certificates go into one append-only log, which is also the write-ahead log. Events determine the state, so
  recovery applies them with the code that a lagging node uses. A block costs one append and one sync.
- Everything else is derived, and collects in hash maps until 200,000 rows have changed. A background thread then writes the
  net change as one atomic run. A note that is created and spent between two checkpoints never reaches the disk.
- A checkpoint is written only once its last block is certified and synced. The tables are therefore never ahead of what
  readers may see, and a restart needs no undo.
- The stream index has one row for each stream and checkpoint, of up to 256 positions at 8 bytes. A row for each position would
  add four rows a trade, with 42-byte keys.
- At first, LZ4 over a block's records removes repeated keys, asset ids and zeros. An optimistic trade with four inputs encodes to about
  940 bytes and takes 790 in the log, certificates included. The rest is hashes, commitments and ciphertext.

## The engine

Random 32-byte keys in synced batches of 200,000, with a 48 MiB cache, measured at 10 million keys. Inserts are averaged over
the last 5 million and include compaction.

| engine | insert | written a key | absent key | present key | peak memory |
| --- | --- | --- | --- | --- | --- |
| redb 5.0 | 9.3 µs | 3,212 B | 6.6 µs | 7.5 µs | 108 MB |
| fjall 3.1, default keyspace options | 2.0 µs | 148 B | 296 µs | 253 µs | 489 MB |
| lsm-tree 3.1, ingestion only, tuned (chosen) | 2.1 µs | 145 B | 2.8 µs | 9.5 µs | 121 MB |
| the same at 100 million keys (last 20 million) | 6.1 µs | 544 B | 4.1 µs | 17.9 µs | 258 MB |

**redb** copies a page for each random key once the tree has more leaves than a batch has keys. Its writes grew from 1,214 to
3,212 bytes a key between 5 and 10 million keys. Sixteen nodes cannot share a disk at that rate.

**fjall** collapsed on reads, from 12 µs at 5 million keys. The likely cause, from its source and not from a profile, is that
a whole filter of a 64 MiB file is larger than one shard of a small cache, and is read again for each lookup. Its options can
avoid that, so the row is a warning about defaults and not a verdict.

**lsm-tree** is the tree inside fjall. Using it directly drops a second journal, a memtable and a pool of threads that we have
no use for, and makes a compaction error an ordinary return value. At first all tables shared one tree, so one ingestion is an atomic
checkpoint and one iterator is a consistent snapshot. Ingested files cannot be pinned, so their filters are partitioned.
Deeper filters are pinned, which costs 1.25 bytes a nullifier: the only memory that grows with history.

## Execution and storage together

`cargo bench -p vireo-store --bench execution -- --trade-count 4000000 --report-interval 500000`: blocks of 500 optimistic trades, Zipf over 3,000
clients and 40 dealers, 100,000 claims pending, and wallets that spend their oldest notes first. Each row covers 500,000
trades. This run predates the last two changes below. Memory includes the load generator.

| trades | writer thread | checkpoints | log | tables | peak memory |
| --- | --- | --- | --- | --- | --- |
| 0.5 million | 39 µs | 8 µs | 781 B | 602 B | 334 MB |
| 1.5 million | 46 µs | 10 µs | 791 B | 348 B | 377 MB |
| 4 million | 49 µs | 21 µs | 795 B | 107 B | 437 MB |

**The CPU budget is missed:** 47 to 75 µs against 40. Of 45 µs on the writer thread, a profile gives about 11 to table lookups, 9
to the set hash (LtHash, 2 KiB of BLAKE3 output for each of about 11 elements), 6 to the state tree and 4 to the record tree.
Checkpoints grow because each merge into the first level rewrites nullifiers along with the short-lived rows.

A restart took 0.7 s at 4 million trades. A poll with 3,000 cursors that returns a whole block takes 0.9 ms, and one with 200
cursors 0.04 ms. A page of old records takes 95 ms, because 16 MiB of blocks are read and rehashed for their Merkle paths.

Five variants ran side by side to 1.5 million trades. The numbers cover the second half.

| variant | writer thread | checkpoints | written a trade |
| --- | --- | --- | --- |
| drop a checkpoint's changes once they are written | 48.6 µs | 9.7 µs | 1,583 B |
| keep them as a read cache until the next (chosen) | 45.2 µs | 10.2 µs | 1,583 B |
| and 2 KiB data blocks instead of 4 | 45.3 µs | 10.0 µs | 1,602 B |
| and merge every 4 checkpoints instead of 8 | 42.8 µs | 15.6 µs | 1,979 B |
| and 8 MB files instead of 16 MiB | 46.2 µs | 12.5 µs | 1,761 B |

**A wrong guess.** Passing the current sequence number as the compaction watermark looked like the careful choice. It kept the
previous version, and so every replaced file, until the next merge: 348 bytes of tables a trade at 1.5 million trades, against
174 with no watermark.

**Not tried at first.** A separate tree for notes and claims should stop most of the growth in checkpoint time, but gives up the atomic
checkpoint and the single-iterator snapshot. Rebuilding open claims from the log would remove the largest rows, at the price
of replaying 50 s of blocks at each start.

## A year of nullifiers

A real run consumed 18,389 nullifiers for 16,000 trades, funding included. Spent notes leave the tables and add none. At 5
trades a second a trade is often alone in its batch and so consumes two, and the benchmark loads 200 million:
`cargo bench -p vireo-store --bench year`. It loads them in random runs, so every level is filled. It loads no block or stream
index rows, of which a year has about as many again.

The load average was 90 to 220 throughout. Times are µs a trade, for the empty store and then the loaded one. The first two
designs ran 1,000,000 trades a measurement, and the last 500,000.

| design | wall | writer thread | background | loaded peak | loaded restart |
| --- | --- | --- | --- | --- | --- |
| one tree | 54.0, 67.8 | 41.4, 48.4 | 7.6, 29.2 | 638 MiB | 0.8 s |
| | 49.6, 71.7 | 40.2, 51.4 | 7.3, 24.1 | 616 MiB | 1.5 s |
| two trees, 14 filter bits for nullifiers | 54.0, 70.4 | 42.8, 53.7 | 7.3, 19.1 | 726 MiB | 1.2 s |
| and lookups on a second thread (chosen) | 50.8, 53.9 | 40.3, 43.5 | 11.4, 26.7 | 746 MiB | 1.8 s |
| | 46.7, 65.6 | 38.6, 44.8 | 11.4, 28.3 | 747 MiB | 1.6 s |
| | 42.5, 51.3 | 38.9, 44.1 | 11.4, 25.8 | 759 MiB | 1.6 s |

**Two trees** keep spent notes and settled claims out of the nullifiers' merges. In its one run that saved 5 to 10 µs of
background time. The atomic checkpoint turned out not to be needed: the permanent tree is
written first, and replay only repeats its rows.

**A wrong guess** was that this, with fewer false positives, would speed up the writer too. It did not. The difference of two
profiles showed cache misses instead: filter probes, the search among 450 files, and the block cache. They are serial, but
they need not be on the writer's thread, since a block's nullifiers are known before its due claims are finalized. A second
thread now looks them up meanwhile, in sorted order. The same change raised the limit of open files from 256. It moves work
more than it removes any: the empty store's writer saves 2 to 4 µs and its background gains 4.

**The loaded machine could not show the target of 20%.** The writer's CPU time is 8, 16 and 13% higher on the loaded store. Wall time, which
includes syncs on a shared disk, is 6, 40 and 21% higher, and needs an idle machine to settle. All threads together use 36 to 46%
more CPU, mostly for merges. Smaller level ratios should cut those, and were not tried.

**On an idle machine it is met.** A virtual machine with 8 cores ran commit `4e56348`, which also looks up notes and hashes
the sets on other threads. Loading took 815 s. Each run refused a duplicate of the first nullifier.

| run | wall | writer thread | background | slowest block | loaded peak | loaded restart |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 33.0, 35.4 (+7%) | 31.0, 32.0 | 24.6, 43.1 | 30, 45 ms | 705 MiB | 0.72 s |
| 2 | 35.4, 34.6 (−2%) | 33.4, 31.4 | 26.2, 42.6 | 38, 36 ms | 740 MiB | 1.26 s |
| 3 | 36.6, 38.4 (+5%) | 33.1, 34.3 | 26.6, 37.3 | 34, 39 ms | 745 MiB | 1.40 s |

So the 40% came from the shared machine, and the store needed no change. All threads together still use 20 to 35% more CPU.

## Stalls of the writer

At 10,000 trades a second on separate machines, single blocks took up to 320 ms to execute, at about 12.6 s and 48 to 50 s of a run, on
several nodes at once. The first is when the map of open claims passes 114,688 entries and doubles. I attribute the second to the
same map, which deleted entries force to grow once more. The map now has 256 shards. In the same commit the maps of changed rows keep
their capacity from one checkpoint to the next, and the checkpoint's thread frees the old ones. The three were not measured apart.

Afterwards, at 13,000 a second, the stall at 12.6 s was gone, but three nodes still took 170 to 330 ms for a block at 50 s. So
that attribution was wrong or incomplete, and the cause is not known. It made no order late, since 11 nodes suffice.

## Shrinking the log

Sixteen logs of 4 million trades did not fit in 50 GB. A trade's hashes, commitments and memos cannot shrink, but keys, asset
ids and the 64 bytes that name a claim again when it settles repeat earlier blocks, far outside any compressor's window. Blocks
now copy them from a dictionary entry and from the block that accepted the claim. Compressing whole segments with a long window
would find the same matches, but gives up reading one block, and was not built.

| | LZ4 | copies and zstd |
| --- | --- | --- |
| log in the `execution` benchmark, a trade | 795 B | 624 B |
| one node's ledger after `vireo bench --rate 400 --seconds 40 --clients 600`, funding included | 17.8 MB | 14.8 MB |
| a page of old records | 95 ms | 85 ms |

In that real run a trade took about 630 bytes after funding, without certificates: 590 of hashes, commitments and memos, and 34
of structure and offsets. What remains can only come from the protocol, where the two memos are 248 bytes. With 88 to 133 bytes
of tables, 16 nodes and 4 million trades come to 46 to 49 GB, by arithmetic. The price is that damage to one entry also makes the
blocks that copy from it unreadable on that node.

At 4 million trades the benchmark peaked at 397 MB, 15 MB more than at 2 million, and restarted in 0.3 s.

## Power loss during a compaction

A model tester listed this as untried. A trace of a compaction's system calls, and lsm-tree 3.1.14's source, show this sequence: the new tables and their directory are synced, then the new version file and its
directory, then `current` is synced, renamed and its directory synced. Only then are the old version files and tables deleted. At every instant `current` therefore names complete tables, and a start deletes the
unlisted ones. No power was cut.
