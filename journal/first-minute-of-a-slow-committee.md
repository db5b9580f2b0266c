# The first minute of a slow committee

**Problem.** Most orders expire in the first minute in which the settlement nodes' [syncs are slow](bug-wall-time-bound-on-a-slow-committee.md).
Awards, the [gateway's clock](gateway-clock.md) and rules 3 have changed that path, so it was measured again.

**Method.** `vireo replay` on the profile `small`, with 100 orders in 100 s and `use_default_lifetime`. From 5 s to 105 s, all 16 settlement nodes had
`disk_operations_per_second = 2`. Each row is one run on 32 shared cores, at a load average of about 90 for the first row and 300 to 560 for the others.
So these are no timing results, and only a large difference means anything.

| version | settled of the 56 orders of the fault's first minute | of all 100 |
| --- | --- | --- |
| `fabc5773` | 4 | 44 |
| awards and rules 3 | 6 | 43 |
| with the signed bound | 44 | 85 |
| with timeouts from the node's own syncs | 2 | 27 |
| with both | 33 | 77 |

No regression shows. Orders of the fault's last 30 s settle in most rows, since they outlive it.

**The signed bound.** A leader [omits a batch](bug-stale-batches-on-a-slow-committee.md) that it estimates to have outlived its orders, and that estimate is too early until it
has three samples of the certification delay. Under rules 3, the order and the quote each sign a `max_wall_time_ms` that execution checks. The prototype ended a batch's
freshness on block timestamps no earlier than the latest timestamp at which both bounds of one of its instructions hold. It kept the bound from the batch's arrival, and the
estimate for a batch with an order or a quote that has no signed bound. It thus proposes in addition only batches in which some trade is within both signed lifetimes.

This suggests that the estimate is the main cause, although fewer samples had not helped before. The change is in the product, after only these two runs.
`take_a_new_batch_as_fresh_directly_after_a_slowdown` now has signed bounds, and its earlier case, without them, is still expected to fail under rules 2. `vireo check` found no violation in the run with both changes.

**Timeouts from the node's own syncs: dropped.** The slowdown was at least that of a view of five times the shortest of the journal's last three syncs. It gained nothing alone or
with the signed bound. In one run the timeouts also grew 1.5-fold in view 2, before the fault. That takes six slow views otherwise, so a busy shared disk is enough to loosen the bounds on faulty leaders.

**What the signed bound cannot remove.** A quote's lifetime bounds the timestamp of the block that executes it, and is the quote timeout plus 4 s by default. While views fail until their
timeouts have grown, no block is finalized, so the quotes of that time expire. A longer bound would trade at a price that the dealer no longer offers.
