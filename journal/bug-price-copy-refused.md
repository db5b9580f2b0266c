# The copy of a live price was refused, and the price then traded

**Found by** an independent model tester of the FIX connector. A repeated Quote got `297=5`.

**Cause.** FIX derives the lifetime from ValidUntilTime, so a copy has less of it. The gateway checked the lifetime before it recognized the copy.

**Fix.** Only a first answer needs the minimum lifetime, as for the quote of an order.

**Cost.** None.

**Test.** `answer_the_copy_of_a_price_whatever_lifetime_it_has_left` in `price_requests.rs`.
