# A February coupon date moved a bond to day 28

**Found by** an independent model tester, who listed one bond with and without its true `first_coupon_date`.

**How it showed.** A 6% bond that matures on 30 August and first pays on 28 February paid 29,666.67 instead of 30,000.00, and accrued from 28 August.

**Cause.** The regular dates stepped from the stated date, whose day February had clamped.

**Fix.** The reader of listings infers `coupon_day` from the first later date that is on the cycle and is no month end. It is a term with its own
encoding, so a stored listing lacks it and keeps its dates, its trades' accrued interest and its recorded coupons. A correction adds it.

| Option | Why not |
| --- | --- |
| Change the schedule of every listing | Past trades would no longer match their terms, and recorded coupons would change |
| Change it at an adoption of rules | It would move a period without the checks of a correction |
| Drop a stated date that is regular | A long first period needs that date |

**Cost.** An upgrade step for the affected bonds.

**Tests.** `change_no_later_coupon_by_stating_a_date_that_the_schedule_has` and `keep_the_dates_of_a_stored_listing_that_has_no_coupon_day`.
