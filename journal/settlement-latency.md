# From a batch's arrival to its receipt

**Problem.** On four sites 30 ms apart, at 5,000 orders a second, the settlement nodes took about 200 ms from a batch's arrival to the client's receipt, against a limit near 95.
Their machines were two thirds idle, with a CPU pressure of 1%.

| The stage waited for | Change |
| --- | --- |
| A verification round waited for a block, and then for half an interval. | Up to a pressure of 25%, rounds are 8 to 20 ms apart and ignore blocks. |
| Execution waited for finality, which is two hops after a node's vote. | A node executes the block when it votes, and applies the result once the block is final. |
| Six of eight gateways polled a node at another site. | The poll moves to a node that answers an audit sooner. |
