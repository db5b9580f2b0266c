# The copy of a cancelled order got the ExecID of another report

**Found by.** The checker of an independent model tester of the connectors.

**Symptom.** The answer was `150=4` with the order's ClOrdID, under the ExecID of the report that had the cancellation's
ClOrdID. An engine that books each ExecID once discards it.

**Cause.** A duplicate of a failed order gets a copy of its final report, but that of a cancelled order cannot be
rebuilt.

**Fix.** It gets a status report.

**A second case.** An independent model tester saw the same report after a cancellation that followed a provisional failure, since the order then keeps its first reason. The acceptor
does not remember that cancellation, so the duplicate of any finally failed order now gets a status report, as the rules of engagement say
(`answer_a_copy_with_its_status_if_a_cancellation_followed_the_failure_of_its_order`).

**Cost.** Such a duplicate gets `150=I` with `39=4` instead of a copy of `150=4`.

**Test.** `answer_a_copy_of_a_cancelled_order_with_its_status` in `crates/member/fix/tests/fix`.
