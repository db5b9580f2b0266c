# The recovery runbook deleted every copy of the market updates

**Found by** an independent model tester of the ledger, who followed "Fewer than six survivors" on separate processes.

**Symptom.** After two `roll-date` changes and a recovery with `--accept-loss`, 25 of 35 nodes became ready. Decision nodes, gateways and the issuer stayed `catching-up`.
Only the original change files could restart trading, and the manual never said to keep them.

**Cause.** The ledger holds only the digests of market updates, and nodes fetch the plaintext only from decision nodes. The runbook emptied all of those, and deleted the file beside `market.json`.

**Fix.** Only the manual changed. It says to keep every change file, to rename data instead of deleting it, and to submit the kept updates again.

**Rejected.** Copying each node's old `market-updates.json` back. By reading, a node compares only as many updates as the ledger has, so it would keep a lost update or scheduled roll.

**Cost.** One command for each market update since genesis. No node yet keeps the confirmed prefix of its file by itself.

**Tests.** The procedure was run by script on separate processes with three replicas. No test in the project runs it.
`trade_a_bond_after_every_holder_has_lost_a_market_update` is expected to fail.
