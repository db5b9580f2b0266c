# Trades in a second listing of a currency pair were reported under the first

**Found by** two independent model testers, in REST, blotters, the drop copy and disclosures.

**Cause.** A trade on the ledger names its two assets, and no instrument.

**Fix.** `list-instruments` and `ceremony build-market` refuse a second listing. Nodes still apply a stored one, whose trades keep the first id: the ledger has nothing that tells them apart.

**Rejected.** Letting the latest listing win, which renames past trades.

**Cost.** A pair's mistyped id cannot be replaced.

**Test.** `refuse_a_second_listing_of_a_currency_pair`.

**A trade of release 0.1.** A model review suspected, and a unit test confirmed, that the repeat of such an order in a second listing got `conflict`: without a fingerprint, it is compared with the trade, which has the first id.
The comparison now uses the assets (`accept_the_repeat_of_a_trade_without_a_fingerprint_in_a_second_listing`).
