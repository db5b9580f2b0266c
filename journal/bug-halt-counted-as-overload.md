# A halt or a pause counted as 30 s of overload

**Found by** seven simulator seeds. After a halt of 8 to 12 s, or a pause of the client's gateway of 2 s, orders beside a lying dealer expired on a healthy ledger.

**Cause.** The matches or acknowledgements that waited through it were late, which is the sign of an overload. Under overload no dealer is waived, and it may fail six matches.

**Fix.** A stall restores the overload's end to what it was at the last block, and matches count again one period after the stall.
A gateway that has missed a deadline by 1 s ignores the round trips that end in the next 200 ms.

**Tests.** `trade_beside_a_dealer_that_misfunds_each_award_after_a_long_halt` and `trade_beside_a_gateway_that_never_responds_after_a_pause_of_the_clients_gateway`.
