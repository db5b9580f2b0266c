# A rejected FIX order traded through a copy that was read late

**Found by** an independent model tester of the FIX connector.

**Symptom.** An order got `150=8` under a kill switch. The gateway returned on an older disk, asked for a resend, and was paused for 5 s. The copy then traded.

**Cause.** A copy is stale if its age exceeds the acceptor's uptime. The age was taken when the engine sent it, and the uptime when the acceptor read it.

**Fix.** For an order that was first sent before the connection's Logon, the uptime is that at the Logon, whose answer precedes every copy. No clock of the engine is compared with the gateway's.

**Cost.** An order that an engine first sent just after the start is also stale, if the engine then takes longer than that margin from the Logon to the copy.

**Test.** `refuse_a_copy_from_before_the_start_that_is_read_seconds_after_it_was_sent`.
