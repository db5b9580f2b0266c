# FIX showed a settled order as pending

**Found by.** An independent model tester of the FIX connector.

**Symptom.** A status request right after a duplicate got `39=A`.

**Cause.** A duplicate is stored as a new order, and the status came from that record.

**Fix.** For an unacknowledged order the acceptor asks the core, and reports a trade or a final failure.

**Cost.** None measured.

**Test.** `report_a_settled_order_as_filled_while_its_duplicate_is_in_progress` in `crates/member/fix/tests/fix`.
