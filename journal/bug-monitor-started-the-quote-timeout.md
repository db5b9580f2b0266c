# A monitor started the quote timeout of a FIX dealer

**Found by** an independent model tester of the connectors.

**Symptom.** After a restart, a dealer's REST monitor reconnected at once and its FIX engine 3 s later. The engine's immediate quote was `late` 2 s before its ExpireTime, and a worse one won.

**Cause.** Any reader started the timer, but ExpireTime counts from the delivery.

**Fix.** In the 5 s after a start, no timer of a dealer starts until its stored FIX session has logged on. Delaying every dealer's timers instead would let late quotes win after each takeover.

**Cost.** A dealer whose stored session stays away has up to 5 s longer for those requests. A session that the gateway's disk lacks is not waited for: nothing else tells it from a dealer without FIX, whose late quotes could then win. That is a known issue.

**Tests.** `start_the_quote_timeout_at_the_logon_of_a_stored_session_or_after_the_reconnection_period` and `expect_a_stored_session_from_a_restart_until_its_logon`.
