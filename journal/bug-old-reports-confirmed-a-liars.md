# Old reports confirmed a lying member's

**Found by** simulator seed 462119, once other changes had rescheduled it. A worse quote won an order's third attempt.

**Cause.** In the first attempt, all members reported the best dealer's unfunded award. Such reports count for 30 s, so that the orders to a late dealer need no probe each.
In the last attempt the dealer quoted in time, and only two lying members reported it. `review_wait` took the old reports as the confirmation, and waived it.

**Open.** No fix has been tried. Counting only the reports that arrive during the attempt would need more probes of a dealer that stays late.

**Test.** `waive_no_dealer_that_two_members_report_after_its_late_trade` is expected to fail.
