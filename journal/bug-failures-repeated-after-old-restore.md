# After the restore of a backup of release 0.1, a cursor returned failures again

**Found by** an independent model tester of the upgrade.

**Cause.** That release stored no tags. Failures in its checkpoint got the tags 1, 2 and so on, but the same failures in its log records got tags
from their leases. A cursor from the disk with the checkpoint was therefore before every failure of the older backup.

**Fix.** Failures in records of version 3 are counted too.

**Rejected.** Doing so on a disk that `47127f6` has written would put failures behind the cursors that it has returned, so such a disk keeps its tags.

**Cost.** A cursor from such a disk that is among the failures of release 0.1 skips the rest of them, if a backup of release 0.1 is then restored.
The same backup must serve cursors from a disk that counted its failures and from one that did not, and no single order of tags does both: the first fix only chose which of the two is right.
A table from the one kind of tag to the other, in every later checkpoint, was not built. `continue_a_version_4_cursor_among_version_3_failures_after_the_restore_of_their_backup` is expected to fail.

**Test.** `give_a_version_3_failure_the_same_tag_before_and_after_its_checkpoint`.
