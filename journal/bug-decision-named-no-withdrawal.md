# The approval of a withdrawal under rules 1 named no withdrawal

**Found by** a model. It was a known issue without a test.

**Symptom.** If the issuer approved such a withdrawal after `adopt-rules`, its member got a deposit of 0 whose `payment_id` was null.

**Cause.** A decision is a deposit, and its event named the withdrawal only by its id, which a payment under rules 1 does not carry.
The decision's remittance held the withdrawal's nullifier, and the gateway dropped it.

**Fix.** The event of every approval and rejection with a remittance has `withdrawal_nullifier`, also for stored decisions.

**Rejected.** Sending the approval to the issuer itself, as before the adoption, would tell the member nothing. The id cannot be
recovered from the nullifier, and a copy on the gateway's disk would make the event differ after a disk loss.

**Cost.** One more field in the event.

**Test.** `reject_a_withdrawal_that_was_signed_under_rules_1` checks the events of both decisions.
