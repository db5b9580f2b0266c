# An announced short coupon was not paid after a correction had prolonged its period

**Found by** an independent model tester of the operators' tools. A first or last period of 11 days was announced, and then corrected to 25. No holder got the coupon,
and `distributions` showed no unpaid face.

**Cause.** An announcement covered a coupon only if that had its midpoint in the announced period, or had moved by under a quarter of it. A period that more than doubles
fails both. `redeem` also announced the last coupon only by its date, so a period that a correction appended was not paid, as a model developer found by reading.

**Fix.** An announcement also covers the earliest recorded coupon with the same start, or the first coupon if it named the first, or the one that contains its whole period.
That does not apply if it covers the following coupon. A redemption covers whichever coupon is the last.

**Failed first.** The first version lacked the containing period and the exception, as a second independent model tester showed. After a correction of the issue date it paid an unannounced, earlier first coupon
as well as the announced one. `pay_no_earlier_first_coupon_that_a_corrected_issue_date_adds_to_an_announced_one` and `pay_an_announced_short_coupon_whose_period_a_correction_extends_at_both_ends` fail on that version.

**Rejected.** Covering the coupon that contains the announced midpoint. If a correction makes a date earlier by over half of its period, that is the next coupon, for which the issuer has no cash yet.

**Cost.** One more list of the bond's records for such an announcement, which was not timed. The announced date keeps its row in `distributions`, without payments.

**Tests.** `pay_an_announced_short_first_coupon_whose_period_a_correction_triples`, `pay_an_announced_short_coupon_of_a_seasoned_bond_whose_maturity_moves` and
`redeem_a_bond_with_a_last_coupon_that_a_correction_has_appended` failed before the fix. `pay_only_the_announced_one_of_two_periods_that_were_each_the_first` bounds it.
