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
- **Not fixed:** the file is not synced at each record, and no node copies it to another. If six nodes lose it while the old process is away, that process can
  regain the lease, and may sign before it has read the [replicated](bug-state-lost-with-the-disk.md) failures again.
- **Test:** `runtime::return_no_lease_to_a_process_whose_replacement_has_stopped`.
