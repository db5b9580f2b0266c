# The cost of a gateway's client side

**Problem.** At 2,300/s on `full`, all gateways took 2.0 ms of CPU a trade. The profile was flat. The client side's largest items were
creating orders (6.3% of the gateways' samples), verifying decision certificates (4.9%), opening memos (4.4%), verifying ledger
responses (4.2%) and the log's thread (2.9%). Sockets and wake-ups took 14%.

## Changes

- **Orders are signed in batches,** one for each log entry. The vector kernel commits to 8 values in the time of one, so even a
  single order gains from committing to its three values together.
- **Log entries are 20 ms apart on average,** after a burst of 8. A sync costs 150 to 220 us whatever it writes.
  A fixed 15 ms was tried first. It delayed the second of two orders on an idle gateway for nothing.
- **An event is encoded once,** when it is emitted. The buffer used to retain each receipt as a tree of allocations, and every poll
  cloned it, measured it twice and encoded it. Replies are likewise encoded straight into their message.
- **Receipts wait only for the wallets' part of a checkpoint.** They used to wait for the encoding of up to 2^20 finished orders too,
  which made a client see an acceptance late. The finished orders are now chunks that a checkpoint shares.
- **A response's records are hashed together,** and a venue node polls at most every 100 ms.

The first four landed together, so their gains are read from the profiles before (4,000/s) and after (6,000/s). The higher rate also
enlarges batches. The checkpoint's gain, and those of the last item and of the replies, were not measured.

| us a trade, all gateways | before | after |
| --- | --- | --- |
| Creating orders | 74 | 26 |
| The log's thread | 45 | 20 |
| Serving polls | 12 | 4, and more at emission |

## Not done

- Verifying fewer header certificates. Each receipt carries its own block's certificate to the member, so each is checked.
- Fewer checkpoints. Their bytes are about 1.4 KB a trade by calculation, and a longer interval lengthens every restart.
- A trade that has left the index of finished orders still keeps 32 bytes and a hash table entry in memory for ever.
