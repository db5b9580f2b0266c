# Suspicion removes repeats, and excludes no dealer

T is the quote timeout, 1 s in every figure. Times are virtual, from the gateway's tests, unless a line says otherwise.

## Problem

A client's gateway counted ignored awards, refused notes, shortfalls and double responses against a dealer, and left it out of later orders for up to 32 minutes.
A correct dealer produces all four. Four load flags were meant to tell when, and three rounds of fixes each added a case to them. A gateway cannot see another gateway's load,
so one client's list still cost another the best quote in 370 of 1,100 orders on real processes. A dealer's gateway did the same to clients.

## Decision

Every order's first attempt asks all its dealers. No evidence at a client's gateway is beyond a correct dealer, so `orders/exclusions.rs` is deleted, with the attribution of failed matches,
the count of ignored awards and its five exceptions, one overload flag, and the message that reported shortfalls.

One bit for each dealer remains. It is set when an order has repeated its auction for the dealer's award or notes in vain, and cleared by the dealer's next trade. It removes only repeats.
The flags that remain can only prolong a wait, so a wrong guess costs time or an expiry.

A dealer's gateway still ignores a decision node whose awards do not trade, but at most two of a venue, and never the client for them.

## What a liar gains

The best dealer trades once, and then answers each award of 30 orders as shown. Each order starts 3 s after the previous one has traded with the rival, which takes 0.1 s without the liar.

| It answers with | Rule | Orders that ask it | Awards | Mean latency | Longest |
| --- | --- | --- | --- | --- | --- |
| Nothing | Exclusion | 4 | 6 | 1.0 s | 9.1 s |
| | Suspicion | 30 | 32 | 4.4 s | 13.1 s |
| A shortfall | Exclusion | 8 | 8 | 0.15 s | 1.5 s |
| | Suspicion | 30 | 30 | 0.87 s | 1.6 s |
| Missing notes | Exclusion | 5 | 8 | 0.13 s | 0.3 s |
| | Suspicion | 30 | 64 | 0.35 s | 1.8 s |

With 60 s between orders, exclusion gave it 9, 12 and 11 awards, and suspicion the same as above. The latencies beside shortfalls come from the test: its dealer is a correct gateway
whose messages are replaced, and it ignores the decision nodes whose awards it believes to have funded. `bound_the_awards_and_the_delay_of_a_dealer_that_funds_none` repeats this with 12 orders.

**So a modified dealer now has a last look at every order that it wins, where it had one in five.** Its option lasts until T + 3.5 s, or T + 1 s once its budget of waiting is spent.
That is the price of never excluding a correct dealer. A client can stop naming it.

## Options

| Option | Result |
| --- | --- |
| Another load flag | Not built. The load is at gateways that the client cannot observe, and a dealer's own word is free for a liar. |
| No state across orders | Not built by itself. Each order would take as long as the first: 13.1 s, or 5 auctions with short-lived quotes. |
| A suspect gets only the award timeout of 1 s | Not built. A correct dealer's award waits up to 2.6 s for the notes of a failed venue, and would lose. |
| Suspects fund in advance | Not built. It brings back the contention for notes that [awards](dealer-funding.md) removed. |
| Suspicion that applies only at T + 3 s | Built first. A dealer whose ignored quotes expire after 1.9 s then took 5 auctions of every order. A suspect's award is now waived at once after one expiry, which makes it 5, 2, 2. |
| Asking a dealer again after its order has waived its award | Landed first. In 2 of 2,500 seeds each repeat waited for the award until the rivals' short-lived quotes had expired, and so did the order. `ask_no_dealer_again_in_an_order_that_has_waived_its_award` shows it. |
| Changing only the client's side | Built first. 13 of the 30 orders then did not ask the dealer that ignored awards: its own gateway had excluded three decision nodes, and with them the correct client. |

## Beside another client's list

On real processes, six CPUs of a machine that was heavily loaded otherwise, one client sent 400 packages of 128 lines to 20 dealers, and another 1,100 small orders. Each row is one run.

| Rule | Small orders at a worse quote | Their latency |
| --- | --- | --- |
| Suspicion | 51 | 4 to 20 s |
| The same, but no early last attempt or suspect's waiver while several dealers are late | 3 | 19 to 20 s |

No order after the load lost its price, and all settled. The rest waited until their last attempt. Never waiving while several dealers are late would save those, and let one hung gateway
with two dealers stop every order that names them, which `trade_with_a_prompt_dealer_while_two_others_always_answer_late` forbids. The messages are the same until the funding arrives.
Two liars can now delay an order until its last 2T + 13 s.

## Changed tests

The tests that required an exclusion now require that every order asks the dealer, with exact counts of its auctions. Two tests of `missing_notes.rs` differed only in how the notes
were missing, which no longer matters, and are dropped. What a modified dealer or client gains is kept as two expected failures: `limit_the_awards_of_a_dealer_that_signs_a_shortfall_for_each` and `exclude_a_client_that_revokes_every_slow_match`.
