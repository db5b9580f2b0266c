# Fault tests that had been loosened

**Found by** a model's audit of every changed test line between `5b38156` and `47127f6`. Another model, which wrote none of those changes, read each test
below with its commit. The loosened checks of the oracle, the checker, clock steps, note collisions, [missing notes](bug-unfunded-first-quotes-unpenalized.md) and withheld updates have their own entries.

**Cause.** Each test was adapted to a change of the product, in that change's commit and without a second reader.

**Fix.** The table has each verdict. A third model checked each reason that kept a test changed, found none false, and tightened five tests that were looser than their reasons allow. **Cost.** None, since only tests changed.

| Test | Change | Verdict |
| --- | --- | --- |
| `pay_a_coupon_and_redeem_a_bond_with_one_command_each` | The transfer had moved behind the coupon | Restored. It passes with the transfer between the roll and the coupon. |
| `resend_an_outcome_that_the_coordinator_withholds` | The test sends the poll itself | `poll_for_a_withheld_outcome_400_ms_after_the_quote_timeout` now requires the gateway's own poll, and an outcome in 1,450 ms. The earlier 550 ms are the cost of rounds, and of not escalating before the quote timeout, which showed dealers whether an order had a winner. |
| The admission tests | No test had a round trip above 0 | `keep_the_throughput_between_distant_sites` covers 80 and 400 ms. The latency target that the deleted tests asserted no longer exists. |
| `certify_other_auctions_while_members_wait_for_an_unwatched_one` | 2.27 s became 3.27 s | The cost of waiting for a delayed response, and of the signers' own quote timeout. The early proposal must still be rejected, and the other auction still ends in 150 ms. |
| `sign_an_early_timeout_only_after_the_own_timer_also_with_an_empty_disk` | Longer waits | The same cost. It requires no signature for longer, and still exact counts afterwards. |
| `report_a_quote_timeout_if_a_dealers_gateway_stays_down` | 9 attempts became 7 | The same cost: the first auction takes 3 s longer. The count is exact. It no longer reaches the limit on retries, so a new test requires exactly 9 attempts under a lasting outage. |
| `certify_the_best_quote_and_tell_each_party_only_its_part` | Waits 1 s for loss reports | 850 ms are the cost of reporting losses at one time, and 150 ms that of [rounds](rounds.md). The match keeps its 100 ms. |
| `send_five_no_match_reasons_when_no_quote_is_within_the_limit`, `refuse_invalid_orders_without_delaying_their_batch` | 100 and 150 ms became 700 ms | An earlier result would leak whether a quote was within the limit. The first test now also has a lower bound, and valid orders keep 150 ms. So do the invalid ones, apart from a forged signature. |
| `refuse_the_excess_of_twice_the_capacity_and_then_recover` | The first 5 s get 2.8 s | It was a new test, and bounds that period too. The latency at the onset of an overload stays above 2 s, but no answer is wrong. |
| `withhold_credit_under_overload_without_a_takeover`, `refuse_promptly_under_overload_if_a_gateway_ignores_its_credit` | One test became two, and the second has five times the job delay | Credit replaced the refusal at the earlier load, which the first test keeps, with the best quote for every order. The refusal still takes under 10 ms. A third test sends the original 150 orders at once, and requires the best quote for all. |
| `skip_two_slow_members_and_return_once_they_recover` | Round 8 became 10 | The intended effect of keeping a throttled member from leading. The round is exact. |
| `expire_an_order_at_its_deadline_and_continue_one_that_asked_for_longer` | 10 s became 30 s | It follows the default lifetime, within 500 ms as before. |
| `settle_each_order_once_at_the_best_quote_after_a_long_halt` | Orders of one hour | The halt of 120 s outlasts the default lifetime, and such an order must expire. `scenarios/default-lifetime-*.toml` cover the default. |
| `check_recovery_from_checkpoint` | Waits for a failure to be final | The cost of making a failure final only once no copy of the disk can trade. The reason is still asserted, and the wait must be 18 to 19.5 s. |
| `keep_final_answers_ids_cursors_and_venue_lists_on_an_old_or_empty_disk` | Two failures are sorted | As strict as the promise: each appears once, and no document orders them. |
| `report_a_node_that_started_on_a_wrong_clock_as_not_ready_until_it_is_corrected` | Not ready with 11 nodes down, instead of 6 | It follows the documented health check, under which a node stays ready through a halt. It now stops 10, the exact threshold. |
| `View::add_messages` | Simultaneous messages of an instruction committee are sorted by size | Their earlier order was that of the senders' keys, and a digest selects the sender. Sizes, times and fields are still compared. |
| `keep_promises_with_five_liars_while_correct_nodes_restart` | No restart while a dispute is open | That would be six faults. The test with four liars restarts nodes at any time. |

**Since `47127f6`,** `open_the_network_of_47127f6_and_continue_trading` had stopped requiring that its challenge is defended after the start. The stated reason was that a
new block can have the stored time, but voters refuse such a block. In a traced start the defence came 6 s after the first new block. The assertion is restored, and passed
in 11 of 11 runs at a load average of 125 to 165. The failure that prompted the change left no log, and did not recur.
