# A backup succeeded without tables that it could not reach

**Found by** a model review of [the fix for links](bug-backup-skips-linked-segment.md), and reproduced in a test.

**Symptom.** `ledger/tables` was a link to a volume that was not mounted, and the backup was signed without any table.

**Cause.** The tables are copied first if their path is a directory, and the later pass, which refuses a link without a target, excludes that path.

**Fix.** The first pass also takes a link, so its listing fails. The log has the same two passes, but a backup without it was already refused.

**Cost.** None.

**Test.** `refuse_a_link_to_tables_that_has_no_target`.
