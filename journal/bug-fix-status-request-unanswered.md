# FIX never answered a status request that outlasted its call

**Found by.** An independent model tester of the connectors, from the code. A developer reproduced it against the model gateway.

**Symptom.** After ten minutes of catch-up, an OrderStatusRequest got no answer. Neither did a repeated order whose terms were no longer valid.

**Cause.** The acceptor's call to the core timed out, and the acceptor only logged that.

**Fix.** It repeats both calls. The limit on a member's unanswered requests bounds them. Any other failure of a lookup is answered with `380=4`.

**Cost.** None.

**Tests.** `answer_a_status_request_and_a_duplicate_after_their_calls_time_out` and `refuse_a_status_request_provisionally_if_its_lookup_fails`
in `crates/member/fix/tests/fix`.
