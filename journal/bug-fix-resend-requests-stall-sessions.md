# One member's ResendRequests stalled every FIX session

**Found by.** An independent model tester of the FIX connector.

**Symptom.** 20,000 requests, newest first, with 200,000 retained reports, stalled the acceptor for 6 to 8 s.

**Cause.** Each request counted all later reports again.

**Fix.** A binary search in the sorted sequence numbers counts them.

**Cost.** Eight bytes for each retained report.

**Test.** `count_resent_reports_as_unconfirmed_after_requests_from_newest_to_oldest` in `crates/member/fix/tests/fix` checks the count.
The unit test `visit_a_logarithmic_number_of_reports_for_each_resend_request` bounds the work: a test build counts each report and
sequence number that a request visits. A comparison of CPU times was rejected, since no test is timed.
The count at first covered only the start of a resend. An independent model reviewer extended it to the whole request and to 65,536 reports, as the timed test had.
