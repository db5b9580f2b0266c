# A kill switch that was turned on and off again missed a FIX order

**Found by** a model review of the FIX connector. A developer reproduced it in the gateway's simulation.

**Symptom.** An order that the front end had received before the switch went off traded afterwards.

**Cause.** Turning the switch on marked the announced orders, in memory. That missed an order that arrived while it was on, one that waited for the FIX log's sync or recovery or for a session's
trade cursor, and every mark after a crash.

**Fix.** The core logs when the switch went off, and stores as cancelled each new order that a front end received earlier. Turning it off also marks the announced orders, whose times
the catch-up may move.

**Rejected.** Announcing every order covers neither the time before the FIX log is recovered nor a crash. Delaying "off" until no order is held would block it for a whole halt.

**Cost.** One log record for each use of the switch. Both times are the later of the host's clock and the ledger's.

**Tests.** `gateway::start_no_unannounced_order_from_before_the_end_of_a_kill_switch`, `gateway::start_no_held_order_that_arrived_while_the_kill_switch_was_on`.
`gateway::trade_an_order_that_follows_the_kill_switch_although_an_earlier_copy_arrives` shows that it cancels no more.

## Restarts

A later model review found two gaps, and the developer who fixed them found a third.

| Gap | Fix |
| --- | --- |
| An empty or older disk was told "off" before it had read that the switch was on, so its held orders traded. | A redundant "off" marks the held orders, and a copy with the switch on cancels the marked ones. Assuming "on" instead would cancel held orders at every start at which a program sends "off". |
| A starting gateway dated "off" by a host clock that was behind, so an order from before the crash looked later. | FIX submits a restored order with `ResumeOrder`. Such an order precedes all that the process has seen, so it is cancelled if the switch has been on in this process, without a clock. For later processes, "on" is logged too, and a time from before the catch-up is after the previous one and after every announced order. |
| An older disk continued its own open orders, REST ones too, if the switch had been turned off again. | The copy of the controls holds each account's logged time. A disk with another value has missed a use of the switch, and cancels that account's open orders. The values are compared for equality only. |

**Rejected.** Dating "off" again by the first header fails in a halt, and for a clock that was ahead before the crash.

**Cost.** A second log record for each use, and 40 bytes of the copy for each member that has used the switch. If the copy is full, those are left out first.

**Tests.** `trade_no_held_order_if_the_kill_switch_ends_on_an_empty_disk`, `trade_no_held_order_if_the_kill_switch_ends_on_an_older_disk`,
`trade_no_unannounced_order_if_the_kill_switch_ends_at_a_start_with_a_late_host_clock`, `resume_an_order_only_if_the_kill_switch_has_stayed_off_whatever_its_time_of_receipt`,
`continue_an_order_of_an_older_disk_only_if_the_kill_switch_has_stayed_off` and `fix::tell_the_gateway_that_an_order_is_from_an_earlier_process`.
