# A check passed a conflicting order on an empty disk

- **Found by:** an independent model tester of the clients.
- **Symptom:** after the loss of the gateway's disk, a file that reused a settled trade's id with other terms still submitted its other orders.
- **Cause:** the check of an order skipped an id whose fingerprint was only on the ledger.
- **Fix:** it reads the trade, as a submission does.
- **Cost:** one read of the ledger for each such id.
- **Test:** `gateway::check_an_order_against_its_trade_on_an_empty_disk`.
