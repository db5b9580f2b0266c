# What an idle ledger stores

**Problem.** An idle network makes two blocks a second, which keep ledger time moving. Each took about 950 bytes on each node for ever, or 60 GB a year. The 11 signatures were 715 of them.

| option | gain | obstacle |
| --- | --- | --- |
| 800 ms between idle blocks | 37% | The leader's timeout must exceed that, but a faulty leader's view may last only 1,100 ms in all. |
| No idle blocks while no window is open, and a long step of ledger time after them | Nearly all | New ledger rules. Clients estimate ledger time, and detect a halt, from the age of a header. |
| Headers as differences | About 17% | A reader needs the previous entries. |
| Certify an empty block by a descendant's signatures | About 70% | Catching up, backfill, audits, archives and the public feed each take one certificate for each block. |

**Decision: the last two.** They change nothing in consensus, so no deadline, first order or detection of a fault moves. The gains in the table are arithmetic. Together they were measured:
4,000 idle blocks take under 180 bytes each in the log and the tables (`store_an_idle_block_in_under_180_bytes`), which is 11 GB a year.

- **A certificate may carry its descendants:** the differences of the headers up to a later one, and that one's signatures. Every reader still gets one verifiable certificate for each height, so none of them changed.
  A flag in the count of signatures marks the form, and earlier certificates keep their bytes.
- **Every sixteenth header keeps its own signatures,** which bounds a certificate at about 1.7 KB and a read at 32 entries. A header with records always does, so receipts are unchanged. That includes the last one of an epoch.
- **Each certificate is still synced before it is served.** Those that the ledger's log omits go to a second log, which is pruned. After its loss, a node certifies its last empty blocks again.

The blocks of a trading hour have records, and still cost 1 KB each.
