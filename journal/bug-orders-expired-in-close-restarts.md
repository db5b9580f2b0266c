# Open orders expired in two short restarts

- **Found by:** an independent model tester of the recorded load.
- **Symptom:** 30 of 30 orders expired in two restarts of 4.8 s, 0.3 s apart.
- **Cause:** a restarted gateway was ready one block before it renewed any lease.
- **Fix:** it renews them when it catches up. Attempts still wait for the next block.
- **Cost:** not measured.
- **Test:** `gateway::continue_an_order_across_restarts_that_follow_each_other_closely`.
