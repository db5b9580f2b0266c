# A gateway kept old prices for several polls while a venue was down

**Found by** an independent model tester of the operators' tools.

**Symptom.** With one of two venues down, a gateway that had missed a publication served the previous prices for up to 25 s.

**Cause.** Each poll asked three random decision nodes, and all three could be down or lack the publication.

**Fix.** A gateway's poll also asks every decision node for the time of its publication, as at its start, and fetches from the first that reports a later one. The random fetch stays, since that node may lie.

**Rejected.** Fetching from three nodes of each venue could transfer 36 MB, and those three can still lack it.

**Cost.** One small message to and from each decision node every 10 s, for each gateway. A missed publication may arrive four times instead of three.

**Test.** `fetch_each_missed_publication_within_one_poll_while_most_decision_nodes_are_down` failed in its first round without the fix.
