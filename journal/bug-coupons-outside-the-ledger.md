# Three kinds of coupon are still not paid on the ledger

**Found by** a model review of the documented limits. All three are open, and each is reproduced only by a test that is expected to fail.

**More than 32,768 notes.** Settlement nodes attest one total for at most that many notes, and `distributions` shows the rest as unpaid. Attesting several parts is
unsafe with the present statement: it names no notes, so a modified gateway could count one note in every part. The parts cannot be ranges of note ids, since a wallet
knows only the total of a group of notes. A statement over blinded note tags would work, but changes the attestation, the claim and the gateway's log. It was not built.
Test: `pay_the_coupon_on_more_notes_than_one_attestation_covers`.

**A rejected withdrawal with two issuers.** The cash agent cannot open the custodian's withdrawal or its refund, and no note held the bonds at the record time. It would need
a statement that the custodian signs. That was not built. Test: `pay_the_coupon_on_a_withdrawal_that_another_issuer_rejects`.

**A record time just after the adoption of rules 2.** Trades that were signed under rules 1 have no date bound, so for the quote timeout plus 10 s no instant separates
those that include the coupon from those that do not. `pay-coupon` refuses such a coupon with its reason.
Test: `announce_a_coupon_whose_record_time_directly_follows_the_adoption_of_rules_2`.
