# Privacy review

A model review by a model that had written none of the code. It used one client's, one dealer's and the issuer's credentials in turn on
sandbox networks, through REST, the command line and the console, and tried to learn another member's trade or holding. It ran no modified gateway.
The machine's load average was 100 to 240 on 32 cores, so no time here is a performance result.

**The client succeeded.** [Leases](note-pool.md#leases-for-quotes) have since replaced the rounding below, and the review was [repeated on them](#the-review-repeated-on-leases). The dealer learned only what the public feed shows. The issuer learned nothing.
A [third review](#the-third-review) has the current result.

## A client measures a dealer's holding

The client sends two buy orders with a limit of 1, which need no funds but hold the dealer's notes, and then buys 1,000. If the three quantities total at most
the holding, the last quote waits for notes. Otherwise it is past the client's cap and is sent at once. The two cases differ by about 600 ms.

| Build | Method | Cost of one measurement | Exact holding | Exact quantity of another client's trade |
| --- | --- | --- | --- | --- |
| `a4c0bb8` | Bisect the unfilled quantity. This first variant measured a sum of notes. | 21 or 22 trades of 1,000, 35 s | Not measured | 2 of 2 |
| `a4c0bb8` | The same, with a delay that stops the trade from overtaking | The same, 39 s | 3 of 4 | 1 of 2 |
| `0051d13` | The same | The same | 0 of 4, all about 3% high | 0 of 2 |
| `0051d13` | Fix the unfilled quantity. Buy and sell to bisect the distance to a rounding boundary. | 30 or 31 trades, a turnover of 0.6 to 0.8% of the holding, 30 s | 2 of 2 | 1 of 1 |
| `0051d13`, `max_client_reserved_percent` at 0 | The same | | 0 of 1 | |

Half of the runs in the first three rows made the small trade by accepting a price. A price request itself reads no holding. The searches started from
a known range: 85 to 110% of the deposit, or 40,000,000 above the boundary. That boundary was only 0.4% from the holding, and can be 3% away.

| Option | Result |
| --- | --- |
| Delay every quote of a client with large unfilled requests | The first design, and a wrong guess. A receipt lists the notes that the dealer spent, so best fit answers the same comparison without any timing. Not built. |
| Round each reserved amount, and the holding in the cap, to five significant bits | **Chosen.** It covers the time and the inputs, and reserves at most 1/16 more. Three tests in `oracles.rs` fail without it. Its cost under load was not measured. |
| Let no quote hold notes | It stops the measurement, but concurrent wins spend the same note. See [the note pool](note-pool.md). |
| Scale amounts by a secret factor | One trade of known size gives the factor. Not built. |
| Subtract a secret offset from each note in the allocator, and redraw it when another client trades | Not built. It is the next thing to try, since the client's own trades would no longer locate a known boundary. |

Splits were listed in the public feed, and are still visible on an idle ledger, and unfilled orders can cause them. By reading, that gives coarse comparisons with a dealer's notes without any trade. It was not measured.

Since this review, a receipt under rules 2 [omits the counterparty's notes](hidden-effects.md).

## The review repeated on leases

Another model, which wrote neither the leases nor the redaction, used REST on a sandbox. The load average was 40 to 100.

| Build | Method | Result |
| --- | --- | --- |
| With `e53e61b` | The first and the last method above, unchanged | 0 of 4 holdings and 0 of 2 other trades. Each search ran to the end of its range. |
| With `e53e61b` | Two unfilled orders of 0.000001, 0.3, 0.999 or 3 times the holding, then a trade of 1,000. Six of each, shuffled. | Median 113, 112, 129 and 77 ms, in overlapping ranges of 32 to 325 ms. That excludes a wait of hundreds of ms, and no smaller signal. |
| With `e53e61b` | The wait of a losing quote, below | **Exact**: 197,673,000 from a range of 40,000,000, in 83 s. Three earlier runs failed: two started a probe before the previous leases had ended, which split the notes, and one misread a slow trade. |
| `4393169` | The same | Failed. All 16 probes exceeded the boundary, and took 63 to 157 ms. |

**The wait of a losing quote.** The client sells the dealer a note of known size, and leases it with an unfilled order. It then sends a funded order to the dealer and to a
cheaper rival. If the quantity exceeds the dealer's other notes, its quote waited until that lease was stale: 250 to 352 ms against 57 to 155 ms. The known note
also lifts the holding into the next power of two, which avoids the limit of four boundary requests. With each slow probe repeated twice, this took 32 round trips of about the holding's size with the rival, and
0.75% of the holding in spread. The dealer, whose holding was one note, traded once.

Now a quote never waits because of its amount: it signs on leased notes at once. In the model, refusals rose from 5, 3 and 14 to 6, 10 and 23 in flows of 150,000, 150,000 and 200,000 orders.
By reading, a package that exceeded the boundary budget of one asset also left that of the next unused, which showed the first result. Every need now counts.

**What remains,** by reading. A collision compares a traded amount with the dealer's notes, so the same search works if the dealer wins every probe, and so sees and earns on each.
The retry after a collision can wait by its amount. A client that can afford the holding learns its power of two from a decline.

## The earlier leaks, and the issuer

| Role | Attempt | Result |
| --- | --- | --- |
| Client | 24 unaffordable orders, one at a time, half within the dealer's holding | All `unfunded`, after 1,411 to 2,146 ms if within it and 1,400 to 2,137 ms if not |
| Client, dealer | 15 REST reads each, with another member's order id, sequence and member id | No nullifier or quantity of its two trades |
| Dealer | A challenge of that member's claim before those reads | The same |
| All three | A token at another member's gateway or at the issuer, 6 pairs | 401 |
| All three | `vireo history export` with the gateway's or the issuer's node key | Refused by 16 of 16 nodes. A settlement node's key succeeds. |
| Anyone | All 536 blocks and 401 records, through the console | None of the 9 accounts, and no field for an asset |
| Issuer | Movements, supply and withdrawals | Its own 56 deposits, and no trade |

## The time of `lost`

On `0051d13`, 80 shuffled orders named the dealer and a better rival, and half of them traded.

| The dealer | Traded | Did not trade |
| --- | --- | --- |
| Quoted: ms from request to `lost`, median and range of 30 | 1,446 (1,428 to 1,456) | 1,444 (1,431 to 1,455) |
| Quoted: median ms to `expired` | 8,540 | 8,564 |
| Declined: later events in 10 orders | 0 | 0 |

The areas under the ROC curve are 0.39 for `lost` and 0.53 for `expired`. Chance gives 0.35 to 0.65 at this sample size, so the run shows no
signal, and cannot exclude a difference of a few milliseconds.

## The public feed

A challenger needs only each claim's nullifier, venue, deadline and outcome. The feed also had each proven trade's venue and nullifier, each batch's venue,
and the kind of every other record.

A proven trade's nullifier is harmless, since a losing dealer cannot compute it. Its venue is not: a dealer's gateway knows which venue asked, so only that venue's
trades hide the request. With 12 equally busy venues and 5 trades/s, a window of 200 ms has no other trade 92% of the time instead of 37%, assuming Poisson arrivals.

The venue also followed from the adjacent `batch_executed` record, from the trade's index among a batch's claims, from `Selection::Trades`, from the record count
of the venue's batch stream, and from a node's confirmation of a guess at either of the last two. The feed also showed a dealer's splits as payments.
A block now lists only its claims' records and its number of proven trades, and the other reads need the venue's rights.

| Option | Result |
| --- | --- |
| Clear the venue and keep every record | Not built. A proven trade between two claims is in their batch, and the records without a kind can be counted. |
| List claims, count proven trades, and renumber | **Chosen.** A page's end would still give sums of record counts, so the limit on examined records counts in multiples of 64. A node thus examines up to five times as many records for a page of small blocks. |
| List drop-copy keys at the settlement nodes | Not built. Each venue's reader would need a restart at 11 more firms. |
| Let the decision nodes relay the list of trades | Not built. Its completeness would depend on the venue instead of the ledger. |
| A decision node signs the reader a capability | **Chosen.** A capability does not expire, so it has a scope that excludes the venue's streams, which name parties. The command now needs one running decision node that lists its key, even with `--allow-missing-terms`. |

By reading, a header's `record_root` and `set_digest` still show a payment in a block without trades. Claims keep their venues.

## The third review

A model review of `2adb877`, by a model that had written none of the code. It read the messages between gateways and venues after their rewrite into rounds,
and used each role through REST on sandboxes. The load average was about 100 at the start. It ran no modified gateway on a network, and did not repeat the history export.

**The client succeeded, but only by buying a dealer's whole holding. The dealer had one leak, now fixed. The issuer learned nothing.**

| Role | Attempt | Result |
| --- | --- | --- |
| Client | The wait of a losing quote, with the earlier script | Failed: 219,999,000, the end of its range, for 204,797,000. Sixteen probes took 62 to 132 ms. Two took 809 and 855 ms for an unknown cause, and their repeats did not. |
| Client | Buy 2^17, 2^16, ..., 1 lots of 1,000, and sell the total back | **Exact**: 194,838,000, with 11 trades in 52 s. After another client's trade, 184,191,000 for 184,212,000, with 15 trades in 26 s. That error was not traced. |
| Client | The difference of those two | **10,647,000 for the other client's 10,626,000**, without its name |
| Dealer | `FetchDecisions` with an order digest, in a test of the decision committee | **Whether the order had matched** |
| Dealer | The time of `lost` | No signal, below |
| All three | 37 REST reads each, after another client's 250 trades | None of their nullifiers. That client's own token finds all 250. |
| All three | Each token at the three other REST servers | 401 |
| Anyone | 108 blocks through the console | None of those nullifiers |

**Buying the holding.** Under gross funding a fill shows that the dealer could deliver, and a dealer must be able to sell all that it holds. The client thus learns only
from quotes that it trades on. Each measurement turns over twice the holding at the dealer's prices. The search by collisions was not run, since it needs the same funds.

**The fetch.** A decision node indexes each trade under its order digest and its trade digest, and answered `Unsigned` for a key that was neither. Every dealer that was asked knows
the order digest. A match therefore gave two denials instead of seven, at no cost and at any load. Only a trade digest matches now, which a loser cannot compute.
`hide_a_match_from_a_losing_dealer_that_fetches_by_order_digest` fails without that.

**The time of `lost`.** The area under the ROC curve was 0.67 for 60 orders and 0.56 for 500, each just outside the range of chance, which looked like a leak. The delay mostly follows from the
request's phase in the signers' 200 ms report interval. Against its ten neighbours in phase, a traded order of the larger run was 1.5 ms later than an untraded one, with a standard error of 1.1 ms, and the area was 0.51.

| Message, by reading | What it shows a gateway |
| --- | --- |
| Acknowledgement and credit | One bit: whether the venue has a backlog of 500 ms in which this gateway has more than a minor share |
| Poll | Outcomes only of orders whose client it hosts |
| A round of requests | Only its own dealers' requests. A client's request can wait up to one round behind another client's to the same gateway, which hints at that request's time. Not measured. |
| A signed timeout, and the venue's wait for it | When the last response arrived |
| A match's path | The batch's number of trades and its own index. The siblings and the seal are digests over blinded commitments. |
| Signing in batches | Quote jobs start at fixed multiples of 8 ms, whatever the previous answer was |
