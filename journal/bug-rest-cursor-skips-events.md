# REST cursors skipped events after 131,072 lines

**Found by.** A model that read the code, and a model tester that reproduced it.

**Symptom.** After 270 price requests of 128 lines to four dealers, a reader got 1 of 5 transfers and 4 of 10 requests.

**Cause.** Eviction removed the front of a member's queue without advancing the sequence of its first event, so each
eviction shifted every cursor by one.

**Fix.** Eviction advances that sequence. A cursor before it starts a replay. The core's event buffer already advanced
its own, and the FIX acceptor reads the ledger after any gap.

**Cost.** None measured.

**Test.** `test_deliver_every_event_past_the_limit_on_retained_lines` in `python/tests/test_front_end_recovery.py`.
