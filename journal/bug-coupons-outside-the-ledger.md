# A coupon whose record time directly follows the adoption of rules 2 is not paid on the ledger

**Found by** a model review of the documented limits.

**Cause.** Trades that were signed under rules 1 have no date bound, so for the quote timeout plus 10 s no instant separates those that include the coupon from those that
do not. `pay-coupon` refuses such a coupon with its reason.

**Fix.** Decision nodes stage no market update in that time, and the ledger takes none that is not staged. `change submit` waits, so no change can record a coupon too early.

**Cost.** A market change directly after the adoption waits for up to the quote timeout plus 10 s.

`change propose` and `change submit` refuse the adoption if a scheduled roll is due within that time plus 10 minutes, so that the operators postpone the roll first.
Refusing it under any schedule would also cover a halt, but the released procedure allows a schedule.

**Still open** for a scheduled roll in that time, after a halt of those 10 minutes or a submission from a directory without the market. The ledger cannot refuse, since it does not see the schedule. Recording the holders at the roll would pay the seller of a trade whose buyer has paid for the coupon. Recording them
at the end of that time needs a pause of bond trading that earlier releases did not make, so their stored networks would pay the buyer of a trade without the coupon.

No choice of a record time can fix this for the present change. In that time a trade without the coupon can precede one with it, so some histories have no correct instant, and the issuer
sees no trades by which to tell them apart. `47127f6` may have stored such a history, whose coupon its issuer has paid outside the ledger. A fix needs a third version of the rules, with that pause, which was not built.
Deferring a scheduled roll to the end of that time was considered too. Nothing on the ledger tells which release adopted the rules, so a node on an empty disk would defer a roll that `47127f6` has already made, and disagree with the others.

**Tests.** `stage_a_roll_after_the_adoption_of_rules_2_only_once_it_records_holders` and `refuse_to_adopt_rules_2_shortly_before_a_scheduled_roll`. `announce_a_coupon_whose_record_time_directly_follows_the_adoption_of_rules_2` uses a
scheduled roll, and is expected to fail.
