# A quote went to a venue that its dealer had just excluded

**Found by** a model developer who read the dealer's side of the gateway, and shown in a simulation.

**Cause.** The venue list was checked when a request arrived, but not when it was answered.

**Fix.** Each response and price checks the list as it is sent, and an excluded venue gets a decline. If the order names no listed venue, nothing is signed, and the dealer
is told `declined` with the reason `dealer`. A new reason would have broken programs that list them all.

**Cost.** None measured.

**Test.** `send_no_quote_to_a_venue_that_the_dealer_has_excluded_since_the_request` in `venue_lists.rs`.
