# A late netted trade left its seller the accrued interest and the coupon

**Found by** an independent model tester of netting.

**How it showed.** A trade that was priced with a coupon failed across the record time, and then settled with unchanged amounts. One whose coupon a
[holiday had moved](bug-netted-coupon-moved.md) was refused for good, so either party could leave it.

**Cause.** A coupon follows the notes at its record time, and nothing passed it on.

**Fix.** Depositories call the compensation a market claim. At each `SetSettled`, the seller's gateway lists the coupons that the price included and whose record time
precedes that event. It transfers each to the buyer once the coupon is announced and due, after the seller's own payment of it. The payment id follows from the obligation, the line and
the coupon, so the ledger applies one transfer, and a lost disk finds the same claims in the stream. The ledger's rules are unchanged.

| Option | Why not |
| --- | --- |
| Refuse to settle after the record time | A failing party could leave any trade by delaying it. It is also incomplete: a submitted settlement can apply after a change that is itself the record time. |
| The buyer's gateway waits for the coupon before it settles | A failing buyer would get the coupon without paying for the bonds. |
| An adjustment of the set's net that both parties sign | It is atomic, but a receipt would no longer prove the booked legs, and a wallet could not open its proceeds from its keys and its stream alone. |
| The issuer pays the buyer | It would learn the trade, and a short seller has no coupon to redirect. |

None of these was built.

**Cost.** The ledger does not enforce the transfer. From the settlement to the coupon's payment, the buyer is exposed to the seller for the coupon, and no credit limit counts that.
A checkpoint holds the deliveries with unpaid claims. Payment ids of the claims' form are reserved.

**Tests.** `pay_the_buyer_the_coupon_of_a_trade_that_fails_across_its_record_time`, `settle_a_trade_whose_coupon_a_market_change_has_moved_to_the_seller` and `pass_a_coupon_on_*`.
