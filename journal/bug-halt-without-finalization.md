# 256 notarized blocks without a finalization halted the ledger for good

**Found by** an independent model tester of the core ledger, by reading. It was reproduced on the replica in a unit test, and not on processes.

**Cause.** A node refused to propose or vote more than 256 heights above its certified height. A notarized block whose view timed
out is finalized only with a descendant, so after 256 such blocks no node would ever make the one that could finalize them.
Restarts did not help. Also, a node never fetched a finalized block beyond that distance, although no certificate could bring it closer.

**Fix.** The limit now counts finalized blocks only, which certification can work off by itself. A node fetches distant
blocks unless six peers have certified more than it has.

**Rejected.** Permitting only empty blocks beyond the limit would advance ledger time while no challenge could be included.

**Cost.** The notarized chain has no fixed bound. Its submissions are bounded by the mempool, and an empty block takes about 100 bytes.

**Tests.** `extend_a_long_chain_that_only_a_further_block_can_finalize` and
`fetch_a_distant_finalized_block_unless_certified_blocks_are_available` failed before the fix.
`decline_to_extend_a_chain_far_above_the_certified_height` had asserted the halt, and now finalizes its blocks first.
