# One dealer's expired quote stopped the repeated auction

**Found by** an independent model tester of [the comparison with earlier quotes](bug-rival-won-a-short-repeat.md), which had caused it. A dealer won with a quote that expired in transit,
and was silent in the repeat. An order with a lifetime of 13 s expired, although another dealer had quoted at once three times.

**Cause.** The repeat's winner had to match the earlier quote of each missing dealer, including the expired one. So that dealer could have the repeat refused, and spoil the next attempt.

**Fix.** The expired quote is left out of the comparison.

**Cost.** A correct dealer loses the repeat if its quote has expired and its gateway is then over 0.1 s late.

**Test.** `trade_in_the_repeated_auction_if_the_dealer_of_the_expired_quote_is_silent`.
