# What a takeover inherits

[The record of the replicas](record-of-replicas.md) found four wrong answers with one cause: a successor behaved like a restart on a disk that may be old.

## The running attempt

A successor began a second attempt of each open order, while the first could still be waiting for a late dealer. Only the client's gateway can end that wait, and it no longer knew the attempt.
The dealers were asked again. If the best one then answered late, the order took a worse price, or failed despite a timely quote.

| Option | Result |
| --- | --- |
| Wait until the first attempt has expired | Not built: up to 7 s late, and the extended auction still ends without its waiver |
| Log the signed order before it is sent | Not built: signing would precede the sync, which now runs beside it |
| Log the signed order after it is sent | Not built: it misses the last attempts before a crash, and writes the openings and inputs again |
| Log a seed and the attempt's own choices, and sign it again (chosen) | 135 bytes, plus 32 for each dealer and 8 for each line, in an entry that is already synced |

Signing the draft gives the same digest, so the venue and the dealers treat it as a repeat. The draft holds what a price publication can change. With under 1 s left, or after a market update
that voids the attempt, as every one does for a bond, the order takes a new attempt as before. A restart continues attempts too. Four tests need two live attempts of one order, and now discard the drafts, as an older log does.

**Wrong first guess: a repeat gets the result at once.** A coordinator repeats only its own no-trade result, and the other four come with a poll. The link counted the quote timeout from the repeat, so that failure
came 2.15 s after the takeover. It now counts from the first signing.

Tests: `trade_on_the_best_quote_of_an_auction_that_is_extended_across_a_takeover` and the later ones in its file.

## The wait before a final failure

Each process reported no final failure for its first 18 s of ledger time, since another disk may hold a later lease.

| Option | Result |
| --- | --- |
| Subtract the replicas' uptime, as FIX does | Not built: that is real time, and a halt stops the ledger time in which leases end |
| Skip the wait at a takeover | Not built: it forgets a restart that came a second earlier |
| Log the end of the wait, and delete that record at each restart (chosen) | The deletion precedes the first sync, and no takeover precedes that |

## A missing market update

A successor stopped at each receipt that might need an update which it lacked. The same record now has the number of updates under which the run has signed, so it waits only if it has fewer.

## `matched`

A catch-up emitted no quote events. A takeover now emits `matched` with each trade that it reads again, so the event can be repeated, as `trade` is. Logging each delivery would add a record to every trade, and still
miss the events that the program had not read. An `expired` that falls into a takeover is still not sent.

A REST stream still missed it: the cursor of another process starts a replay of the durable events, and continued after the `matched` that the successor had emitted meanwhile. It now continues from the oldest recent quote event
whose trade it had not read. In six kills of a sandbox dealer's active replica, 16 of 549 trades had no `matched` before, and none of 550 after. Without the condition on the trade, 1,079 were repeated.

## A failure before the order's commit

An `unfunded` was reported as soon as the allocator had answered, which precedes the commit. A successor that lacked the order then sent no final event. The report now follows the commit.

## A dealer that does not return

After a restart, the venue learns too late for a waiver that one of the gateway's dealers is absent, so it repeated the auction and discarded the stored quote of another. The gateway now signs that dealer's timeout
at the time of the waiver. Test: `trade_a_sent_quote_after_a_restart_although_a_silent_dealer_of_its_gateway_does_not_return`.
