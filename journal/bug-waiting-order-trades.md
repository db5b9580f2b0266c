# An order that waited for a gateway's start traded after its cancellation

**Found by** an independent model tester of the clients. Of five REST orders to a starting gateway, four settled after a cancellation that got 404, and all five after the kill switch or their lifetime.

**Cause.** The front end held the order outside the core, undated, while cancellations and controls passed it. The native client's repeats had the same effect.

**Fix.** An order is [dated by its arrival](request-order.md), and announced to a core that is catching up. An accepted price is dated too.

**Cost.** The wait counts towards the lifetime, so an order expires in a start that outlasts it. For 5 s after the catch-up, a call about an announced order that was never submitted waits.

**Tests.** `trade_no_order_that_was_stopped_between_its_arrival_and_its_submission`, `trade_no_repeated_order_that_was_stopped_during_the_catch_up`, and
`test_trade_no_order_that_precedes_the_kill_switch_at_a_starting_gateway`.
