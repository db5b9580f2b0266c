# The note pool

## Problem

An order or a quote holds its notes until it loses or until its change returns, which takes a ledger round. Holdings may
be only 1.05 times a member's obligations, sizes span 10,000 to 50,000,000, and a few members get most of the flow. A
client that waits for notes is late. A dealer that waits past the quote timeout loses an auction that it should have won.

## Method

`cargo run -p vireo-wallet --example simulate_pools` drives the production allocator with Zipf orders from 3,000 clients
to 40 dealers. It is a model: it assumes 300 ms from a match to its receipt and 80 ms until a split is stored, knows each
price in advance, and has no packages. It is seeded, so each figure is one run. A wait is the time that notes add to an order.

## Options, each added to the one before

The longest wait in ms, for 200 orders from a client with one note. The orders arrive within 1, 100 or 1,000 ms.

| design | dealers hold 105%: 1 / 100 / 1,000 ms | dealers hold 2,000%: 1 / 100 / 1,000 ms |
| --- | --- | --- |
| Best fit, one split for all waiters, outputs usable on their receipt | 2,305 / 1,742 / 1,946 | 375 / 645 / 1,225 |
| Outputs usable once 11 nodes have stored the split | 1,415 / 1,268 / 784 | 155 / 205 / 840 |
| Under pressure, split instead of granting an oversized note | 1,010 / 994 / 373 | 255 / 320 / 344 |
| Spare notes follow the recent amounts instead of the mean | 1,005 / 578 / 413 | 245 / 378 / 95 |
| A quote shares notes after 400 ms instead of 500 (**chosen**) | 1,170 / 812 / 350 | 245 / 378 / 95 |

The first design was the wrong guess. It counted one ledger round for a burst, but the client's split is followed by
each dealer's, and the first requests take large notes before any queue exists to justify a split. Splitting under
pressure raises the outputs at 2,500/s from 834 to 2,393 for 150,000 orders. The last row is worse here, and was chosen
because a quote that misses the timeout changes the winner, whereas a shared note only costs time.

The chosen design on steady flow, and with one part removed:

| flow | variant | wait ms p99 / p99.9 / max | inputs a trade | split outputs | quotes shared / refused | notes a holding at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500/s, 60 s | chosen | 15 / 206 / 491 | 2.84 | 2,113 | 2 / 0 | 6.3 |
| | each deposit is one note | 443 / 946 / 1,864 | 2.96 | 76,236 | 1,812 / 581 | 6.0 |
| | no splits ahead of demand | 15 / 206 / 491 | 2.83 | 1,432 | 2 / 0 | 6.3 |
| | no dust merging | 15 / 206 / 491 | 2.13 | 1,871 | 2 / 0 | 8.6 |
| 5,000/s, 60 s, one dealer wins most orders | chosen | 15 / 142 / 696 | 2.89 | 8,979 | 0 / 0 | 7.6 |
| | no splits ahead of demand | 58 / 148 / 737 | 2.91 | 13,880 | 0 / 0 | 7.6 |
| | no dust merging | 15 / 142 / 696 | 2.09 | 7,416 | 0 / 0 | 11.2 |
| 2,500/s, 10 s | chosen | 259 / 446 / 747 | 2.28 | 5,094 | 3 / 0 | 5.2 |

- Splitting deposits by the square root of their amount matters most. It makes 2.5 notes for a holding on average.
- Splitting ahead of demand helps only the hot dealer.
- Dust merging gains no time, and costs 0.7 inputs a trade. It stays because each trade adds two notes of proceeds, so
  without it a wallet and the ledger's note set grow with every trade.

## Counts that hide amounts

Settlement nodes count outputs, so the square-root rule told them each deposit's amount to within 2/count: 0.4% for 500
notes. A pool split leaked too, since it made as many spare notes as the remainder could afford. Now a deposit's count depends
only on role and asset class, and a split is padded with zeros to a count that follows from its waiters. The model, with padding:

| notes: client bond, client cash, dealer bond, dealer cash | 2,500/s, 60 s: wait ms p99 / p99.9 | inputs a trade | split outputs | hot dealer: p99 / p99.9 |
| --- | --- | --- | --- | --- |
| square root, no padding (leaks) | 15 / 206 | 2.84 | 2,113 | 15 / 142 |
| 1, 4, 4, 128 | 60 / 374 | 3.07 | 33,860 | 80 / 401 |
| 2, 4, 2, 256 | 54 / 285 | 3.29 | 44,258 | 71 / 286 |
| 2, 8, 8, 256 | 15 / 214 | 3.54 | 23,481 | 15 / 224 |
| 2, 4, 4, 256 | 15 / 233 | 3.30 | 38,769 | 28 / 235 |
| 2, 4, 4, 128 | 15 / 233 | 3.21 | 33,304 | 36 / 235 |
| **2, 4, 4, 64** (chosen) | 15 / 231 | 3.15 | 33,795 | 50 / 241 |

More notes for a dealer's cash gained nothing, because a hot pool grows by demand within its first second. With 64, one request
can also spend a whole deposit without a merge. The generator's 150,000 holdings are mostly bonds (71,200 of clients, 68,362 of
dealers), so they make 479,200 notes, and 8 for a dealer's bond would make 750,000.

Notes of unequal size would need fewer inputs, but an input names its output index, so best fit would publish the amount's rank.
Input counts still show a ratio between a trade and its account's notes. Hiding that needs dummy inputs on every trade.

## Sharing instead of declining

A dealer whose funds exist but are tied up in other quotes' notes could decline, which gives the order to a worse quote.
Instead it signs over notes that other quotes hold. The ledger spends a note once, so if both win it refuses one, and that
client's gateway asks again. A dealer declines as `Reserved` only if its matched quotes leave too little, and a client
leaves out a dealer only after six refusals. A client past its cap at a dealer (1,024 quotes) gets quotes that hold no notes.

## Leases for quotes

The sections above describe what orders and payments still do. For quotes it leaked: an unfilled request held notes by its amount, and the
[privacy review](privacy-review.md) measured a holding through that. Now every answer, even a decline, leases one note for the quote timeout. The code that
leases and splits is never given an amount. A quote above its note signs on further notes without holding them, and holds them once it is matched.

| Option | Result |
| --- | --- |
| No quote waits: sign on the outputs of a split before its proof exists | Not built. Held notes would still follow amounts, so collisions would answer the same comparison. A large split's proof could also lose the race with the trade. |
| Large quotes avoid each other's further notes | Not built. It should prevent most collisions in a burst, but an unfilled amount would decide whether two real trades collide. |
| End a lease at `lost` | Not built. A dealer that declines gets no report, so the lease's end would show whether the holding covered the amount. |
| Shorten the fixed time of a no-match result | Not built. Quotes still wait, the check of the client's notes must end by then, and each auction with a later answer closes at the timeout. |
| Leases, with exclusive notes for the one retry that follows a collision | **Chosen.** That retry's amount has been matched, so it was funded. |

The model now holds a losing quote for 750 ms after the match, and has the flows below. Each cell is one seeded run: best fit by exact amount, then leases.

| Flow | Orders | Wait ms p99 | Wait ms max | Inputs a trade | Split outputs | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| 2,500/s, 60 s | 150,000 | 69, 30 | 730, 613 | 3.10, 3.16 | 74,955, 32,196 | 1, 5 |
| 10,000/s, 20 s, 3 to 5 quotes | 200,000 | 241, 210 | 1,080, 885 | 2.89, 2.63 | 452,203, 176,941 | 3, 19 |
| 2,500/s, one dealer wins 65% and holds 105% of what it delivers | 150,000 | 70, 40 | 748, 748 | 3.13, 3.17 | 77,253, 30,365 | 0, 4 |
| The same, and dealers only sell one bond | 150,000 | 72, 80 | 698, 698 | 2.23, 2.21 | 81,137, 59,862 | 0, 10 |
| Burst in 1 ms, dealers hold 105% | 200 | 1,175, 745 | 1,225, 765 | 4.07, 5.08 | 3,210, 2,335 | 18, 66 |
| Burst in 100 ms, 105% | 200 | 1,188, 817 | 1,458, 900 | 4.39, 5.32 | 4,165, 2,616 | 16, 64 |
| Burst in 1,000 ms, 105% | 200 | 605, 510 | 1,366, 920 | 5.83, 5.15 | 5,490, 2,218 | 2, 8 |
| Burst in 1 ms, 2,000% | 200 | 235, 245 | 245, 615 | 5.00, 3.35 | 5,707, 1,375 | 0, 1 |
| Burst in 100 ms, 2,000% | 200 | 427, 686 | 506, 747 | 4.16, 3.65 | 5,316, 2,168 | 0, 4 |
| Burst in 1,000 ms, 2,000% | 200 | 168, 225 | 171, 250 | 4.88, 4.36 | 4,888, 2,301 | 0, 0 |

In the bursts the client has one note, and each dealer has a deposit's four. The failed variants at 10,000/s, whose refusals came as the pools first grew:

| Variant | Refused |
| --- | --- |
| A lease takes any free note. Leases then take the large notes, and each split finds only one or two. | 4,020 |
| A lease reuses the note of a lease older than 200 ms first, and takes a large note after 200 ms | Over 3,600 |
| A lease never takes a large note during a split, a split has up to 512 outputs, and twice as many notes are spare (first 5 s) | 37 |
| The open leases aim at a fifth of the holding instead of a third (first 5 s) | 8 |

## Still slow

A burst that needs much of a dealer's holding at once has a third of its orders refused and retried. Avoiding that takes notes that fit the amounts, which is the leak.

The model is sensitive to slow splits. With 200 ms for a split and 100 ms for a decision, the first 4 s of the three flows at 2,500/s had 14, 45 and 180 refusals
instead of 1, 0 and 0.

## On a real network

One run each of `6c42dfb` on the `full` profile, with a 3 s window. The holdings cover only the run, so a leased note is 15 times smaller than in a run of 300 s.

| Flow | Orders | On time at the best quote | p99 ms | Split outputs | `DealerInputSpent` |
| --- | --- | --- | --- | --- | --- |
| `tight-funding`, 20 s | 50,000 | 100% | 466 | 21,243: over half in the first 3 s, then 0.2 a trade | 151, at a constant rate |
| `bursts`, 18 s with one burst | 84,000 | 76.3%, all at the best quote | 1,744 | 127,850: about half around the start of the burst | 190 |

The burst used 27.5 of the 32 cores. Its splits led to a comparison of spare notes in the model: the first 5 s of 6,000/s with 3 to 5 quotes, holdings for 30 s, and 120 ms for a split.

| Spare notes for each waiting order | Outputs of a dealer's split, in multiples of its target | Clients' outputs | All outputs | Wait ms p99 / p99.9 | Refused |
| --- | --- | --- | --- | --- | --- |
| 32 | 2 | 29,865 | 66,397 | 276 / 452 | 14 |
| 16 | 2 | 19,784 | 56,236 | 277 / 444 | 13 |
| 8 | 2 | 16,826 | 52,763 | 275 / 444 | 13 |
| 4 | 2 | 16,238 | 52,268 | 280 / 460 | 13 |
| 32 | 1 | 29,937 | 60,549 | 280 / 451 | 11 |
| **8** | **1** (chosen) | 16,874 | 47,553 | 280 / 444 | 9 |

The longest wait for 200 orders in 1 s from one note varied from 530 to 1,395 ms without a trend. It was 1,126 ms in the first row and 1,395 ms in the last.

On `bb801ee4`, with that choice and other changes, the same `bursts` run had 96.4% on time, a p99 of 1,204 ms, 89,876 split outputs, 79 refusals and 3.38 inputs a trade.
Only the first 3 s of the burst had a p99 above 1 s. On the `small` profile and a busy machine, `benchmarks/stress.py` had 0 and then 200 of 200 on time for `burst`,
and 163, 117 and 192 for `burst-tight-dealers`, each on a later build. Every order had the best quote.

## A loaded network

At 7,000/s on a real network, the first 4 s were late, and most later seconds had an order above 1 s. The model had assumed an idle network. It now has 200 ms for a decision,
200 ms for a split, 400 ms to a receipt, 5,000 bonds and 15% currency pairs, so the tables above need the earlier constants.

These figures are from an instrumented copy of it: the first 12 s of 7,000/s (84,000 orders) with holdings for 100 s, one seeded run each.
The base has deposits of 2, 8, 4 and 256 notes (client bond, client cash, dealer bond, dealer cash), leases that are stale after 500 ms and aim at an eighth of the holding,
and splits of at least 8 outputs and at most 128 inputs that follow the last 200 ms of requests. Each later row changes only what it names.

| Variant | Waits over 350 ms | Orders over 1 s, after the first 4 s | Refused, all / after 4 s | Splits / outputs | Inputs a trade |
| --- | --- | --- | --- | --- | --- |
| Before | 1,074 | 202 | 352 / 21 | 3,861 / 60,811 | 2.41 |
| Base | 673 | 193 | 43 / 12 | 2,013 / 45,812 | 2.47 |
| Spare notes ignore the recent rate | 865 | 192 | 154 / 13 | 2,004 / 46,083 | 2.47 |
| 4 spare notes for a recent lease instead of 2 | 684 | 193 | 53 / 12 | 2,151 / 58,551 | 2.48 |
| Dealer cash in 64 notes | 1,106 | 168 | 373 / 9 | 2,154 / 55,249 | 2.46 |
| Dealer cash in 128 notes | 777 | 195 | 94 / 12 | 2,077 / 50,504 | 2.47 |
| Stale after 400 ms (**chosen**) | 645 | 192 | 29 / 11 | 1,894 / 44,605 | 2.47 |
| Dealer bond in 6 notes (**chosen**) | 635 | 192 | 31 / 11 | 1,528 / 41,853 | 2.56 |
| Dealer bond in 8 notes | 624 | 192 | 31 / 11 | 1,326 / 40,207 | 2.65 |
| A client splits with one note held instead of two | 305 | 37 | 44 / 12 | 2,974 / 53,252 | 2.48 |
| Client bond in 3 notes | 246 | 24 | 42 / 12 | 2,319 / 46,516 | 2.67 |
| The same, and client cash in 16 (**chosen**) | 227 | 24 | 38 / 12 | 1,928 / 39,380 | 2.79 |
| Client bond in 4 notes | 240 | 24 | 42 / 12 | 2,353 / 47,074 | 2.87 |

The wrong guess was that collisions cause the steady lateness. In the model most of it came from clients: with two notes of a bond, a third concurrent sale finds no
free note to split, and waits for a trade's change. The chosen deposits have 1.7 times as many notes, which costs range proofs at funding and inputs in each trade.

What failed, in the first 8 s with holdings for 45 s:

- A later stale age alone raised refusals from 339 to 648. A pool split only once two thirds of its notes were leased, so quotes ran out of time and signed without a leased note.
- Drawing further inputs from alternate ends of a quiet pool gave 287 refusals instead of 291, and splits of up to 1,024 outputs gave 295.
- No variant helped a burst at dealers that hold 105%. With an idle network's latencies, 50 of its 200 orders were refused before, and 50 to 69 with the variants.

Splitting several assets in one payment was not built.

**A real network did not confirm the gain.** One run of 7,000/s for 15 s on the `full` profile, with a 3 s window and a profiler from the first second, stayed overloaded:
21% on time, 5,939/s sustained and 5.0 ms of CPU a trade. The matching run of the earlier code never started its network, so there is no baseline.
Holdings for 15 s are the worst case for larger deposits. The model's inputs a trade rise from 3.15 to 4.30 there, and from 2.26 to 2.52 with holdings for 300 s.
With those, the orders over 1 s after the first 4 s fall from 153 to 6 of 56,000. Both comparisons change only the deposits.
