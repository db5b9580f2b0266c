# A failure older than the ring of pages could trade after the loss of its disk

**Found by** a model that read the limits of the gateways' copies.

**Cause.** The ring holds about 160,000 failures. A gateway on an empty disk took the id of an older one for a new order.

**Options.** Exact copies need storage without a bound at every settlement node, and a larger ring only moves the loss. A bounded store must either forget ids or match some unused ones,
and only the second fails closed. A filter for each span of pages would be simple to write, but every lookup would test all of them, which multiplies the false matches.

**Fix.** One Bloom filter of all failures has 1,024 shards, and each whole page carries the shard of its position. That adds no register and no write, and needs no ordering between writes: by the time that a page is
overwritten, every shard has been written since. A gateway consults the filter only if its disk has missed a whole ring, and refuses an unknown id that matches.

**Cost.** A page after the first has 32 KiB instead of 16, a node keeps up to 16 MiB more for each gateway, and a gateway as much in memory. A disk that has missed a ring reads all pages at each start,
and its dealers then withhold requests as after any disk loss. It also refuses some unused ids for good: under 0.3% after 10 million failures in a test of one shard.

**A full filter.** It would have refused 16% of all new orders after 30 million failures, and nearly all after 100 million, for good. That is worse than the bug, and one member could cause it.
A shard with over 40% of its bits set is therefore ignored, so beyond 11 million failures the bug remains (`match_few_unused_keys_after_any_number_of_failures`; `recognize_a_failed_id_after_thirty_million_failures` is expected to fail).

**Failures from before the upgrade.** An independent model tester of the storage traded one that was older than the 131,072 of its member's log. The backfill had no id to copy, and the ring had not wrapped, so no disk consulted the filter.
A backfill with such failures now spreads its copies over a whole ring of pages. The member's new failures stay provisional for those 1,024 writes.

**Still open.** The filter has no reason and no terms, so such an order is `not_found`, and `refused` when resent. No bounded store can keep those.
`keep_a_failure_that_is_older_than_the_ring_of_pages_after_the_loss_of_its_disk` is expected to fail.

**Tests.** `trade_no_failed_order_that_is_older_than_the_ring_of_pages_on_any_disk`, `trade_no_failed_order_that_a_version_4_log_had_evicted_after_the_loss_of_its_disk`,
`match_every_key_and_few_others_with_ten_million_failures`.
