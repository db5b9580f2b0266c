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

An order takes two syncs of the FIX log, one before the gateway sees it and one before its acknowledgement leaves.
[member-interfaces.md](member-interfaces.md) has what they cost.
