# REST dropped a request for a terms amount without a reference price

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A dealer's gateway missed the first publication of a pair's price. A request for a terms amount in that pair reached FIX but not `/v1/events`, and the order ended as `quote_timeout`.

**Cause.** The request's `quantity` is an estimate at the reference price. Without that price the line could not be built, and the whole event was dropped.

**Fix.** The estimate is then 0. The binding `terms_amount` is unaffected.

**Rejected.** Omitting `quantity` would break programs that follow the released schema.

**Cost.** Not measured.

**Test.** `show_a_terms_amount_of_a_pair_without_a_reference_price`.
