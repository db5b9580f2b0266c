# A venue's outage cost honest bonds and trades

**Found by** a model review, and shown on real processes by an independent model tester: one party's gateway missed its notice, and restarted while the whole venue was down.
It challenged the honest claim, which cost either its own bond, or the venue's bond and the trade.

**Cause.** A watcher asked only the venue for the certified decision, although the other party's gateway had it.

**Fix.** From 2 s before a challenge, the watcher also asks that gateway, and verifies its answer like the venue's. A gateway answers only the other party, and omits the client's quotes.

**Cost.** A gateway keeps the decision of each pending claim in memory, also as a dealer, and may connect to another gateway. A client whose claim is backed this way cannot defend it, and archives the losing quotes only if the venue returns while it still has them.

**What follows from the design.** If no reachable party has the decision, an honest claim of a stopped venue looks like a false claim of a silent one. A watcher that never
challenges on silence lets that venue settle false claims. Once anyone challenges, a claim without timely evidence must be rejected and lose its bond, whatever kept its venue silent.

**Open.** A gateway does not serve a decision that it verified before its own restart, nor ask for a claim that it restored from a checkpoint.

**Tests.** `spoiled_attempts/venue_outages.rs`. `challenge_no_claim_of_a_stopped_venue_whose_decision_neither_party_has` is expected to fail.
