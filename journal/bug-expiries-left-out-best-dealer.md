# A rival or two leaders got the best dealer left out

**Found by** a model review of the venue, and shown on real processes by an independent model tester, who paused the rival's gateway in each auction.

**Cause.** Two expiries of a winning quote left its dealer out before its first trade, although others can cause both. The repeated auction lasted two quote
timeouts, because the signers started their wait after the coordinator's. A leader's first suspension of 2 s also ended before the next attempt did, so two liars could alternate.

**Fix.** All members ask the dealers of a short repeated attempt from its start, and every attempt after an expiry is short. Expiries leave a dealer out only
as a last resort: when the deadline nears, or after six. The coordinator of an expired quote stays suspended for a whole attempt.

**Cost.** A short repeated attempt sends seven requests to each dealer instead of one. A new dealer can spoil one order with expiries for 7.5 s, as a known one could.

The short attempt also let [a rival beat a late gateway](bug-rival-won-a-short-repeat.md).

**Open.** A split that outlasts the quote timeout can still cause a second refusal, which leaves a dealer out of that order before its first trade, so a worse quote wins.
[Waiting for the split failed](bug-slow-dealer-excluded.md). The client's gateway sees the same two refusals from a dealer whose notes never existed, which [may fail no more](bug-unfunded-first-quotes-unpenalized.md).
`keep_the_best_quote_of_a_new_dealer_whose_split_takes_seconds` is expected to fail.

**Tests.** `keep_the_shortest_lived_best_quote_if_a_rival_is_always_late` and `keep_the_best_quote_if_two_leaders_in_turn_delay_it_past_its_expiry`.
