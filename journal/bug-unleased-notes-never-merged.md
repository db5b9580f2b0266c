# A dealer that leased no notes never merged them

**Found by** an independent model tester of the trading core, from the code. In a test with `max_client_reserved_percent` 0, an order for a holding in 2,000 notes ended as `no_trade`.

**Cause.** Only a lease started a merge, and a quote spends at most 1,024 notes.

**Fix.** An answer without a lease merges a pool of 512 or more free notes too, and its quote waits for that. Like a lease, it reads no requested amount.

**Cost.** That quote waits for up to 40% of the quote timeout. The merge can spend the notes of an earlier quote without a lease, whose auction is then repeated.

**Test.** `merge_the_notes_of_a_dealer_that_leases_none` in the gateway's `controls.rs`.
