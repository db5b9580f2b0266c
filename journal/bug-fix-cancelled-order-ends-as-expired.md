# An order that was cancelled at once ended as `expired`

**Found by.** An independent model tester of the FIX connector.

**Symptom.** An order and its OrderCancelRequest arrived in one read. The final reason was `expired`, in FIX and in
REST.

**Cause.** The core did not have the order yet, so the acceptor made it record a failure by submitting the order as
stale.

**Fix.** One call, `SubmitCancelledOrder`, accepts and cancels the order before any attempt. It carries the time of
receipt, so the order has its ordinary lease, and the core makes the failure final only once no older disk can start it.
Sending a submission and a cancellation as two calls was rejected: an attempt can start between them.

**Cost.** One more variant of `Call`.

**Test.** `end_an_order_as_cancelled_if_its_cancellation_arrives_with_it` in `crates/member/fix/tests/fix`, and
`trade_no_copy_of_an_order_that_was_submitted_as_cancelled` in `crates/member/gateway/tests/gateway`.
