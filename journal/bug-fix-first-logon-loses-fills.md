# A first Logon during the catch-up lost fills

**Found by.** An independent model tester of the FIX connector.

**Symptom.** The gateway restarted after such a Logon, the member traded through REST, and the session never reported
it.

**Cause.** The Logon was durable before the session's cursor, which was later set to the end of the stream.

**Fix.** The log records the time of the first Logon. Unless the core reports the end within 20 ms, a binary search by
block time finds the first later event. Refusing the Logon would keep engines from connecting during a halt, and
starting at zero would report trades from before the session.

**Cost.** Version 3 of the FIX log, which appends one record. The search is as exact as the gateway's clock.

**Test.** `report_the_trades_after_a_first_logon_that_precedes_the_catch_up` in `crates/member/fix/tests/fix`.
