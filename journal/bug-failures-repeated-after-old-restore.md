# After the restore of a backup of release 0.1, a cursor returned failures again

**Found by** an independent model tester of the upgrade.

**Cause.** That release stored no tags. Failures in its checkpoint got the tags 1, 2 and so on, but the same failures in its log records got tags
from their leases. A cursor from the disk with the checkpoint was therefore before every failure of the older backup.

**Fix.** Failures in records of version 3 are counted too.

**Rejected.** Doing so on a disk that `47127f6` has written would put failures behind the cursors that it has returned, so such a disk keeps its tags.

**A regression.** A cursor from such a disk that was among the failures of release 0.1 skipped the rest of them, if a backup of release 0.1 was then restored.
The same backup must serve cursors from a disk that counted its failures and from one that did not, and no single order of tags does both: the first fix only chose which of the two is right.
The gateway now keeps the other tag of each such failure as an alias, repeats the aliases with each checkpoint, and continues from the failure that a cursor's tag names.

**After the loss of that disk** the copies at the settlement nodes had no aliases, and only the tags of the disk that wrote them first. A cursor with the other tag then skipped the rest of those failures if it was
from `47127f6`, and returned all of them again if it was from the restored disk. Independent model testers of the storage and of the upgrade found the two cases.

A whole page now carries the aliases of its failures after its shard, where a page without any reads as an empty list. A disk that knows an alias which no page has copies that failure again, and every disk logs the aliases that it reads.
An alias works in both directions, since a backup of `47127f6` has the higher tag.

**Rejected.** Copying the failure under both tags needs no new field, but looks like an order that a standby has failed again, whose two tags are not equivalent. Starting again from the oldest failure at any unknown tag
would repeat them all after every ordinary restore.

**Cost.** Each failure in a log record of release 0.1 takes 96 bytes with each checkpoint, and 48 in a page. Its copy is written a second time if the first had no alias. A page keeps 32 more bytes free.

**Tests.** `give_a_version_3_failure_the_same_tag_before_and_after_its_checkpoint`, `continue_a_version_4_cursor_among_version_3_failures_after_the_restore_of_their_backup`,
`continue_a_version_4_cursor_after_the_loss_of_a_restored_version_3_backup`, `continue_every_cursor_among_version_3_failures_on_every_later_disk`.
