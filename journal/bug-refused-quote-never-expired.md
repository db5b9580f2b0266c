# A refused quote stayed `sent` if its dealer won the repeated auction

**Found by** an independent model tester of the trading core.

**Cause.** A trade suppressed the later events of every attempt of its order.

**Fix.** A quote that was lost or refused still gets `expired`.

**Cost.** One event.

**Test.** `expire_the_refused_quote_of_a_dealer_that_wins_the_repeated_auction` in `spoiled_attempts/penalties.rs`.
