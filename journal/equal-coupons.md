# Equal 30/360 coupons

A coupon was computed as the accrued interest of its period. A 6% semiannual 30/360 bond that pays at the ends of February and August
therefore paid 29,666.67 on a million in February, for 178 days, instead of 30,000.00. A coupon that is already recorded must keep its amount, also
for unpaid holders, and an issuer on an empty disk must find the same amount.

| Option | Result |
| --- | --- |
| Follow the coupon's first payment | A recorded coupon without a payment would change. |
| A new kind of announcement | It follows the announcement's time, so a coupon that is recorded earlier and announced later would change. |
| A new market change | It works, but is a second upgrade step. |
| The rules at the record time | Chosen. The ledger orders the adoption of rules 3 and the record, and every process reads both. |

The cost is that a network pays the old amount until it adopts rules 3.

Accrued interest is unchanged. The SIA rule adjusts February only for month-end bonds, and gives 16 days instead of 14 from 28 February to 14 March
for a bond that pays on day 28. The present count equals QuantLib's, and stored trades and disclosures are verified against it, so the SIA count
would have to be a new day count, whose name released clients would refuse. The manual states the convention.

## Late attestations

One coupon was still unpaid after 35 s on an overloaded machine, which was not reproduced. A gateway discarded every attestation that took over 10 s, so
consistently slow nodes never completed one. A timed-out request now only frees its slot, and a late signature is verified against the digest of its statement.

The issuer's wait of 10 s after a gap in its reads stays. Another process may have paid the coupon under another of its dates meanwhile, and gateways
repeat their claims every 2 s, so the wait only delays. `vireo_issuer_waiting` and `vireo_gateway_unpaid_coupon_age_seconds` now show the stage.

`pay_an_announced_coupon_whose_start_and_date_are_moved_without_a_second_announcement` is expected to fail, beside a test of the metric: the same two listings can mean a moved or an added
coupon, and paying an added one would create cash without the issuer's consent.
