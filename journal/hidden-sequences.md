# Hiding the counterparty's sequence number

**Problem.** After reads were authorized, a record still held its position in every stream. An independent review polled other
accounts' counts with transfers of 0.01, through REST alone. It named both parties of 12 of 12 trades, and as a dealer that only
declined, the winning rival in 6 of 6. We had listed the count as a minor leak, because we had not seen that anyone can cause a shared record.

| option | result |
| --- | --- |
| Mask each sequence with a key of its account | No more bytes, but every reader needs one more secret from the nodes, and an offline statement cannot check for gaps. Not built. |
| Replace positions by a hash chain for each stream | Cursors and the store's index need positions anyway. Not built. |
| **The leaf covers a salted hash of each account's sequence** | Chosen. The same script then named 0 of 12 and 0 of 6. |

The salts derive from the state's secret salt, so nodes agree without a message. They cost 16 bytes and two short hashes for each account
of a record, whose time was not measured. A gateway that hosts both parties receives both openings, so the ledger client hides them again for each member.

A second review found two faults in the first version. Hiding keeps a record's digest, so one lying peer could serve a redacted block to
a node that catches up; a whole block now may hide nothing. And the salt began as a hash of the public change that adopts the rules; it now begins from the set hash.

The same hash now also [covers the account's notes](hidden-effects.md).
