# A price that no venue got was reported as sent

**Found by** a model developer, in a recorded load. The dealer was told `sent`, and the client `declined`.

**Cause.** The dealer had excluded the relaying venue since the request. That venue [got a decline](bug-quote-sent-to-excluded-venue.md), but only a quote for an order changed its state.

**Fix.** A price without a listed relay is `declined` too.

**Cost.** None.

**Test.** `decline_a_price_whose_venue_the_dealer_has_excluded_since_the_request` in `price_requests.rs`.
