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

## Defending a claim

| Option | Result |
| --- | --- |
| Log the verified notice | Not built: it writes each notice and its certificate twice, and puts them in checkpoints. |
| Fetch the notice from the venue | The defence is for a venue that does not answer. |
| Read the auction archive | Chosen. A checkpoint gains 96 bytes for each open claim, and the log nothing. |

The archive is read only when a claim from before the restart is challenged, or its venue leaves a fetch unanswered. Each entry's retention key is now its
ledger time, which bounds the scan. The archive is synced within 1 s, so a power loss can still lose the latest notices.
