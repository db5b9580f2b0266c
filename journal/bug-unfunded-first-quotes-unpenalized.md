# A dealer could fail every first match on notes that it did not hold

**Found by** the model that fixed [the exclusion of honest dealers](bug-honest-dealer-excluded.md), as the cost of that fix.

**Cause.** The ledger gives one reason for a note that another trade has just spent, one that was spent long before, and one that never existed. So no refusal of a first quote counted.

**Fix.** A settlement node keeps, in memory, the notes for which a recent block refused a trade. The client's gateway asks all nodes whether the dealer's own records spent them during the
attempt or in the 5 s before it. Six denials count as a refusal. The answer is outside consensus, so no rule, record or stored format changes. The period is rounded up to 5 s, so that a client cannot bisect the time of the dealer's other trade.

**Cost.** Sixteen reads for each refused first quote, and nothing for any other order. A node that has restarted since the block, or has it only from a peer, gives no answer. A correct
dealer is counted if its gateway trails the ledger by over 5 s, or if its split reaches the ledger after its trade, as before that fix. A dealer whose notes never exist still fails two matches of its first order, because a correct one's slow split looks the same.

**Open.** A modified gateway can still fail a first match by spending its notes itself, or by having a payment refused. A correct gateway does both: it must split without regard to the amounts of open quotes, or
clients could measure its holding, and other clients' requests decide when. The client sees the same ledger in both cases, so counting them would let one client get a correct dealer excluded for the others. The repeated quote has exclusive notes, and its refusal counts.

**Tests.** `spoiled_attempts/missing_notes.rs`. `exclude_a_dealer_that_spends_the_notes_of_each_first_quote_itself` is expected to fail.
