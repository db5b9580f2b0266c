# `last_phase` was `queued` for an order that a dealer had seen

**Found by** an independent model tester of the clients, who killed a gateway during an auction until the order had expired.

**Cause.** A restored order started with the lowest phase, whatever attempts its log had.

**Fix.** A restored order with a logged attempt is at least `auctioning`. The log shows neither a match nor whether the attempt left the gateway.

**Test.** `show_that_an_expired_order_has_had_an_auction_before_a_restart`.
