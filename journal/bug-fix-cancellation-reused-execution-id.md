# A FIX cancellation was answered under a used ExecID

**Found by.** An independent model tester that checked a record of clients' requests.

**Symptom.** The repeat of a failed order and its cancellation arrived together. The only answer was `150=4` with the earlier report's ExecID, which an engine discards.

**Cause.** Only a check told the session that an order repeats another, and a cancelled order gets no check.

**Fix.** A cancellation that finds the order final shows it too. The repeat then gets its status, and the cancellation `102=0`.

**Cost.** None.

**Test.** `reject_the_cancellation_that_follows_the_repeat_of_an_ended_order` in `crates/member/fix/tests/fix`.

**After the loss of the disk.** An independent model tester saw a second cancellation acknowledged under the first one's ExecID, which derived from the order alone. It now covers the
cancellation's ClOrdID too (`acknowledge_another_cancellation_under_another_execution_id_after_the_loss_of_the_disk`).
