# A stale or conflicting duplicate got the wrong report

**Found by.** Independent model testers of the FIX connector, and a model that reviewed it.

**Symptom.** An invalid order with a TradeDate and the ClOrdID of a trade was answered as filled, whatever its terms.
While one conflicting duplicate was in progress, a second was answered as filled, and a true copy was rejected. A stale
copy of an expired order was rejected as stale.

**Cause.** The lookup for a repeated order, which an earlier fix had added, compared no terms. Other duplicates were
compared with the acceptor's own record, which can itself be a duplicate. A stale order and an expired original both end
as `expired`.

**Fix.** The core compares a duplicate unless the acceptor's record is acknowledged. An order that is invalid today
counts as a copy only if it is valid without the tags that depend on time, and then has the original's terms. The check
that precedes a submission tells a stale copy of a known order from a stale new one.

**Cost.** One more call for a duplicate of an unacknowledged order. If a restart interrupts a stale copy of an expired
order, it still gets `150=8`, which is true of that message.

**Test.** `reject_an_invalid_order_with_the_id_of_a_trade_and_other_terms` and the three tests after it, in
`crates/member/fix/tests/fix/repetitions.rs`.
