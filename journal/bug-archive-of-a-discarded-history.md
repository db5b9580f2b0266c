# An export joined discarded blocks to the new history

**Found by** an independent model tester, after a recovery with `--accept-loss` on a pruned network.

**How it showed.** `history export --archive` reported that every height had its proofs, and `audit` then failed on the file. The archive could not continue, and a new one could not get
the pruned proofs.

**Cause.** The export trusted the archive up to its height, and never compared a header with the ledger's.

**Fix.** A command that reads an archive beside the ledger finds their last common header by binary search, and uses no block above it. `history archive` takes `--archive` as the export does.
Cutting the old archive in place would need no option, but it may be the only record of the discarded receipts.

**Test.** `refuse_exactly_the_positions_that_a_recovery_has_discarded`, whose network is not pruned.
