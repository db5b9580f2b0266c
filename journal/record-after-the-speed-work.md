# An independent record after the speed work

This repeats [the record of the replicas](record-of-replicas.md) on a release build from about `48ec8334`. Two further runs on the code of `a54f91cc`, with new seeds and 99 faults of active replicas, disks and the issuer, broke only the second finding below.

## Method

Scripted REST, WebSocket and FIX clients recorded every call and reply on a sandbox with two venues, four gateways of three replicas, and an issuer with a standby.
The reference was each member's replay at the end. One lost or older disk excused nothing. The load average was 30 to 130, so only answers count, and no times.

Seven runs had 271 faults, 8,173 trades, 87,000 calls, 172,000 events and 35,000 FIX frames.

| Faults | Count |
| --- | --- |
| The active replica killed, terminated, paused or cut off | 73 |
| The active replica wiped or rolled back | 43 |
| All three killed, with one older or empty disk | 22 |
| The active replica killed with a standby, or directly after a standby's loss of data | 12 |
| `--start-alone` beside running peers, and on the last active replica | 7 and 7 |
| A second process beside a running replica, and beside a paused one | 7 and 8 |
| `backup restore` of a whole gateway | 6 |
| A site: 5 settlement nodes, 2 of each 7, and every active replica | 7 |
| Up to 5 settlement nodes or 2 of a committee, overlapping the gateways' faults | 50 |
| The active issuer | 29 |

At this rate no Raft log is ever pruned. In one run, 1.36 million FIX status requests therefore made two gateways overwrite segments, and 14 of their faults followed.

## Results

| Promise | Result |
| --- | --- |
| P1 to P6, P9, P11, P14 | Held |
| P8 | Held, in one settlement node's files only |
| P12 | Held in the record. The first finding below breaks it. |
| P13, P16 | Held: nothing acknowledged was lost, and no final answer changed |
| `--start-alone` and second processes | All 22 that had to exit did. The 7 valid starts lost nothing. |
| FIX | No number was reused, each trade had its fills, and each Logon after a restore needed a reset |
| Final failures | No takeover delayed one by 8 s or more, against 19 s before |
| P7, P10, P15, P17 to P19, FIX quotes, the loss of unsynced pages | Not in the record |

All 27 scenarios of the `small` profile passed `vireo check`. The 25 without false claims also passed the reference checker.
Of 140 scripts that reproduce earlier bugs, each on one replica, 136 passed, two of them after a repair of their parsing of `network status`.
One shows the first finding, one a known issue (a best dealer's gateway that is paused for 5.5 s), and one lacked a build of release 0.1.
One, of the Python client after a fork, hung once for an unknown reason, and not in eight repetitions.

## Findings

| Finding | Cause | State |
| --- | --- | --- |
| An order fails as `quote_timeout` despite a `sent` quote. The dealer's gateway restarts, and another of its dealers, which has not answered, does not reconnect. The auction is repeated, and the first dealer must answer again. `fabc5773` trades. | Not traced. If the other dealer reconnects, the stored quote trades. | Open |
| 90 winning quotes near a takeover got no `matched` event on REST or WebSocket. Their `trade` events arrived. | The successor emits it, but `finish_replay` resumes an earlier process's cursor at the end of the live events, or at the oldest open request. The fix's test reads only the core's events. | Open |
| A replica that was cut off emitted a provisional `unfunded` for an order that it had not acknowledged. Its successor answered `not_found`, so no final event followed. Seen once. | Probably that this event does not wait for the order's commit | Open |
