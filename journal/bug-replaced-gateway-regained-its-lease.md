# A replaced gateway regained its lease

- **Found by:** an independent model tester of the fix in [bug-signing-without-the-lease.md](bug-signing-without-the-lease.md).
- **Symptom:** a disconnected gateway returned after its replacement had stopped, and traded an order that the replacement had reported as
  finally cancelled.
- **Cause:** a settlement node knew only the current holder, so it granted a free lease to a process whose state was outdated.
- **Fix:** a request says whether its process has ever held the lease at a quorum. A node remembers such holders in order, and refuses one
  that has a successor. The successor's quorum includes six correct nodes, so the old process never has a quorum again, and it exits.
- **Rejected:** exiting after any lapse would stop a gateway in every disconnection of 6 s. Trusting one node's report of a successor
  would let a lying node stop any gateway.
- **Cost:** one more round of requests at a start. A node keeps 32 holders for each of 65,536 tokens.
- **Failed attempt:** the holders were at first only in memory. Another tester restarted the nodes in turn, and 24 of 24 cancelled orders then settled. They are
  now also appended to a file.
- **Test:** `runtime::return_no_lease_to_a_process_whose_replacement_has_stopped`.

## After the nodes forget a holder

- **Found by:** a model that read the fix.
- **Cause:** a node forgets a holder with its disk, or after 32 later ones. The old process then regained the lease, and signed before it had read the
  [replicated](bug-state-lost-with-the-disk.md) failures again, or found none.
- **Fix:** the gateway no longer relies on the lease for this. A completed periodic write proves that no replacement had started before it, and a replacement reports no final
  failure in its first 17 s plus the quote timeout. So a gateway signs attempts and renews their leases only for 8 s from the start of such a write. After a longer gap it lists
  every node's registers again, and applies a replacement's pages once 11 nodes are read. If over five nodes list nothing, or older versions than before, it cannot know, and expires its open orders.
  A gateway that has also lost its lease in such a gap shows no request until that write, since the replacement may have turned a kill switch on.
  A delta can go to a register that the replacement has not written, so that proof also needs a new list of versions. A node keeps one connection for each key, so a replacement that reaches it disconnects the old process.
  That process lists a node again before it writes there, after each disconnection, each return of its lease and each gap of 8 s.
- **Rejected:** a node that refuses every holder it does not remember would stop a correct gateway after a halt in which other nodes return than had failed.
  Expiring the orders after every gap would undo [an earlier fix](bug-order-expired-after-disconnection.md).
- **Cost:** orders wait while a gateway cannot write to 11 nodes for 8 s, and for up to two more writes after that. If every copy is lost, the order's reason becomes `expired`.
- **Tests:** those that start with `gateway::trade_no_finally_cancelled_order_in_a_replaced_process` or `gateway::quote_nothing_in_a_replaced_process`. They replace a test of one node's table, which showed only that a node without its disk grants the lease.
