# A gateway with a full disk traded under old prices

**Found by** an independent model tester of the operators' tools.

**Symptom.** 30 s after a confirmed publication, a gateway on a full volume was ready, and settled a buy outside the published collar. Its logs still took writes, into their padding.

**Cause.** A failed write of `market-updates.json` was only logged, and the node kept its old market. Issuers and decision nodes share that code, also for updates and rolls.

**Fix.** The node exits, as after any other failed write.

**Rejected.** Going on with the market in memory. A decision node's response tells the publisher that the publication is stored.

**Cost.** A node with a nearly full disk stops at the next publication instead of at its log's next segment.

**Test.** `stop_a_gateway_that_cannot_save_a_publication`.
