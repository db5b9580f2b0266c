# The FIX session layer

**Problem.** A gateway must accept FIX 4.4 sessions whose sequence numbers and reports survive a power loss, and must
report each fill exactly once. A fill, the sequence number that carries it and the ledger cursor that passes it have to
become durable together. Otherwise a crash between two of them loses the fill, or repeats it unmarked.

## Options

The first five rows come from a survey of the crates on Rust 1.95, made before the design. None was benchmarked.

| Option | Finding |
| --- | --- |
| `fixer` 0.11 | Works as an acceptor with QuickFIX. Its file store never calls `fsync`, and it adds about 230 dependencies. |
| `quickfix` 0.2 | A binding to the C++ engine, which needs CMake and would put C++ parsing in the process that holds the seeds. |
| `hotfix` 0.13 | An initiator only. |
| `fefix` 0.7 | Builds, and was not tried as an acceptor. |
| `easyfix-session`, `truefix` | Need a nightly or a later compiler. |
| **A session layer of our own** | About 600 lines, and 480 for the codec, over the product's log. |

A durable store could be written for `fixer`. It was rejected because an engine's store commits a message apart from
the application's state, so the cursor and the fill would still be two commits, and because each message would take
its own sync. Our layer is a synchronous state machine, which writes one log entry for each burst of inputs and
releases the burst's output after its sync. It also runs in a seeded test: 200 seeds of 3,000 steps with kills,
disconnections and sequence resets, against a model of the member's engine.

The cost is that conformance is ours to show. `crates/cli/tests/fix.rs` therefore runs Debian's QuickFIX 1.15 with
dictionary validation, as a client over TLS and as a dealer, through kills of both gateways and of the client's engine.
QuickFIX's own acceptor test scripts were not run.

## Decisions within it

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where fills wait for an absent member | On the ledger, behind a durable cursor | In the session's store: it would grow without bound during an absence |
| When a report may be forgotten | After the member answers a later TestRequest | When it is written to the socket: a sequence reset would then lose it |
| A resent order | Deduplicated by ClOrdID in the gateway and by nullifier on the ledger | By PossDupFlag: an engine can repeat an order under a new sequence number |
| QuoteRequests and quote outcomes | Never resent | Stored like reports: the auction ends before a session recovers |
| QuoteCancel | Refused, with the reason | Acknowledging it: the ledger honours a signed quote until it expires, so that would be false |

## Acknowledging an order after one sync

**Problem.** An acknowledgement waited for three syncs in series: the FIX log's before the submission, the gateway's, and
the FIX log's before the report. That added 6 to 21 ms at p99 on an idle machine, against a target of 5.

| Option | Finding |
| --- | --- |
| Submit before the first sync | Tried: FIX still added 8.7 ms at the median on a busy machine. A crash and a sequence reset also leave an order whose failure no session reports. |
| One log for the gateway and its sessions | Not built. It is the only option that also takes the first sync off the fill's path. But the two logs prune at unrelated times, so a quiet session would pin the gateway's segments, a backup must omit one and keep the other, and every API's sync would carry FIX's reports. |
| **Check the order at once, and acknowledge it from the FIX log** | Chosen. No disk format changes. |

The acceptor already logs each order and submits it again after a restart, so its log alone makes the order durable. The
acknowledgement needs only the gateway's consent. `CheckOrder` obtains that without storing anything, so it starts while
the order is being synced. The submission still waits for that sync, the report for its own, and the attempt for the
gateway's. No sync is skipped, and the gateway still holds no order that the FIX log lacks. A known id or a failed check
takes the submission's reply, as before.

The cost is a second call for each order, and a window between the check and the submission in which the kill switch or
a market change turns an acknowledged order into a rejected one. FIX permits that transition.

**Checked with real processes.** QuickFIX sent about 250 orders/s while the client's gateway was killed ten times at random
instants. In three such runs, each of 22,429 orders had exactly one fill and one Confirmation. One had no `150=0`.

**An overload was amplified.** One overloaded reply made the session refuse new orders for 250 ms, which is 625 orders at
2,500/s. One run lost 674 at a normal trade latency, which that would explain. A session now retries after 20 ms, and
refuses orders only until the gateway has taken the deferred ones. Three later runs lost none, but did not show that
they met an overload.

[member-interfaces.md](member-interfaces.md) has the measurements.
