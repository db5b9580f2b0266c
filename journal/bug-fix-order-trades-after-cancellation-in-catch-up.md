# An order that was cancelled during a catch-up could trade

**Found by.** A model that reviewed the FIX connector.

**Symptom.** A client sent an order and its cancellation while its gateway was starting, or cancelled an order that the
restart had interrupted. The order traded, although the cancellation had arrived seconds before any auction.

**Cause.** The core answers `unavailable` until it has caught up, and the client repeats each call every 250 ms on a
timer of its own. A submission, or the resumption of a stored order, thus preceded the cancellation by up to 250 ms.

**Fix.** The acceptor holds submissions until the core has caught up, and sends cancellations at once, also those in its
log. The core applies a cancellation while it catches up, as it does the kill switch, and REST passes one on without
waiting.

**Cost.** None on a running gateway. A REST cancellation with `wait_ms` or `min_height` still waits for the catch-up,
since whatever can refuse a request precedes its effect.

**Test.** `submit_only_cancellations_while_the_gateway_catches_up` in `crates/member/fix/tests/fix`, and
`cancel_a_restored_order_while_the_gateway_catches_up` in `crates/member/gateway/tests/gateway`.
