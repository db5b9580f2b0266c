# Worse quotes won on a machine that was short of CPU

**Found by** a model developer's replays on the `full` profile, without a fault. The build was `f02892b`.

| Load | Orders | CPU a trade | Wrong winners | Missing trades |
| --- | --- | --- | --- | --- |
| 2,500/s for 60 s | 150,000 | 13.1 ms | 6,181 | 1,015 |
| 9,000/s for 12 s, directly afterwards | 108,000 | 8.5 ms | 3,142 | 964 |
| The same with two other seeds, 15 minutes later | 108,000 each | 3.2 and 3.1 ms | 0 | 0 |

`vireo check` also failed the first two runs: a better quote had been sent in time, or a named dealer was never asked. Between them and the last two, 2,500/s passed for 300 s.
On `5840b97`, `overlapping-faults` missed the best quote on 0.8% of its orders beside other work, at a load average near 190. It missed none on `f02892b` and an idle machine.

## The dealer's gateway timed out prompt answers

**Reproduced** on `f310274` with the `full` profile pinned to 12 cores, at 2,500/s for 40 s: 248 wrong winners of 100,000. In every one the best dealer's own gateway had replied `late`.
In the traced ones the program had answered 12 to 701 ms after it read the request. `vireo check` passed that run, because it excused every `late` reply.

**Cause.** The gateway counted from the request's event, and added the *previous* round trip of the program's poll, up to 1 s, or nothing if that was over 2 s. Delays on a starved machine come in
bursts, so that sample said little about the request at hand. By reading, a poll that was 5 s late also made the program count as absent, so that its requests were declined unseen.

**Fix.** No estimate is left. The timer starts at the poll that acknowledges the event. When it runs out, the gateway answers the open poll, and signs the timeout at the next one, which
follows every earlier answer on that connection. A program with an open connection counts as absent only after 8 s without a poll. The checker reports a `late` reply to an answer within half the quote timeout.

**Cost.** A timeout takes two round trips more instead of one. A native program that stops polling can answer for as long as the venue waits, as a paused gateway can, and if it hangs it delays the orders that name it for 8 s instead of 5 s.

**Tests.** In `late_quotes.rs`: `keep_the_best_quote_if_either_direction_between_its_program_and_gateway_takes_seconds` and `keep_the_best_quote_if_a_delay_starts_only_after_its_program_has_read_the_request`.
Also `confirm_no_round_trip_by_a_resent_poll`, `count_a_key_as_reading_until_it_disconnects_or_exceeds_max_gap_ms` and the checker's `catch_a_prompt_better_quote_that_its_gateway_has_timed_out`.

## Venues closed auctions without gateways that were only late

**Found by** a model developer, who logged each path on which an auction lacks a dealer's answer. On 2 cores, with 20,000 orders in 5 s, dealers' gateways signed 1,315 timeouts, and venues refused 3,319 auctions as overloaded
but closed 41 without a response. None of those became a worse trade in that run. All 41 had waited under 3 s. The other paths below were found by reading, and shown on virtual time.

| Path | Now |
| --- | --- |
| The wait ended, also early for an attempt that had reached the venue late. Only two gateways' late answers at that very member prevented the close. | A heartbeat shows that the gateway is running. The auction is refused, unless the client's gateway lets it close. |
| A gateway with a backlog counted as silent at a member that rarely asks it. | A heartbeat ends the silence. |
| The client's gateway let auctions close once no match had been late for 30 s, which also holds if nothing matches. | Slow acknowledgements show an overload too. No dealer can delay them. |
| Two collisions or expiries left a dealer out of an order, and late splits excluded it for 30 s and more. | Under overload only an order's sixth failure counts. A collision whose repeat was refused does not count. |
| A dealer declined delayed attempts as too short, after that client's matches had expired. | It does not respond, so the attempt is repeated. |
| Every delayed repeat looked short, so all seven members asked its dealers. | Only an attempt whose client has announced it does. |

**Result** of both fixes, on `5bc5318` with the `full` profile at 2,500/s, one run each. All orders settled, and under 0.1% of the CPU was stolen. The run before the fixes shared the machine with a build.

| Build | Cores | CPU a trade | Wrong winners |
| --- | --- | --- | --- |
| `f310274` | 12 | 12.3 ms | 248 of 100,000 |
| `5bc5318` | 12 | 5.7 ms | 0 of 100,000 |
| `5bc5318` | 8 | 16.7 ms | 0 of 75,000 |
| `5b345dd` | 8 | 18.5 ms | 0 of 75,000 |

The first runs' 4 to 5% and their `no_trade` failures were never reproduced, so it is not known which of these paths they took.

**Failed first.** A restarted gateway sent heartbeats while it waited for a program that never reconnected. The venue then discarded a rival's timely quote, and the order failed if that rival did not quote again.
An earlier tester's script of FIX quotes across a restart showed it in 4 of 4 runs. Such a gateway now sends none, so a program that returns after the venue's wait misses the auction.
`trade_on_the_first_quote_if_a_rivals_program_never_reconnects_to_its_restarted_gateway` fails without that. That also cost [the gateway's other dealers](bug-absent-dealer-stopped-heartbeats.md) their heartbeats.

**Rejected, not built.**
- Counting any response as a sign of life. A backup has asked that gateway nothing before, and its request waits behind the backlog.
- Heartbeats only while there are requests. They would show a venue when other venues ask that dealer.
- Never closing without a running gateway. One that sends only heartbeats would stop every order that names it.

**Cost.** Each dealer's gateway sends seven empty messages a second to each venue, and an order with under two quote timeouts plus 13 s left sends seven more. A running gateway that never responds delays an order
by two auctions of 4 s, or six with a long lifetime, until its budget of 60 s is used up. Under overload such orders expire, and a dishonest dealer can spoil six attempts before it is penalized.

**Open.** A gateway that is paused for the whole wait [looks dead](bug-overload-changed-winners.md). A single gateway that stays late while the rest is healthy looks dishonest.
Repeats after an order's eighth attempt count against `max_client_unfilled_requests`, and a program whose poll is over 8 s late counts as absent.
A running gateway that never responds looks overloaded for as long, so the delay cannot go without worse prices coming back. A tester saw default orders take 21 s beside one, and 2 of 900 expire.
`trade_in_the_first_auction_beside_a_running_gateway_that_never_responds` is expected to fail. [An attempt](bug-fenced-gateway-delayed-orders.md) for a gateway that is cut off from the ledger brought them back.
These fixes caused [three regressions](bug-hung-dealer-program-failed-orders.md).

**Tests.** In `late_quotes.rs`: `keep_the_best_quote_of_a_running_gateway_that_is_later_than_the_longest_extension`, both `close_no_auction_without_a_running_gateway_*`, and for liveness
`trade_at_any_lifetime_without_a_running_gateway_that_never_responds` and `stop_repeating_auctions_for_a_running_gateway_that_has_used_up_its_budget`. Also `leave_a_dealer_out_under_overload_only_after_six_refusals`,
`count_no_refusal_whose_repeated_auction_a_late_rival_has_left_undecided` and `report_no_decline_of_a_request_that_a_delay_has_made_too_short`.
