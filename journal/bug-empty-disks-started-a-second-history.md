# Empty disks started a second history

**Found by** an independent model tester. After a recovery, 11 nodes settled a payment of USD 5 million while five survivors were still stopped. Six of the 11 lost their
disks, and started beside those five. The 11 certified a second history, and the five nodes that held the receipt exited with `ledger_fork`. Eleven unmounted volumes
restarted the ledger from genesis in the same way.

**Cause.** A node trusted its journal unless a peer showed a vote that the journal lacked. A peer that is empty too, or has not run in this epoch, has none to show.
Only `backup restore` recorded a loss by itself.

**Fix.** The disk must prove that it holds every vote of the key. `create-node` writes `consensus/first-start-KEY`. Each epoch's start replaces the last proof by
`consensus/EPOCH/log/complete-KEY`, which counts only beside a ledger. Without a proof the node syncs `lost-votes` before any other write, and so does `recovery seal`.
A node that regains its vote first journals the finalization that covers its lost votes, and only then gets a proof. Two leads of the same tester are fixed with it:
a sealed node now records a vote that a peer shows and its journal lacks, and it no longer reports to nodes that have lost theirs.

| Option | Why not |
| --- | --- |
| More reports, or a longer wait | Sixteen empty nodes all answer, and none knows anything. |
| A file beside `node.key` | The key's directory may be read-only, and is what operators copy to a new machine, together with any stale proof. |
| One file in `data` or `consensus` | It outlives a lost journal volume, and a clone of a peer's disk brings it along. Hence the key in the name, and the place among the segments. |
| Any stored journal as proof | Earlier releases left an empty one on a wiped disk, which is this bug's state. Only one with entries migrates. |

**Other roles.** By reading: a gateway's replica trusts no disk, and waits at every start for its peers' votes. A venue node's lost signature cannot settle an order twice, since the
ledger consumes its nullifier once. Gateways and issuers rebuild from certified reads, which a halted committee of empty nodes refuses. One case remains, as documented: an empty
gateway takes 11 answers without a copy of its controls as proof that it had none, which is wrong if over five settlement nodes have lost those copies too.

**Cost.** A settlement node's first start needs the `data` directory that `create-node` wrote, so a volume is mounted before that command, or gets its content.
A wiped node that had not voted in this epoch now counts as a fault until the others finalize a block. One more sync at each handover.
A raw copy of an older disk, or of one that never started, still looks like a power loss: it abstains only if a peer shows a vote that it lacks.

**Tests.** `halt_with_six_empty_disks_beside_five_nodes_that_have_never_run`, the three seeded sweeps `record_six_to_sixteen_lost_disks_*`, the tests of `vote_proof.rs`,
and `move_the_first_start_file_with_the_data_directory`.
