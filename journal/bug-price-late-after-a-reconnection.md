# A price was late because its dealer had reconnected after the request

**Found by** an independent model tester of the FIX connector.

**Symptom.** A price request reached a restarted gateway 1.2 s before the dealer's Logon. The dealer answered 0.8 s before the request's ExpireTime, and was told `late`.

**Cause.** The core's timeout started at the request's arrival, and the front end's at its delivery.

**Fix.** While a restarted gateway waits for the dealer's program, a price request gets up to another quote timeout. Its confirmations tell the client's gateway, which waits that long.

**Open.** A program that reconnects later still can be late before the stated time. The client [waits for at most two quote timeouts](bug-price-late-before-its-deadline.md), so a longer timeout would report a price as `sent` that the client never sees.
Stating the true deadline needs the request's age in its event, which changes the native API. That was not built.
`show_the_price_of_a_program_that_reconnects_over_a_quote_timeout_after_the_request` is expected to fail.

**Cost.** A price request that names such a dealer takes up to two quote timeouts if its program does not answer.

**Test.** `show_the_price_of_a_program_that_reconnects_after_the_request`.
