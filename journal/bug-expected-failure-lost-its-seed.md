# An expected failure lost its seed

**Found by** CI. `trade_beside_a_dealer_that_misfunds_each_award_after_a_long_halt` ran seed 902230, which passed after unrelated changes to the gateway had rescheduled it. The bug remained.

**Fix.** The test now builds the case itself: 12 orders wait through a halt of 12 s, and the best dealer then misfunds every award of a new order.
That order expires with a lifetime of 3 s, and trades if it starts a minute later. With lifetimes from 5 to 30 s it does not expire, so the test is narrower than the seed was.

Of 1,000 new seeds, from 9300000, one fails: 9300941 ends a tradable order as `quote_timeout`. Its expected failure depends on that seed until the cause is traced.
