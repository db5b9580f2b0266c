# Read authorization

## Problem

Anyone with the two public files could read every block. A member also holds the directory, so it could name the firms, side and
instrument of each trade. Stored records, headers and receipts had to keep their bytes.

## Capabilities

- **In every request.** Stateless, but a gateway with 188 members would send 18 KB and cost 188 signature checks for each poll.
- **Once for each connection (chosen).** A poll costs one set lookup for each cursor. A node that has lost them answers `Unauthorized`,
  and the client presents them again.
- **A viewing key as the transport key.** A statement reads with up to 32 connections, and a second connection under one key closes
  the first. So the account signs a delegation instead.

A viewing key file of release 0.1 cannot be made to work alone: nothing on the ledger ties that key to the account in a way that a
venue could not also show. It works where the seed is at hand, and is otherwise exported again.

## State proofs

The first plan kept Merkle proofs and restricted the keys. That was wrong, by reasoning; no attack was run. A leaf is the hash of a
known path and a small count. An absence proof returns a neighbouring leaf in plaintext, and a ground key aims it. Even the proofs of
the roughly 80 public bonds and venues cut a tree of 3,100 accounts into subtrees small enough to search block by block, which yields
the parties of each trade.

- **Salted leaves** need a new rule, protect no stored network before it, and still show which subtree changed.
- **Six nodes' own counts at different heights** would serve audits, but not bonds, which change in every block.
- **One node's values, confirmed by five others at that height (chosen).** Six liars can already certify two histories, so the bound is
  unchanged. An audit takes one more round trip and five or six small requests; an order's path takes none. Each node keeps its latest 100
  state trees, which share subtrees. Asking all 15 others would triple the messages, so a client asks the nodes that confirmed last, and
  all after a failure. The cost was not measured under full load.

The state root in a header can be searched in the same way on a quiet network, so rules 2 add a salt entry. The feed omits the trade
digest, which is the only secret in a `ClaimSettled` record, and so protects record roots and Merkle siblings.

## The challenger's stream

Removing the challenger from a record's streams would change stored sequences. A proof of the record's prefix would still reveal the parties'
sequence numbers. A bare "skip this one" would let one lying node hide a receipt. So a withheld position is confirmed like a state value.

## Quotas for an unpublished key

A ticket signed by the gateway's published key would name the firm, and a blind signature needs an issuer and a new primitive. "Any account on
the ledger" is nearly free, since a transfer opens one. An account that an issuer opened, or one with a bond, is not.

The gateway's bond account is its published key, so following it on the members' connection would have undone the anonymity. It has its own
client. The gateway's public status also leaked: its height advanced with each receipt, and so marked the blocks of its members' trades.

## Challenges

Forged challenges could name a bonded account and an early deadline, and so fill the queue and outrank a real one. Admission now verifies the one
signature, on a thread whose time is shared equally among connections. An account's first batch skips the queue, and its first 256 KiB skip the lane's limits.
