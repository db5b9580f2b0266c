# A FIX dealer missed the requests of a restart if any FIX order was open

**Found by.** An independent model tester of the clients and connectors.

**Symptom.** After a restart of 0.2 s, the best dealer never got the request, and a worse quote won. It took one open
order in the FIX log.

**Cause.** The acceptor learned that it had just started only with its first input. A restored order made it poll before
that, from the end of the events.

**Fix.** A new acceptor starts in its catch-up and its reconnection period.

**Cost.** None.

**Test.** `forward_a_request_from_the_catch_up_of_a_gateway_with_an_open_order` in `crates/member/fix/tests/fix`.
