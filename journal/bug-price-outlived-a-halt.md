# A halt prolonged a dealer's price

**Found by** an independent model tester of the FIX connector.

**Symptom.** A price with a ValidUntilTime 3.5 s away was open during a halt of 25 s. The client was then shown it with a new time and accepted it, and it traded 22 s late.

**Cause.** Both gateways measured its lifetime on ledger time only, which a halt stops.

**Fix.** Each also measures it on its local clock. The dealer's gateway then neither repeats nor signs the price, and the client's shows it as expired. The dealer's `expired` event still follows ledger time,
since a quote that was signed earlier can trade until then.

**Open.** A quote that is signed before or during a halt keeps its expiry on ledger time. The tester saw such trades up to 5.4 s late. A dealer's authorization has no bound on wall time, and the nodes cannot check
a term that it does not sign, so this needs a new version of the ledger's rules. Under rules 2 the client's attempt has such a bound. Spending the quote's notes would race the match, which is already at the
settlement nodes, and would count against the dealer. Neither was built. `trade_no_signed_quote_whose_lifetime_ends_during_a_halt` is expected to fail.

**Cost.** On a committee whose ledger time runs slowly, a price lasts its stated time and no longer.

**Test.** `release_the_dealer_when_its_price_expires_during_a_halt`.
