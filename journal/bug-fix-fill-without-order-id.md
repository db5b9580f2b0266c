# FIX fills lacked their ClOrdID

**Found by.** A model that read the code, and an independent model tester that reproduced it.

**Symptom.** With half of the settlement nodes 80 ms late and a session that reconnected often, about 3% of the fills of
REST orders had no tag 11.

**Cause.** A page of trades came from any settlement node, which could be ahead of the gateway. The gateway indexes a
trade's order id only when it applies that event.

**Fix.** A page ends at the last event that the gateway has applied. The rest arrives through its event stream.

**Cost.** None.

**Test.** `list_each_trade_with_its_order_id_while_some_settlement_nodes_are_ahead` in
`crates/member/gateway/tests/gateway`.
