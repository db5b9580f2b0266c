# The copy of a cancelled order got the ExecID of another report

**Found by.** The checker of an independent model tester of the connectors.

**Symptom.** The answer was `150=4` with the order's ClOrdID, under the ExecID of the report that had the cancellation's
ClOrdID. An engine that books each ExecID once discards it.

**Cause.** A duplicate of a failed order gets a copy of its final report, but that of a cancelled order cannot be
rebuilt.

**Fix.** It gets a status report.

**Cost.** None.

**Test.** `answer_a_copy_of_a_cancelled_order_with_its_status` in `crates/member/fix/tests/fix`.
