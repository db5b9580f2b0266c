# A REST cancellation missed an order that FIX held, and the order traded

**Found by.** An independent model tester that checked a record of clients' requests.

**Symptom.** While a gateway caught up, a FIX order arrived and then its REST cancellation. That got 404, and the order settled.
The same happened to an acknowledged order whose submission had met an overload.

**Cause.** Only the acceptor knew the order until the catch-up or the overload ended.

**Fix.** The acceptor announces each held order to the core, which also remembers each one that it refuses as overloaded. A lookup waits for its submission.
A cancellation or the kill switch marks it, so its submission ends without an attempt. A cancellation that
follows the catch-up but precedes the submission stores the order as cancelled.

**Failed attempt.** At first, the cancellation of a held order that the core refuses also waited for the submission, which FIX sends only after that answer.
An independent model review found this deadlock. Such an order is now `not_found`, and stays marked.

**Rejected.** Remembering each cancellation of an unknown id would also cancel an order that a member sends again after the 404.

**Cost.** One more call and one more copy in memory for each held order. In an overload, the cancellation acts at once, but its answer waits for capacity.
The list of open orders shows a held order only once it is submitted.

**Tests.** `gateway::cancel_a_held_order_before_its_submission`, `gateway::start_no_held_order_that_was_cancelled_during_the_catch_up`,
`gateway::cancel_an_order_whose_submission_has_met_an_overload`, `gateway::report_a_cancelled_held_order_as_unknown_if_the_gateway_refuses_it`,
`fix::announce_an_order_that_waits_for_the_catch_up`.
