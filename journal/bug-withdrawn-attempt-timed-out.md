# A withdrawn attempt ended its order as `quote_timeout`

**Found by** simulator seed 9300941.

**Cause.** The client's gateway returned on a disk that held an attempt, but not its withdrawal. It sent the attempt again, and the venue repeated its result, which is the same as for a missing answer.

**Fix.** That result of a continued attempt starts a new one. As documented, a cancellation that is lost with the disks no longer stops the order.

**Cost.** One more auction, if a dealer really times out during a restart of the client's gateway.

**Test.** `report_no_quote_timeout_for_a_continued_attempt_that_an_earlier_process_has_withdrawn`.
