# A price request that was repeated after a restart showed every dealer as `declined`

**Found by** an independent model tester that checked a record of clients' requests.

**Cause.** The repeat has a later deadline and so another id, and a dealer's gateway took one request for each order.

**Fix.** A repeat with equal terms gets the first answer. If the dealer gave none, the repeat replaces the first request.

**Cost.** None measured. Other terms under the same `order_id` are still declined while the first price lasts.

**Tests.** `show_the_first_prices_for_a_request_that_is_repeated_after_a_restart` and `ask_a_silent_dealer_again_for_a_request_that_is_repeated_after_a_restart`.
