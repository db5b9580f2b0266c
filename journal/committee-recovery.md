# Recovering the committee after more than five lost disks

## The problem

Two runs on real processes showed both sides of one gap. With six wiped disks the ledger halted for good, although ten nodes held all of it: the
six abstain, correctly, until the others finalize, and ten cannot. With all 16 restored from backups no peer could show a lost vote, so the committee
certified other blocks at the same heights. A gateway followed it, and showed 1,005,001,000 where the ledger held 1,000,001,000.

## Options

| Option | Why not |
| --- | --- |
| Let wiped nodes vote after a timeout | That is the double vote that `hold_back.rs` prevents. |
| A file, signed by the operators, that starts an epoch at a named height | The operators alone could roll the ledger back, a returning site could go on beside it, and every verifier would need a second kind of trust. |
| Continue from the highest certified header | It can omit an acknowledged receipt whose certificate only lost nodes held. |
| **An ordinary change, in a block made outside consensus and certified by 11 old keys** | Chosen. No verifier changes. The price is that lost nodes' keys must be kept at another site. |

## The argument

L nodes are lost and B lie, with B ≤ 5 and L + B ≤ 10. A lost node's key may do anything, since its machine can return while its exported copy signs. So at
least six survivors are correct. Three facts about a correct node's store carry the argument: it syncs a block before it signs the header, it never executes two blocks at one height,
and it executes nothing after an epoch's last block.

Let R be the recovery's block, at height h + 1. Lost keys sign only once **every** survivor has executed R, so six correct nodes have.

- **No fork.** Any other header of this epoch above h lacks those six signatures, and the other ten keys are no quorum. That holds before R as well as after it.
- **No lost receipt.** A certificate has 11 signers, and so one of those six. Its header is therefore an ancestor of R.
- **Finalizations in flight.** A block that consensus finalized but no survivor executed has no certificate, so nobody has acted on it. It is dropped, like the blocks after any epoch's last. A block that some survivor has
  executed must be kept, so `propose` requires equal headers. Sealed nodes reach them by exchanging finalizations, which they verify, so a liar cannot add blocks that would run out a challenge window.
- **Lying survivors.** A false seal differs from the correct ones, and is left out. A false header in the file differs from what a correct survivor executes. A liar that withholds its signature is declared absent, which
  moves it from B to L.
- **A returning site** has at most ten keys. If it returns before step 4, it may show sealed nodes a further finalization. They then refuse the file, and the operators propose again.
- **Two files for one epoch.** A survivor executes only one. With under 12 survivors, two sets of six overlap. With more, two certificates still share six keys, and each key
  records the one recovery that it has signed. Only a key that signs from two directories defeats that, and the operators must have approved both files.
- **In the middle of a change.** If the survivors have executed a change that has no certificate, the next change has no parent receipt, and after a replacement the epoch is over. The file then carries no
  change, and only certifies the executed headers. They are finalized, so that needs no approval. The recovery follows, in the new epoch if there is one.
- **Operators alone** can do nothing: R needs the survivors' stores at its parent. Nodes never vote for a block that holds a recovery, and a verifier checks its parent.

R adds 1 ms of ledger time and starts no window, and the next block adds at most `max_time_step_ms`, as after any halt.

## Where the first design failed

1. **"Lost keys sign what any six survivors have signed" forks.** Take L = 6 and B = 4. One correct survivor has signed a header at h + 1 with the six lost nodes and the four liars, which is a certificate. Two correct survivors that are still at h sign R, the
   liars make six, and five lost keys complete a second certificate. Hence all survivors, with `--absent` as the explicit exception.
2. **Sealing was meant to give the safety.** It gives only stable headers. Executing R is the durable promise, so a seal can be deleted, and needs no protocol.
3. **A restored node as a survivor** is a lost key that signs without waiting. It is refused, which needs `has_lost_vote` on the disk: `backup restore` writes it, and so does a node to which a peer shows a lost vote.
4. **Clearing that mark at any new epoch** lets backups from before a replacement vote in the epoch after it. Only a finalization above the bound clears it, or executing R.
5. **Restored nodes that report to one another** set a view bound of 3, which any survivor's finalization exceeds. They no longer do. They must still report to intact nodes: without that, ten intact nodes beside two
   wiped ones never got their ten reports, and `abstain_after_losing_votes_even_if_all_peers_restart` failed.
6. **R commits to the operators' signatures,** so two copies of one proposal could give two blocks. Approvals end at the threshold, and one file goes round.
7. **A lying survivor could reorder the approvals,** clear the signatures and pass the file on. The next survivor then executed another block than the earlier ones, for good.
   Only the threshold's number of approvals, in ascending order, is now executed. A liar that also holds an operator's key could still exchange one, until the survivors [signed in order](bug-exchanged-approval-split-survivors.md).
8. **A file without a change had nothing that vouched for its survivors.** A liar could turn a half-signed recovery into one, drop the survivor that had refused, and get the lost keys' signatures
   without `--absent`, which is the fork of item 1. Each survivor now needs a seal at the file's parent.
9. **A healthy network could be sealed node by node,** and halted at the sixth. `seal` now asks the peers, and refuses if the node and the ready ones are a quorum. With six lost that cannot be, so no option overrides it.
10. **After two recoveries no node of the genesis file was left,** and the new nodes waited for ever, although ten survivors called them. A node in standby now takes changes from any peer, since each verifies by itself.

What remains: two approved files with disjoint survivors, or a correct survivor that is declared absent, can still split them. If neither side has six, only `--accept-loss` goes on, though no receipt is lost, since both share the parent.
A disk that was rolled back and never started again is taken for a survivor's, and counts in B.

A recovery keeps receipts, but not every proof: six nodes hold each pack. Surviving ten lost disks would take 11 copies, or 83% more of the nodes' largest data, for what one archiver already keeps.
Nor can it restore a market update that every holder has lost, since the ledger has only its digest. The operators' change file is then the only copy.

## Detecting a fork

Comparing certificates at equal heights misses most forks, since a reader skips heights. Fetching every header would cost each reader ten a second. Instead a read names the reader's highest header, for 41 bytes and one hash at the node,
and the node answers with its own certificate if that differs. A lying node can omit the check, but then it is the reader's next correct node that fails it, unless the reader has already moved to the liar's history.
A gateway keeps the header in a file of its own, written every 2 s. A record in its log would close that gap.
