# A request that was reported as `late` traded after a restart

**Found by** the simulator, whose oracle was then loosened. An independent model tester showed it on real processes.

**Cause.** Answers were only in memory, so a restarted gateway showed its dealer a repeated request again, and signed the second answer. The same held for a decline.

**Fix.** The gateway logs each request that is declined or misses its auction, and declines it after a restart. `late` is returned once that record is synced. The record
is written at the timeout, so most late answers do not wait. The oracle again rejects every trade on a late request.

**Cost.** 73 bytes of log for each decline or timeout, and a shared sync at most every 20 ms. Throughput was not measured.

**Open.** A lost or older disk forgets the record. A decline does not wait for its sync, which would limit a sequential program to 50 declines a second, so a crash
before that sync can forget it too. The dealer is then shown the request again, and only its own second answer can trade. Refusing every request that may
predate the start would lose the best quote in each restart. New request ids for each process would cover any disk, but a program could no longer repeat an answer
across a restart. That was not built.

**A paused gateway.** An answer that a gateway reads after a pause may have been sent in time, or not. Both look the same to it, and the first must
[keep its auction](late-quotes.md). So a dealer that pauses its own gateway gains what a modified one can: up to 3 s, within the venue's budget for late gateways.

**Tests.** In `repeated_requests.rs`: `sign_no_quote_for_a_late_request_after_a_restart` and `sign_no_quote_for_a_declined_request_after_a_restart`.
`sign_no_quote_for_a_late_request_after_a_disk_loss` and `refuse_a_quote_that_is_sent_after_the_timeout_to_a_paused_gateway` are expected to fail.
