# A cancelled order traded through an earlier attempt

**Found by** two independent model testers that checked a record of clients' requests: one from the code, and one on real processes.

**Symptom.** A venue paused for 7.5 s. The order moved to another, and ended there as a provisional `no_trade`. The client cancelled it and turned its kill switch on.
The first venue then resumed, asked the dealer and traded. In a simulation, the same followed the cancellation of an open order whose retry had taken other notes.

**Cause.** The notes of an unanswered attempt were released and forgotten, although it stayed valid. Only the current attempt was revoked, and none of a failed order.

**Fix.** An order keeps those notes until that attempt expires, and its retries spend them, so one payment revokes every attempt. A cancellation or the kill switch
also revokes them for a failed order. The log does not show which attempts were answered. So after a restart, the cancellation of a failed order with several attempts
or paths revokes its notes if no other order has taken them.

**Failed attempt.** Reserving those notes at the restart also held those of fully answered orders until their leases ended, as an independent model review showed.

**Rejected.** Revoking released notes would void the attempts of the member's other orders, and dealers would count that against it.

**Cost.** After a venue's outage, a failed order holds its notes for up to 7 s more. A retry still takes other notes
if a change of the market or the controls means that the old ones no longer fund it.

**Tests.** `revoke_an_unanswered_attempt_in_each_phase_of_the_later_ones`, `revoke_an_unanswered_attempt_of_a_provisionally_failed_order` and
`release_the_notes_of_an_unanswered_attempt_at_its_expiry` in `crates/member/gateway/tests`.

**Open.** `revoke_an_unanswered_attempt_whose_notes_another_order_has_taken_after_a_restart` is expected to fail.
