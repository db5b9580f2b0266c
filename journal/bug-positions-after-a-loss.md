# Cursors and checkpoints skipped the events of a new history

**Found by** an independent model tester. A search for the same mistake added the issuer's movements, the drop copy, page cursors and a statement's use of a gateway's wallet.

**How it showed.** A recovery discarded three payments, and two new ones followed. `/v1/events` answered an earlier cursor with status 200 and neither of them.
`statement --after-checkpoint` closed at USD 1,000,003,000.00 instead of 1,000,000,014.00, with exit status 0.

**Cause.** Both held a record sequence or a height, which the new history reuses. The tag of a failed order derives from ledger time, which it reuses too.

**Fix.** A checkpoint has its closing header's digest, and a cursor has [its history's id](history-positions.md). Either is refused, with the cause, exactly if it follows a discarded event or block.
A checkpoint of version 1 is matched by its block's wall time, which it already had.

**Cost.** Event cursors have version 3 and checkpoints version 2. Other cursors gain a suffix. After a lossy recovery, resuming an earlier cursor takes one ledger read.
A cursor that an earlier release has issued after such a recovery is refused too, since nothing tells it from a discarded one.

**Tests.** `refuse_exactly_the_positions_that_a_recovery_has_discarded`, `match_a_checkpoint_of_either_version_only_with_its_own_block` and `keep_the_text_of_a_cursor`.
