# A gateway that reached ten settlement nodes withheld its quotes

- **Found by:** an independent model tester of the fix in [bug-signing-without-the-lease.md](bug-signing-without-the-lease.md), which caused it.
- **Symptom:** the best quote was reported as `sent`, never left the gateway, and a worse one won.
- **Cause:** without 11 grants of the lease, the driver dropped every message to a venue.
- **Fix:** answers to requests also leave while a process that has held the lease still has six grants, since the other ten nodes are no quorum.
  Orders still need 11 grants, because only they can undo a final answer. The watcher's fetches need none: by reading, it would otherwise challenge
  honest claims whose decisions it could not fetch.
- **Rejected:** sending everything until the gateway has caught up with a newer block. A returning process gets a current header from one node
  before it catches up, and would sign an attempt with it.
- **Cost:** if a lying node grants the lease to two processes, and the old one reaches no node of the new one's quorum but that one, it can still
  send the quotes that its dealer gives it.
- **Test:** `runtime::send_only_answers_to_a_venue_while_too_few_nodes_remain_for_another_holder`.
