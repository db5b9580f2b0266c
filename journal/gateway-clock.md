# One wall clock for a gateway

**Problem.** A gateway inferred the present from the arrival of headers, with exceptions for a [start in a halt](bug-start-in-a-halt-took-an-old-time.md),
a [reconnection in a halt](bug-reconnection-in-a-halt-took-an-old-time.md) and a [slow committee](bug-wall-time-bound-on-a-slow-committee.md). Two cases stayed wrong: a step back
of all clocks after a start in a halt, and a step forward during a disconnection. An order then expired early, or traded after its lifetime. A header's arrival
cannot tell an old block from a stepped clock, so each further rule only moved the fault.

| option | result |
| --- | --- |
| The host's clock | One wrong clock expires or prolongs every order. Earlier fixes had removed it for that reason. |
| The nodes' clocks in the answers to register writes | No new message. But writes stop without a quorum or the lease, and an answer does not say when its request was sent. After a pause of the gateway, 16 late answers would look like a step back. Rejected on paper. |
| **A probe that each node returns with its clock** | Chosen. It costs 16 messages of under 30 bytes each way a second, and no write. |

**Rule.** An answer bounds a node's offset from the monotonic clock: it is at least its time minus the arrival, and at most its time minus the probe's departure.
The gateway takes the sixth latest of each bound, and moves its own offset only as far as they require. A delayed answer thus changes nothing. A node
without an answer from the last 5 s counts as agreeing, so five liars move nothing, a step forward takes 6 nodes, and a step back 11.

A move of over 1 s is a step. It is logged as `ClockStepped` (log version 6), and shifts the wall deadlines of open orders, which only a restart reads.

**Slow committees.** The clock no longer trails by a header's age, so an attempt's bound needs no correction from the host's clock. The age remains as a measure of the delay:
an order gets no attempt once less than the quote timeout plus that delay remains. Half of the delay would suffice for the block's timestamp, and failed
`start_no_attempt_that_a_slow_committee_cannot_execute_within_the_lifetime`: the receipt could follow the lifetime.

**What remains.** A gateway that is down during a step cannot tell it from elapsed time. A step also moves every bound that is already signed: the first version of
`trade_no_order_after_its_lifetime_across_a_step_back_and_a_restart` left an attempt at a paused venue, and it traded as the halt ended. Ledger time still bounds both.

**A fault of the mock.** A restarted mock settlement node stated the time since its start, which no test had noticed. All mock nodes now share one clock.

| dropped test | reason |
| --- | --- |
| `follow_old_headers_only_after_a_step_back_or_a_series_of_them`, `take_no_old_header_as_the_present_although_a_slow_host_clock_matches_it`, `follow_a_step_back_during_a_halt_once_the_nodes_have_stated_their_clocks` | They tested the inference from headers. `clock.rs` has the tests of its replacement. |
| `take_no_old_header_as_the_present_after_a_forward_step_during_a_disconnection` | `continue_an_order_from_before_a_step_forward_after_a_restart` and `continue_an_order_of_a_gateway_that_has_reconnected_in_a_long_halt_and_restarts` state its outcome. |
| `count_the_host_clock_only_as_far_as_slow_blocks_explain_it` | The host's clock no longer corrects the delay. `start_no_attempt_that_a_slow_committee_cannot_execute_within_the_lifetime` states the outcome. |
