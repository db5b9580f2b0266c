# A gateway without its lease reported quotes as sent

**Found by** a model developer who checked [the fix of a stalled estimate](bug-stalled-estimate-shortened-quote.md) on real processes. The best dealer's gateway had reached
no settlement node for 15 s. Its quote was reported as `sent`, and a worse one won.

**Cause.** Below six grants of its lease, the driver drops a gateway's answers, because a replacement may have turned the kill switch on. The core did not know that.

**Fix.** The driver tells the core. The gateway then shows no request, and keeps the latest 1,024 until the lease returns or their attempts expire.

**Rejected.** Sending the quote would let a replaced process trade against its dealer's current controls. Declining it would lose an auction that a short outage need not lose.

**Remains.** The dealer takes part in no auction meanwhile, like one whose gateway is down. An answer to a request from just before is still `sent`, and leaves if the lease returns in time.

**Cost.** Memory for those 1,024 requests while the lease is missing. Not measured.

**Tests.** `show_a_request_only_once_the_gateways_lease_lets_its_quote_leave` and `tell_a_core_without_the_lease_that_it_is_fenced`.
