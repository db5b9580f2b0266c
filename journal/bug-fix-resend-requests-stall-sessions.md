# One member's ResendRequests stalled every FIX session

**Found by.** An independent model tester of the FIX connector.

**Symptom.** 20,000 requests, newest first, with 200,000 retained reports, stalled the acceptor for 6 to 8 s.

**Cause.** Each request counted all later reports again.

**Fix.** A binary search in the sorted sequence numbers counts them.

**Cost.** Eight bytes for each retained report.

**Test.** `count_resent_reports_as_unconfirmed_after_requests_from_newest_to_oldest` in `crates/member/fix/tests/fix`.
It checks only the count, so it also passes, slowly, without the fix. A comparison of CPU times failed without it, but was removed, since no test is timed.
