# Decision nodes that were wiped in turn lost the drop copy's terms

**Found by** an independent model tester, who wiped one node at a time and waited for each to be ready. All terms were gone after the fifth.

**Cause.** A node held only the terms that it had signed, and fetched none.

**Fix.** At each start a node reads the other members' archives, period by period, and keeps the terms of which three send the same. It is ready only once it has
synced them. A file in the archive names the next period, so a restart continues an interrupted fetch. Two members can file a trade under adjacent periods, so copies are
counted across one boundary.

**Cost.** Two more message types. Each start with a drop copy reads at least the last two periods from six nodes, which was not timed under load. A node with a drop copy is not ready
while fewer than three others run. A member can now read the terms of its venue's trades that it did not sign, including those from before it joined.

**Tests.** `keep_the_terms_while_each_node_is_wiped_once_the_previous_one_is_ready`, and those in `drop_copy/backfill.rs` for pages, liars and silent peers.
