# A payment's `conflict` named an original that never applied

**Found by** an independent model tester that checked its record against the promises. While the issuer was paused, a second withdrawal under one id got 409. The first was then refused, so a caller that believed the 409 never paid.

**Cause.** The conflict was with an operation that existed only in memory.

**Fix.** Such a call gets `unavailable` until the original has ended. Only the ledger's event causes `conflict`.

**Cost.** A mistaken reuse of an id is reported one payment's latency later.

**Test.** `give_no_conflict_for_a_payment_that_never_applies`.
