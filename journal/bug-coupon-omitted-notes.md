# A coupon covered only 32,768 notes of a holding

**Found by** a model review of the documented limits, and reproduced in a test with 36,010 notes.

**Cause.** Settlement nodes attested one total in one query of bounded size, and the gateway omitted the smallest notes.

**Fix.** A statement can name a range of the nullifiers from which its notes originate, and a node signs only if every note is in it. The gateway
bisects until each range fits a query. The issuer requires disjoint ranges, and that the claim opens the sum of the commitments.

**Rejected.** Parts without a range would let a modified gateway count one note in each. Ranges of note ids would split a group of notes, of which a
wallet knows only the total; such a group has one origin.

**Cost.** The query and the claim changed, and the stored formats did not. The issuer learns the number of parts. Their signatures are requested again after a
restart. A holder that was already paid for a part of its holding gets no second payment, and `distributions` still shows the rest as unpaid.

**Tests.** `pay_the_coupon_on_more_notes_than_one_attestation_covers` failed before the fix. `attest_a_note_only_within_the_range_of_its_origin` and
`reveal_no_holding_before_the_announcement_and_pay_no_altered_claim` try to count a note twice.
