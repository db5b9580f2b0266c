# A venue got a dealer's notes after its exclusion was confirmed

**Found by** an independent model tester that checked its record against the promises.

**Cause.** A gateway funds the award of each venue that has its quote, whatever the list says by then.

**Fix.** The list applies to new requests at once, and its response waits until no excluded venue can be sent notes. Refusing the award instead would let a dealer void a firm quote.

**Cost.** The response can take a quote's lifetime. Past 15 s a REST caller gets 503, and repeats.

**Test.** `confirm_a_dealers_list_only_once_its_quote_at_an_excluded_venue_needs_no_notes`.
