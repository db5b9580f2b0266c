# REST and FIX dealers missed the requests that arrived during a restart

**Found by.** An independent model tester that checked a record of clients' requests. The FIX case was found by reading.

**Symptom.** After a restart of 0.1 s, the best dealer never saw the venue's repeated request, and a worse quote won.

**Cause.** The core emits those requests as it catches up, and both front ends started to read its events at their end.

**Fix.** Shortly after a start, both read from the oldest event. A REST replay continues at the oldest request whose
auction is open, and skips the durable events and superseded order statuses that follow it. The FIX acceptor keeps
requests for a Logon in the first 5 s. Polling from the start of every gateway was rejected, since one without readers
would pay for every event.

**Cost.** A reader that replays can get an open request that another reader of the same dealer has answered.

**Test.** `test_deliver_a_request_that_precedes_the_reconnection_after_a_restart` in
`python/tests/test_front_end_recovery.py`. `forward_a_request_that_precedes_the_logon_after_a_restart` in
`crates/member/fix/tests/fix`.
