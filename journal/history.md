# Keeping history: proofs, receipts before a snapshot, and backups

## Problem

Three ways to lose history were found by reading the code, and none needed a fault beyond the bounds.

1. A node deleted its oldest proofs above 512 MiB, and nothing exported them.
2. A node that caught up from certified blocks never fetched its share of the proofs.
3. A node that started from a snapshot never fetched earlier receipts. After 16 replacements no seed could restore a wallet.

A fourth appeared during the work. A submission's digest chose its 6 keepers, but only 11 nodes must store a submission
before it is certified. Five liars and one slow node could be those 6, while everyone else deleted it.

## Who keeps a proof

Only the chosen option was built.

| option | for | against |
| --- | --- | --- |
| All 16 nodes, until archived | nothing to decide | 72 KB a trade in total without an archiver |
| By digest, at the first write (the earlier design) | written once | no node holds a whole block; a fetch needs an index of digests that grows with history; a restart scans everything |
| By ranges of 16 heights, copied after certification (chosen) | the file system is the index; one request returns whole blocks; a verification round syncs one log instead of two | 37% more bytes written, off the critical path |

**The rule.** A node drops a height from its pending log only after it has filed that pack itself, or 6 nodes have
reported filing it. At least 6 correct nodes stored each submission before they voted. Each of them either files it, or
has heard 6 reports, of which one is true. So a correct node always holds it, whatever the timing. A lost report costs
only an extra copy. Substitutes wait 3 s plus 1 s for each position in the ring, so that 5 silent nodes lead to 6 copies
and not 11.

`vireo bench --rate 400 --seconds 40 --clients 600 --keep-run-data` left 422 MiB of packs on the 16 nodes, and
`vireo check` verified all 1,584 proofs from them. With `discard_proofs_above_bytes = 0` no pack is written at all.

## Who may delete one

A byte budget cannot be safe. A node deletes only what *every* key in its own `archiver_keys` has acknowledged, so each
firm decides whom it trusts, and one mistaken archiver among two loses nothing. The archiver acknowledges after its sync.
It passes a block without proofs only on request and only if all 16 nodes answer: otherwise an outage of the 6 holders
would make it acknowledge, and so delete, proofs that it never saw.

## Receipts before a snapshot

The design called for snapshots with the preimages and memos of live notes. That restores balances but no receipts, needs
a second restore path in the wallet, and a memo is not covered by `set_digest`, so it could not be verified without its
receipt. Backfilling whole certified blocks needs no new format and restores everything. It runs oldest first, in a second
log, and the stream index takes its rows in any order.

Backfill alone is not enough, since an operator can replace nodes faster than they fetch. A node therefore reports ready
only when it has finished. The committee test wipes all 16 in turn, starts each from a snapshot, and then reads every block
from every node and finds 6 copies of every proof.

## Backups

Asking the node for a checkpoint would need a protocol in each of five roles. But every file is an append-only log or is
replaced atomically, so the files present at one moment are a crash state. The backup opens them until two listings agree,
and then copies from the descriptors. One change was needed: a scan of a live log saw a half-written entry, then a later
header that called it synced, and reported damage. It now reads that entry again first.

The harder part was what *not* to restore.

- A gateway resends its open orders at start. From a backup, it would have sent an order that it had since reported as
  finally failed, perhaps days later and without a limit price. The restore now marks those orders as out of attempts.
- Old FIX sequence numbers would be reused for different messages, so the FIX log was left out, [which lost reports](bug-restore-lost-fix-reports.md).
- A settlement node's old votes show nothing that its peers do not, so they are left out and the node abstains as after a
  wipe.

## Accounts

The state tree is in memory and has an entry for each account, and anyone with a note could add 4,096 of them in one
payment. Paging the tree from disk was not tried: versions share subtrees and lookups cannot fail, so it would change every
caller. A flat cap would let an attacker lock new members out. Instead, above 131,072 entries only an issuer's deposit opens
an account.
