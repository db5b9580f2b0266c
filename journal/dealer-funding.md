# A dealer's gateway funds a quote at its award

## Problem

Every quote named its notes before the winner was known, so winners collided. On a workload in which one dealer sells out, the ledger refused 29,322 of 73,367
matches. Leases, exclusive notes, collision records, loss reports and withheld requests had each been added to repair the one before. A quote had 38 fields,
13 of them flags.

## Decision

A quote signs prices and reserves nothing. `dealers/quote_state.rs` is its state machine, and a test walks every path of it. `dealers/funding.rs` is the dealer's
only user of the allocator. Responses and fundings are signed in rounds, logged, synced, and only then sent.

These rules differ from the first design.

| Planned | Built | Why |
| --- | --- | --- |
| The winner verifies its trade's certificate. | Three members of one venue report the win. | A dealer cannot compute the trade digest, which covers the client's hidden inputs. One liar could have attached any valid certificate to a loser's award, and caused declines. |
| Every certified trade reduces the quotable total. | Only that of a client whose latest certified trade with this dealer reached the ledger | A client can void a trade by spending its notes. With the planned rule, its order for a whole holding gave another client a worse price, which an existing test forbids. Another client's trade causes a wait for the ledger instead. |
| A certified trade holds its notes until it expires, uncounted. | If it expires and has blocked another request, it counts against (member, client). | A coordinator could otherwise withhold certified trades from the provers for ever. |
| The random part of `request_id` changes only with a lost or outdated log. | It is new in each process, and each logged answer holds its own id. | A copy of the disk from the last 2 s cannot be detected, so the planned rule still showed a declined request again under its id. Now no detection is needed. A request that was unanswered at a crash is asked again under a new id. |
| A shortfall is reported at once. | At the award deadline, like a loss | Until then a gateway on an empty disk could fund the same quote from a resent award. |
| A request that is not admitted is declined without being stored. | On two paths that decline is logged. | A restart or a refilled budget would let a quote follow it, which proves an equivocation. |
| Every answer waits for its round of 20 ms. | One that comes a quarter of the quote timeout after its request is synced at once. | A program that sends one answer at a time would be limited to 50 a second. |
| A restored funding holds its notes until it expires. | A waiting award takes them 1 s after the restart. | A liar had a loser funded just before a crash. The true award then waited 6 s, and a worse quote won. |
| A gateway signs a timeout at the request's expiry. | It signs none then. | The coordinator has refused the auction 2.5 s earlier. |

The log holds the signed messages, with the request. Logging only their content would allow signing during the sync, but signing a round takes far less than
its sync, and a restart would depend on signing again to the same bytes.

## Notes in flight after a lost disk

No node can tell a gateway which notes its lost process has funded, and two refusals leave a dealer out of an order.

| Option | Result |
| --- | --- |
| Fund nothing for one attempt lifetime after a start | Not built. An outdated log cannot be detected, so each restart would cost 7 s, and short orders their best quote. |
| Allow a third refusal | Not built. Three trades in flight need four, and each is a free option for a modified dealer. |
| After the first refusal, replace an asset's notes before its next award | Built. It costs nothing without a refusal. The payment can void a trade that is still in flight, whose order is then repeated once. |

## Dropped and changed tests

| Test | Reason |
| --- | --- |
| `reserve_nothing_for_a_client_past_its_cap` | Now `reserve_nothing_for_a_request_whatever_the_cap`: no cap reserves anything. |
| `merge_the_notes_of_a_dealer_that_leases_none` | Now `merge_the_notes_of_a_dealer_for_its_award` |
| `decline_a_waiting_quote_once_the_limits_forbid_it` | No quote waits before it is signed. `send_no_quote_after_the_reply_to_the_kill_switch` covers the round in which it is signed. |
| `report_no_signed_quote_as_declined_until_it_has_expired` | Now `report_no_signed_quote_as_declined`: the log has the quote, or its id is unknown. |
| `sign_no_quote_for_a_*` | They answer the first `request_id`, and require that it is never shown again. After a lost log, the request can return under a new id. |
| `show_the_price_of_a_program_that_reconnects_*` | They answer 10 ms before the stated deadline, instead of a quote timeout after the event. |
| `trade_a_short_lived_best_quote_although_a_rival_has_just_lost_its_disk` | The rival is now asked, as after any restart. The bound of 1 s applies if its program reconnects. Otherwise only the winner is checked. |
| `ask_a_twice_refused_dealer_again_only_if_the_lifetime_covers_another_refusal` | Now `leave_a_dealer_out_after_two_refusals_at_any_lifetime`: honest fundings no longer collide. |
| `count_no_refusal_whose_repeated_auction_a_late_rival_has_left_undecided` | It excused a collision that followed a repeat without exclusive notes. Its successor requires that an undecided auction is not a second refusal. |
| `keep_the_best_dealer_if_a_slow_split_spends_the_notes_for_its_repeated_quote`, `keep_the_best_dealer_if_a_slow_split_creates_the_notes_for_its_repeated_quote`, `send_a_repeated_quote_at_the_quote_timeout_if_its_split_is_lost` | They concerned exclusive notes. Their successors delay or lose the split for four awards, and allow no refusal. |
| `sign_no_worse_winner_of_a_short_auction_whose_coordinator_ignores_the_earlier_quotes` | No message names earlier quotes. Its successor has two liars that never reach the best dealer. |
| `repeat_an_auction_only_eight_times_if_one_member_keeps_reporting_a_dealers_outage` | One member's report now causes no repeat at all. |
| `report_a_quote_timeout_if_a_dealers_gateway_stays_down` | It counts nine attempts instead of seven, since no attempt is extended. |
| `settle_every_order_across_a_scheduled_roll_and_roll_no_earlier` | Its roll is 1 s later. No quote is awarded in a date's last second, so those orders trade on the next date. |
| `record_the_decline_of_a_quote_that_has_waited_for_notes` | Now `record_the_shortfall_of_an_awarded_quote` |
| `report_no_unlogged_quote_as_declined_after_a_start_from_an_old_header` | It expects `NotFound` for the earlier id, since no quote is `waiting`. |
