# An announced coupon stayed unpaid after a correction moved both ends of its period

**Found by** a review of [the earlier fix](bug-announced-short-coupon-unpaid.md). The period of 25 January to 1 February became 30 January to 15 February.

**Cause.** An announcement covered a corrected period only by its midpoint, its date or its start.

**Fix.** It also covers the overlapping period with the same index in a schedule of equal length, unless it covers another coupon. The largest overlap was rejected: here that is the preceding half year.

**Cost.** A correction that also changes the number of periods still needs a second announcement, since its period cannot be told from an added one. The issuer lists it, and an alert fires.

**Tests.** `pay_an_announced_coupon_whose_start_and_date_are_moved_without_a_second_announcement`, `pay_one_coupon_for_an_announcement_whose_schedule_moves_by_most_of_a_period`.
