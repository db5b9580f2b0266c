# The hold of `max_overdue_value` lapsed after a day

**Found by** an independent model tester of netting. A held obligation settled after the next roll, with five times the limit still overdue.

**Cause.** Every overdue obligation was exempt, including one that only this hold had made overdue.

**Fix.** An obligation is held while those with earlier due dates exceed the limit. The oldest are thus never held, so the hold can end.

**Cost.** Above the limit, overdue obligations of different dates settle in order.

**Test.** `hold_a_later_obligation_until_the_overdue_ones_are_within_their_limit`.
