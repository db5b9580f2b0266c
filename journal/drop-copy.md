# The exchange's record of its trades

**Problem.** In a trial week the exchange had no record of its own trades. The ledger knows outcomes and no terms. A decision node knows terms and no
outcomes: it follows only its venue's disputes, it may sign several trades for one order, and it prunes its log after about a minute.

| option | result |
| --- | --- |
| A third memo on the ledger, encrypted to the exchange | Not built. It cannot be lost, but changes the ledger's rules, and costs every trade bytes on 16 nodes. |
| Gateways report their trades | Not built. A member could omit its own. |
| Each decision node follows outcomes and serves a feed | Not built. Seven nodes would read every event of the venue, and the reader would have to merge seven orders, with cursors that a wipe voids. |
| **The reader follows the ledger, and asks the nodes for terms** | Chosen. Order, uniqueness and cursors are the ledger's, and a missing trade is an error instead of a silent gap. |

A nullifier does not tell which attempt or winner was executed, and the public feed omits the trade's digest, which would let a reader test guesses
against a record root. The feed's selection for a venue therefore has a hash of that digest.

The reader accepts three equal copies. Checking one copy against the ledger's commitments would survive more lost disks, but the event has no
commitment to the price, and the reader would need the events.

A separate log with its own sync before each signature would have doubled a signer's syncs. The terms instead precede their batch in the existing log. A worker
copies them to the archive, and syncs that before the log is pruned, which is at most every 5 s.

The archive is one log for every ten minutes, indexed in memory when it is opened, so a start reads none of it and backups need no new code. Filing
trades by their expiry would give all nodes the same period, but the parties choose the expiry, and could hide a trade in a distant period. The
cost at high rates was not measured.
