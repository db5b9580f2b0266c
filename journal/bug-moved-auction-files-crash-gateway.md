# Moving old auction files, as documented, crashed a gateway

**Found by** an independent model tester of the operator's tools. It also freed no space.

**Cause.** The log kept each segment open, and later failed to delete a file that was gone.

**Fix.** A full segment whose file is gone is closed and forgotten.

**Cost.** None.

**Test.** `continue_after_a_full_segment_is_moved_away`.
