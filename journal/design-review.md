# Design review

The reviewer is a model that wrote none of the code. It read parts of one order's path (admission and signing in the gateway,
the decision node's intake, the ledger's validated types and configuration), the payments, the files and the tests. The rest was
searched, not read: for repeated runs of lines, for top-level functions and constants with one name, for public items without a
use, for unused dependencies, and for the words in names and comments.

## What holds

- The crates' dependencies follow the order's path, and none of the ten without plaintext depends on one with it. A test enforces that.
- Outside test modules, the median function has 7 lines, and nine in ten have at most 26.
- No comment narrates history. The matches for such words all describe run-time state.

## Findings

| kind | finding | fix |
| --- | --- | --- |
| risk | Every `sign` and `verify` consulted a thread-local cache that only the simulator enabled. It was a way to skip verification inside each node. | Removed; see below. |
| twice | Twelve readers each compared a file's version after parsing it, with three different messages. A later version with a new key would be refused for that key. | `FormatVersion<N>`, which fails first and names both versions, in secret files too. |
| twice | The store had its own directory lock, without the explicit unlock that the runtime's needs while another thread spawns a child. | It uses the runtime's. |
| twice | The price scale was defined in the proofs and again in the market. The two must agree or no trade proves. | The market takes the proofs' constant. The simulator's oracle keeps its own on purpose. |
| twice | Ten test files each ran the executable, waited, killed on drop or built a minimal network in their own way. | `cli/tests/support` |
| twice | `statement` and `trade list` repeated four options, and `bench` and `replay` two. | One struct for each pair. |
| twice | Three gateway sites chunked and spawned jobs. | `Context::spawn_jobs` |
| twice | Ten places drew a throwaway signing key, and eleven listed both parties. | `SigningKey::generate`, `Party::ALL` |
| dead | `VerifiedSubmission` had five methods that no node called. Its `SubmissionClass` documented a priority order that contradicted the mempool's lanes. | Removed. |
| dead | `ceremony` had an unused dependency. | Removed. |
| two jobs | The order commands also held their tables, and the gateway's payments both one operation and the set of them. | `order_tables.rs`, `payments/operation.rs` |
| names | About 1,000 uses of `genesis` held a configuration with its changes applied. | `configuration`. `genesis` now means the file or its content. |
| names | Seat, liar, junk, stranger, doctored, pick, place, forget and others. The crypto tests were named as sentences, and all others with a verb. | Slot, faulty, invalid, unknown, tampered, select, assign, remove. |
| formats | `addresses.json` and `config.toml` had no version, and three logs did not say what theirs was. Only ledger types and store rows had snapshots. | See below. |
| licence | The manifests named two licences, and there was no licence file. Nothing ran `cargo deny`. | Both files. `scripts/test.sh` runs its offline checks, in 1.6 s. |

Of 219 pairs of repeated runs, 196 were alike only in shape. Apart from those above, the rest are lists of derives, signatures of one
trait's methods, and the checker's and simulator's deliberately independent models.

## The signature cache

| option | verdict |
| --- | --- |
| A Cargo feature | The simulator is part of the one executable, so the feature would be on in production. As a development dependency only, tests would run other code than a release does. |
| Pass a verifier through every core | A parameter in every production signature for one test tool. |
| Remove it | Chosen. `vireo simulate --seeds 0..6 --threads 1` took 5.6 s of CPU before and 10.7 s after, in one run each on a busy machine. |

## Snapshots of formats

| option | verdict |
| --- | --- |
| Sample values for each type | Many types are private, a new one is not noticed, and two swapped fields show only if their samples differ. Kept for the ledger and the store, where it also pins hashes. |
| Derive `BorshSchema` | It needs a derive on some 300 types, borsh marks it unstable, and it does not cover serde. |
| Parse the sources, and snapshot each serialized declaration | Chosen: one test, in 1 s. It also fails on a harmless rename, and does not see an encoded tuple or a hash domain. |
| A stored network | Chosen too. It covers those tuples and domains, key derivation, and the files of the consensus and table libraries. |

The fixture takes 190 KB for 20 MB of files, with one zstd window over all nodes. Its largest part is consensus votes. Two things
were needed to make it a real test. A node writes its tables only after 1,000 blocks, so the generator forces a checkpoint on half of the
nodes. And voters refuse a block far from their clocks, so a ledger written today would halt on a machine whose clock is earlier: the
generator backdates it.

## Left as it is

- `settlement/src/mempool/mod.rs` has about 590 lines. It is one state machine whose invariants span all its methods.
- The executable links the test keys and the in-memory committee, since `vireo simulate` and the fault injector are among its commands.
- Commands find a network through `harness::network::Endpoints`, so a production command depends on the test harness for that one file.

## Second review: names, types and repeated rules

A model read commit `5b38156` and ran nothing. These are its findings outside speed and the venues' control flow.

| finding | state |
| --- | --- |
| Metaphors as type names | `Ask` is `InboundQuoteRequest`, `Inquiry` is `CertificateQuery`, `Duty` is `AuctionState` or `ConsensusRequest`, `Objection` is `RejectReason`, `Conduct` and `Turn` are `ProverBackoff` and `ProverLease`, `Roster` is `VerifierSelector`, `Survey` is `QuorumRead`, `Lie` is `ByzantineBehavior`, `filing` is `pack_replication`, and `is_excused` is `exceeds_fault_bound`. The metric `vireo_instruction_turn_timeouts_total` is released, so it keeps its name. |
| `verdict` | An auction's is `no_match_reason`. The audit, the checker and the benchmark keep the word for their overall results: it is a key of the audit's released JSON. |
| `Change` had three meanings | It is a reconfiguration. The gateway's and the FIX adapter's logs hold a `LogRecord`. A change note keeps its standard name. |
| A public function returned `VerifiedSubmission` without verifying | It is `derive_submission_unchecked`, and `clippy.toml` makes each caller state a reason. Two production callers need it: the recovery of the node's own log, and a submission that 11 nodes have verified. A token type would not be stronger, since both are in another crate and its constructor would be public. |
| Refusals as strings on the wire | A settlement node sends an `InvalidReason`. Its text had reached a member's API error unchanged, from whichever node answered sixth. The details of a malformed submission are now only in the node's debug log. `OrderRefusal::Invalid` keeps its text: no code branches on it, the gateway only logs it, escaped and cut to 200 characters, and it tells the member's operator which line another firm's node refused. |
| No release build compared the bond total with the balances | Each block does, before it commits. It sums only the balances that the block changed, so the cost does not grow with the accounts. |
| The weight cap, twice | `Parameters::compute_venue_weight_cap` |
| Whether a claim is accepted, twice | `VenueStatus::compute_headroom`, for the ledger and the instruction nodes. It equals the earlier rule because `claim_bond` and every evidence weight are positive. |
| A trade's expiry, three times | `Trade::get_expiry_ms`. Execution still compares both expiries, since each has its own refusal. |
| f + 1, six times | `SETTLEMENT_WEAK_QUORUM` and `DECISION_WEAK_QUORUM` |
| REST's `ReceiptKind` repeated `EventKind` | It wraps `EventKind`, and derives its schema from that type's variants. |

The history checker and the simulator's oracle keep their own versions of the ledger's rules, so that they can disagree with it.
