# Cancellations during halts excluded an honest client

**Found by** an independent model tester of the trading core. A client cancelled one matched order in each of three halts of 4 s, and the dealer declined its next order.

**Cause.** A gateway revokes a cancelled order's match that is not on the ledger after 1.5 s. The dealer counted the resulting refusal, although the client had caused no delay.

**Fix.** A refusal of the client's notes is excused if it comes over 1.5 s after the match's notice, and ledger time has fallen further behind wall time since that notice.

**Rejected.** Not revoking during a halt would let a cancelled order trade after it. Not revoking a match on a running ledger would let a cancelled order trade for seconds at a slow venue.

**A free option.** The first fix excused every refusal after 1.5 s. A model review showed that any client could then fail each match of a slow venue by cancelling it, and it was argued that a dealer cannot
tell this from a halt. It can: the certified headers show a halt, which no client and no venue can cause.

**Cost.** A client that cancels matched orders at a slow venue, or on an overloaded ledger that still makes blocks, is treated like one that spends its notes. A dealer declines it for 30 s after six such bursts
without trades between them, or after three if they have not traded since that dealer's gateway started. The option remains in a halt, and while blocks are over 1 s apart. The notice of a match is sealed, so the client
does not see the price that it gives up.

**Tests.** `keep_quoting_to_a_client_that_cancels_its_matches_during_halts`, `keep_quoting_to_a_trading_client_that_cancels_five_slow_matches` and `exclude_a_client_that_revokes_every_slow_match` in `spoiled_attempts/penalties.rs`.
