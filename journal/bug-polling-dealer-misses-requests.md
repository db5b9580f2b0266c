# A polling dealer with a busy account never left its replay

**Found by.** An independent model tester that checked a record of clients' requests.

**Symptom.** A dealer that polled every 0.7 s while it received ten transfers a second got 0 of 10 requests.

**Cause.** The page that ended a replay returned a cursor without a live position. The next poll started a new replay,
and skipped the requests in between.

**Fix.** The last event of a replay carries the live position.

**Cost.** None measured.

**Test.** `test_deliver_provisional_events_after_the_page_that_ends_a_replay` in
`python/tests/test_front_end_recovery.py`.
