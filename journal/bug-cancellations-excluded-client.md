# Three cancellations excluded an honest client

**Found by** an independent model tester of the trading core: the client's next tradable order ended as `no_trade`.

**Cause.** The venue checked the client's notes at the first quote, and matched after a cancellation had spent them. The dealer counted the refusal.

**Fix.** The gateway announces a revocation. The coordinator then confirms the notes no earlier than 1 s later, once for each auction. A message that simply ends the
auction was rejected: a modified gateway could reopen it elsewhere, and so hold an option on the quotes.

**Cost.** One more message type, and repeated reads of those notes for 1 s.

**Open.** A cancellation between the auction's close and the arrival of its notice still counts, as does one whose coordinator ignores the announcement.

**Test.** `refuse_no_match_of_a_client_that_cancels_during_its_auctions`. `refuse_no_match_of_a_client_that_cancels_before_its_notice_arrives` is expected to fail.
