# A halt let an attempt outlive its order

- **Found by:** a model that read the documented limits. It was reproduced on the mock committee, and not on real processes.
- **Symptom:** an attempt traded 40 s after its cancellation, or after its order's lifetime, if the ledger had halted meanwhile.
- **Cause:** its expiry is on ledger time, which a halt stops. Only a running gateway's revocation and a correct leader's check of a batch's age prevented the trade.
- **Fix:** under rules 2 the ledger already enforces a signed bound on wall time, which only orders in bonds had. Every attempt now signs one: the end of its
  order's lifetime, or 3 s after its own expiry if that is earlier. A dealer counts such a bound against the client only if it leaves as little time as a short lifetime.
- **Rejected:** signing the order's own deadline would show its lifetime to dealers and settlement nodes, and would not bound a cancelled order of an hour.
- **Cost:** 12 more bytes in an order without a bond. An attempt whose blocks fall over 3 s behind wall time is refused, and repeated.
- **Not fixed:** rules 1 have no such bound, and a stored network's rules cannot change without `adopt-rules`. A trade can still come first within the bound, as without a halt.
- **Test:** `gateway::trade_no_attempt_after_a_long_halt_although_no_gateway_has_revoked_it`. `trade_no_attempt_after_a_long_halt_under_rules_1` is expected to fail.
