# Three cancellations excluded an honest client

**Found by** an independent model tester of the trading core: the client's next tradable order ended as `no_trade`.

**Cause.** The venue checked the client's notes at the first quote, and matched after a cancellation had spent them. The dealer counted the refusal.

**Fix.** The gateway announces a revocation. The coordinator then confirms the notes no earlier than 1 s later, once for each auction. A message that simply ends the
auction was rejected: a modified gateway could reopen it elsewhere, and so hold an option on the quotes.

A cancellation between the auction's close and the arrival of its notice still counted. So the coordinator now answers if the auction has closed, and the gateway then leaves
the match 1.5 s to reach the ledger. It waits two round trips for that answer, from 30 to 200 ms.

**Failed.** Waiting the 1.5 s unless the coordinator confirmed an open auction. With a paused venue and a crash in that time, a cancelled order traded.

**Cost.** Two more messages, that wait before each revocation, and repeated reads of those notes for 1 s.

**A backup.** An independent model tester noted that only the current coordinator was told. Beside a late dealer an order becomes overdue, and a backup then matched it on the revoked notes.
All members are now told once an order has been in a poll or has moved (`refuse_no_match_of_a_client_that_cancels_while_a_backup_runs_its_auction`). Any of them can then defer that revocation by 1.5 s.

**Open.** A cancellation still counts if its coordinator is slow, loses or ignores the announcement, or if the match or the revocation takes longer than its wait. After [a restart or a halt](bug-cancellations-after-a-restart-excluded-client.md) it counts if the auction closes before the revocation is on the ledger.
`refuse_no_match_of_a_client_whose_coordinator_misses_its_cancellation`, in which no member gets the announcement, is expected to fail.

No fix exists for that case. The venue and the dealer then receive the same messages as from a modified client that spends its notes after their check and announces nothing. That client learns whether a price is
within its limit and can fail its match, so its refusal must count. Checking the notes again during every auction would only shorten the time in which this happens, and checking at its close would delay the
no-match result, which shows the same. Both were reasoned through, not built. Nor were signers that refuse an announced match: a modified gateway would announce to all but the coordinator, and learn the same from the closed auction.

**Tests.** `refuse_no_match_of_a_client_that_cancels_during_its_auctions` and `refuse_no_match_of_a_client_that_cancels_before_its_notice_arrives`.
