# A dealer that sells out

## Problem

With the best dealer selling out at 2,500 orders/s, 16.0 to 18.3% of the orders missed their best quote. A reference that serves each order at its own time, and credits
proceeds 1.1 s later, misses 12.0 to 12.6%. The replay also reported only 96% on time, with a p99 of 890 ms.

**The 96% was mostly an artifact.** `on_time_share` of `summary.json` divides by all orders with a quote, funded or not, and 3.6% of the orders named no other dealer than the one
that had sold out. `benchmarks/replay-line.sh` now also prints the share of the trades.

## Cause of the misses

In one replay the dealer missed 887 of 4,157 dollar awards of 32,000 to 100,000, where the reference misses 204. It missed fewer of those above 1,000,000 than the reference does.

**Proceeds arrive a block at a time.** The oldest uncovered awards took each block's proceeds, however large they were, and the small awards that followed found nothing.
The reference has continuous proceeds, so its holding rarely reaches the size of a large order. With its credits rounded to blocks, it misses as many:

| Reference's credits | Miss share at 2,500/s | At 5,000/s |
| --- | --- | --- |
| Continuous, after 1,100 ms | 0.127 | 0.094 |
| Continuous, after 300 ms | 0.127 | 0.093 |
| Every 30 ms | 0.150 | 0.132 |
| Every 100 ms | 0.187 | 0.166 |

My first guess was that waiting itself favours large awards. But refusing every award that the holding did not cover at its arrival still missed 0.148.
The second guess was that claims lock funds for too long. Their change returns at once, and the reference has the same window.

**Reports of wins came every 250 ms,** usually after the ledger's event. So quotes were given against funds that certified trades had spent, and each shortfall waited for the ledger.
The model showed no excess of misses until it had this interval.

## Changes

1. **An uncovered award leaves later proceeds to others,** up to 15 times its amount, until the earlier requests have ended. It is still refused only while the holding does not cover it.
   Orders and payments take a later deposit at once, as before.
2. **Waiters get notes that fit before a split takes the large ones.** The change must be too small to be split, and several small notes may replace a large one.
3. **A gateway with a shortfall in the last 2 s gets its wins every 25 ms.**
4. A new request no longer makes the allocator check every uncovered one again. Only an event, a certificate or a release does.

`cargo run -p vireo-wallet --example simulate_pools WORKLOAD_DIR...` drives the production allocator with a workload. A trade without a wait takes 290 ms on its one site and 580 ms on its four.
It has no CPU limit. Each row is one seeded run of the sellout at 5,000/s, whose reference misses 0.094.

| Changes | Miss share, one site | p99, one site | Late, four sites | Funded awards' wait at p90, four sites | Split outputs a trade, four sites |
| --- | --- | --- | --- | --- | --- |
| None | 0.135 | 725 ms | 21.7% | 538 ms | 0.99 |
| 1 alone | 0.060 | 665 ms | 7.5% | 312 ms | 1.21 |
| 2 alone | 0.135 | 669 ms | 14.8% | 391 ms | 0.80 |
| 3 alone | 0.116 | 651 ms | 17.9% | 511 ms | 1.05 |
| All | 0.063 | 543 ms | 4.0% | 278 ms | 0.93 |

**The cost of change 1** is that a dealer that is selling out makes more small trades and fewer large ones. Multiples of 7 and 31 missed 0.055 and 0.066 on four sites, against 0.058, and 6.1% and 3.8% were late, against 3.4%.

## Inputs a trade

An ordinary flow at 5,000/s spent 5.7 notes a trade, and the model 5.52. Every note that is made is spent once, so a steady flow needs 4: two of proceeds and two of change.
A short run spends the notes of its deposits instead, and a holding that is just large enough for one trade spends all of them.

| Option | Inputs a trade | Late, four sites | Kept |
| --- | --- | --- | --- |
| Before | 5.52 | 0.39% | |
| Split no note below twice the mean request | 5.52 | 0.37% | Yes. It saves 3 to 4% of the sellout's split outputs. |
| Also take no covering note as surplus below a margin of 256 | 5.32 | 0.36% | Yes. The sellout fell from 4.40 to 4.29, and the bursts from 3.94 to 3.75. |
| Take no surplus note | 5.22 | 0.34% | No: the number of notes then has no bound. |
| 2 notes in a client's bond deposit, for 3 | 5.28 | 0.58% | No |
| 8 in its cash, for 16 | 4.77 | 0.63% | No |
| 3 in a dealer's bond deposit, for 6 | 4.97 | 0.42% | No: the dealers' p99.9 wait on one site rose from 115 to 158 ms. |
| 1 in each of the three | 2.75 | 5.8% | No |

Freeing an idle pool's empty queues lowered the heap of 3,040 members' allocators from 144 to 115 MB in the model.

A takeover test found both kept rules: 80 orders on 80 notes waited for a split, because the first grants had taken usable notes as surplus.

## What failed

Each was tried in the model, on the sellout and on flows of reused proceeds, one-sided buying and bursts.

| Option | Result |
| --- | --- |
| Split a large note only when a waiter needs it | 30% fewer outputs in the sellout, but a burst's clients waited 1,607 ms at p99.9 instead of 683 |
| Serve later waiters while the first lacks notes | 7.8% late instead of 8.4%. It needs an account of the overtakers' change, or the first can starve. |
| Split outputs in sizes that halve | 7.9% late instead of 8.4%, for 28% more outputs |
| Split at most half of the free notes ahead of demand | 2 to 6% fewer outputs, and one-sided buying 1.3% late instead of 1.1% |
| Eight notes a request, a lower threshold, a smaller minimum size, or a split at two requests | No gain beyond the variation between runs, for up to six times the outputs |
| Six notes in a client's deposit of a bond | The clients' p99.9 wait fell from 671 to 578 ms, for 0.4 more inputs a trade |

## A repeat that was counted as spent

A simulator seed gave a wrong winner. A client repeated an order across a ledger outage, and the request reached the dealer just after its trade of the first attempt. The dealer funded it with other notes,
took its certificate as spent, and signed shortfalls that its holding covered. The gateway now remembers the aliases of its last 65,536 trades, and later awards wait for the ledger's answer to such a repeat.
Declining the request would free the notes too, but would depend on the first trade being final, which a claim is not.

A dealer cannot know that a rival has traded the order. Waiting for the ledger after each repeated attempt's certificate would cover most of that, but not a first attempt that loses to its repeat.

## On a network

Each row is one replay of 20 s on `full`, with three replicas, IFMA, a build without LTO and a new seed. A star marks the default lifetime. None had a wrong winner or a missing trade,
and the ledger refused nothing but duplicate nullifiers, at most one for each two-path order. Other tests ran beside the rows with a dagger, which are no timing results.

| Case | Orders/s | On time | Miss share (reference) | First result in ms, p50 / p99 / max |
| --- | --- | --- | --- | --- |
| Sellout † | 2,500 | 99.992% | 0.104 (0.125) | 195 / 351 / 1,226 |
| Sellout * | 2,500 | 99.992% | 0.105 (0.124) | 193 / 405 / 1,217 |
| Reused proceeds † | 2,500 | 100% | 0 (0) | 174 / 361 / 565 |
| Reused proceeds * | 2,500 | 100% | 0 (0) | 152 / 225 / 336 |
| Bursts † | 2,500 | 99.981% | 0.0057 (0.0072) | 171 / 443 / 1,517 |
| Bursts * | 2,500 | 99.987% | 0.0040 (0.0051) | 179 / 446 / 1,597 |
| One-sided * † | 2,500 | 100% | 0 (0) | 315 / 632 / 822 |
| One-sided † | 5,000 | 100% | 0 (0) | 295 / 596 / 925 |
| Sellout, with faster curve arithmetic † | 5,000 | 99.93% | 0.090 (0.127) | 379 / 778 / 2,249 |
| Sellout, the same workload before that † | 5,000 | **93.1%** | 0.089 (0.127) | 508 / 1,320 / 2,426 |
| Bursts † | 5,000 | 99.56% | 0.0015 (0.0021) | 297 / 814 / 3,852 |

The first results are those of trades. In the late sellout, even the fastest tenth took 330 to 600 ms after the first 2 s, with every dealer, so a queue before the notes took most of the time.

**The API benchmark's loaded member does not wait for notes.** At 5,000/s its mean wait (`vireo_gateway_order_seconds`, stage `notes`) was 40 ms in the first second of the warm-up, and at most 0.1 ms afterwards.
Its orders were at one venue, and the probe's at the other.

## The excess miss share

The excess is the miss share less the reference's, and the aim is at most 0.01. These are replays of one sellout of 9,000 orders at 300/s on `small`, with one replica, on a machine too loaded for timing. Its reference misses 0.0817.

| Build | Miss share | Excess | Worse price | No trade |
| --- | --- | --- | --- | --- |
| `6a3db326` | 0.0624 | -0.019 | 446 | 116 |
| With [the first uncovered award waiting](bug-covered-award-got-a-shortfall.md) | 0.0660 | -0.016 | 459 | 135 |

Each miss was an order whose best quote delivers one of the 12 assets that the dealer runs out of. Neither run had a violation. The share is below the reference's because of change 1, and the model gives 0.0641 and 0.0678.
At 2,500/s the model misses 0.069 on one site and 0.065 on four, against a reference of 0.101.

## What remains

A sold-out holding consists of the last block's proceeds, in notes of the sizes of its trades. Many awards must wait for one split of them, and a shortfall for the certificates of the awards before it.
On four sites either wait can pass the 1 s. Funding from a split that the ledger has not yet executed would remove the first, but a lost split would then count against the dealer.
