# The console denied that a block or a record exists

**Found by** independent model testers of the core ledger and of the console, and the second row by reading.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| 404 for a certified block while five nodes lagged | One random node's header counted as the head. | A denial needs the headers of a quorum. | `read_the_latest_header_although_five_nodes_lag` |
| A faulty node could hide a nullifier | The search started at one node's height. | It starts at the sixth highest answer. | `locate_a_nullifier_no_later_than_a_correct_node` |
| "No record" stayed after the trade, and one failed request ended a lookup | It polled only for a pending claim, without a retry. | It polls until a final record, and names the searched height. | "keep searching for a nullifier…" |
| "No records", "Connecting" or "At risk" without a quorum | An unread table looked empty, and the badge ignored the quorum. | Both say so. | "report a lost quorum…" |
| A tapped table froze, and a proven trade had the nullifier "none" | `:hover` stays set on a touch screen. | Only a pointer that hovers pauses it. The field says "not public". | "keep updating a tapped table…" |

**Cost.** Each of the first two lookups asks all 16 nodes. Without a quorum, a height above the head gets 503 instead of 404.
