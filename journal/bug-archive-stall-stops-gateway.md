# A stalled auction archive stopped its gateway

**Found by** an independent model tester of the venues, who delayed only the syncs in `auctions/`. Trading stopped, and the kill switch got 503.

**Cause.** The archive's queue blocked the core when it was full. With replicas, one storage thread has since synced all logs, so the stall stopped the main log at once.

**Fix.** A single replica syncs an archive on another thread, one sync at a time. While that is stalled, entries go to the page cache, and the segment grows past its size.

**Limits.** The gateway still stops if writes block too, if the stall begins as a segment is sealed, or once the segment has 2 GiB. Dropping notices instead would lose the only copy of the losing quotes.
A replica of three syncs its archive for each checkpoint, as before.

**Test.** `commit_other_writes_while_the_sync_of_an_archive_is_stalled`.
