# FIX rejected the repeat of a settled order

**Found by.** An independent model tester of the FIX connector.

**Symptom.** After a roll, a repeated acceptance of a settled trade got `150=8`. So did a repeated order whose TradeDate
had passed.

**Cause.** The acceptor checked the QuoteID and the tags against today's market, and did not ask the core about the id.

**Fix.** A QuoteID is also checked against earlier business dates. Before it rejects an order with tag 75, 223, 541, 611
or 615, the acceptor looks for an original, and reports that instead.

**Cost.** None measured.

**Test.** `answer_a_repeated_acceptance_with_its_trade_after_a_roll` and
`answer_a_repeated_order_with_its_trade_after_its_trade_date` in `crates/member/fix/tests/fix`.
