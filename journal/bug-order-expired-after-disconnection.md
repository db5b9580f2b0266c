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

## An old block after the reconnection

- **Found by:** another independent model tester of the recorded load, in 5 of 10 reconnections after 21 s.
- **Cause:** records come with the certificates of their own blocks. If they preceded the audit, the gateway took a 17 s old header as current, and added the order's
  remaining local time to it. The same header set its wall clock back, which shortened an order that it accepted just then.
- **Fix:** the deadline is the header's ledger time plus what remained at that header's own wall time, so its age does not matter. Only an audit sets the wall clock back by over 1 s.
- **Tests:** `keep_the_lifetime_of_an_open_order_if_a_reconnected_gateway_first_reads_an_old_block` and `keep_the_lifetime_of_an_order_that_is_accepted_directly_after_an_old_block`.
