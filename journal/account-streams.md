# Showing a reader that it has every event

**Problem.** A gateway's watcher must see every claim on its accounts inside the challenge window, and an order has finally
failed only if no event settled it before expiry. A lying node can serve valid receipts and still omit one. Gateways must not
follow the whole ledger: 56 of them would each verify 5,000 trades a second.

This was decided by argument before any code existed, so no option but the chosen one has measurements.

**Option 1: a hash chain for each account, with its head in the state tree.** This was the starting design. A reader can check
nothing until it has every event up to a head that the node can prove, and a node proves only its latest state. So a restore
from sequence zero cannot be verified page by page, and every push needs a state proof beside the receipts' own paths.

**Option 2 (chosen): sequence numbers inside the certified record, and only the count in the state tree.** A record lists its
position in each of its streams, and its Merkle path certifies those positions. An omission in the middle is a gap, found at once
and page by page. Only a withheld tail needs a state proof, so the client asks for counts about once a second, not once a block.
The cost is 8 bytes a record for each stream, and the ledger hashes no chain.

**Push or poll.** A subscription needs state on the node, flow control for catch-up, and a resubscription protocol. A stateless
long poll has none of those: the cursor is the request. It costs one request for each block and gateway (41 bytes for each
stream), and adds latency only when a block is certified during the round trip.

**One wrong guess.** The first sketch asked the polled node for the counts. A lying node can then answer everything correctly
but 20 s late, with heights that keep rising, and the watcher misses its window without any check failing. The counts are
therefore read from a random other node, which also takes over the poll when it returns records that the polled node had not.
`crates/client/tests/faulty_nodes.rs` runs six kinds of faulty node against this.
