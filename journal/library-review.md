# Review of our use of libraries

This is an internal review by a model that did not write the code, not an audit. Each assumption was checked against the
documentation and source of the locked version. The libraries' own algorithms were not reviewed.

## Findings

| # | severity | finding | fix |
| --- | --- | --- | --- |
| 1 | high | Consensus addresses were resolved once, at start. One peer whose name did not resolve stopped every other node from restarting, and a peer that moved was never found. | Names go to commonware as `Ingress::Dns`, which it resolves at each dial. The ledger refuses a change with a name that commonware would refuse. |
| 2 | medium | `lookup::Config::local` accepts a peer only from the IP address that it is dialled at. Two nodes behind NAT or a load balancer could never connect, without any error. | `bypass_ip_check`. Keys authenticate peers. Strangers can now start a handshake, at the library's rate limits, so a firewall should restrict that port. |
| 3 | medium | A TLS client compared the server's key only after the handshake, by when rustls had sent the client's own. A dial to a stale address thus revealed that key, and the wrong server replaced its live connection to the client. | The certificate verifier compares the key. |
| 4 | low | The TLS verifier did not refuse Ed25519 keys of small order, for which anyone can sign. The ledger does. | It refuses them. |
| 5 | low | commonware panics on a message above its limit, and our limit was an estimate. | A test compares it with `simplex::max_payload_size`. |

Each has a unit test, except 2: all test nodes share one address.

## Assumptions that held

| library | we assume | its source says |
| --- | --- | --- |
| Simplex 2026.10.0 | one request at a time | With rotating leaders and the default `prepare`, there is no optimistic view. Closing a replaced request ends only its own view. |
| | a finalization may repeat, or be implied by a later one | So it documents. `Chain` ignores an old view, and finalizes ancestors. |
| | a reported vote proves nothing | Reported votes are unverified. We keep one for each signer, and only that signer verifies and uses it. |
| | our own votes are durable | They are reported only after their journal entry is. |
| | a refusal acts as a timeout | It asks that clock skew be waited out, and we refuse instead. A refusal only times the view out; the node still certifies a notarized block. So this departure is harmless with rotating leaders. |
| | a task's panic stops the node | `catch_panics` is off by default. |
| commonware p2p | messages may be dropped | Only votes and certificates use it, and Simplex repeats or fetches them. A handshake also fails if two clocks differ by over 5 s. |
| commonware curve25519 | batch and single verification agree | Both apply ZIP-215, with 128-bit weights. Decoding accepts any bytes. |
| frost 3.0.0 | it validates its inputs | It refuses the identity, torsion, non-canonical scalars, a wrong own commitment and a polynomial of another degree. Single use of nonces and a consistent broadcast are our part. |
| lsm-tree 3.1.14 | an ingestion is atomic and durable | It syncs each table, the version and their directories, then renames `current`. Recovery deletes orphans. |
| | reads at `SeqNo::MAX` survive a compaction | A reader holds its version, and a table's file is deleted when its last reference drops. |
| | sequence numbers can restart above the highest stored one | That number includes an ingested table's offset. |
| | keys ascend strictly | It panics otherwise. Batches are sorted, and a snapshot's ids are checked first. |
| rustls 0.23.49 | a connection may last for ever | It updates its keys at AES-GCM's limit of 2^24 records. |
| | nothing is replayed | Resumption and tickets are off, so there is no early data. |
| Tari 0.5.3 | a batch verifies every proof | It verifies every chunk, with weights that hash every element. It accepts the identity as a commitment, and refuses another tag byte. |

## `cargo deny`

With cargo-deny 0.19.0 and `deny.toml`, licences, bans and sources pass. All licences are permissive.

The live advisory database was not reachable. A copy of it dated 2027-01-01 gave two entries, which `deny.toml` ignores
with its reasons. Run the check again before a release.

| advisory | crate | why it stays |
| --- | --- | --- |
| RUSTSEC-2026-0620, wrong results with AVX-512 | curve25519-dalek 4.1.3, which FROST pins exactly | That version compiles the backend only on nightly Rust. **Build with stable.** Our own code uses 5.1.1, which is fixed. |
| RUSTSEC-2024-0436, unmaintained | paste, through commonware-codec | It runs at compile time only. |

No direct dependency is unused, by a search of each crate's source. Ten commonware crates are listed only to pin them.

## Plumbing

Nothing was replaced. The transport's rate limiter has 34 lines and reserves in arrival order, which its fairness needs.
Its framing reads the header first, to charge a quota before allocating. The Merkle tree binds its leaf count, and its
format is fixed by receipts. A library would not shorten any of them.

## What remains doubtful

- Every signature rests on `commonware-cryptography-curve25519`, which its authors mark as alpha, with its own AVX-512,
  NEON and portable arithmetic. A differential test compares it with curve25519-dalek, on the test machine's backend
  only. Arithmetic that is wrong for rare inputs, as in the advisory above, would pass such a test.
- commonware is pinned to 2026.10.0, although upstream has since fixed a recovery bug in its journal.
- Durability was read from the source. This review cut no power.
