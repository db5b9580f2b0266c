# A cancelled order traded through an earlier attempt

**Found by** two independent model testers that checked a record of clients' requests: one from the code, and one on real processes.

**Symptom.** A venue paused for 7.5 s. The order moved to another, and ended there as a provisional `no_trade`. The client cancelled it and turned its kill switch on.
The first venue then resumed, asked the dealer and traded. In a simulation, the same followed the cancellation of an open order whose retry had taken other notes.

**Cause.** The notes of an unanswered attempt were released and forgotten, although it stayed valid. Only the current attempt was revoked, and none of a failed order.

**Fix.** An order keeps those notes until that attempt expires, and its retries spend them, so one payment revokes every attempt. A cancellation or the kill switch
also revokes them for a failed order.

A failed order logs when it releases its notes. A restart revokes those of every failed order that has not, and treats the latest attempt of each open order as unanswered.

**Failed attempts.** At first the log did not show which attempts were answered. Reserving every failed order's notes at a restart held those of fully answered orders until their leases
ended, as an independent model review showed. Reserving them only at the cancellation let another order take them first, and the cancelled order traded.
A model developer then found by reading that a restored open order released its notes once a new attempt had an answer, although the earlier one had none.
An independent model review of that fix showed on real processes that an order also released them if its retry could not start, as near its deadline. It now holds them until an attempt is
signed (`revoke_an_unanswered_attempt_whose_retry_cannot_start`).
Another such review showed that a second coordinator's `Busy` counted as the venue's answer, although the paused leader still had the attempt. It no longer does if a member is silent, and the attempt
has moved or was in a poll (`revoke_an_attempt_that_a_second_coordinator_has_refused_as_busy`). Counting every move or poll also held notes in auctions that are repeated for a late rival,
and failed a test of those. [One rule for all attempts](bug-refused-attempt-not-revoked.md) has replaced that case.

**Rejected.** Revoking released notes would void the attempts of the member's other orders, and dealers would count that against it. It was later built with a warning to their coordinators, and undone.
Revoking at every provisional failure would be simpler, but a match that a slow venue then makes counts against the client.

**Cost.** After a venue's outage, a failed order holds its notes for up to 7 s more, and one that was open at a restart for up to 10 s after it. A retry still takes other notes
if a change of the market or the controls means that the old ones no longer fund it.

**Tests.** `revoke_an_unanswered_attempt_in_each_phase_of_the_later_ones`, `revoke_an_unanswered_attempt_of_a_provisionally_failed_order` and
`release_the_notes_of_an_unanswered_attempt_at_its_expiry` in `crates/member/gateway/tests`.
For restarts: `revoke_an_unanswered_attempt_whose_notes_another_order_has_taken_after_a_restart` and `revoke_an_attempt_from_before_a_restart_after_a_later_one_has_failed`.
`reserve_no_notes_for_a_failed_order_after_a_restart` used an order with an unanswered attempt, whose notes must be reserved until their revocation. It now uses answered ones,
and `free_the_notes_of_an_unanswered_attempt_within_two_blocks_after_a_restart` has the earlier case.
