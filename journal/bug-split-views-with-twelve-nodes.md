# With four settlement nodes gone, some views lasted their whole timeout

**Symptom.** On four sites at 5,000 orders/s, after one was cut off, 25 blocks in 300 s followed their parents by a second or more. Ledger time
advances by at most a second in a block, so each gap made a window of pending claims late.

**Cause.** Each node decides by itself to skip a slow leader, and a node that has voted to nullify a view cannot notarize it. Among 16 nodes, either 11 notarize or
6 nullify, which the rest then join. Among 12, a view in which 2 to 5 nodes nullify has neither, and lasted 1,050 ms.

`small` showed it on one machine, with four sites 30 ms apart, 400 orders/s and a load average of about 150. Simplex's log of the one long view in 95 s has five votes
to nullify within 50 ms of its start, seven to notarize, and the other votes to nullify after 1,015 to 1,039 ms. No other view took over 348 ms.
So flushes, checkpoints and missing submissions, the other suspects, caused no gap there.

| option | assessment |
| --- | --- |
| Skip no live leader while nodes are absent | A leader that fails beside them would cost a timeout, and nodes also disagree on who is absent. |
| Count as absent a node without a vote in the last views | Five liars could finish views without the slowest correct node, and then use it as their sixth. |
| **Join once the votes to nullify and the silent nodes number six** (built) | Silence lasts 750 ms, beyond the bound on a correct node's delay, so five liars still need a correct vote. |
| **Leave a view that has a proposal and a vote to nullify after the proposal timeout** (built) | It covers the first 750 ms, and nodes that answer without voting. Like every skip, it stops while something is overdue. |
| Let ledger time catch up after a gap | Liars could then shorten a window by halting the ledger. |

The rule moved from Simplex's thread into the replica, which knows the silent nodes. It now also counts votes that arrive before their view starts.
Requests for submissions and blocks no longer go to silent nodes, where each cost 100 to 250 ms.

An absent leader still costs one hop between sites, in which the next leader's interval runs. Simplex takes no vote for a later view, and its schedule must be a function of the view.

**Tests.** `join_a_nullification_once_the_remaining_nodes_cannot_notarize` replaces `join_a_nullification_from_the_sixth_vote_until_the_own`.
