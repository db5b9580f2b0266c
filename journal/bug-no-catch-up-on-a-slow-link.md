# Nodes, gateways and wallets never caught up over a slow link

**Found by** an independent model tester of the core ledger.

**Symptom and result,** at 20 Mbit/s:

| reader | before | after |
| --- | --- | --- |
| a settlement node, 5,000 trades behind | no block after 61 s and 148 MB | ready after 6 s and 14 MB |
| a wiped gateway, 8,000 trades | not ready after 71 s and 171 MB | ready after 8 s and 18 MB |
| `wallet restore`, 40,000 trades | failed after 60 s and 150 MB | done after 14 s and 34 MB |

**Cause.** A response has up to 4 MiB. After a fixed timeout each reader asked another node for the same 4 MiB, so the copies
shared the link, and it discarded those that arrived late. `wallet restore` also ran up to 32 such readers at once.

**Fix.** `ReadPacer` serves both the ledger client and a node's catch-up. A timeout quarters the next page, and timely responses
grow it again. Late responses are accepted. Where even one block outlasts the timeout, the timeout follows the latency, but only
once six nodes have answered late. Commands start with one download, and add one after each page that took under a second.
`Query::BlockPage` is a new request that carries the size.

**Rejected.** Waiting while bytes still arrive, or doubling the timeout after each failure, would let five faulty nodes keep a
watcher from a claim for much of its challenge window.

**Cost.** After a silent node, up to three pages are smaller than they could be. On a fast link a command needs about five
rounds of pages to reach its full parallelism.

**Tests.** `deliver_a_backlog_over_a_link_on_which_a_full_page_outlasts_the_timeout` delivered 0 of 4,096 receipts before the fix.
`catch_up_at_half_the_rate_of_a_slow_link_or_better` covers the node.
