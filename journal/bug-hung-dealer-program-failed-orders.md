# One hung dealer program failed other dealers' orders

**Found by** an independent model tester of [the repeats for late gateways](bug-worse-quotes-on-a-slow-machine.md), which had caused all three.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With one native program paused, 583 of 1,000 orders failed as `no_trade`. | Each repeat used up `max_client_unfilled_requests` at the healthy dealer. | An order's first seven repeats do not count, if they have the same lines and come a quote timeout apart. |
| With that pause and quotes of 3.2 s, 61 of 100 orders expired. | The gateway signed no timeout for 30 s. The extended auctions' quotes expired, and the client's gateway took those matches for an overloaded ledger. | A program counts as absent after 8 s. Matches from after the quote timeout show no overload. |
| A REST dealer won with an answer 3.8 s after the request, by logging on and off over FIX. | The idle FIX front end stopped polling, and each timeout waited up to 2 s for it. | It ends with a poll that skips to the end, after which the gateway does not wait for it. |

**Cost.** A modified client gets up to eight requests for each that counts. An overload in which every auction is extended shows only in the venues' acknowledgements.

**Tests.** In `spoiled_attempts/best_quote.rs`: `count_no_auction_that_is_repeated_for_a_late_rival_as_another_unfilled_request`, `take_no_matches_that_a_late_rival_has_let_expire_for_an_overload` and
`trade_in_the_third_auction_at_the_latest_if_a_rivals_program_hangs`. For the third: `count_a_key_as_reading_until_it_disconnects_or_exceeds_max_gap_ms` and `tell_the_gateway_once_that_the_last_member_has_stopped_reading`.
