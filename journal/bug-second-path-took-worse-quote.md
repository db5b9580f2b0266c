# On two paths, the venue without the best quote traded first

**Found by** an independent model tester of the trading core: a dealer that listed one of an order's two venues lost 5 of 5 orders with the best quote.

**Cause.** The dealer declined to the other venue at once, which therefore closed first.

**Fix.** A two-path auction that holds a decline for one venue has no winner. This is part of the auction rule, so signers enforce it. If neither venue ranks
all responses, the client's gateway repeats the order on one path. That replaces the guess, from a result's time, that a venue had asked late.

An independent model tester then showed that a dealer without a connected program, or past a client's limit, declined to each venue separately, which sent every such order to one
path. That decline now holds for both venues (`trade_on_two_paths_although_a_dealer_does_not_admit_the_client`).

**Rejected, not built.** Delaying that match or that decline leaves a race with the other venue's settlement.

**Cost.** One more no-match result, which tells the client that some dealer declined to one venue. A two-path order takes a second attempt, after 60% of the quote timeout, if both
venues get such a decline. Dealers that list disjoint venues cannot be ranked together by any venue, so that order gets the best quote of one venue.

**Tests.** `keep_the_best_quote_of_a_dealer_that_lists_one_of_two_paths` and `trade_on_one_path_if_a_dealer_declines_to_both_venues_or_the_other_venue_is_down`.
