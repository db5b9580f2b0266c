# A halt counted as 30 s of overload

**Found by** six simulator seeds. After a halt of 8 to 12 s, orders beside a lying dealer expired on a healthy ledger.

**Cause.** The matches that waited through the halt were late, which is the sign of an overload. Under overload no dealer is waived, and it may fail six matches.

**Fix.** A stall restores the overload's end to what it was at the last block, and matches count again one period after the stall.

**Test.** `trade_beside_a_dealer_that_misfunds_each_award_after_a_long_halt`.
