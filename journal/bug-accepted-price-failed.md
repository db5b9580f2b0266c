# A price that was accepted in time did not trade

**Found by** three independent model testers, without a fault.

**Symptom.** About half of the prices that were accepted in their last T + 0.5 s ended as `no_trade`. An ordinary order with the id of a price request traded at 103 instead of 99.5 if it came in that time.

**Cause.** An acceptance requires a quote that lasts exactly as long as the offer. The dealer's gateway computed that expiry again, as the shorter remainder on two clocks, so any jitter made it too early.
It also could not see what an order requires, since only the venue gets `min_quote_expiry_ms`, and so answered an ordinary order with a price that could not win.

**Fix.** The quote signs the offer's own expiry, and the local clock bounds only its wall time and its award. A request states by how much its order lowers the usual requirement. The dealer's gateway uses a stored price only if it meets that, and otherwise asks the program.

| Option for the ordinary order | Why not |
| --- | --- |
| The client lowers its requirement for every order with such an id | It has forgotten the prices after a restart, and a slow rival outlasts the price. |
| Refuse the id | It breaks programs that use it, and fails after a restart too. |
| Shorten an acceptance's attempt, so that the dealer can infer the requirement | Takeovers and waivers read an attempt's age from its expiry. |

**Cost.** Two bytes of `RequestTerms`, which were the upper half of `expiry_reduction_ms`. Stored requests keep their bytes and digests.

**Tests.** `trade_each_price_that_is_accepted_late_in_its_validity` and `give_the_best_quote_to_an_order_with_the_id_of_an_expiring_price`.
