# A settlement node was ready before it held its proofs

**Found by** an independent model tester of the core ledger.

**Symptom.** Each of the 16 nodes in turn restarted from a disk copy of 30 s earlier, and all were ready before the next
stopped. Afterwards no node had the proofs of 96 heights. A wiped node that was killed once during its recovery was ready
too early as well.

**Cause.** Readiness required the packs that the pending log had *released*, and the backfill stopped there too. A restarted
node has missed its peers' reports, so one old pack for which it is only a substitute held that count back for up to 12 s.
A second defect, found by reading: a failed attempt to fetch a pack counted as done, whoever had not answered.

**Fix.** Readiness requires every pack that was *certified* when the node caught up, and the backfill no longer waits for
substitute packs. A pack that stays incomplete blocks readiness unless all 15 peers have answered that they lack it.
A quorum's answer would not do, since the other five holders can be exactly the nodes that are missing.

**Cost.** If proofs are already lost, a node of their share that restarts is not ready while any peer is down. Heights of the
pack that is still open at that time (at most 15) are fetched once it closes, and until then stay in the peers' pending logs.

**Tests.** `fetch_missed_packs_before_readiness_while_an_earlier_pack_awaits_reports` and `withhold_readiness_while_an_unreachable_peer_may_hold_a_missing_pack` failed before the fix.
