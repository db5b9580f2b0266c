# An instrument without a reference price took no price request

**Found by** an independent model tester of the trading core. The request got 400 for lacking a `limit_price`, which it may not have.

**Cause.** It was validated as an order, whose lines need a limit or a collar.

**Fix.** It is validated with a limit that no control refuses. Its acceptance is still checked at the real price. A terms amount needs a reference price, as in an order.

**Cost.** None.

**Test.** `show_prices_for_an_instrument_without_a_reference_price` in `price_requests.rs`.
