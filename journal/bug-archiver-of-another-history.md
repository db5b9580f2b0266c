# An archiver of a discarded history had new proofs deleted

**Found by** an independent model tester.

**How it showed.** `history archive --follow` ran through a recovery from backups that were 45 s old. The nodes pruned the new history up to height 80, which no archive held.

**Cause.** An acknowledgement was a height. The archiver repeated it after each failed read, and a node clamped it to its own height.

**Fix.** An acknowledgement names a header, and counts once the node's chain has that header. A node that is behind keeps the latest one of each archiver until then.
The archiver also names the archive's last header in its reads, and exits with `ledger_fork`.

**Cost.** The message's layout changes with this release's wire version. A node that is always more than a second behind prunes only once it has caught up.

**Tests.** `count_an_acknowledgement_only_once_the_chain_has_its_header` and `refuse_exactly_the_positions_that_a_recovery_has_discarded`.
