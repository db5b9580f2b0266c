# Statement files were not synced, but their checkpoint was

**Found by** a model review of the code, and reproduced by an independent model tester. strace showed one sync for six files. No power loss was simulated.

**Cause.** The files were only flushed.

**Fix.** Each file, its directory and each new parent are synced before the checkpoint is written.

**Cost.** One sync for each file, in parallel. The tests need strace.

**Test.** `sync_every_file_of_a_statement_before_its_checkpoint`.
