# Delivering and storing proofs

## Problem

Proofs are most of a trade's bytes. At 5 KB a trade and 5,000 trades a second, 16 copies are 400 MB/s, and the disk has
about 50 GB. Yet minting must take 11 corrupt nodes, so a voter must verify each proof or know that 11 nodes have.

## Options

The first two were rejected by arithmetic. The variants of the third are measured below.

| option | writes a node | consequence |
| --- | --- | --- |
| Submissions inside consensus blocks | 2 | the leader sends 15 copies, and verification is on the critical path of each view |
| Signed availability certificates | 1 | 11 signatures to verify for each submission on each node |
| Clients send to all 16, nodes announce digests, blocks name digests (chosen) | 1 | verification ends before the proposal, so a vote is a few lookups |

Announcements are unsigned, and the transport authenticates them. A voter has synced every submission that it votes
for, and has verified it unless 11 others announced it (`cryptography-review.md` has the argument). A node that lacks an announced submission requests it after 150 ms, and at once if a
block names it, so one correct recipient is enough for a dispute.

## Who sends the copies

Commit `158eb50` can send a submission to fewer nodes, from which the others then fetch it. One run each, of 10 s at 1,500 orders/s on the `full`
profile; the last had 4 cores of other work beside it.

| the prover sends to | CPU a trade | p50 | p99 | on time |
| --- | --- | --- | --- | --- |
| **all 16 nodes** | 11.9 ms | 414 ms | 588 ms | 100% |
| the 12 that verify | 12.2 ms | 423 ms | 640 ms | 99.99% |
| one node | 14.0 ms | 925 ms | 1,673 ms | 83.25% |

Every node needs the bytes in the end, so fetching only adds requests and delay, and the prover's retry after 1 s adds copies: 208 KB were sent
for each trade in the last row, and 116 KB in the second. Sending to one node would pay only if a prover's uplink were the limit.

## Verification rounds

A round starts at most every 70 ms (25 ms on a node with spare cores), and at once when the node has been idle, has a backlog, or needs a submission for
a block. It takes about 1 MiB from each lane. Disputes have their own worker, queue, memory and share of each block, in
deadline order. `system-cpu.md` compares intervals.

A node that receives a submission only after its block is finalized does not check its proof: 11 nodes have. A slow
node therefore gains on the others instead of falling further behind.

## Overload

If each overloaded node admitted whatever arrived first, the 16 subsets could differ so much that no submission reached
11 holders. Admission therefore has classes. An unknown key may fill a lane to its base limit, a known key to twice
that, an announced submission to 4 times, a proposed one to 5 times, and a finalized one always enters. New work is
refused with `Busy` while the nodes converge on what some of them have already stored. Unit tests cover these limits;
no measured run has reached them.

Hints from the ledger (expiry, claim status, bond) refuse a client cheaply. They may lag, so the answer is `Invalid`
only for a fact that never reverts, and they never apply to a submission that a peer has announced.

## Retention

A submission must stay on every node until its block is certified, and afterwards on 6.

| option | cost |
| --- | --- |
| One log; copy the 6/16 share to an archive on certification | 37% more bytes written |
| One log; punch holes | a file-system-specific call, and no gain for a submission below 4 KiB |
| Two logs, chosen by the digest at the first write (chosen at first) | up to two syncs a round instead of one |

A submission that no block includes expires after 150 blocks, so it cannot pin `pending`.

The two logs could lose proofs in three ways, and the first option has since replaced them: see `history.md`.
