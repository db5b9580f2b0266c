# A gateway started although its log lacked a segment

**Found by** an independent model tester of the operator's tools.

**Symptom.** After the loss of an older file in `log/`, the gateway was ready without an error. A kill switch was off, and a finally failed id settled. The gateway then wrote its controls over their copies.
`backup create` accepted that directory.

**Cause.** A log opens whichever segments exist, since pruning deletes some. The remaining records said that the disk reflected all copies, so it read none of the older ones.

**Fix.** A gateway's log and its FIX log prune only their oldest generations. The entry after the last missing segment must therefore be of a generation that recovery does not need. A start, `backup create` and
`backup restore` check that. To tell a whole generation from one that lacks its first segment, pruning now keeps an earlier entry: an empty one in the gateway's log, and one more generation in the FIX log.
Earlier releases kept none, so their logs may also begin with the first needed generation, until the next pruning. A log that lacks only its newest segments is an older disk, which is safe.

**Other logs.** The ledger's is never pruned, so `backup create` refuses any gap in it. A settlement node already stops when it reads a missing block. The auction archive's old files may be moved away.
A decision node's log and a settlement node's logs of votes, blocks and submissions are not checked: such a node counts as one with a lost disk within its committee's fault bound.

**Cost.** A start reads both logs once more, and `backup create` reads its copy once more. The FIX log takes up to 16 MiB more. The tests of recovery from a checkpoint now expect the empty entry before the first part.

**Tests.** `refuse_a_log_that_lacks_any_segment_before_its_newest`, `accept_a_version_4_log_that_starts_with_its_checkpoint_and_has_no_later_gap`, `refuse_a_log_that_lacks_a_segment_of_a_retained_generation`,
`refuse_to_back_up_or_start_a_gateway_whose_log_lacks_its_first_segment`.
