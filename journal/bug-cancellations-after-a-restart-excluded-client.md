# Cancellations after a restart, or in a short halt, excluded an honest client

**Found by** an independent model tester of the trading core, with a quote timeout of 10 s.

**Symptom.** A client cancelled three open orders after its gateway's restart, or in a halt of 2 s. Each auction still matched seconds later, and the ledger refused it. The best dealer then excluded the client, whose next order traded at a worse price.

**Causes.** A restarted gateway lacks the digests of its attempts, so it announced no revocation. And a coordinator checked the notes for only 1 s after an announcement, and then confirmed them for good.

**Fix.** After an announcement, and after the client's gateway has reconnected, the coordinator keeps checking the notes for as long as the auction awaits a response.

**A regression.** An independent model tester saw, by reading, that a note which was missing and then created by its split stayed missing until the close. The check now resumes
(`match_an_order_whose_missing_note_appears_while_its_notes_are_checked_again`).

**Rejected, not built.** Logging each attempt's digest changes the log's format, and a lost disk would still lack it. One check at the close would delay only the no-match results of auctions with a winner, and so tell an unfunded client about prices.

**Cost.** Those auctions read their notes once in each round until they close, and match one read later. No other auction changes.

**Remains.** An auction that closes before the revocation is on the ledger is matched and refused, as when [its coordinator misses the announcement](bug-cancellations-excluded-client.md).

**Tests.** `refuse_no_match_of_a_client_that_cancels_after_a_restart` and `refuse_no_match_of_a_client_that_cancels_in_a_halt_that_ends_before_its_auction`.
