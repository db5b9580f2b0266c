# Cancellations during halts excluded an honest client

**Found by** an independent model tester of the trading core. A client cancelled one matched order in each of three halts of 4 s, and the dealer declined its next order.

**Cause.** A gateway revokes a cancelled order's match that is not on the ledger after 1.5 s. The dealer counted the resulting refusal, although the client had caused no delay.

**Fix.** A refusal of the client's notes counts only within 1.5 s of the match's notice.

**Rejected.** Not revoking during a halt would let a cancelled order trade after it.

**Cost.** While matches take over 1.5 s to reach the ledger, a modified client can fail them without a penalty. The limit on its comparisons with a dealer's holding still applies.

**No fix keeps both properties.** That client needs no modification: it cancels each order after its match, exactly as an honest one does during a halt, so a dealer sees the same messages from both.
Counting those refusals excludes the honest client, which was the bug, and an order that expires on a slow ledger is revoked in the same way. Not revoking lets every cancelled match trade.
The notice of a match is sealed, so the client does not see the price that it gives up. `exclude_a_client_that_revokes_every_slow_match` is expected to fail.

**Test.** `keep_quoting_to_a_client_that_cancels_its_matches_during_halts` in `spoiled_attempts/penalties.rs`.
