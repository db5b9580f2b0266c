# Under a long quote timeout, a stopped gateway discarded its rivals' quotes

**Found by** an independent model tester of the trading core, with a quote timeout of 10 s. A dealer quoted at once, and the order traded after 40 s, at that dealer's worse price in the third auction.

**Cause.** The signers of an auction that lacks a response each wait a quote timeout for it. The coordinator had them start only at the end of its own, and an attempt is abandoned 5 s after that.

**Fix.** Under a quote timeout of over 2.75 s, the coordinator has them ask the missing dealers 2.75 s into the auction, so their wait ends within its longest one. It then also verifies the responses that it holds,
since a forged one would start their wait only when the auction closes.

**Failed first.** With that alone, the auction still took two quote timeouts. The client's gateway makes three members backups of an overdue auction, and each then asked the other dealers too, which restarted its wait.
A signer now waits for the missing dealers at most as long as it could have without that.

**Rejected, not built.** Having all members ask all dealers. That multiplies the requests of every slow auction, also in an overload.

**Cost.** Only under such a quote timeout: a dealer that takes over 2.75 s gets seven copies of the request, and the coordinator verifies that auction's earlier responses singly. If the auction lacks another response at its end, it closes up to 2.75 s later.

**Tests.** In `late_quotes.rs`: `trade_in_the_first_attempt_beside_a_stopped_gateway_at_any_quote_timeout` and `trade_in_the_first_attempt_beside_a_forged_quote_under_a_long_quote_timeout`.
