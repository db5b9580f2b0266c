# A dealer that hedged with its own orders was excluded as a client

**Found by** an independent model tester of the engine. In the eighth round, the dealer's hedge traded at a worse price.

**Cause.** Its quote shared the only note with its open order. The quote won after the venue had checked the order's notes, so the ledger refused the order's match,
and the other dealer counted that against it.

**Fix.** When a quote is matched, the gateway tells the coordinator of each own order with one of its notes to check them again, as for a cancellation. That auction then
ends without a match, and is repeated.

**Rejected.** Keeping quotes off the notes of orders. The dealer would decline for as long as its own auction lasts, and an order can also take a note of an earlier quote.

**Cost.** Such an order takes a second longer, and each match of a member with open orders searches those.

**Remains.** If the order is matched before that message arrives, its refusal still counts. The venue and the other dealer then see the same as from a client that spends its notes to fail a match, [which must count](bug-cancellations-excluded-client.md).
`refuse_no_order_of_a_hedging_dealer_whose_coordinator_misses_its_announcement` is expected to fail.

**Test.** `refuse_no_order_of_a_dealer_whose_own_quote_spends_its_note` in `spoiled_attempts/penalties.rs`.
