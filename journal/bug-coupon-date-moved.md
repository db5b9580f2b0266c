# A coupon whose date was corrected was paid twice, or not at all

**Found by** two independent model testers. After the maturity moved by a day, `redeem` paid the last coupon again. After a coupon moved from Saturday to Sunday, running gateways never claimed it.

**Cause.** A coupon's date was its identity. Gateways also listed the matured bonds only once for each settlement date, so they missed a corrected maturity.

**Fix.** A correction must start the next period on the date of the last recorded coupon. All dates that one period has had now name one coupon, for announcements and
for payments. That covers stored corrections, and an announcement that precedes a correction. The matured bonds are listed again after each update.

**Cost.** Moving later coupon dates takes a new `issue_date` and `first_coupon_date`.

**Test.** `pay_a_coupon_once_under_whichever_of_its_dates_is_announced`, `start_the_next_period_on_the_date_of_a_recorded_coupon`,
`redeem_a_bond_that_a_correction_has_matured_with_its_last_coupon`.
