# The recovery runbook deleted every copy of the market updates

**Found by** an independent model tester of the ledger, who followed "Fewer than six survivors" on separate processes.

**Symptom.** After two `roll-date` changes and a recovery with `--accept-loss`, 25 of 35 nodes became ready. Decision nodes, gateways and the issuer stayed `catching-up`.
Only the original change files could restart trading, and the manual never said to keep them.

**Cause.** The ledger holds only the digests of market updates, and nodes fetch the plaintext only from decision nodes. The runbook emptied all of those, and deleted the file beside `market.json`.

**Fix.** A decision node without a file of its own reads the one beside `market.json`, and treats its updates like a peer's answer: it applies only those whose digests the ledger has, and derives the rolls itself.
The other nodes fetch from it. The manual says to rename data instead of deleting it, and to put an old file there. A first fix changed only the manual, and took one `change submit` for each update since genesis.

**Rejected.** Copying each node's old `market-updates.json` back. By reading, a node compares only as many updates as the ledger has, so it would keep a lost update or scheduled roll.

**What remains.** If no copy of an update is left at any decision node's site, bonds stop until its change file is submitted again. The ledger must not hold the plaintext, a digest cannot be inverted,
and trading without an update could ignore a suspension or a corrected coupon. `trade_a_bond_after_every_holder_has_lost_a_market_update` is expected to fail for that.

**Test.** `take_only_the_committed_updates_from_the_shared_file_after_every_holder_has_lost_its_disk`.
