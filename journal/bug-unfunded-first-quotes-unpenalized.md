# A dealer could fail every first match on notes that it did not hold

**Found by** the model that fixed [the exclusion of honest dealers](bug-honest-dealer-excluded.md), as the cost of that fix.

**Cause.** The ledger gives one reason for a note that another trade has just spent, one that was spent long before, and one that never existed. So no refusal of a first quote counted.

**Fix.** A settlement node keeps, in memory, the notes for which a recent block refused a trade. The client's gateway asks all nodes whether the dealer's own records spent them during the
attempt or in the 5 s before it. Six denials count as a refusal. The answer is outside consensus, so no rule, record or stored format changes. The period is rounded up to 5 s, so that a client cannot bisect the time of the dealer's other trade.

**Cost.** Sixteen reads for each refused first quote, and nothing for any other order. A node that has restarted since the block, or has it only from a peer, gives no answer. A correct
dealer is counted if its gateway trails the ledger by over 5 s, or if its split reaches the ledger after its trade, as before that fix.

**Open.** A modified gateway can still fail a first match by spending its notes itself, or by having a payment refused. A correct gateway does both: it must split without regard to the amounts of open quotes, or
clients could measure its holding, and other clients' requests decide when. The client sees the same ledger in both cases, so counting them would let one client get a correct dealer excluded for the others. The repeated quote has exclusive notes, and its refusal counts.

**Open: the second match.** A dealer whose notes never exist fails two matches of its first order, and four in all. A test once allowed one and three.
A prototype delayed the repeat by 100 ms, and left the dealer out of the order after the six denials. It met both counts. But a correct gateway quotes on the outputs of a
stored split, and if the trade is ordered first, those notes have never existed either. The prototype then gave that dealer's order to a worse quote, which
`keep_the_best_dealer_if_its_first_quote_precedes_the_split_that_creates_its_notes` shows. Asking the nodes for pending splits was not built: it would still leave out a correct
gateway that trails the ledger, since the ledger keeps no spent note, and a modified one would spend its notes itself instead. The second match costs the client one auction, and not its price.
`refuse_one_match_of_each_order_whose_dealers_notes_never_existed` has the original counts, and is expected to fail.

**Tests.** `spoiled_attempts/missing_notes.rs`. `exclude_a_dealer_that_spends_the_notes_of_each_first_quote_itself` is expected to fail.
