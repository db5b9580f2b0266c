# `vireo check` reported true failures of a sold-out dealer's orders

**Found by** a model developer, on the `full` profile at 3,000 orders/s with a best dealer that ran out of three bonds. `vireo check` reported six orders that had failed as `no_trade` despite a timely quote. The reference checker passed the run.

**Cause.** The ledger had refused attempts 0, 1 and 3 of each order for the dealer's spent notes. Attempt 2 was `waiting`, and had neither a refusal nor a trade. The replay recorded no decline that follows `waiting`,
so the checker assigned the three refusals to the first three quotes, and took the fourth for one that should have traded.

**Fix.** The replay records such declines. The checker already reads them, and now also reports a trade on one.

**Cost.** One more line of history for each. The run itself cannot be checked again, since its history lacks them. Later sold-out runs at 1,200 and 2,500 orders/s passed.
The checker would also excuse a better quote that was `sent` and then `declined`. An independent model tester showed that on an altered history, and saw no gateway report it.

**Test.** `record_the_decline_of_a_quote_that_has_waited_for_notes`.
