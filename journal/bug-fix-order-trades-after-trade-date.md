# A FIX order traded after its TradeDate

**Found by.** An independent model tester of the FIX connector.

**Symptom.** An order with today's tag 75 arrived 0.6 s before midnight, and its fill had the next date.

**Cause.** The tag was checked only on receipt.

**Fix.** Midnight in the market's time zone bounds the order's lifetime, like an ExpireTime. With less than the shortest
lifetime left, the order is refused.

**Cost.** Such orders are refused in the last quote timeout plus 2 s of a day. As with ExpireTime, an attempt that is in
progress when the ledger halts depends on its revocation.

**Test.** `end_an_order_with_its_trade_date` in `crates/member/fix/tests/fix`.
