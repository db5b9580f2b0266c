# A holiday or a correction left a coupon unpaid, or paid it to an earlier holder

**Found by** a model review of the code, and reproduced by an independent model tester. A holiday on the last cum-dividend date, or a larger `ex_dividend_days` before or after the
record time, gave coupons of 0 / 0 / 0 instead of 9,000 / 6,000 / 45,000. After a wipe of one gateway they were 15,000 / 0 / 0.

**Cause.** Record times were derived from the current terms and calendar, so a change moved them to a roll that running gateways had already passed.

**Fix.** Each version of the terms is evaluated only over the dates on which it was in force. A change that makes a bond ex-dividend is itself the record time:
no bond trade crosses a change, and gateways already keep their wallets at each. The records are a function of the stored updates and rolls, so no stored format changed.

**Rejected.** Refusing the holiday: an unscheduled one cannot be postponed, and among thousands of bonds one is always about to go ex-dividend. Storing the records at
each roll: every command replays all rolls, and would evaluate every bond for each.

**Cost.** The issuer's refusal of a coupon from before a bond's listing is new. A gateway that passed such a change under the previous release has dropped those holdings, and finds them only from an empty disk.

**Test.** `pay_the_holders_at_the_change_that_makes_a_bond_ex_dividend`, `keep_the_holders_and_the_rate_of_a_recorded_coupon_after_a_correction`.
