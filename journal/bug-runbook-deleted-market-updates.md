# The recovery runbook deleted every copy of the market updates

**Found by** an independent model tester of the ledger, who followed "Fewer than six survivors" on separate processes.

**Symptom.** After two `roll-date` changes and a recovery with `--accept-loss`, 25 of 35 nodes became ready. Decision nodes, gateways and the issuer stayed `catching-up`.
Only the original change files could restart trading, and the manual never said to keep them.

**Cause.** The ledger holds only the digests of market updates, and nodes fetch the plaintext only from decision nodes. The runbook emptied all of those, and deleted the file beside `market.json`.

**Fix.** Only the manual changed. It says to keep every change file, to rename data instead of deleting it, and to submit the kept updates again.
It also works around two open bugs: a standby replica does not notice a discarded history, and a second recovery from the same backups repeats the history id.

**Rejected.** Copying each node's old `market-updates.json` back. By reading, a node compares only as many updates as the ledger has, so it would keep a lost update or scheduled roll.

**Cost.** One command for each market update since genesis. No node yet keeps the confirmed prefix of its file by itself.

**Tests.** The procedure was run by script on separate processes with three replicas. No test in the project runs it.
`trade_a_bond_after_every_holder_has_lost_a_market_update` and `start_another_history_in_a_second_recovery_from_the_same_backups` are expected to fail. The standby's bug has no test.
