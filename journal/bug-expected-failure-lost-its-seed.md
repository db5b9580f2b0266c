# An expected failure lost its seed

**Found by** CI. `trade_beside_a_dealer_that_misfunds_each_award_after_a_long_halt` ran seed 902230, which passed after unrelated changes to the gateway had rescheduled it. The bug remained.

**Fix.** The test now builds the case itself: 12 orders wait through a halt of 12 s, and the best dealer then misfunds every award of a new order.
That order expires with a lifetime of 3 s, and trades if it starts a minute later. With lifetimes from 5 to 30 s it does not expire, so the test is narrower than the seed was.

Of 1,000 new seeds, from 9300000, one fails: 9300941 ends a tradable order as `quote_timeout`. Its expected failure depends on that seed until the cause is traced.

## Two more seeds

Any change of timing reschedules a seed, so both of these causes are known issues with directed tests.

- **9504034** expired a tradable order. A halt used up three attempts, and a late block kept the fourth from waiving a dealer that misfunded each award. The fifth waived it, but only its lying coordinator got the waiver.
  The other members learn of it from a poll 400 ms later, and may award the rival for 500 ms. Ledger time had gained the difference. Sending each waiver to all members would make seven close each such auction under overload, and was not tried.
- **9403709** gave `quote_timeout` to an order whose only dealer sold out 80 ms after its waiver. The award had waited for notes of a trade that was certified before a halt.
  That trade did not count as spent, and an early shortfall would have been wrong had it failed.

## A seed that still needs a directed test

**9603043** expires a tradable order. The best dealer quotes 1.3 to 3.8 s late and misfunds its award in all six attempts. The fourth waives it only as it ends, and the last two not at all, while some members also report a correct dealer.
Why they do not was not traced. `fc599e95` has another schedule and passes, so it is not known whether the cause is new.
**9605142** and **9606770** have such a dealer too. In their last attempts it is waived 1 to 1.3 s after its late quote, when its rivals' quotes have expired.
