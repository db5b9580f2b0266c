# FIX reported the copy of a live Quote as not sent

**Found by.** An independent model tester of the FIX connector.

**Symptom.** After a restart, a Quote with `97=Y` got `297=9`, and then traded.

**Cause.** Neither the acceptor nor the core stores quotes, and a missing entry was reported as a refusal.

**Fix.** A copy for a request that is not open gets a BusinessMessageReject with `380=1`, which says nothing of its
original.

**Cost.** None measured.

**Test.** `never_report_the_copy_of_a_quote_as_unsent_after_a_restart` in `crates/member/fix/tests/fix`.
