# A settled order was reported as pending cancel after a restart

**Found by.** An independent model tester that reviewed the fixes of the front ends.

**Symptom.** A cancellation of a confirmed order arrived during the catch-up, and got `150=6` before its
OrderCancelReject.

**Cause.** The fix for cancellations during a catch-up fails the stored order before its trade has been read again, and
that emitted an event. The kill switch did the same.

**Fix.** A provisional failure emits no event until the gateway has caught up. The repeated cancellation returns the
status.

**Cost.** Such an order has no provisional event, only its final one.

**Test.** `report_no_failure_of_a_settled_order_that_is_cancelled_while_the_gateway_catches_up` in
`crates/member/gateway/tests/gateway`.
