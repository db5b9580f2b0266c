# A slow backup lost drop-copy terms

**Found by** a model review of the code, and reproduced by an independent model tester: up to 90 of about 1,000 trades had no terms after a restore.

**Cause.** Directories were copied in alphabetical order. Terms that moved from `log/` to `drop-copy/` between the two copies were in neither.

**Fix.** The log is copied first. An entry is pruned only after the archive has it, so one of the two copies has each trade.

**Cost.** None. A trade can be in both, which a restart already handles.

**Test.** `copy_the_log_before_the_archive_that_receives_its_pruned_entries`.
