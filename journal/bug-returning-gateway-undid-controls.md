# A gateway that started while disconnected undid its standby's controls

- **Found by:** an independent model tester of the core.
- **Symptom:** a disconnected gateway restarted and took a change of controls. Its standby then confirmed the kill switch and a lower limit, and stopped. Once the first gateway
  was connected again, both were undone and an order settled.
- **Cause:** a process took each of its own changes as later than any copy. It had never held the lease, so no node refused it as replaced.
- **Fix:** a copy has the time of its write, by the later of the host's and the ledger's clocks. A process dates its change back from the latest header, which can only make it
  earlier. The change wins if it is later, or not yet confirmed. Otherwise the copy's limits apply, and the kill switch goes on unless the two agree.
- **Rejected:** treating every such change as unordered would stop a member that sets limits at a standby during a halt.
- **Cost:** a change that closely follows another disk's write can turn the kill switch on.
- **In a halt:** a model review found that the latest header is then old, so a change was dated before a copy that it followed, and the kill switch went on. The host's clock cannot replace the header, since one that is ahead
  would undo the standby's kill switch again. Both sides now use [the settlement nodes' clocks](bug-start-in-a-halt-took-an-old-time.md)
  (`gateway::keep_limits_that_an_empty_disk_took_during_a_halt`, `gateway::keep_a_standbys_controls_from_a_halt_although_five_nodes_clocks_are_ahead`).
- **Tests:** `gateway::keep_a_standbys_controls_if_a_process_with_an_earlier_change_returns`, `gateway::keep_the_controls_of_a_disconnected_empty_disk_that_are_later_than_their_copy`.
