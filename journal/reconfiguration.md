# Changing keys on a running network

## Problem

Everything verified against one immutable genesis file. Nodes, venues and operators must be replaceable, while
validation stays stateless, old receipts stay valid, and a crash, wipe or rollback during a handover is harmless.

## Which keys verify a submission

Nodes verify a submission before it is ordered, and at different heights, so "the current keys" is not one set.

| option | verdict |
| --- | --- |
| Verify under the latest keys, and again after each change | Rejected: a node that applies a block on 11 announcements never verifies it, and two correct nodes could disagree. |
| One revision for each venue | Designed first. A new FROST key would then have stranded every decision in flight, since the new quorum could not sign under the old revision. |
| One revision for each of a venue's two committees, signed into the submission (built) | Replacing a member of one committee does not concern the other. |

The revision is under the signature. Otherwise anyone could relabel a batch to keys that are about to expire. A batch
also signs the oldest decision revision behind its claims, and evidence counts if its revision was valid when the claim
was accepted. So no change can make an accepted claim indefensible, even with no overlap and a venue that has not heard
of it, and a former committee cannot defend a later claim.

What execution needs (each key set's expiry, and a new venue's bond account) is in the state tree. Checkpoints and
snapshots therefore carry it without any new code in the store. A batch costs 8 more bytes and two map lookups, a
decision certificate 4 bytes, and a header 9 bytes. These costs were not timed.

## Ending an epoch

Consensus runs ahead of execution, so it has usually finalized further blocks before anyone knows that block `H` holds
a valid replacement.

| option | for | against |
| --- | --- | --- |
| Epochs of a fixed length, with commonware's orchestration (not built) | ready-made | it needs `marshal`, which this node does not use, and a change waits for the boundary |
| Activate at `H + k`, and refuse votes above it (not built) | no block is discarded | a vote would depend on how far the voter has executed, and `k` must exceed the 256 blocks that it may lag |
| End at `H`, and never execute what the old committee finalized after it (built) | one rule, in `replica/barrier.rs` | the discarded blocks' submissions are proposed again |

For the switch itself, a node could swap Simplex and its peers in place, or stop every task and start again from its
disk. The second was built: the handover is then the crash recovery path, which is already tested.

## Safety argument

Each committee has at most 5 faulty nodes, where a node that is catching up counts as one.

1. *One boundary.* Epoch `e` finalizes one chain, and execution is deterministic, so all correct nodes find the same `H`.
   The next Simplex instance starts from that block, under another namespace, epoch number and journal.
2. *Nothing after it.* A correct node executes no block after one that can end the epoch until that one is certified, and
   none if it did end it. So no header of epoch `e` above `H` has more than 5 signatures. If the old keys leak later, a
   verifier that has the change still refuses them, as it selects the committee by height.
3. *The old epoch stays available.* A node executes, and so signs, `H` only once it holds the certificate of `H − 1`. The
   certificate of `H` thus shows that 6 correct nodes hold every earlier certificate and block `H`, and at least 5 of them
   stay. Without this rule, a faulty node could assemble both certificates in private and publish only the last. All would
   move on, and no committee could certify `H − 1` any more. The receipt of the change supplies the certificate of `H`.
4. *The change is not lost.* The replaced node may be the only one that has assembled that certificate. It therefore
   serves the receipt until 11 members of the new committee claim to know it. A node whose height stalls asks its peers.
5. *No double vote.* The hold-back runs at the start of every epoch, and counts only reports, votes and certificates of
   that epoch. A node that was rolled back into an earlier epoch learns the change, and then meets the evidence of its votes
   in the new one. A node never skips the hold-back at a handover, although it has just been voting: it could have entered
   the new epoch first, voted, been rolled back, and found its peers still in the old one.
6. *Crashes.* A change is saved before anything acts on it. After a crash between the store's sync and that save, the node
   starts in the old epoch with execution barred, and reads the change from its store.

A verifier that lacks a change still trusts the committee before it. No protocol can prevent that, so exported receipts
carry their changes, and the manual tells verifiers to keep `changes.json` current.

## The pause

The `small` profile on loopback, the optimized development profile, 14 s of orders with a 5 s window, and the change
submitted after 8 s (`vireo replay --network`, then `vireo change submit`). The 32 cores were shared, at a load average of
110 to 260, and could not hold 1,000 orders a second on time even without a change. So the figures are upper bounds, and
noisy. The gap is the replay's longest time between receipts. The times after it are medians over the 15 remaining nodes,
from learning the change until the disk is recovered, and until they vote. The two versions alternated; the older is
also some commits behind in other respects.

| orders/s | version | gap, s | recovered, s | voting, s |
| --- | --- | --- | --- | --- |
| 300 | no change | 0.15 | | |
| 300 | store opened again (319fdc7) | 1.16, 0.83, 1.14 | 0.38, 0.25, 0.23 | 0.61, 0.41, 0.47 |
| 300 | store kept open (chosen) | 11.0, 2.80, 0.57 | 3.32, 0.22, 0.17 | 5.29, 0.42, 0.41 |
| 1,000 | no change | 0.38 | | |
| 1,000 | store opened again | 1.04, 1.81, 4.62 | 0.43, 0.36, 1.71 | 0.91, 0.62, 2.91 |
| 1,000 | store kept open (chosen) | 0.79, 0.69, 0.62 | 0.13, 0.16, 0.12 | 0.39, 0.26, 0.27 |

In every run all orders settled and `vireo check` was clean. The run with the 11 s gap had a load average of 260, and its
slow recovery was not profiled.

The first version opened the store again too, which was simpler. That replays the log since the last checkpoint, so the
pause grew with the load. The store now stays open, unless a write has failed or a backfill
is unfinished.

A rolling restart of all 49 processes (SIGKILL, one node of each committee at a time, 10 orders a second) settled all 250
orders, with a longest gap of 0.79 s.

## Not built

- A new node cannot catch up before its change, since peers serve snapshots and large reads only to members.
- The simulator runs one epoch. The boundary is tested on real sockets and disks, in `settlement/tests/committee/epochs.rs`.
