# A gateway without new blocks signed quotes that expired too early

**Found by** a model developer who traced three wrong winners of a recorded load with cut links.

**Cause.** A quote's lifetime counted from the estimate of ledger time, which stalls without blocks. The best quote then expired before the order required, and lost.

**Fix.** The lifetime counts from the latest block's time plus the local time since. The cap on the expiry counts from there too, if the order's date bound ends it within the quote timeout
plus 12 s of wall time. A gateway cannot tell its outage from a halt, but that bound limits the client's option in both. Rules 1 have no date bounds. A request
whose quote could not last long enough then gets a timeout, and is not shown to the dealer.

**Failed.** Counting from the order's expiry less an attempt's lifetime. The cap still counted from the estimate, so a gateway without a block for 10 s reported `sent` and lost.

**Cost.** A quote that is signed during a halt lasts longer in ledger time than its dealer's lifetime, up to the attempt's own bounds. A gateway without blocks sees no new notes,
so its quotes are refused once it has spent those that it knows.

**Tests.** In `late_quotes.rs`: `count_a_quotes_lifetime_from_its_order_while_its_gateway_is_cut_off_from_the_ledger`, `keep_the_best_quote_of_a_gateway_that_is_cut_off_from_the_ledger_for_long`,
`show_no_request_to_a_dealer_whose_quote_could_not_win_under_rules_1` and `add_no_halt_to_the_quote_for_an_order_without_a_near_wall_time_bound`.
