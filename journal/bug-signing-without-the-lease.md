# A gateway or issuer signed without its lease

- **Found by:** an independent model tester of the recorded load. Another suspected by reading that a paused issuer could mint a
  batch twice, which [a later tester showed](bug-returning-issuer-minted-twice.md).
- **Symptom:** a disconnected gateway returned, and traded an order that its replacement had reported as finally cancelled.
- **Cause:** a process ran until six nodes refused its lease, and its ledger client usually reconnected before they did.
- **Fix:** a process holds the lease only while 11 grants are unexpired, counted from when it sent each request. Without it, the
  driver drops every message to a venue, and every submission once the core has seen a newer block. Callers are still answered, so
  the kill switch works in a halt, and so does its revocation of an attempt.
- **A regression:** an independent model tester of the core found that this also dropped revocations and defences. A gateway often reads one more block after it has lost
  the lease, so an order that was cancelled in a halt could trade unrevoked. With ten reachable nodes, an honest claim was rejected. Revocations, challenges and defences now need no
  lease, since none can undo a final answer (`gateway::require_no_lease_for_a_revocation_a_challenge_or_a_defence`). A replaced process's revocation can cost its successor an attempt.
  A revocation that is sent still races with the venue's batch when the halt ends.
- **Rejected:** dropping the ledger's responses instead would have stopped all reads in a halt. The lease's own connection has an
  unknown key, which a flood can displace, so renewals also travel under the node's key.
- **Cost:** a gateway that reaches fewer than 11 settlement nodes for 4 to 6 s sends no order, quote or price request. It asks for
  the lease every 250 ms until it has it. The lease messages changed, and a settlement node can tell which node a token belongs
  to.
- **Tests:** `driver::answer_callers_but_send_nothing_to_a_venue_without_the_lease`,
  `runtime::submit_nothing_new_after_a_pause_in_which_the_grants_expired`.
