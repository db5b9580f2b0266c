# A market change paid a booked trade's coupon to the wrong party

**Found by** an independent model tester of netting. A holiday moved the ex-dividend date onto the value date of a booked trade. The buyer paid USD 293,478 of accrued interest, and the seller got the coupon of 300,000 too.
A removed holiday did the reverse, and a currency holiday postponed a due date across the record time.

**Cause.** A coupon follows the notes at its record time. The check of a change protects only detached coupons, while a netted trade is priced up to 370 days ahead.

**Fix.** Each gateway finds the versions of the bond's terms that give the booked cash, and so the first coupon that the buyer has paid for. It neither tenders nor settles while
a delivery would give the buyer another, and reports `coupon_changed`. This is a refusal: a trade that was priced with the coupon must be cancelled and made again.

| Option | Why not |
| --- | --- |
| Refuse the change | The operators see no value date, so nearly every holiday of the next year would be refused. |
| Settle before the new record time | It breaks the promise that nothing moves early, and a change can itself be the record time. |
| Pass the coupon on | It needs a new payment that the ledger does not enforce, and that a lost disk must not repeat. |
| Refuse whenever the accrued interest differs | A corrected rate would stop trades whose coupon still goes to the right party. |

None of these was built at first. The seller's gateway now [passes the coupon on](bug-netted-coupon-kept-by-seller.md), and only a trade that was priced without it still waits.

**Cost.** A cancellation needs both parties, so either could leave such a trade.

**Test.** `settle_a_trade_whose_coupon_a_market_change_has_moved_to_the_seller`, `settle_a_trade_without_its_coupon_only_once_a_postponed_record_time_has_passed`.
