# A REST cancellation missed an order that FIX held, and the order traded

**Found by.** An independent model tester that checked a record of clients' requests.

**Symptom.** While a gateway caught up, a FIX order arrived and then its REST cancellation. That got 404, and the order settled.

**Cause.** Only the acceptor knew the order until the catch-up ended.

**Fix.** The acceptor announces each held order to the core. A cancellation or the kill switch marks it, so its submission ends without an attempt. A cancellation that
follows the catch-up but precedes the submission stores the order as cancelled.

**Rejected.** Remembering each cancellation of an unknown id would also cancel an order that a member sends again after the 404.

**Cost.** One more call and one more copy in memory for each held order.

**Tests.** `gateway::cancel_a_held_order_before_its_submission`, `gateway::start_no_held_order_that_was_cancelled_during_the_catch_up`,
`fix::announce_an_order_that_waits_for_the_catch_up`.
