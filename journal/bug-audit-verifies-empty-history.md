# `vireo audit` verified a history without blocks

**Found by** an independent model tester of the operator's tools. A refused first `history archive` leaves such an archive.

**Cause.** No check fails if there is nothing to check.

**Fix.** The reader refuses a block count of 0.

**Cost.** None.

**Test.** `refuse_a_history_without_blocks`.
