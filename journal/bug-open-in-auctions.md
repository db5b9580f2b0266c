# Open bugs of auctions

Independent model testers showed each on real processes. No fix has been attempted, so the last column is untested. Each has a test in
`spoiled_attempts/known_issues.rs` that is expected to fail.

| Bug | Cause | Next attempt |
| --- | --- | --- |
| After a restart, a signed quote is reported as `declined`, and trades | Answers are only in memory, and the kill switch declines the repeated request | Report `sent` during the recovery, as for a late answer |
| After a restart, a `late` request is shown again, and trades | The same | Log the request before reporting `late` |
| A refused quote never expires if its dealer wins the repeat | The trade suppresses the events of every attempt | Exempt withdrawn quotes |
| A price request that is repeated after a restart is declined | A dealer's gateway takes one request for each order | Answer equal terms with the first price |

A worse quote also wins if the best dealer's gateway is over 3 s late. Until a response arrives, the venue's view of a slow gateway equals that of a dead one.
Any rule that closes the auction despite a dead gateway therefore closes it despite a sufficiently slow one, and a rule that does not lets one dealer stop the order.
This does not cover delays that overload causes, which were not examined.
