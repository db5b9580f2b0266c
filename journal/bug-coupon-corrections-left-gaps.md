# Five ways remained to misdirect a coupon or a redemption

**Found by** an independent model tester of the issuer, who set out to break the first fixes of coupons on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A later maturity stopped a half-paid redemption: one holder got 0 of 1,000,000 | Only coupons were protected | The correction is refused | `refuse_to_extend_a_bond_that_has_matured` |
| A buyer paid the ex-dividend price, and got the coupon after a holiday was removed | A coupon that is detached at the listing has no record to protect | It is protected like a recorded one | `refuse_to_attach_a_coupon_that_was_detached_at_the_listing` |
| A holder that claimed late got 888.89 instead of 20,888.89, and `distributions` hid it | The dates of a coupon lost one as soon as that named another record | An announcement means the period that its date ended when it was made | `pay_both_parts_of_an_announced_period_to_a_holder_that_claims_late` |
| The seller kept a short last coupon that the price included | Its ex-dividend days reached into the previous period, where prices ignore them | A coupon is detached only after its period has started | `record_no_coupon_before_its_period_has_started` |
| An announced coupon was not paid after its date and frequency were corrected | Two versions of a coupon needed one frequency | The same | `pay_an_announced_coupon_whose_date_and_frequency_are_corrected` |

**Failed attempt.** The first fix counted an announcement under every date that a coupon had had, and refused only a change that attached the coupon of an ex-dividend listing.
A second independent model tester broke three rows of it. Announcing the short part of a period that was already split also paid its long part, a seasoned bond that became
quarterly stayed unpaid, and the listing's coupon could be moved on its date. See `pay_only_the_announced_part_of_a_period_that_was_split_earlier` and
`pay_an_announced_coupon_of_a_seasoned_bond_that_becomes_quarterly`.

**Cost.** A maturity that was listed too early, and has passed, takes a new listing. `distributions` is now in the order of the coupons' dates.
