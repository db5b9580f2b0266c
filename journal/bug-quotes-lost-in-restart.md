# A restart lost the certified quotes of trades in progress

- **Found by:** three independent model testers: of custody, of the clients and of the recorded load.
- **Symptom:** a proven trade that settled during a clean restart of its client's gateway had no quotes and no disclosure.
- **Cause:** a venue sends a notice once. The gateway fetched one again only for a claim, and archived only those of attempts that
  the same process had signed.
- **Fix:** the gateway fetches the notice of each trade that neither its attempt nor its archive has, until three members
  have answered. At first that left claims to the watcher, which ignores one that has settled during the outage.
- **Cost:** one scan of the recent archive at a start, and at most 1,024 fetches in 500 ms.
- **Not fixed:** a venue keeps a notice only for the attempt's lifetime plus a challenge period, so a longer outage still loses
  the quotes. Any time limit only moves the loss, and the ledger has no losing quote. A fix needs a durable mailbox for each gateway at every decision
  node, which was not built. `gateway::archive_the_quotes_of_a_trade_whose_gateway_was_down_for_a_minute` is expected to fail.
- **Test:** `gateway::archive_the_quotes_of_a_trade_that_settled_while_its_gateway_was_down`, and the same for a claim.
