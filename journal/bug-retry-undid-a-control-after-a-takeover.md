# A retry undid a confirmed control after a takeover

**Found by** an independent model tester of the controls, on real processes.

| Symptom | Cause |
| --- | --- |
| A retry replaced later limits, holds and scopes. | The times of their changes were in one session's memory. |
| A retried "off" undid the kill switch at a successor whose clock was 2 s ahead. | Two hosts' Unix times were compared, as they were for the native client's dates. |
| With offsets of 4 s, a new "off" got `conflict` in 5 of 40 takeovers. | The same. |
| An order that waited at a starting gateway traded after a further takeover, despite the kill switch or its lifetime. | The waiting orders were in memory, and the Python client stated no order's age. |

**Fix.** All of that state is logged, on a [clock that the log carries](request-order.md#across-processes). The separate rule for the kill switch is deleted.

**Cost.** 9 bytes for each log entry, and a record for each change, waiting order and cancellation of an unknown order. A venue list's reply waits for the log too.
A Python order that is retried for longer than its lifetime now expires.

**Tests.** `order_each_change_of_a_control_across_takeovers_whatever_the_host_clock`, `keep_the_controls_of_a_lost_disk_against_a_request_from_before_the_start`,
`trade_no_waiting_order_that_was_stopped_before_a_second_restart`, `trade_no_repeated_order_that_was_stopped_between_its_first_attempt_and_a_takeover` and `date_a_control_by_its_age_on_the_clock_of_a_successor`.
