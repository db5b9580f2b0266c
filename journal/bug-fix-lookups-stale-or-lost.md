# FIX gave a duplicate an outdated status, and a crash lost the answer to a lookup

**Found by** model reviews of the FIX connector. A developer reproduced each against the model gateway, and found the last two symptoms.

**Symptom.** The duplicate of a traded order got `39=0` while its fill was on the way, and a second cancellation `102=3`. A status request or a duplicate
that a crash interrupted was never answered. A status omitted a provisional failure, and could show an order as open after its fill.

**Cause.** Duplicates of an acknowledged order were answered from the session's record. The log had a request's sequence number but not the request, so the engine
did not send it again. The core's replies and its events can overtake each other.

**Fix.** Each such message is a logged query, which asks the core and is deleted together with the logging of its answer. The answer waits for the reports that it implies. A
reply that an order's last report has overtaken is discarded, and the call repeated.

**Failed attempt.** Concurrent queries of one order were answered out of sequence, because a true copy takes two calls and a conflicting one takes one. Both answers have
the same ClOrdID, so an order's queries now run one at a time.

**Rejected.** Logging the inbound number only up to the oldest unanswered request. An engine may fill that gap instead of resending, and would repeat later orders.

**Cost.** Two log records for each query, and two calls for a duplicate, which also waits for a catch-up. Answers to other messages can overtake its own. An earlier build cannot read the new record.

**Tests.** `answer_a_duplicate_and_a_second_cancellation_after_the_fill_that_the_gateway_already_has` and the three tests after it, in `crates/member/fix/tests/fix/repetitions.rs`.
