# Three cancellations excluded an honest client

**Found by** an independent model tester of the trading core: the client's next tradable order ended as `no_trade`.

**Cause.** The venue checked the client's notes at the first quote, and matched after a cancellation had spent them. The dealer counted the refusal.

**Fix.** The gateway announces a revocation. The coordinator then confirms the notes no earlier than 1 s later, once for each auction. A message that simply ends the
auction was rejected: a modified gateway could reopen it elsewhere, and so hold an option on the quotes.

A cancellation between the auction's close and the arrival of its notice still counted. So the coordinator now answers if the auction has closed, and the gateway then leaves
the match 1.5 s to reach the ledger. It waits two round trips for that answer, from 30 to 200 ms.

**Failed.** Waiting the 1.5 s unless the coordinator confirmed an open auction. With a paused venue and a crash in that time, a cancelled order traded.

**Cost.** Two more messages, that wait before each revocation, and repeated reads of those notes for 1 s.

**Open.** A cancellation still counts if its coordinator is slow or ignores the announcement, or if the match or the revocation takes longer than its wait.
The signers could refuse such a match, or the dealer could excuse it. A modified gateway would then announce to all but the coordinator, and learn from the closed auction whether a price is within its limit, without a penalty.
So neither was built. `refuse_no_match_of_a_client_whose_coordinator_misses_its_cancellation` is expected to fail.

**Tests.** `refuse_no_match_of_a_client_that_cancels_during_its_auctions` and `refuse_no_match_of_a_client_that_cancels_before_its_notice_arrives`.
