# The native client submitted an order that it had reported as refused

**Found by** a model developer that traced [short challenge windows](bug-short-windows-of-late-readers.md), from the code. A scripted gateway reproduced it.

**Symptom.** A gateway restarted while a submission waited. The call returned `overloaded`, which means that it had no effect, and the client then submitted the order by itself.

**Cause.** After a reset the client copied its open orders, including those without a reply, and repeated each until the gateway took it.

**Fix.** A resubmission waits until the caller's own call has ended, and checks before each try that the order is still open.

**Cost.** None.

**Test.** `resubmit_no_order_whose_submission_is_refused_after_a_reset`.
