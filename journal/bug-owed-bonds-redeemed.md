# A seller's gateway redeemed bonds that it owed

**Found by** an independent model tester of netting. The buyer's gateway was down from the value date until after the maturity. The seller got the principal, and the obligation could never settle.

**Cause.** The gateway presented its whole holding, whatever its book said.

**Fix.** It presents no bond that an open obligation delivers, and none before the account has caught up. Deliveries count gross, since a purchase can fail.

**Cost.** A redemption has no change output, so the whole holding waits for the last delivery or its cancellation.

**Test.** `redeem_no_bonds_of_a_seller_before_its_overdue_delivery`.
