# Waivers, and one reservation for each order

T is the quote timeout. Every time below is virtual, from the gateway tests that are named. Nothing here was timed on a real network.

## Problem

Seven members each decided with their own timers when an auction could close without a dealer. The client steered them with five repeat causes, and kept a retry history of
17 fields to choose one. An order had 68 fields. Its attempts could spend different notes, so a cancellation needed one revocation for each, and could not revoke an attempt
whose notes another order had taken.

A slow gateway and a dishonest one send the same messages, so some rule must give up either the best price or progress. Only the owner of that choice can change.

## Decision

A venue certifies only complete auctions, and the client's signature excuses a missing dealer. One function, `select_waiver_time_ms`, decides when. An order is one enum
(`orders/order_state.rs`), holds one set of notes until no attempt can trade, and is cancelled by a waiver of all dealers. One payment revokes what gets no result in 1.5 s.

| What it gains by itself | Before | Now |
| --- | --- | --- |
| Cancelling a running auction | A payment on the ledger, and a wait of 1 s at the coordinator | Under 200 ms, no payment |
| A cancelled attempt whose notes another order waits for | Could trade | Cannot |
| Short-lived orders among longer ones, beside two late dealers | Expired | All 60 trade |
| An unresponsive gateway under overload | Stopped its orders for good | Stops them until its budget of 60 s is spent |

| What it costs by itself | Before | Now |
| --- | --- | --- |
| A lying member starts a cancelled attempt that it had refused | Revoked within 0.5 s | Within 2 s; the status shows `is_cancelling` |
| A forged response | The auction closed at T + 3 s | It is no response, so the order trades in its third auction |
| The shortest lifetime, a link that takes 1 s, and a gateway that has just stopped | Traded | Expires, since five members need T + 250 ms to report it |
| An auction that is open 0.5 s after T, or 2.5 s after its start | Six members asked the missing dealers | Six members coordinate it, for at most one order a second and dealer |

## Rules that changed when they ran

- **Members do not withdraw their reports; the client does.** A member sees a timely response only when it coordinates, so five old reports would have outlived the delay. Any complete
  auction in which the dealer was not overdue now clears all of them. An attempt keeps a confirmation that it has once had, so a dealer gains nothing by being late selectively.
- **A dealer can be late without ever being confirmed.** With a delay of 600 ms it makes a short-lived rival's quote expire, and answers the backups in time, since they ask later. So the attempt
  after an expiry, or after an unconfirmed wait, goes to all seven members at once.
- **A probe at the start of every short order was too much.** It now comes as late as the waiver allows, and at least 250 ms after the start, when most auctions have ended.
- **A probe only for orders near their deadline told the dealers so,** under a quote timeout above 2 s. Its time now depends only on the attempt's expiry, which the request shows anyway.
- **A silence is up to 1 s longer than the outage,** since it counts from the last heartbeat. Waiving at a silence of T + 3 s gave a worse price after four of four pauses of 4.6 to 4.9 s
  on real processes (T = 2 s). Such a dealer now has until T + 3 s of the attempt, or until its silence lasts T + 4 s.
- **A pause of T + 3.5 s still costs the best quote.** Repeating an attempt whose dealer's gateway was running at its start closed that case, but made the first orders of each real outage
  take 5.6 s instead of under 4.5 (T = 1 s), and failed six tests. `wait_only_once_for_a_silent_gateway` requires a trade by T + 3.5 s on the same messages, so no rule passes both. It was dropped.
- **A waiver hid ignored awards.** A dealer that was confirmed late was waived at the leader's first report, before five members had reported the award, so it was never counted: four
  of four orders asked it. An awarded dealer is now probed at once, and its budget ends the wait only after five reports.
- **A last attempt waived an honest winner whose notes waited 2 s for a slow ledger.** An awarded dealer now has until 1.5 s before the attempt's expiry. Never waiving it would let it stop short orders.
- **A past overload excuses a missing response for 30 s, but an unfunded award only while orders need credits.** With 30 s for both, a dealer that ignored awards made orders expire after each halt.
  With the short time for both, a gateway that still had a backlog lost its best quote.
- **An award can expire before a backup repeats it.** That counts once three members have reported both the award and the expiry, or three successive leaders the expiry.
  That also counted an honest dealer whose award a late rival had left only 500 ms. Such an award now counts only within its order, unless the coordinator reports it twice.
- **Counting every shortfall excluded an honest dealer.** One that can fill one of two simultaneous orders gains a debt of 4 and loses 1 in each round, and reaches the limit in seven.
  A shortfall no longer counts within 2 s of the dealer's delivery of that asset to the same gateway. With four trades in 2 s, a dealer already had that freedom.
- **An expired match counts only within its order.** A rival or a leader can cause it, so it takes six to leave the dealer out, or two near the deadline. Two lying leaders would otherwise remove the best quote.
- **A partial waiver goes only to the coordinator.** Seven coordinators would each propose the auction. Backups get it with the next poll if no outcome follows.
- **A repeat earns a credit** unless the gateway is overloaded and several dealers are late, so one holding cannot use up the credits of other orders.

Rejected: revoking after two round trips unless the coordinator objects, as before. A coordinator that misses the cancellation then matches on spent notes, which counts against an honest client.

## Limits that remain

- **The shortest lifetime gets one attempt.** It is T + 2 s, and an attempt needs T + 1 s. Collisions no longer end it, but a wait for notes or one slow block does. The status shows the last phase.
- **An order holds whole notes.** Splitting one note for each order would show unfilled orders on the ledger, or cost a payment for each purchase.
- **A leader can feign an overload** for 30 s by delaying its acknowledgements and a poll, and orders beside an unresponsive gateway then expire. Delaying the poll gets it replaced, unless
  the gateway's machine is saturated. Before [polls had to confirm an overload](bug-fenced-gateway-delayed-orders.md), it could answer them at once and remain the leader.
- **A repeat shows that time remains,** unless no order is ever repeated.

## Tests that changed

| Test | Change and reason |
| --- | --- |
| `refuse_no_repeated_quote_while_a_late_rival_extends_the_auctions`, `refuse_no_quote_directly_after_a_refused_one_while_auctions_are_repeated_for_a_late_rival`, `lease_no_note_of_an_extended_auction_while_others_are_free` | Now `refuse_no_quote_while_a_late_rival_delays_the_auctions`, with all their seeds, which allows no collision at all |
| `serve_a_burst_from_single_notes_at_the_best_quote` | Merged into `refuse_no_instruction_of_a_burst_on_single_notes`, which now passes |
| `refuse_no_repeated_quote_while_overlapping_orders_buy_a_whole_holding`, `refuse_no_repeated_quote_of_a_dealer_that_answers_just_before_the_quote_timeout`, `refuse_no_repeated_quote_of_a_dealer_that_answers_after_the_first_request_has_expired`, `refuse_no_repeated_quote_of_a_dealer_whose_gateway_restarts_after_the_first_refusal`, `split_a_free_note_instead_of_reusing_the_lease_of_an_open_auction` | Now `refuse_no_quote_*` in `penalties.rs` and `slow_dealers.rs`. They required a first collision, and now allow none. |
| `refuse_no_repeated_quote_of_a_dealer_whose_split_takes_seconds` | Dropped. It required a first collision. `keep_the_best_quote_of_a_new_dealer_whose_split_takes_seconds` delays the split. |
| `refuse_no_order_of_a_dealer_whose_own_quote_spends_its_note` | Now `refuse_no_order_of_a_dealer_whose_own_quote_needs_its_note` |
| `keep_asking_a_dealer_that_can_fill_only_one_of_two_simultaneous_orders` | Now `exclude_no_dealer_that_sells_out`, with shortfalls for collisions |
| `keep_the_best_quote_while_a_cancelled_repeat_reserves_the_dealers_holding` | No repeat reserves notes. It now cancels an order for the whole holding. |
| `keep_the_best_quote_of_a_dealer_whose_notes_are_refused_six_times_under_overload` | Dropped. It forged notes instead of colliding, and `leave_a_dealer_out_under_overload_only_after_six_refusals` requires the opposite. |
| `refuse_no_order_of_a_hedging_dealer_whose_coordinator_misses_its_announcement` | Dropped. A quote cannot take an order's notes, so nothing is announced. Its sibling remains. |
| `revoke_a_dealers_failed_order_after_a_restart_only_if_it_is_cancelled` | A timeout now closes the attempt, so `revoke_no_attempt_whose_auction_has_timed_out` expects no payment. |
| `revoke_an_attempt_once_another_order_has_released_its_notes`, `trade_no_cancelled_order_while_another_order_holds_its_notes` | One test with both delays, which passes |
| The tests of `live_attempts.rs` that start a refused attempt after the cancellation | **Weaker:** they start it after 2 s instead of 0.5 or 1 s. The random one no longer exempts any attempt, and ends attempts as `Incomplete` or `ResponseExpired` in place of a timeout. |
| `trade_in_the_first_attempt_beside_a_forged_quote_under_a_long_quote_timeout` | **Weaker:** as `trade_beside_a_forged_quote_and_a_dead_gateway_under_a_long_quote_timeout`, it expects the third auction. Only a waiver can close the first. |
| `trade_a_short_lived_order_despite_a_slow_link_and_a_dead_gateway` | **Weaker:** the gateway stopped 3.5 s earlier. The original case is an expected failure. |
| `trade_beside_a_gateway_that_never_responds_although_one_leader_delays_its_acknowledgements` | It passes, since polls now discard the late acknowledgements. A leader that starts before the order is a new expected failure. |
| `end_an_order_in_the_same_way_whatever_the_dealers_answer` | Its unfunded client holds 90% instead of 50%, since that now gets no auction. |
| `cancel_a_restored_order_while_the_gateway_catches_up` | Restored to a cancellation that races a live attempt |
| `exclude_a_dealer_whose_input_notes_never_existed` | The dealer is excluded after three refused matches instead of four. |
