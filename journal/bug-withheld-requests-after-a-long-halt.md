# An order timed out after a long halt in which its only dealer lost its disk

**Found by** an independent model tester that reviewed [the repeat of withheld requests](bug-late-request-traded-after-restart.md).

**Symptom.** Six settlement nodes were paused for 15 s, and the dealer's gateway restarted on an empty disk 1 s into that. In 5 of 6 runs, 7 to 10 of 70 orders ended as `quote_timeout`.
None did in one run with an intact disk, or in one whose halt ended 8 s after the restart.

**Cause.** A venue treats a signed timeout as an outage for 10 s from the gateway's reconnection. The gateway withholds requests after its catch-up, which the halt delays beyond that.

**Fix.** A withheld request [gets no response](bug-withheld-requests-lost-the-best-quote.md), so the auction is repeated for as long as the gateway's heartbeats arrive, whenever it reconnected.

**Cost.** Each repeat takes the quote timeout plus 3 s. An order with under two quote timeouts plus 13 s left still gets the timeout, and is repeated only within those 10 s.

**Test.** `trade_an_order_whose_only_dealer_returned_with_an_empty_disk_early_in_a_long_halt`.
