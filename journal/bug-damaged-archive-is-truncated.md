# A damaged archive verified, and was then truncated

**Found by** an independent model tester of the offline verifiers. With one bit changed, `vireo audit` verified 2 of 55 blocks and exited with 0. The next archiver run cut off the rest, whose proofs the nodes had pruned.

**Cause.** A log tells damage from a torn write by a later record that states the synced length. The last sync has no later record.

**Fix.** Each sync of new blocks is followed by an empty entry and a second sync, before the acknowledgement. A separate file with the synced height was rejected:
in a copy of a live archive it could be newer than the blocks, and the copy would count as damaged.

**Cost.** One more sync a second, and 28 bytes. A stored archive gains its marker at the next archiver run. Damage that also destroys the last marker still looks like a
torn write. The test of a torn write now cuts the marker off too, as a real crash would.

**Test.** `refuse_an_archive_whose_last_sync_is_damaged_and_leave_it_unchanged`.
