# A FIX quote from before a restart got no outcome

**Found by** an independent model tester of the clients. REST reported the quote as `expired`, and FIX sent no QuoteResponse.

**Cause.** The core restored the quote, but the acceptor had forgotten its QuoteID.

**Fix.** The FIX log has each quote's QuoteID, order alias and lines. An outcome that precedes the Logon in the 5 s after a start waits for it, as a request does.

**Cost.** About 100 bytes of the FIX log for each quote, in the entry that already has its sequence number. An outcome from just before a restart can arrive twice.

**Tests.** `report_the_outcome_of_a_quote_from_before_a_takeover` and `report_an_outcome_that_precedes_the_logon_after_a_restart`.
