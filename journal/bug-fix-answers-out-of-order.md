# FIX applied a dealer's answers in reverse

**Found by.** An independent model tester of the FIX connector.

**Symptom.** Of two Quotes in one read the second won in 18 and 20 of 20 requests, and QuoteResponses named the refused
QuoteID.

**Cause.** Each call to the core was its own task. The acceptor also recorded the first QuoteID whatever the core
replied.

**Fix.** One task passes all calls in order. The core's reply decides which QuoteID a request has, and another QuoteID
is refused even at the same price.

**Cost.** None measured.

**Test.** `python/tests/test_fix_ordering.py`, and `name_the_accepted_quote_in_the_outcome` in
`crates/member/fix/tests/fix`.
