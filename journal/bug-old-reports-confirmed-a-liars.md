# Old reports confirmed a lying member's

**Found by** simulator seed 462119, once other changes had rescheduled it. A worse quote won an order's third attempt.

**Cause.** In the first attempt, all members reported the best dealer's unfunded award. Such reports count for 30 s, so that the orders to a late dealer need no probe each.
In the last attempt the dealer quoted in time, and only two lying members reported it. `review_wait` took the old reports as the confirmation, and waived it.

**Fix.** Only reports that arrive after an attempt has started confirm a wait in it. They may be of any auction, so the one probe a second still serves all orders to a dealer that stays late.
Older reports still show whether several dealers are late, which only prolongs waits.

**Cost.** An order to a dealer that was already late waits for the next probe before it can waive that dealer.

**Test.** `waive_no_dealer_that_two_members_report_after_its_late_trade`
