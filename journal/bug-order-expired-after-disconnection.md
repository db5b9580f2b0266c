# An order that was accepted during a disconnection expired at once

- **Found by:** an independent model tester of the recorded load.
- **Symptom:** after 35 s without the ledger, a new order with a lifetime of 34 s was `expired` within 0.1 s.
- **Cause:** its deadline started at the estimate of ledger time, which assumes a halt when no block arrives.
- **Fix:** the deadline starts at the latest time that the ledger can have reached. The wall clock still stops the order.
- **Cost:** an order that is accepted during a halt states a later `deadline_ledger_ms` than it needs.
- **Test:** `gateway::give_an_order_that_is_accepted_during_a_disconnection_its_whole_lifetime`.
