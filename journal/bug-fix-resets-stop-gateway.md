# One member's sequence resets stopped its gateway

**Found by.** An independent model tester of the FIX connector.

**Symptom.** 80 pipelined Logons with `141=Y`, with 10,000 unconfirmed reports, made a log entry of 438 MB, and the
process exited.

**Cause.** Each reset logs every unconfirmed report again, and one burst of inputs was one entry of unbounded size.

**Fix.** A session's resets may repeat 10,000 reports a second, after a burst of 30,000. A further one gets a Logout,
and loses nothing. An entry ends between two inputs once it has 16,384 changes. Splitting entries alone would not bound
memory, and a limit for each connection would not stop reconnections.

**Cost.** After a reset with 65,536 unconfirmed reports, the next is refused for 3.6 s.

**Test.** `bound_the_log_entries_of_pipelined_resets` in `crates/member/fix/tests/fix`.
