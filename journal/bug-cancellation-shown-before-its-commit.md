# An order traded after its cancellation was reported

**Found by** an independent model tester of the replicas. The active replica was cut off from its peers, and an order that waited for notes was cancelled within the 270 ms
before its fence. The event stream showed `failed` without `is_cancelling`, and the successor then traded the order.

**Cause.** The event of a provisional failure waited for the commit of the order, but not for that of the failure. The event for the end of `is_cancelling` waited for nothing.

**Fix.** Both go through `queue_failure_report`, and follow the next commit. FIX derives its reports from them. Replies that show a failure, controls, credit, users
or the audit log already waited, and so did a dealer's declines and final failures.

**Cost.** The event is one commit later. A cancellation that ends within that commit has one event instead of two, and an order that trades within it has none.

**Test.** `report_a_cancellation_once_and_only_after_its_commit`.
