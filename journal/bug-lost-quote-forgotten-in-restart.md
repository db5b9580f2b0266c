# A quote that was reported as `lost` could trade after three decision nodes restarted

**Found by** a model audit of the documented limits. It was shown with the production cores in a simulation, not on real processes.

**Cause.** A member's undertaking not to certify a losing quote was only in memory.

**Fix.** A member logs the losing quotes of each batch, and reports them once that entry is synced.

**Rejected.** A restarted member could refuse every order that predates its start. That also covers a lost disk, but after a power loss no open order could be certified.

**Cost.** 48 bytes of log for each auction with a loser, and a sync for a batch without trades. No endorsement waits for that entry, and reports are due 200 ms later or more.
Throughput was not measured. A member that loses its disk still counts as faulty.

**Test.** `sign_no_decision_for_a_lost_quote_after_a_restart` in `crates/venue/decision/tests/committee`.
