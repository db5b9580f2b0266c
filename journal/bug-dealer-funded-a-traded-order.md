# A dealer funded an order that it had already traded

**Found by** simulator seed 7203776.

**Symptom.** A client that had lost its disk sent an order again while its first attempt was in flight. The dealer read that trade, funded the second attempt, and signed a shortfall for another order.

**Cause.** A trade ended only the attempts that had a quote. A request that arrived after the trade was funded too, on the wrong guess that a rejected claim frees its order's id.

**Fix.** A trade ends its order's attempts in every stage, and the gateway declines later requests and resent awards for its last 65,536 traded orders. The exception for their certificates is deleted.

**Cost.** None. A dealer still cannot know that a rival has traded the order.

**Test.** `fund_no_attempt_at_an_order_whose_trade_the_dealer_has_read`.
