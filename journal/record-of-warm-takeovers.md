# An independent record after the warm takeovers

This repeats [the last record](record-after-the-speed-work.md), with the same clients and checks, on release builds without LTO. Its faults aim at what has changed since:
the successor's cache, earlier elections, held calls, continued auctions, dealers' windows, compact blocks and the parallel restore.
The load average was 35 to 385, so only answers count, and no times. No failing run was repeated with its seed.

| Commit | Records | Other runs |
| --- | --- | --- |
| `30004bb7` | 6 | |
| `9b9ae515` | 10 | |
| `296aeb25` | 4 | All 28 scenarios of `scenarios/`, the restore below, and 140 scripts that reproduce earlier bugs |
| `74881d82` | 4 | 6 scenarios |
| `7d06762c` | 3 | `takeovers` |

The 18 records of the three middle rows had 781 faults, 25,910 trades, 272,000 calls, 583,000 events and 138,000 FIX frames.

| Faults | Count |
| --- | --- |
| The active replica killed, terminated, paused or cut off | 199 |
| The active replica wiped or rolled back | 123 |
| Its successor killed too, within 0.4 s of opening its ports | 28 |
| The running leader's connections to one or both peers reset or cut | 72 |
| The active replica slowed to a tenth for 9 s | 26 |
| The active replica killed with a standby, or directly after a standby's loss of data | 39 |
| All three killed, with one older or empty disk | 26 |
| All three wiped, which is beyond P16 | 15 |
| `--start-alone`, a second process, or `backup restore` | 32 |
| A site | 13 |
| Settlement or venue nodes, with halts of up to 24 s and a wipe of all 16 in groups of four | 128 |
| The active issuer | 80 |

The records are too small for the parallel restore or a snapshot. So one replay of 120,000 orders at 1,200 a second wiped the gateway of a dealer with 27,000 settled trades,
while two settlement nodes imported a snapshot and three were paused. It passed both checkers, with every order at its best quote.

## Results

| Promise | Result |
| --- | --- |
| P1 to P3, P5, P6, P9, P11, P14, S2, S3 | Held |
| P4 | Held on ledger time. In two scenarios, starved clients saw shorter windows. |
| P7 | Held, in two records and the scenarios with partitions |
| P8 | Held, in files only |
| P10, P15 | Held under `vireo check`. No node lied beyond the scenarios' false claims. |
| P12 | Held. The two reports below were the check's errors. |
| P13 | No final answer changed. One `unfunded` contradicted the guide. |
| P16 | Nothing acknowledged was lost with one lost or older disk. 32 FIX orders expired early. |
| FIX | Within P16, no number was reused, and each trade had its fills and Confirmations. |
| P17 to P19, S1, FIX quotes, netting, the loss of unsynced pages | Not in the records |

The last record's three findings did not recur.

## Findings

Both follow from rules of the design, and the manual now states them. Neither has a test.

| Finding | Cause | A fix would |
| --- | --- | --- |
| A package that needed about 296 million yen failed as `unfunded`, although the settled holding stayed above 345 million. | It waited for notes that other orders held. [The allocator](allocator.md) ends that wait once trades have spent what the account held at its arrival, unless the rest covers it beside the other reservations. | Let an order wait until its deadline while the holding alone covers it. |
| 32 FIX orders with `150=0` expired 10 s or more before their deadline. | They had waited over T + 9 s during a halt, and the active replica was cut off 0.2 s after it. By the code, a successor cannot tell its FIX log from an older copy, so it gives such an order no lease. | Count an order as held across a takeover. |

## Every other failing run

Of the 27 records, 21 passed every check. Two of the others have the findings above.

| Run | Report | Cause |
| --- | --- | --- |
| Record with halts | A gateway's replicas were not current for 22 s | A halt of 24 s, in which a successor stays `starting` |
| The record of the second finding | A failure became final after 21 s | A halt of 6 s and two takeovers, the last from a paused replica |
| Record with sites | `quote_timeout` despite a `sent` quote | The quote stated 3 s, which a pause used up. Its program polled the paused replica, and answered the repeat late. |
| First record with three wiped disks | A worse quote won | The best dealer's own order held all its yen, and the auction was the order's last. |
| The same | FIX numbers were reused, reports were missing, and 40 orders expired early | The scripted engine logged on without the reset and `20002=Y` that the manual requires, and ignored numbers that were too low. |
| Second such record, with that Logon | 59 FIX orders were not listed, and a challenge got a 503 | All three disks were wiped later, which loses order ids. The 503 came at a load average of about 350. |
| `paused-proposers` | The reference checker saw 39 windows that were too short | In the traced one, the client saw 19.73 s of the ledger's 20.21 s, at a load average of 385. `vireo check` passed. |
| `overlapping-faults` on `74881d82` | The same for 813 claims. Five samples had 19.05 to 19.73 s. | Probably the same late readers: it is a `full` network, and shared the machine. `vireo check` passed, and so did both checkers on `296aeb25`. |

The other scenarios passed `vireo check`, and the reference checker unless they have false claims.

Of the 140 scripts, 135 passed, with the earlier repair of their parsing of `network status`. That includes the one that failed and the one that hung last time.

| Scripts | Cause |
| --- | --- |
| One shows a worse quote | The known issue of a best dealer's gateway that is paused for 5.5 s |
| One did not run | It needs a build of release 0.1, and a test has replaced it. |
| Two did not start | Other networks held all blocks of ports. Both passed when they could start. |
| One saw no trade after it killed the best dealer's gateway | Probably the auction was repeated, and the script's other dealer answers only once. A kill 0.9 s later gives that result, also on the previous build. Three probes with the script's timing traded. |
