# Admission by credits

**Problem.** A window on attempts followed the latency of trades: it shrank above 700 ms whatever the cause, started at 512, and
tended to the same size on every gateway. At 2,300/s on `full`, 43% of orders were on time while 8 of 32 cores were idle.

**Design.** Nothing limits orders until a stage is full. The stages are the gateway's own receipts (queued for 150 ms), the
notes of an account (256 orders have waited for a period), the venues' auctions (the coordinators' credits), and each venue's matches that have no receipt yet, which covers the instruction
quorum and the ledger. The last is full once matches have waited for a period of 1 s plus ten round trips *and* the venue holds
more than it completes in a period. From then on an order needs a credit, until no order has waited for a period or [no match is queued](bug-metering-outlasted-its-overload.md). The queue
holds an eighth of a period's orders, and the rest is refused.

## Options

The figures are from the model in `orders/admission/tests.rs`: gateways with Zipf demand, one queue of fixed capacity, 100 ms for
an auction and 300 ms for the ledger, and twice the capacity offered for 60 s. They are the longest latency after the first 5 s, at a
capacity of 2,500/s. Throughput was the capacity in every row.

| 16 gateways, 4 venues | longest latency |
| --- | --- |
| Credits are the peak of the recent periods, as in BBR | 6.0 s: a burst is delivered as a burst, and raises the peak |
| A moving average, and each venue is full on its own | 14.2 s: a gateway fills one venue after another without any limit |
| One full venue meters all, and a start holds a credit for a quarter period; average over 1 period | 3.0 s |
| The same over 2 periods; over 4 (chosen) | 2.5 s; 1.7 s |
| A quarter more credits | 2.3 s |
| Credits that fall with the age of the oldest match | 3.2 to 7.9 s: the delayed feedback oscillates |
| Metering ends whenever no match is late, to probe for capacity | 2.7 s |

With 40 gateways and 12 venues, refusing only within 500 ms of a trade let quiet gateways queue for 17 s. An outage is now
recognized by the ledger's height.

**Wrong at first: credits for each venue.** An order went to any venue with a credit, which moved clients between venues whenever
the ledger was full, and so [showed their notes](venue-choice.md) to more of them. The longest latency was 2.4 s. The credits are now pooled,
and an order leaves its venue only if that venue is late while other trades are prompt. The longest latency is 1.6 s at 2,500/s and 1.4 s at 10,000/s.

A long average would make the rate grow slowly after a restart, so a trade that took under half a period earns a second credit.

**Wrong at first: the same average and queue from the first moment.** A step to 6,000/s on `full`, whose first second was slow, had 2,287
orders refused within the capacity. In the model a pause of 900 ms at half the capacity cost 1,342. An average that starts at one period, with
a queue of half a period, left 417. Refusing nothing for two periods if metering began in a gap of trades left none. The price is a
later onset of a real overload: 18 to 21% of the first 5 s over 2 s, against 10 to 14%.

## On real processes

Both runs predate that last change, ran once, and had no wrong winner and no short window.

| run | result |
| --- | --- |
| `full`, 12,000/s for 20 s, `--on-overload drop` | 6,900/s sustained with 1.6 cores idle. Refusals took 19 ms at the median. From the eighth second on, each second's median was 1.1 to 2.1 s and its p99 1.5 to 3.3 s. The first second's p99 was 5.3 s. |
| `2x8x8` on 8 cores shared with compilers, 500/s with 4,000/s for 18 s | About 700/s during the burst, at a median of 1.4 to 4.5 s. Latency was as before from the first second after it. |

## A shorter pipeline in a sustained overload

The guess was that open auctions, which have no bound, held the queue. A trace of every trade refuted it: under metering an auction
took 0.27 to 0.40 s at the median, and the credits themselves set the length of the rest. One period served both to detect a full stage,
which needs a margin, and as the target, which does not. Credits now fall by 350 ms over the first three periods of metering. Detection is unchanged.

| `full`, one run each, from the eighth second on | each second's median | each second's p99 | sustained, whole run |
| --- | --- | --- | --- |
| Before: 12,000/s for 20 s | 1.1 to 2.1 s | 1.5 to 3.3 s | 6,900/s |
| Reduced credits: 13,000/s for 15 s | 0.85 to 1.3 s | 1.4 to 2.1 s, and under 1.9 s from the tenth second | 6,150/s, and 6,780/s from the sixth second |

The builds also differ in other work, so the gain was not measured alone. Other programs took 1.6 cores in the second run, which is
therefore no timing result. It had no wrong winner. In the model the change alone cuts the longest latency at 10,000/s to 1.1 s, from 1.4 s.

**Wrong at first: a fixed reduction.** In the model, a ledger that needs 500 ms then delivered 82% of its capacity, and one that needs 700 ms 34%.
Credits now cover at least 1.15 times the base latency, the recent minimum of a moving average, and both deliver 100%. The run above
predates this bound. Applied to its trace, the bound would not have been reached from the fifth second on.
The estimate rises by 5 ms a second, which has two costs in the model. A ledger that slows from 200 to 600 ms during an overload delivers 70 to 94% for 50 s.
A queue that never drains becomes the base latency, so a long overload can return to the full period. No real run was long enough to show whether it does.

## What remains

- **The onset is late.** A queue is visible only once it is a period old, and at twice the capacity it then holds nearly two.
  In the model, the slowest trade then takes 2.75 s. A shorter period would throttle
  a step to the peak rate on a ledger that needs 800 ms.
- **Open auctions have no bound.** A coordinator's credits cover closed auctions, and a client's gateway cannot tell a saturated
  dealer's gateway from think time. With auctions of 1.1 s the model oscillates: it delivers 96% of the capacity, but the slowest trade takes 5.4 s.
- **An overload from a cold start is late for four seconds,** with a p99 of 4.3 to 5.3 s. A gateway without a recent outcome assumes an outage, and queues instead of refusing.
- **The gateway's own wait is the tail:** 16 ms at the median and 0.4 to 0.8 s at p99 before an attempt starts. A shorter queue was not tried.
- **A slow stage still looks like a full one** if every trade of a venue takes longer than the period. Other venues then get the
  orders. If the ledger is the cause, the rate falls. Only the ledger could tell the two apart.

## Above the peak, with dealer windows

Each row is one run of `full` on 32 virtual cores of a Xeon, without LTO, with a window of 3 s, and with refused orders dropped. The host stole at most 2.3%. The peak itself was not searched for.

| Offered | Settled a second | Latency | Repeated work |
| --- | --- | --- | --- |
| 7,000/s for 20 s, `avx2` | 4,100 | p50 about 1.0 s from second 4 | 186 auctions at backups, of 78,000 |
| `sellout` at 7,000/s for 20 s, `avx2` | 5,000 | p50 1.4 s, p99 3.2 s | 528 of 98,000. The reference checker found no wrong winner, but with 29% refused the best dealer hardly sold out. |
| 7,000/s, then 15,400/s for 13 s with the excess on one currency pair, IFMA, beside other tests | 7,000 | p50 0.4 to 0.8 s, then 0.7 to 2.8 s | 926 of 158,000 |
| 5,000/s in four simulated sites, one cut off at second 9, IFMA, beside other tests | all, at the best quote | p99 2.5 s, and under 0.9 s from 3 s after the cut | 598 of 136,000 |

Repeats are under 1% of the auctions, so the rate is limited by the cost of a trade. It still oscillates with a period of about 2 s, between half and 1.5 times its mean, since an open auction holds its credit for a quarter
of a period however long it takes. Counting the open auctions themselves was not tried. A step to 7,000/s had a p99 of 0.6 s in its first second, so one machine shows no late start.

## An overload that had ended

Slow acknowledgements counted as an overload for 30 s, in which no dealer is waived. A pause of the client's gateway sufficed, and its next order then expired beside a dealer that ignored or misfunded its awards.
For awards, that overload now ends 5 s after its last sign or the last use of credits, as the ledger's does. A missing response is still excused for 30 s, since its request may be in a backlog.
