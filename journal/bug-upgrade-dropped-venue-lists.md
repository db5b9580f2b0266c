# An upgrade dropped the venue lists

**Found by** an independent model tester of the upgrade from `b0d8e7dc`. Once replica 1 or 2 led a restart, a member's list was empty, and its orders reached an excluded venue.

**Cause.** That release's file has no `revision`, which was read as 0, like that of an absent file. The added replicas therefore never took it, and their absent file won the tie.

**Fix.** A file without a revision has revision 1.

**Cost.** None.

**Test.** `pass_a_file_without_a_revision_to_a_replica_without_a_file`.
