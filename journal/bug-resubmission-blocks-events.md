# The native client delivered no event while it resubmitted orders

**Found by** an independent model tester that traced short challenge windows. After a gateway lost its disk, a client got no event for up to 8.3 s, and so learned of its claims late.

**Cause.** The poll loop waited for every resubmission, and an overloaded gateway refuses those for seconds.

**Fix.** Resubmissions run beside the polls. A reply is forwarded only if its order has had no event since the reset, so that no status goes back.

**Cost.** None.

**Test.** `deliver_events_while_a_resubmission_has_no_reply`.
