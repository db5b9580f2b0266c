# FIX ignored the earlier expiry of a second quote

**Found by.** An independent model tester of the FIX connector, from the code.

**Symptom.** A dealer that repeated its QuoteID and price with an earlier ValidUntilTime got no rejection, and the first quote stayed valid for its whole lifetime.

**Cause.** The gateway compares only the prices of a repeated answer, and the acceptor only its QuoteID.

**Fix.** The acceptor also compares ValidUntilTime, and answers `297=5`.

**Failed attempt.** Comparing `lifetime_ms` in the gateway refused true copies, whose remaining lifetime is shorter (`bug-price-copy-refused.md`).
Only an absolute time tells a copy from a change, so REST did not compare it. [A later fix](bug-repeated-quote-kept-its-lifetime.md) moved the comparison to the gateway.

**Cost.** None.

**Test.** `refuse_a_second_quote_that_differs_only_in_its_expiry` in `crates/member/fix/tests/fix`.
