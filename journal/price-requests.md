# Prices before an order

A desk could not see quotes and choose, because an order executed by itself in 12 ms. The options were compared by argument, not measured.

| Option | Outcome |
| --- | --- |
| Pause an auction and show its funded quotes | Rejected. A funded quote proves that the dealer holds the quantity, so free requests would measure a holding. It also reserves notes for as long as a person thinks. |
| Indicative prices, with a second request to the dealer's program | Rejected. Every trade would have a last look. |
| Signed prices without notes, which the dealer's gateway honours | Chosen. The venue only relays, and the ledger and the logs do not change. |

The request carries the tag digest of the order that may accept it. The order therefore needs no new field, and its nullifier already keeps two
acceptances from both trading, whatever disk a gateway returns with. The cost is that a failed acceptance uses up the request.

The quote for an acceptance expires with the price. Giving it an ordinary quote's lifetime would have extended the client's option by the quote
timeout plus 9 s. The accepting order lowers its `min_quote_expiry_ms` instead, since it would otherwise refuse a price in its last quote timeout.

A price is firm only as far as the dealer's gateway is correct and running. Making the ledger enforce it needs the dealer's notes, which is the first option.
