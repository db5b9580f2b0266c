# An order that was accepted during a disconnection expired at once

- **Found by:** an independent model tester of the recorded load.
- **Symptom:** after 35 s without the ledger, a new order with a lifetime of 34 s was `expired` within 0.1 s.
- **Cause:** its deadline started at the estimate of ledger time, which assumes a halt when no block arrives.
- **Fix:** an order that is accepted while no block arrives has no deadline on ledger time. It gets one, which is logged, from the first block that
  follows its acceptance. Until then the local clock bounds its attempts and its lease.
- **Failed attempt:** the deadline started at the latest time that the ledger could have reached. In a halt that exceeds `lifetime_ms` by the halt's
  length, which the simulator's seed 27 found. No number that is stated before the next block is right for both a halt and a disconnection.
- **Cost:** such an order's status lacks `deadline_ledger_ms` until that block. The log has a new record, `DeadlineSet`.
- **Test:** `gateway::give_an_order_that_is_accepted_during_a_disconnection_its_whole_lifetime`,
  `gateway::state_no_deadline_beyond_the_lifetime_of_an_order_that_is_accepted_during_a_halt`.
