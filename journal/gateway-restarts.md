# What a gateway's restart costs

Three faults were open after runs of `scenarios/kill-gateways.toml`. The output of those runs was not kept. Another run on `a4c0bb8`, on a loaded machine,
had no exclusion and no failure in 6,000 orders, and one that killed only dealers' gateways settled all 840. So the first two causes below were
found by reading and reproduced on virtual time. Neither is proved to be the cause in the original runs.

## A dealer excluded a correct client

A restarted gateway forgot which notes its attempts in flight spent, and assigned them again in nullifier order. Two orders then spent one note, and the
ledger refused one with `InputSpent`. Three such bursts exclude a client that has not traded with the dealer since the dealer's gateway started.

| Option | Result |
| --- | --- |
| Wait until the earlier attempts have expired | Not built: it adds up to 7 s to every restart. |
| Let dealers tolerate more refusals | Not built: a dishonest client gets the same allowance. |
| Log each attempt's notes, and give them to the same order | Chosen. It adds 37 bytes, and 16 for each note, to an entry that is already synced. Refusals in three restarts with six open orders each fell from 3 to 0. |

An order that was cancelled before the restart, or whose notes come from a split that is still pending when the gateway has caught up, gets no such reservation.

## Tradable orders failed

A dealer's gateway answers nothing while it is down or catching up, which took 1.4 to 2.7 s after its start. The client took the resulting timeout as final, and the replay
writes that as `no_trade`.

| Option | Result |
| --- | --- |
| The dealer's gateway queues requests while it catches up | Not built: the client's escalation already repeats them every 300 ms. |
| The client repeats every timeout | Not built: each slow dealer would multiply the load. |
| The venue extends the auction | Not built: the other dealers' quotes would stay firm for as long as one dealer chooses. |
| The venue reports a recent disconnect, and the client repeats only those timeouts | Chosen. One member's report suffices, since only the coordinator may have a connection to that gateway. |

An auction that another dealer wins is not repeated. In the run of 840 orders, 91 missed the best quote while one of two dealers' gateways restarted.

## Worse quotes after a power loss

`full/kill-everything.toml` had 43 wrong winners in 100,000 orders on `762522d`. Its output was not available, and it has not been run since. Two causes were found
by reading and reproduced on virtual time, each by its own test. Neither is proved to be the cause in that run.

**The best dealer's gateway returns last.** The venue waited 4 s for it, so the worse quote won if it started 5 s after the other nodes.

| Option | Result |
| --- | --- |
| The gateway reports that it is catching up | Not built: a dishonest dealer could report that at any time. |
| A restarted client's order requires every response | Not built: a client and a dealer together could keep any auction open. |
| A restarted node extends the auction to the attempt's expiry | Not built: a match could follow the client's release of its notes. |
| Restarted signers refuse an incomplete auction | Not built: it would also delay the complete auctions of that batch. |
| A restarted coordinator drops an incomplete auction for 15 s | Chosen. No member of the market can start or lengthen that time. |

The best quote now wins if its gateway starts 5, 8 or 12 s late. If it never starts, the order trades within 20 s. If only the coordinators have restarted,
a backup closes a single auction within 5 s. A poll carries few overdue orders, so under load most orders that name a silent gateway would wait for their next attempt.
Within the 15 s a backup can also accept a later response than the first coordinator would, up to the attempt's end.

**The dealer's program reconnects late.** The gateway started the quote timeout when it queued the request's event, although no program was polling yet and
the events of the catch-up preceded it. A program that reconnected after 2 s lost to its own gateway's signed timeout. After a restart the timer now starts at the event's delivery.

## The order of a restored backlog

In `full/dual-path-different-notes.toml`, orders quoted at 7 s were accepted at 39 s. The instruction quorums are paused for 12 of the first 19 s, and every gateway is
killed twice. About 46,000 orders at the [2,300/s of an earlier run](fault-runs.md) would take the remaining 20 s, so the schedule explains the delay. This is an estimate, not a trace.

The oldest orders waited as long as the newest because a gateway resumed them by nullifier: of 40 orders, numbers 19, 32, 5 and 22 started first. It now resumes
them by deadline. That does not shorten the backlog.

## Defending a claim

| Option | Result |
| --- | --- |
| Log the verified notice | Not built: it writes each notice and its certificate twice, and puts them in checkpoints. |
| Fetch the notice from the venue | The defence is for a venue that does not answer. |
| Read the auction archive | Chosen. A checkpoint gains 96 bytes for each open claim, and the log nothing. |

The archive is read only when a claim from before the restart is challenged, or its venue leaves a fetch unanswered. Each entry's retention key is now its
ledger time, which bounds the scan. The archive is synced within 1 s, so a power loss can still lose the latest notices.
