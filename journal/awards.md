# Awards and complete auctions at the venue

See also `dealer-funding.md`, `waivers.md` and `allocator.md`, which have the gateways' parts.

## Problem

Two premises caused most known issues of the trading path.

- **Every quote named its notes before the winner was known.** Three quotes for half a holding each cannot have disjoint notes. When one dealer sold out at 1,500 orders/s,
  the ledger refused 29,322 of 73,367 matches, gateways excluded that honest dealer, and 618 orders got a worse price or none.
- **The venue decided when to stop waiting for a dealer.** A signer could not trust a coordinator's clock, so each of seven members ran its own timers, asked the missing dealers,
  relayed their responses and kept three budgets. The time of a close depended on four files and on one of five repeat causes that the client announced.

## Options

| Option | Result |
| --- | --- |
| **Fund only the winner** | Built. The ledger, its rules and stored notes are unchanged. It costs a round trip, and gives a modified dealer a last look that is signed or reported. |
| Account balances in place of notes | A proof refers to one value of the balance, so debits at two venues void each other. The busiest dealer would need about 200 lanes, which are notes. |
| Standing allocations at each venue | Seven members would need a consensus log, a failed venue would lock funds, and in a model 8 to 18% of orders exceeded the winner's allocation. |
| Fund the client late too | It ends revocations, but puts a confirmation and the check of notes before the award, estimated at 100 to 150 ms. |
| **Only the client's signature excuses a dealer** | Built. Validity is a pure function of signed messages. |

## What each change gains and costs by itself

| Change | Gain | Cost |
| --- | --- | --- |
| Awards | In a model of 2,500 orders/s the ledger refuses no trade, against 67 to 596. Venues see no loser's notes. Loss reports go, and with them a log entry for each batch. | One signature for each trade, verified at five members. In the committee's simulation, the slowest of five orders in a batch takes 153 ms, against at most 150 before. On the old queue of waiters, the model's p99 wait on one busy bond is 105 s. |
| Waivers | Signers lose their timers, watches and relays. No number of lying members can omit a quote without the client's signature. | A dealer that reaches every member but the leader costs 250 ms more (below). Each no-trade result is synced. |
| The allocator | That p99 falls to 276 ms, and the busiest dealer's allocator takes 1.2 instead of 4.3 µs an order (model). | A trade in a burst has about 10 inputs instead of 4 to 5. |

All three together, in one replay of a dealer that sells out (`small`, 6,000 orders at 300/s, a machine too loaded for timing): no wrong winner or missing trade, and
11.75% of orders without their best quote, where the workload's funding forces about 11.62%.

## Rules that differ from the first design

| Planned | Built | Why |
| --- | --- | --- |
| A quote has one expiry, and its gateway stops taking awards at T + 4 s. | It also signs that **award deadline**, as does a decline. | A backup that asks late would award a quote that is already `lost`. The honest dealer's only answers were silence, which counts as a failed match, or a shortfall, which gives a worse price. |
| `ResponseExpired` has no content. | It lists every response that is too old, and none that was never firm. | A decline with a deadline of 0 would have repeated each order without a winner until its end. The list depends on no price. |
| A waived dealer is not ranked. | A waiver only excuses a missing response, and a cancellation allows none. | A quote that arrives after the waiver can still win. The coordinator passes over an ignored award by dropping its response, so no waived price is ever in an auction. Without the second rule, a liar could use a cancellation to keep only its colluder's quote. |
| Not stated | Responses are verified with their batch, after the award. A gateway that has forged one is verified on arrival from then on. | A job before each award costs its latency, and loses batch verification. Without any check, a losing dealer's forged response would leave each winner without a certificate, and get honest clients excluded. |
| Not stated | Waivers and shortfalls are verified on arrival. | A forged waiver would fail its batch early only if a quote could win, which shows a price. A forged shortfall would lock a rival's notes. |
| A timely response withdraws a member's report with a message. | The client withdraws it when an auction completes. | It knows that already. |
| A backup and a new leader propose to all six others. | Only a backup does. | A leader cannot tell a moved order from a new one. A dealer cannot make a gateway move an attempt except through a backup. |
| A signer sends its no-trade result for each proposal. | Once, and then only to a poll | The time of a second one would show that a later auction had no winner. |
| Awards share the rounds of requests. | Their rounds are a quarter as long. | A busy dealer's awards would wait up to 20 ms for the requests' timer. |
| The 15 s without silence follow every start of a member. | Only a restart, and only for dealers that it has not seen since | A dealer that dies just after a network's start would otherwise delay orders for 15 s. |

## Dropped and changed tests

| Test | Reason or successor |
| --- | --- |
| `sign_no_decision_for_a_quote_that_was_reported_as_lost`, `report_no_quote_as_lost_whose_decision_was_signed`, `sign_no_decision_for_a_lost_quote_after_a_restart`, `report_no_loss_on_the_word_of_two_decision_nodes` | No venue reports losses. `sign_only_the_first_kind_of_result_also_after_a_restart` covers the restriction that remains. |
| `refuse_a_timeout_that_hides_the_best_quote` | Now `refuse_an_auction_that_omits_or_passes_over_the_best_quote` |
| `sign_an_early_timeout_only_after_the_own_timer_also_with_an_empty_disk`, `certify_other_auctions_while_members_wait_for_an_unwatched_one`, `ask_an_omitted_dealer_again_after_forgetting_the_auction_of_a_held_proposal` | Signers have no timers, and never sign such an auction. |
| `ignore_a_quote_that_a_gateway_sends_for_imminent_deadlines_only`, `ask_a_withholding_gateway_equally_often_whatever_the_deadline` | No venue knows an order's urgency, and no gateway withholds a request. |
| `certify_no_auction_without_its_best_quote_while_two_gateways_have_backlogs`, `certify_every_order_while_one_gateway_has_a_backlog` | Now `certify_no_auction_without_its_best_quote_whatever_the_backlogs`. The client decides whether to trade without a dealer. |
| `wait_for_the_best_quote_after_another_dealer_of_its_gateway_has_used_up_its_budget`, `stop_waiting_for_a_gateway_whose_dealers_take_turns_at_answering_late`, `refuse_the_quote_of_a_gateway_that_is_always_one_quote_timeout_late`, and the three unit tests of those budgets | A venue has no budget. The client's gateway has one for each dealer, so dealers at one gateway can now take turns, as dealers at separate gateways always could. |
| `include_a_quote_that_only_other_members_received` | The bound is 1,400 instead of 1,150 ms, since a backup runs the auction after the report, where a signer relayed the quote. |
| `treat_a_dealer_with_an_invalid_quote_as_silent` | The bound is 1,350 instead of 1,150 ms, for the report at T + 250 ms. |
| `refuse_invalid_orders_without_delaying_their_batch` | The bound is 160 instead of 150 ms, for the award. |
| `match_an_order_whose_missing_note_appears_while_its_notes_are_checked_again` | It sends no announcement of a revocation. |
| `report_a_signed_quote_that_never_reached_the_venue_as_late`, `report_each_signed_quote_as_late_or_expired_if_only_heartbeats_reach_the_venue` | Such a quote is `lost`, and then `expired`. |
| `report_a_late_quote_only_at_its_expiry_after_a_restart` | It is `late` at once, since the log shows that no quote was signed. |
| `decline_only_short_requests_after_a_paused_venue_has_let_matches_expire`, `report_no_decline_of_a_request_that_a_delay_has_made_too_short` | Short requests are no longer counted, so the dealer sees all of them. Both still check their outcomes. |
| `trade_orders_whose_notes_come_from_a_delayed_split` | It no longer requires that orders start on a split's unexecuted outputs. |
| `keep_asking_a_dealer_whose_collisions_five_settlement_nodes_deny`, `keep_the_best_dealer_if_its_first_quote_precedes_the_split_that_creates_its_notes` | There is no collision query, and a funding uses only notes that are on the ledger. |
| `tell_only_its_client_whether_the_dealer_spent_the_notes_of_a_refused_trade` | Settlement nodes no longer answer that query. |
| `limit_a_gateway_that_is_always_late_to_a_fifth_of_the_time`, `charge_the_answers_that_a_paused_member_reads_together_once`, `stop_waiting_for_a_silent_gateway_until_it_responds` | These are the three unit tests of the venue's budgets. |

## Measured on 243 processes

Three alternating replays of the sellout workload, each 30 s at 2,500 orders/s on 32 otherwise idle cores, with a new seed for each pair. The three changes were measured only together.

| | `fabc5773` | `9d710928` |
| --- | --- | --- |
| On time | 31.0, 28.2, 31.2% | 93.0, 93.9, 96.8% |
| Proven trades, p50 | 4.9, 10.2, 6.6 s | 461, 449, 426 ms |
| Proven trades, p99 | 32.3, 44.6, 40.2 s | 1,164, 1,129, 1,037 ms |
| CPU a trade | 18.7, 22.8, 21.1 ms | 10.8, 10.7, 10.2 ms |
| Wrong winners | 2,101, 169, 0 | 0, 0, 0 |
| Missing trades | 260, 15, 0 | 0, 0, 0 |
| Orders without the best quote (reference: 0.1018, 0.0997, 0.1002) | 0.184, 0.036, 0.034 | 0.1125, 0.1129, 0.1171 |

The goals of 97% on time and of at most 0.01 above the reference are both missed in all three runs. The old share is probably low where long delays let proceeds arrive first.

The excess over the reference counts orders, and is no unused funding. In one later replay on `small` at 2,000 orders/s, on a loaded machine, 17.0% missed the best quote against the reference's 12.9%.
Debiting each trade 100 ms after its order, the dealer's holding covered 2 of those 6,792 orders, and with 300 ms 144. It delivered 3.6% more dollars than in the reference, in 12.5% fewer trades.
The likely cause is that a large award waits for a certificate, and takes proceeds that arrive meanwhile, where the reference refuses it at once and serves several small ones. Shifting the reference's orders by up to 500 ms moves its share by only 0.004.

With ample funds, awards cost a little. These are three alternating replays of the sample workload, 40 s at 2,500 orders/s, with AVX2 only. Both checkers passed each.
The first run of `fabc5773` had 5.5% of stolen CPU, and is no timing result.

| | `fabc5773` | `026da912` |
| --- | --- | --- |
| On time | 96.78, 99.95, 99.96% | 99.98, 99.99, 99.97% |
| Proven trades, p50 | 500, 375, 390 ms | 428, 414, 420 ms |
| Proven trades, p99 | 1,098, 583, 594 ms | 667, 620, 640 ms |
| Claims net of the window, p50 | 598, 447, 477 ms | 519, 491, 499 ms |
| Claims net of the window, p99 | 1,267, 655, 676 ms | 757, 704, 743 ms |
| CPU a trade | 10.33, 10.26, 10.33 ms | 10.48, 10.53, 10.46 ms |
