# `publish-prices` and `history status` asked replaced nodes

**Found by** an independent model tester of the operator's tools, from the code. A developer reproduced both on real processes.

**Symptom.** In a directory without the latest changes, `history status` showed `no answer` for a working replacement, and a publication reached no decision node of the only active venue.
The tester then showed that a retired venue confirms such a publication, so that a restarted gateway never gets it. `issuer top-up-bond` did not know a new venue.

**Cause.** Both took the committees from the directory's saved changes.

**Fix.** All three first read the changes from the settlement nodes. Each change is certified, so one node suffices. A retired or replaced decision node also grants no reservation, in case none answers.

**Rejected.** Requiring 11 nodes, as other commands do. Both must keep working in a halt.

**Cost.** One more exchange, which takes 5 s without 11 settlement nodes.

**Tests.** `replace_a_settlement_node_under_load` and `add_a_venue_and_retire_the_others_under_load`, after they delete `changes.json`, and `reserve_no_publication_at_a_retired_venue`.
