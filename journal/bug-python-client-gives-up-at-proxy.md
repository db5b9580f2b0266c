# The Python client gave up at a proxy's 502

**Found by** an independent model tester of the members' clients. Requests and streams raised at once while the gateway restarted behind a proxy.

**Cause.** An error without a gateway's body had no retry hint. The retry loop also raised only its last error, so `overloaded`, which means no effect, could follow an attempt with an unknown outcome.

**Fix.** 429, 502, 503 and 504 are retried. After an unanswered attempt, a final `overloaded` is raised as `unavailable`.

**Cost.** None.

**Test.** `test_repeat_a_request_that_a_proxy_could_not_forward`, `test_report_an_unknown_outcome_although_the_last_attempt_had_no_effect`.
