# A kill switch that was turned on and off again missed a FIX order

**Found by** a model review of the FIX connector. A developer reproduced it in the gateway's simulation.

**Symptom.** An order that the front end had received before the switch went off traded afterwards.

**Cause.** Turning the switch on marked the announced orders, in memory. That missed an order that arrived while it was on, one that waited for the FIX log's sync or recovery or for a session's
trade cursor, and every mark after a crash.

**Fix.** The core logs when the switch went off, and stores as cancelled each new order that a front end received earlier. Turning it off also marks the announced orders, whose times
the catch-up may move.

**Rejected.** Announcing every order covers neither the time before the FIX log is recovered nor a crash. Delaying "off" until no order is held would block it for a whole halt.

**Cost.** One log record for each use of the switch. Both times are the later of the host's clock and the ledger's. A starting gateway has only the host's, so if that is
behind by more than the restart took, its "off" relies on the marks alone.

**Tests.** `gateway::start_no_unannounced_order_from_before_the_end_of_a_kill_switch`, `gateway::start_no_held_order_that_arrived_while_the_kill_switch_was_on`.
`gateway::trade_an_order_that_follows_the_kill_switch_although_an_earlier_copy_arrives` shows that it cancels no more.

**Not changed.** A gateway on an empty or older disk that is told "off" before it has read the controls does not know that the switch was on, so the orders that it holds trade. Assuming "on" there would
cancel held orders at every start at which a program sends a redundant "off".

**Open.** Both gaps are reproduced in the simulation, and no fix of either has been tried. `trade_no_held_order_if_the_kill_switch_ends_on_an_empty_disk`, `trade_no_held_order_if_the_kill_switch_ends_on_an_older_disk`
and `trade_no_unannounced_order_if_the_kill_switch_ends_at_a_start_with_a_late_host_clock` are expected to fail.
