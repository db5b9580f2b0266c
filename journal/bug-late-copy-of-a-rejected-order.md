# A rejected FIX order traded through a copy that was read late

**Found by** an independent model tester of the FIX connector.

**Symptom.** An order got `150=8` under a kill switch. The gateway returned on an older disk, asked for a resend, and was paused for 5 s. The copy then traded.

**Cause.** A copy is stale if its age exceeds the acceptor's uptime. The age was taken when the engine sent it, and the uptime when the acceptor read it.

**Fix.** For an order that was first sent before the connection's Logon, the uptime is that at the Logon, whose answer precedes every copy. No clock of the engine is compared with the gateway's.

**Cost.** An order that an engine first sent just after the start is also stale, if the engine then takes longer than that margin from the Logon to the copy.

**Test.** `refuse_a_copy_from_before_the_start_that_is_read_seconds_after_it_was_sent`.

## A step of the engine's clock

**Found by** another independent model tester of the FIX connector. The same order traded if the engine's clock stepped back by 2 s before its resend, or if it had [whole seconds](bug-fix-whole-seconds-hid-a-stale-copy.md).

**Cause.** The step made the copy's age too small.

**Failed attempt.** Every copy with a MsgSeqNum below that of the first Logon since the start was made stale, which needs no clock. That also rejects the orders that an engine queues between the start and its Logon,
and `report_every_outcome_once_across_kills_disconnections_and_resets` failed on them.

**Fix.** Such a copy is stale if its first time precedes the start on the host's clock.

**Open.** If the engine was ahead when it first sent the order, and has been corrected, the copy has the same fields as that of an order which it queued after the start.
`refuse_a_copy_from_before_the_start_whose_engine_was_ahead_and_has_been_corrected` is expected to fail.

**Cost.** An engine whose clock is behind by some seconds gets `150=8` for the orders that it has queued in as many seconds after the start.

**Test.** `refuse_a_copy_from_before_the_start_although_the_engines_clock_has_stepped_back`.
