# A gateway without new blocks signed quotes that expired too early

**Found by** a model developer who traced three wrong winners of a recorded load with cut links.

**Cause.** A quote's lifetime counted from the estimate of ledger time, which stalls without blocks. The best quote then expired before the order required, and lost.

**Fix.** The lifetime counts from the time at which the order was signed if that is later, but from no later than the latest block plus the local time since.

**Cost.** During a halt, a modified client can lengthen a quote in ledger time, up to the quote timeout plus 9 s.

**Open.** That bound also counts from the estimate, so a gateway that has had no block for about 10 s still loses. It cannot tell its outage from a halt, in which a
wider bound would give a modified client a long option. No wider bound was built.

**Tests.** In `late_quotes.rs`: `count_a_quotes_lifetime_from_its_order_while_its_gateway_is_cut_off_from_the_ledger`.
`keep_the_best_quote_of_a_gateway_that_is_cut_off_from_the_ledger_for_long` is expected to fail.
