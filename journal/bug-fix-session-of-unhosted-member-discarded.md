# A start without the market updates discarded an admitted member's FIX session

**Found by.** An independent model tester of the clients and connectors.

**Symptom.** A gateway started without `market-updates.json`, which it fetches again by itself. An admitted member's
session restarted at number 1, and a fill from its absence never arrived.

**Cause.** Recovery skipped the log's records of every member that the starting market lacked.

**Fix.** The acceptor keeps and renews those records, and gives them to the member once the gateway hosts it.

**Cost.** The unconfirmed reports of a member that has left a gateway stay in its FIX log.

**Test.** `keep_the_session_of_a_member_whose_admission_the_gateway_has_yet_to_fetch` in `crates/member/fix/tests/fix`.
