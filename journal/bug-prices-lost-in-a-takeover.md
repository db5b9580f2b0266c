# A takeover discards firm prices (open)

**Found by** an independent model tester of the replicas. A price of 60 s was `sent`, its dealer's active replica was killed, and the client's acceptance ended as `no_trade`. After a takeover at the client, it is `not_found`.

**Cause.** Both gateways keep price requests only in memory.

**What a fix needs.** None has been tried. The dealer's gateway must commit a price before it answers, which adds a commit to each request. It must also log the price's end, or a successor would trade one that it has reported as declined,
and an expiry on wall time, since the local clock that ends a price during a halt restarts at 0. The client's gateway must commit the answers before it shows them.

**Tests.** `trade_a_price_after_a_takeover_at_its_dealer` and `trade_a_price_after_a_takeover_at_its_client` are expected to fail.
