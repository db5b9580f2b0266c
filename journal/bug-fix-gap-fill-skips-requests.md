# A FIX dealer lost the requests that followed a Logon with a gap

**Found by.** An independent model tester of the connectors, from the code. A developer reproduced it.

**Symptom.** An engine that sees a gap before the Logon asks for everything from there on, and processes nothing later until the resend ends.
The gap fill covered the QuoteRequests that followed the Logon, so the dealer never saw them and a worse quote could win. After a restart of
the gateway, those are all requests of the reconnection period. A client lost the answers to a price request in the same way.

**Cause.** A resend skipped every message that is not logged, however recent.

**Fix.** A connection keeps such application messages in memory for the quote timeout, until its member first confirms a message. If the member
requests a number before the Logon, the resend repeats them with `43=Y`.

**Rejected.** Holding the requests until the engine has answered a TestRequest delays every Logon's requests by a round trip. Sending them again under new numbers
would give them twice to an engine that processes its queue after the gap.

**Cost.** One copy of each such message, and at most 8 MiB of their fields for a connection.

**Tests.** `resend_the_open_requests_that_follow_a_logon_with_a_gap` and `resend_the_prices_that_follow_a_logon_with_a_gap` in `crates/member/fix/tests/fix`.
