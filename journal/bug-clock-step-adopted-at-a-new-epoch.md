# Replacing a node made the others adopt an ignored clock step

**Found by** an independent model tester of the core ledger. Six clocks stepped by an hour, which their nodes ignored. After the
replacement of another node, the ledger certified no block in 40 s.

**Cause.** Each epoch created a new filter, which starts from the system clock.

**Fix.** The filter belongs to the process. It costs nothing.

**Test.** `keep_ignoring_a_step_of_six_clocks_in_the_next_epoch`.
