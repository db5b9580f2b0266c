# A replaced gateway regained its lease

- **Found by:** an independent model tester of the fix in [bug-signing-without-the-lease.md](bug-signing-without-the-lease.md).
- **Symptom:** a disconnected gateway returned after its replacement had stopped, and traded an order that the replacement had reported as
  finally cancelled.
- **Cause:** a settlement node knew only the current holder, so it granted a free lease to a process whose state was outdated.
- **Fix:** a request says whether its process has ever held the lease at a quorum. A node remembers such holders in order, and refuses one
  that has a successor. The successor's quorum includes six correct nodes, so the old process never has a quorum again, and it exits.
- **Rejected:** exiting after any lapse would stop a gateway in every disconnection of 6 s. Trusting one node's report of a successor
  would let a lying node stop any gateway.
- **Cost:** one more round of requests at a start. A node keeps 32 holders for each of 65,536 tokens, in memory. If nodes restart meanwhile,
  the old process can regain the lease, and then reads the [replicated](bug-state-lost-with-the-disk.md) controls and failures only after it
  may have signed.
- **Test:** `runtime::return_no_lease_to_a_process_whose_replacement_has_stopped`.
