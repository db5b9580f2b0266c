# Three kinds of coupon are still not paid on the ledger

**Found by** a model review of the documented limits. All three are open, and each is reproduced only by a test that is expected to fail.

**A record time just after the adoption of rules 2.** Trades that were signed under rules 1 have no date bound, so for the quote timeout plus 10 s no instant separates
those that include the coupon from those that do not. `pay-coupon` refuses such a coupon with its reason.
Test: `announce_a_coupon_whose_record_time_directly_follows_the_adoption_of_rules_2`.
