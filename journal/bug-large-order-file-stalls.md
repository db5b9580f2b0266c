# `order submit-file` stalled after a large file

**Found by** an independent model tester of the members' clients. With 160,000 failing orders the command still ran 60 s after all were final.

**Cause.** After the event stream was reset, the command read each order in turn, and each read of a failure waits for a sync.

**Fix.** It reads 256 orders at a time, which share their syncs.

**Cost.** None.

**Test.** `share_syncs_among_the_reads_that_follow_a_reset_of_the_event_stream` counts a scripted gateway's syncs.
