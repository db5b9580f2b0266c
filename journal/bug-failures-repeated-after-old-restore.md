# After the restore of a backup of release 0.1, a cursor returned failures again

**Found by** an independent model tester of the upgrade.

**Cause.** That release stored no tags. Failures in its checkpoint got the tags 1, 2 and so on, but the same failures in its log records got tags
from their leases. A cursor from the disk with the checkpoint was therefore before every failure of the older backup.

**Fix.** Failures in records of version 3 are counted too.

**Rejected.** Doing so on a disk that `47127f6` has written would put failures behind the cursors that it has returned, so such a disk keeps its tags.

**A regression.** A cursor from such a disk that was among the failures of release 0.1 skipped the rest of them, if a backup of release 0.1 was then restored.
The same backup must serve cursors from a disk that counted its failures and from one that did not, and no single order of tags does both: the first fix only chose which of the two is right.
The gateway now keeps the other tag of each such failure as an alias, repeats the aliases with each checkpoint at 48 bytes each, and continues from the failure that a cursor's tag names.

**Still open** if the restored disk is lost before the cursor is used, since the copies at the settlement nodes have no aliases. Adding them to the pages was not tried.
`continue_a_version_4_cursor_after_the_loss_of_a_restored_version_3_backup` is expected to fail.

**Test.** `give_a_version_3_failure_the_same_tag_before_and_after_its_checkpoint`, `continue_a_version_4_cursor_among_version_3_failures_after_the_restore_of_their_backup`.
