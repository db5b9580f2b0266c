# A failback undid a standby's controls

- **Found by:** an independent model tester of the fix in [bug-state-lost-with-the-disk.md](bug-state-lost-with-the-disk.md).
- **Symptom:** a gateway took a change of controls during a halt or a disconnection. Its standby confirmed another member's kill switch. Back on the first disk,
  that switch was off and an order settled. Also, an empty disk without a quorum answered `GET /v1/controls` with the defaults.
- **Cause:** each version was the writer's estimate of ledger time, so a write that reached no node could outrank a later one that reached all. A read shared the
  timeout of a change.
- **Fix:** a process's first write starts an epoch above every version that it has read, and it writes nothing else before a quorum has that. Its later versions
  count up within the epoch. A read of the controls is unavailable until then.
- **Cost:** a gateway that starts during a halt shows no controls, though it takes changes.
- **A later correction:** a first write that reached at most five nodes could [outrank the next process's epoch](bug-partial-write-outranked-an-epoch.md).
- **Tests:** `gateway::keep_a_standbys_controls_on_a_disk_with_a_change_that_no_node_has_stored`, `gateway::show_no_controls_before_their_copies_have_been_read`.
