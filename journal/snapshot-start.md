# A snapshot as the default start

## Problem

A replaced settlement node applied every block before it voted: an estimated 0.7 to 2.5 hours after 100 million trades, with one fault of the five used up meanwhile.
The snapshot was optional and had never been timed. The reason for the old default, that a snapshot's node holds no earlier receipts, ended with the backfill:
a node that replays lacks them for just as long, and neither is ready before it has them.

## What the default needed

| Obstacle | Change |
| --- | --- |
| On a new network all 16 nodes are empty. Each would ask its 15 peers in turn, for 5 s each, and listen to nobody meanwhile. | A node asks all peers at once, and answers "none" while it has no ledger. |
| A peer had 60 s for its whole snapshot, doubling with each peer. An import of 4 minutes would start four times, and take 11. | A minimum rate of 100,000 rows a second with 30 s of slack, which halves with each peer that misses it. |
| A limit of 16,384 parts bounded a liar, and also refused a real snapshot of ten years. | A peer offers a bound on its rows, and is held to it. The smallest recent offer is tried first, so a liar that claims more comes after the correct peers. |
| Each part was requested only after the last was written. | The next is requested first. Eight in flight were not built: the transport drops a message that has been queued for 3 s, so a slow link would fail, and the importer is the slower side. |

The bound is the count of rows in the tables' files, which includes indexes. Counting exactly would take a scan.
Progress needs no count: nullifiers are hashes and arrive in order, so the last one's prefix is the share.

## Measured

`cargo bench --profile dev -p vireo-store --bench snapshot`, one run each. The nullifiers are written directly into the tables, and no socket is involved.
**Other work held the load average at 55 on 32 cores, so these are upper bounds and no clean timing results.**

| Nullifiers | Bytes | Export | Import, a file for each chunk | Import, a file for six chunks | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 4 million | 128 MB | 1.5 s | 4.1 s | 3.8 s | 222 MiB |
| 40 million | 1,280 MB | 18 s | 74 s | 41 s | 302 MiB |

With a file for each chunk, ten times the rows took 18 times as long, probably because each write lists every earlier file.
100 million trades have at most 200 million nullifiers, which extrapolates to 3.4 minutes.

`apply_blocks_if_no_peer_has_a_snapshot` is now the start of every test's network.
