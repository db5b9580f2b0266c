# An upgrade refused valid cursors with an untrue cause

**Found by** an independent model tester of the ledger. The previous release had recovered with `--accept-loss`, and then issued a cursor. After the upgrade that cursor got 400, "it follows events that a recovery has discarded".

**Cause.** Such a cursor is a position without a history, and counts as one of the first.

**No fix can accept it.** The cursor after the n-th event of the discarded history and the one after the n-th event of the new history are the same text. Accepting it would make the reader of the first skip payments, without any error.

**Change.** The error says that the cursor is of an earlier release, and that it is unknown whether its events are discarded. The upgrade steps and the runbook say to read from the start once.

**Test.** `refuse_exactly_the_positions_that_a_recovery_has_discarded`.
