# An order went to a venue that its client had just excluded

**Found by** an independent model tester that checked a record of clients' requests, from the code. A simulation reproduced it.

**Symptom.** A venue was unreachable when an order started. The client removed it from its list, and got the confirmation. The venue then received the order and traded it.
A price request reached it in the same way.

**Cause.** The list was checked when an attempt was signed or a request's relays were chosen, but not at each send.

**Fix.** The link to an excluded venue drops the client's orders, and takes no further one. A price request skips that venue's relays.
The attempt is not ended, since the venue may already have it, so it times out like any other and the order moves to a listed venue.

**Cost.** Such an order moves only after the quote timeout plus 2 to 5 s. Such a price request can end as `unanswered`.

**Test.** `gateway::repeat_no_order_or_price_request_at_a_venue_that_the_client_has_since_excluded`.
