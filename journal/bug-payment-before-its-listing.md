# A lagging gateway reported a payment without its asset and amount

**Found by.** An independent model tester of the clients and connectors.

**Symptom.** A gateway was paused for 4 s, while a bond was listed and deposited to its member. The durable event had an
internal id and no amount, and the balances at its height omitted the holding.

**Cause.** Receipts waited for a missing market update only before the first catch-up, since a running gateway signs
each of its trades. It signs no incoming payment.

**Fix.** While an update is missing, a payment of an unlisted asset, or a transfer from an unlisted member, starts the
same wait. The watcher reads ahead meanwhile. Waiting at every missing update was rejected, since a withheld one would
then stop FX trading too.

**Cost.** Such a payment stops its gateway's trading until the update arrives.

**Test.** `report_a_deposit_of_a_new_asset_only_once_the_gateway_has_its_listing` in
`crates/member/gateway/tests/gateway`.
