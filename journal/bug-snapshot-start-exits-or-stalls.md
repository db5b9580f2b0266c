# A start from a snapshot exited, or had no bound

**Found by** independent model testers of the core ledger and of the operator's tools, and the last row by reading.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Exit status 1 before the first checkpoint | There was no other way to start. | The node applies every block if no peer supplies a snapshot. | `apply_blocks_if_no_peer_has_a_snapshot` |
| Exit status 1 after more than 64 changes | The wait for changes ended once six peers claimed *at least* the local count, which holds after the first page. | They must claim exactly that count. | `keep_fetching_changes_while_peers_claim_more` |
| A faulty peer could take 22 h, or all memory | Only each part had a timeout, of 5 s, which was also too short for a slow link. | A peer gets 60 s for its whole snapshot, doubled after each timeout, and at most 2,097,152 state entries. | `leave_a_stalling_peer_and_still_import_a_slow_snapshot`, `refuse_an_endless_sequence_of_state_entries` |

**Cost.** A snapshot that needs over 60 s starts again at other peers, which takes up to three times as long in all. A larger
state than the limit is built from blocks.
