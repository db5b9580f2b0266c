# A stalled log file kept a deposed replica's ports open

**Found by** an independent model tester, with a replica's whole directory on a stalled volume. A standby took over, but the deposed replica accepted connections and never
answered, for as long as the stall lasted. A kill switch there timed out, and a dealer's program missed requests.

**Cause.** Each thread wrote its diagnostic events itself, under one lock. The replica logs the end of its session before it closes its ports. Any core thread that logs
could stop in the same way, also on a full pipe.

**Fix.** One thread writes, behind a queue of 16,384 events (`tracing-appender`). A panic or an exit first waits up to about 1 s for that queue.

**Cost.** Events beyond the queue are dropped during a stall, and SIGKILL loses those not yet written.

**Test.** `block_no_caller_while_the_log_file_is_stalled_and_keep_its_events`.
