# The copy of a live price was refused, and the price then traded

**Found by** an independent model tester of the FIX connector. A repeated Quote got `297=5`.

**Cause.** FIX derives the lifetime from ValidUntilTime, so a copy has less of it. The gateway checked the lifetime before it recognized the copy.

**Fix.** Only a first answer needs the minimum lifetime, as for the quote of an order.

**Cost.** None.

**Test.** `count_a_lifetime_from_the_first_quote_that_the_core_does_not_refuse` in `crates/member/fix/tests/fix`. A copy [now states the first lifetime](bug-repeated-quote-kept-its-lifetime.md).
