# A venue's outage cost honest bonds and trades

**Found by** a model review, and shown on real processes by an independent model tester: one party's gateway missed its notice, and restarted while the whole venue was down.
It challenged the honest claim, which cost either its own bond, or the venue's bond and the trade.

**Cause.** A watcher asked only the venue for the certified decision, although the other party's gateway had it.

**Fix.** From 2 s before a challenge, the watcher also asks that gateway, and verifies its answer like the venue's. A gateway answers only the other party, and omits the client's quotes.

**Cost.** A gateway keeps the decision of each pending claim in memory, also as a dealer, and may connect to another gateway. A client whose claim is backed this way cannot defend it, and archives the losing quotes only if the venue returns while it still has them.

**What follows from the design.** If no reachable party has the decision, an honest claim of a stopped venue looks like a false claim of a silent one. A watcher that never
challenges on silence lets that venue settle false claims. Once anyone challenges, a claim without timely evidence must be rejected and lose its bond, whatever kept its venue silent.

**After a restart** a gateway neither served a decision that it had verified earlier, nor asked for a claim from its checkpoint. An independent model audit of the journal named this gap,
and both cases repeated in simulation. Both lacked the claim's parties, which the hosted party's pending trade now supplies. A request for a decision that is not in memory starts
the client's search of its auction archive, which a defence already uses. That is at most one more pass over the archive's tail after a start, and no cost in normal running.

**A dealer's gateway** has no archive, so its restart dropped the decisions that it had verified. In its log they would be repeated in every checkpoint, and in an archive they would stay for ever.
They now go to a log of their own, `decisions/`, with one sync for each check of the watcher. Its segments of 4 MiB are deleted after their last challenge deadline.

**Tests.** `spoiled_attempts/venue_outages.rs`, where `ask_the_other_party_for_the_decision_of_a_claim_from_a_checkpoint` and `serve_the_decision_of_a_clients_claim_from_the_auction_archive_after_a_restart` failed without the second fix.
`challenge_no_claim_of_a_stopped_venue_whose_decision_neither_party_has` is expected to fail.
