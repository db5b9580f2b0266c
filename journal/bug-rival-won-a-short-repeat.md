# A rival won the short auction after its own quote had expired

**Found by** an independent model tester of [the short repeated attempt](bug-expiries-left-out-best-dealer.md). A rival won with a quote that expired while the best dealer's
gateway was late. It then won the repeat at a worse price, because that gateway was 0.5 s late again.

**Cause.** The attempt after an expiry cannot wait for a late gateway, or a late rival could make every short-lived quote expire. Nothing tied its winner to the prices of the first auction.

**Fix.** The client's gateway sends that attempt to the same venue, and tells all seven members which attempt it repeats. Those that signed the earlier match still hold its quotes. They close or sign
the repeat without a response only if its winner is no worse than the earlier quote of each missing dealer, [except the expired one](bug-expired-quote-blocked-its-repeat.md). Otherwise the order gets a full attempt. A repeat without a match is
refused whatever the prices, so an unfunded client learns nothing from it.

**Rejected, not built.**
- Requiring the expired price itself. A correct dealer's price moves, so a late rival could again get it left out.
- Waiting for as long as the leading quote lasts. The rival chooses that lifetime.
- Asking the short-lived dealer last. That needs a second quote timeout, which an attempt does not have, and it fails with two such dealers.

**Cost.** Seven small messages for each such attempt, and one more auction if it is refused.

**Narrowed.** An order's first two short attempts are refused if they lack any dealer but the expired one. That costs a late rival's orders two more quote timeouts.

**Open.** A gateway that is late in the third too still loses it, if its new quote beats the winner and its earlier one did not. The venue cannot tell it from a rival that is late on purpose, and
waiting for that one lets every short-lived quote expire.
A full attempt in place of the second short one was built and dropped. The test below passed, but a quote that improved only in the fourth auction still lost. And a rival that was always 2.9 or 3.5 s late
then got the best dealer left out for its second expiry, and won at a worse price. No order of attempts avoids the first loss: the short-lived quote trades only in an auction that omits the late one, whose new price nobody has yet.
A venue that is busy or has failed since the expiry is skipped, and another has no earlier quotes to compare.

**Tests.** In `spoiled_attempts/best_quote.rs`: `keep_the_best_quote_of_a_late_gateway_if_a_rival_first_wins_with_a_short_lived_one` and
`sign_no_worse_winner_of_a_short_auction_whose_coordinator_ignores_the_earlier_quotes`. Also `keep_the_improved_quote_of_a_late_gateway_in_the_auction_after_an_expiry`.
`keep_the_improved_quote_of_a_gateway_that_is_late_in_every_auction_after_an_expiry` is expected to fail.
