# A polling reader with a busy account never got a final failure

**Found by.** An independent model tester of the clients and connectors.

**Symptom.** A reader that lacked one final failure, and whose account had a ledger event between each two polls, got
payments but no failure and no request.

**Cause.** A replay returned ledger events and failures in separate pages. Each poll starts a new replay, which again
found ledger events first.

**Fix.** The page that completes the ledger events also holds the failures, and so ends the replay.

**Cost.** None.

**Test.** `test_deliver_a_failure_to_a_reader_whose_every_poll_finds_a_payment` in
`python/tests/test_front_end_recovery.py`.
