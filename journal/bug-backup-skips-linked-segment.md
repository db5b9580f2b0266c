# A backup skipped a segment that was a symbolic link

**Found by** a model review of the code, and reproduced by an independent model tester: the restored gateway had lost its kill switch.

**Cause.** The listing of a log did not follow links, although the node does. A link without a target also counted as a file that the node had just deleted.

**Fix.** The listing follows links, and a link without a target is an error.

**Cost.** None.

**Test.** `copy_a_linked_segment_and_refuse_a_link_without_a_target`.
