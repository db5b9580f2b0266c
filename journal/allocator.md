# One allocator without timers

## Problem

Every quote named its notes before the winner was known, so winners collided, and the wallet had two allocators: a queue with
five timers for orders, and leases with exclusive notes for quotes (`note-pool.md`). With awards only the winner needs notes, so
one queue can serve orders, awards and payments. But a plain queue collapses when a dealer sells out: the dealer wins more than it
holds, each award at the head waits for the next proceeds, and the queue behind it grows.

## Rules

For each asset, n is the number of requests that are queued or hold notes.

1. **Coverage.** A request joins the queue only if the total covers it beside those that have joined before. Otherwise it is
   uncovered and delays nobody. It is insufficient once certified trades and ledger events have spent so much of what the account had received
   by its arrival that its minimum does not remain. Later proceeds can serve it, but cannot keep it waiting.
2. **Size.** With n of at least 3, free notes above 3 × `size` are split, where `size` is the total divided by 4n.
3. **Minimum size.** `size` is at least the committed total divided by 2n, and 1/512 of the first waiter's amount.
4. **Exact notes.** While the free notes total less than the waiters' amounts, a split first makes one exact note for each, smallest first.
5. **Padding.** A split's output count follows from n and its inputs' share of the holding. Zeros fill it.
6. **Dust.** A grant takes up to two of the smallest notes while more than 8n + 16 are free.

## Measurements

`sellout.md` has four later rules. At `a54f91cc`, the example `simulate_pools` drove the production allocator with Zipf orders from 3,000 clients to 40
dealers. It assumes 130 ms from a funding to its certificate and 250 ms on the ledger, and has no packages or CPU limit. A split is
proved at 30,000 outputs a second, as measured (768 outputs in 23 ms). It is seeded, so each figure is one run. A wait is the time
that notes and shortfalls add to an order. The CPU time is from a development build on a loaded machine.

| Flow | Wait in ms, p99 / p99.9 | Inputs a trade | Split outputs | Busiest dealer's allocator, µs an order |
| --- | --- | --- | --- | --- |
| 2,500/s for 60 s | 0 / 259 | 4.3 | 5,360 | 2.1 |
| 10,000/s for 20 s | 261 / 459 | 3.6 | 38,122 | 1.7 |
| 2,500/s, one dealer wins 65% | 0 / 342 | 4.1 | 7,988 | 4.4 |
| The same, all in one bond | 255 / 545 | 2.3 | 25,691 | 2.6 |
| **Sellout:** 2,500/s, the best dealer on 80% holds 7% of its quotes | 696 / 825 | 4.7 | 114,493 | 18 |
| 200 orders in 100 ms from one note | 1,276 / 1,292 | 2.2 | 1,203 | 1.0 |
| **Burst:** 1,000 orders in 200 ms from one note | 1,220 / 1,275 | 2.0 | 4,913 | 1.0 |

Each row below removes one rule. Cells are the wait at p99 / p99.9, and the split outputs.

| Without | One bond | Sellout | Burst | Other effects |
| --- | --- | --- | --- | --- |
| (all rules) | 255 / 545; 25,691 | 696 / 825; 114,493 | 1,220 / 1,275; 4,913 | |
| 1. Coverage | unchanged | **52,273 / 54,207; 1,058,647** | unchanged | |
| 2. Any split | over an hour | 29,980 / 44,915; 0 | 425,073 / 428,941; 0 | p99 of 12 s at 2,500/s |
| 3. `committed / 2n` | 255 / 545; 25,717 | 726 / 1,116; 129,401 | 1,214 / 1,268; 4,935 | 10,081 splits instead of 6,977 in the sellout |
| 4. Exact notes | 156 / 469; 23,462 | 714 / 1,343; 111,679 | 1,999 / 2,046; 2,510 | They cost steady flows up to 100 ms, since their waiters always wait for the split. |
| 5. Padding | 255 / 545; 25,587 | 696 / 816; 54,062 | 1,220 / 1,275; 4,270 | The count would show the ratio of the requests to the holding. |
| 6. Dust | 255 / 545; 25,665 | 707 / 1,037; 113,201 | unchanged | 0.6 fewer inputs a trade, but the notes of a holding grow from 6.2 to 6.9 in a minute instead of falling to 5.8. |

Both tables have exact notes in the order of the queue. Smallest first came later. It lowers the sellout's p99 from 696 to 623 ms, and the median of 600
sales from one deposit from 530 to 424 ms. It raises the sellout's p99.9 from 825 to 1,233 ms, because the largest requests wait longer.

**A burst is still slow.** Its split starts at the third order, when nothing shows how large the burst will be, so its outputs are split again. The dealers then do the
same. On 49 processes of a loaded machine, one run each, the medians of six bursts of 600 orders were 1.7 to 3.1 s with a development build, and 1.0 to 1.9 s with the
previous release. The slowest order took 5.7 s instead of 56 s. Neither is a timing result.

## Options that were not chosen

- **Serving later waiters while the first lacks notes,** as long as their excess is uncommitted. It lowered the sellout's p99 by 15 ms, and changed no burst.
- **Up to 64 more notes in each pool,** in anticipation of a burst. It made 6 to 16 times the outputs at 2,500/s, and changed no burst's median by over 5%.
- **Eight notes a request, split above 6 × `size`,** as first designed. It makes 29 to 67% more outputs in the five flows. Its p99 in one bond
  is better (133 ms), and its p99.9 in the sellout is worse (1,270 ms).
- **An output count that depends on n alone.** Each large note of proceeds in a busy pool would then cost hundreds of outputs. It was not measured. A dealer's
  count already depended on its inputs' share of the holding; a client's now does too.
- **Granting the outputs of a stored split** before the ledger has executed it. It saves a client's order up to one block, but a venue's
  no-trade result could then mean a missing note, and orders and payments each had a path for that. All of it is deleted.
- **A short wait for the rest of a burst.** It is a timer. Without it the first order takes a holding's only note for one trade, which is about 430 ms
  of a burst's wait. A deposit makes at least three notes.
- **Coverage without promotion.** A request for the whole holding could then starve behind unfilled orders. So an uncovered request joins the
  queue once every older request has ended and it is not insufficient.

## Dropped tests

| Test | Reason |
| --- | --- |
| `make_the_same_trades_and_splits_whatever_the_unfilled_amounts`, `fund_a_quote_at_the_same_time_whatever_its_amount`, `sell_a_whole_holding_while_an_unfilled_quote_has_a_lease`, `sell_a_whole_holding_while_thousands_of_leases_are_open` | A quote no longer reaches the allocator. |
| `give_one_asset_of_a_package_the_inputs_that_the_others_do_not_need` | An award that needs more than its share of the inputs waits for a merge: `merge_notes_that_exceed_the_input_limit`. |
| `merge_the_surplus_notes_of_a_busy_pool` | Now `bound_the_number_of_notes_in_a_steady_flow`. |
| `tell_reserved_from_insufficient` | Held notes only cause a wait: `make_a_request_insufficient_only_by_a_certified_trade`. |
| `stop_overtaking_a_large_request_after_a_while` | Now `let_no_later_request_overtake_an_uncovered_one_after_the_earlier_holders_have_ended`. |
| `keep_reservations_of_expected_notes_when_their_split_applies` | No note is granted before it exists. |
| `grant_every_funded_request_exclusive_and_sufficient_notes` | Extended, in `tests/properties.rs`. |
