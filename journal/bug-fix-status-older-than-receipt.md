# A FIX status showed an order as open after its receipt

**Found by.** An independent model tester that checked a record of clients' requests.

**Symptom.** A client read its receipt over REST, logged on, and got `39=0` for that order while the session replayed its trades.

**Cause.** The status of an acknowledged order came from the session's own record, so that it could not overtake the fill.

**Fix.** Every status request asks the core. If the order has ended there, the answer waits until the session has reported that.

**Failed attempt.** Doing the same for the duplicate of an acknowledged order let the answers to later messages overtake its own. [A later fix](bug-fix-lookups-stale-or-lost.md) does so.

**Cost.** One call for each status request of an acknowledged order, which now also waits for a catch-up or a replay.

**Test.** `answer_a_status_request_after_the_fill_that_the_gateway_already_has` in `crates/member/fix/tests/fix`.
