# Sealed batches

## Problem

At 2,300 trades/s on the full profile, the 84 instruction nodes took 5.1 cores, or 2.2 ms a trade, against a budget of 0.25 ms.
All seven members of a quorum decoded whole auctions. Three derived every trade again, and the other four derived every ranking.
They had to, because the certificate covered no opening: a coordinator could have had a claim signed that nobody could defend.

## Options

Only the chosen options were built.

| question | chosen | not chosen |
| --- | --- | --- |
| How the certificate covers the witness | One more Merkle leaf, the digest of a manifest. The ledger checks only paths, so its rules, stored evidence and notices stay as they are. A decision node's log entry gains 33 bytes a batch. | A witness digest in each `Decision` changes a type that rules 1 stored, and adds 32 bytes to each evidence item. A second signature by each signer doubles the verification. |
| The seal's salt | The digest of the whole body. It covers both parties' signed salts, which the counterparty lacks, and blindings, which the ledger lacks. | With a digest of the openings alone, a client could test whether the dealer spent a note from their earlier trade. |
| Who gets the body | Every member until it unsubscribes. A fetch subscribes again, so a lost message or a restart repairs itself. | Sending it to all costs about 12 KB a trade (computed). Always fetching adds a round trip to each batch. Telling the decision nodes the term needs a second agreement. |
| When a manifest is verified | On arrival, at all seven. This removed the store of unverified witnesses and the eviction by sender. | Only at signers: four sevenths of about 0.15 cores at 7,000/s (estimated from the profile). |

## Measurements

Single profiled runs of the full profile on one shared 32-core machine, with load averages of 65 to 105. Other changes landed between
them, so none shows one change alone, and none is a timing result.

| build | trades/s | instruction nodes, cores | ms a trade |
| --- | --- | --- | --- |
| before | 2,300 | 5.1 | 2.2 |
| batch forms of the verifier and of `derive_trades`, curve kernel, `bits` proofs | 6,900, overloaded | 4.5 | 0.66 |
| sealed batches and [one leader](prover-leader.md) | 7,000 | 2.2 | 0.33 |

In the second run, verifying batches took 0.77 cores, deriving witnesses 0.57 and decoding 0.30. In the third, their replacements take 0.26 in all.
The largest instruction node had 48 MiB, with 22,000 claims pending in the network.

| what remains at 7,000/s | cores |
| --- | --- |
| proofs | 0.46 |
| FROST: signing 0.15, subgroup checks of commitments 0.13, aggregation 0.07, nonces 0.06 | 0.42 |
| system calls | 0.34 |
| manifests: certificates, trees and indexes | 0.21 |
| ledger headers | 0.10 |
| change commitments; decoding bodies | 0.07; 0.04 |

Most of this is paid for each batch, not each trade. FROST's library computes the group commitment four times a signature and checks
each commitment's subgroup twice. Own signing code could save an estimated 0.3 cores, 1% of the machine, and was not written.

## A side effect

Instruction members no longer hold a losing quote's signature, so three of them cannot claim one by themselves. The test forgers now get the
auctions from the coordinator's proposals.
