# An independent record of the replicas

## Method

Scripted REST, WebSocket, FIX and Python clients recorded every call and reply on the `small` profile at commit `bb0218e6`, and the record was checked against the documents' promises.
Five runs had about 125 faults and 2,348 trades: single faults of a replica, overlapping ones, all three killed with one older or empty disk, a lost site with restarts, and a rolling restart.
The load average was 50 to 170, so only answers count, and no times. Partitions, HAProxy, QuickFIX, netted orders and the loss of unsynced pages were not covered.

## What held

No acknowledged order, cancellation, control or payment was lost. No id traded twice, no final answer changed, no cursor lost or repeated a durable event, and no FIX number was reused.

## What did not

| Finding | Cause | State |
| --- | --- | --- |
| `--start-alone` beside two running replicas discarded their data: 21 acknowledged orders from a stale disk, and 129 from an empty one | It founded a lineage without asking a peer | Refused since `10a8ecfa`. The record was not repeated. |
| A second process with a standby's `replica_index` joins. In one of three rounds both then showed `active`, without a loss. | Probably that both have that index's transport key, vote and holder id | Open. Peers could refuse a second live process of one index. |
| Each takeover delays every final failure by about 19 s, and repeated ones by up to 82 s | Probably that only the FIX acceptor reads `Continuity::prior_uptime_ms` | [Fixed](continued-attempts.md) |
| 11 of 338 winning quotes got no `matched` event near a takeover. Their `trade` events arrived. | A catch-up emitted no quote events | [Fixed](continued-attempts.md) in the core. A REST reader still gets no quote event from before its reconnection. |
| Two orders failed despite a timely quote, and one took a worse price | A client's new replica began a second attempt while the first was extended, and the scripted dealer was late in one of them | [Fixed](continued-attempts.md) |
| Replacing replica 0 of a test network as documented deleted the only `members.json` | The peers' files are links to it | The procedure now copies first |

Not resolved: a few missed request events, unanswered price requests, and three challenge windows that a client saw short.

Misleading output: with two replicas lost, the third shows `standby`. A deposed replica's 503 says "no reply within 15s" after 0.45 s. Addresses without ports are refused as not different.
After a restore of all three, a FIX Logon without a reset was accepted, and got reused numbers. It is now [refused](bug-fix-logon-after-restore-reused-numbers.md).

## Two tests that had been loosened

A pause of the provers had been shortened from 1,500 to 1,400 ms to keep a test passing. The trace showed that provers waited a fixed 400 ms after a stall, so the batch
executed 1 ms after its quote's expiry. Proving as soon as all six peers confirm the term (`80926707`) passed it, but another test then had the ledger refuse an expired batch, so that was undone.
That rule compared expiries with a header from before the stall: if the peers answer before the ledger does, the leader proves an expired trade. It now also waits for a read of the latest header,
and the pause is 1,500 ms again. `prove_no_trade_that_has_expired_during_a_pause_before_reading_the_ledger` has one refusal without that read, and none with it.

A test of a missing market update had been limited to one replica, which hid that a successor served nothing until the update arrived. It now serves transfers and balances,
unless its predecessor had that update.

## An excuse that a liar could use

An award that a late rival has cut short does not count against its dealer. At first the coordinator's word that a rival was late sufficed, so a lying coordinator shielded a
dealer that never funded, and an order expired (seed 143). Dropping the excuse whenever five members had seen the award excluded an honest dealer instead. In that case
three members must now report the rival.
