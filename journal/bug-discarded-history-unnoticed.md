# Readers kept running on a discarded history

**Found by** an independent model tester and a code review. The third case was a known issue.

**How it showed.** After a recovery with `--accept-loss`, a gateway stayed ready and showed a discarded payment of USD 5,000,000:

1. For as long as the backups were old, until the new history had reached its height.
2. For good, if the discarded blocks held a change.
3. For good, if it was killed before it had saved a discarded header, and restarted after the new history had begun.

**Cause.** A fork was proved only by two headers of one height. Changes were compared by their count, so the recovery that took a discarded change's number
was never fetched. `ledger-header.json` was saved every 2 s, so the log could be newer. A decision node's dispute cursor had no header at all.

**Fix.** See [the design](history-positions.md). A stalled client asks every node for changes, and stops at one that its header omits, or at a lossy recovery that has
the number of a known change. Two `changes.json` that differ are an error. The logs of gateways and decision nodes hold the header that their state depends on.

**Cost.** While the ledger is halted, each client sends 16 small requests every 2 s. A gateway appends one unsynced entry of about 100 bytes for each block that it acts on.

**Tests.** `vireo-ledger-client`'s `recoveries.rs`, three of whose five tests check that no correct reader stops; `resume_the_disputes_only_from_a_ledger_that_has_the_logged_header`;
`name_the_header_of_the_last_applied_event_after_a_crash`; and, on real processes, `refuse_exactly_the_positions_that_a_recovery_has_discarded`.
