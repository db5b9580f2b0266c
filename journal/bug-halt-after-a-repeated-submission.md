# A block that repeated a submission could halt the ledger for good

**Found by** an independent model tester of the core ledger, by reading. It was reproduced on the replica in unit tests, and not on processes.

**Cause.** A node that has caught up from certificates lacks the consensus blocks of those heights for a moment, so it can vote
for a faulty leader's block that repeats one of their submissions. When the earlier block arrived, or at a restart, it dropped
the submission as certified. If the six correct voters all did, nobody could execute the later block once it was final.
A node that lacked the submission also stopped fetching it once the first of the two blocks was certified.

**Fix.** A vote pins each submission to its block's height, and neither certification nor a restart drops a submission that is
pinned above the certified height. A fetch lasts until the highest finalized block that needs it is certified.

**Cost.** One more lookup for each submission of a vote.

**Tests.** `keep_a_voted_submission_that_a_late_certified_block_also_names`,
`restore_a_voted_submission_that_a_certified_block_also_names` and
`fetch_a_repeated_submission_until_its_last_block_is_certified` failed before the fix.
