# Lateness got a correct dealer excluded from later orders

**Found by** independent model testers, and by simulator seeds. Another client's list, a slow ledger, a failed venue or a lost log cost the best dealer later orders, for up to 32 minutes.
In two seeds an award counted as ignored although it had been funded, or had waited for a halted ledger.

**Cause.** The client's gateway counted timeouts and refused notes against the dealer unless it saw an overload itself.

**Fix.** No dealer is excluded, and an unfunded award is no failed match. [Suspicion](suspicion.md) has the rule and its cost.

**Tests.** `keep_the_best_quote_of_a_dealer_whose_fundings_were_late_for_earlier_orders`, `let_a_suspect_win_if_it_funds_within_its_auction_and_repeat_for_it_afterwards`,
`keep_the_best_quote_of_a_dealer_that_has_signed_shortfalls_for_earlier_orders` and `keep_the_best_quote_of_a_dealer_that_fails_the_first_match_of_every_order`.
