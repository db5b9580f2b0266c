# A position names its history

## Problem

A recovery with `--accept-loss` restarts the ledger below blocks that readers have seen. The new history reuses their heights, record
sequences and change numbers, and its ledger time runs through the same values again. Independent model testers showed five effects of that on real processes:
[two forks that no reader noticed](bug-discarded-history-unnoticed.md), [deleted proofs](bug-archiver-of-another-history.md), and
[a wrong statement and skipped payments](bug-positions-after-a-loss.md). Each came from a stored number that was trusted without its history.

## What each position now names

| Position | Names | Checked by |
| --- | --- | --- |
| A client's reads, an archive's end, a console's disputes | Header digest and change count | Nodes at equal height; the client against each change |
| A gateway's log, its `ledger-header.json`, a decision node's dispute cursor | The same | The client, after a restart |
| Known changes | Their content | Lossy recoveries at the start of each `Changes` response; any two files |
| An archiver's acknowledgement | Header digest | The node, once it has that height |
| A statement's checkpoint | Header digest | The command |
| Event, movement, drop-copy and page cursors | `HistoryId` | The node or command that resumes them |

An audit's `--state` already compared its last header. Issuers and instruction nodes store no position.

## Finding a discarded change

A reader that holds discarded changes asks for those above its count, and never gets the recovery, which has a lower number.

| Option | Why not |
| --- | --- |
| The client overlaps its request by one change, and walks back while they differ | Several round trips. A node's unverified count would also steer the next request of both of a gateway's clients, which links its anonymous key to its published one. |
| A new request for the recoveries | Standbys, settlement nodes and commands each need a second exchange. |
| **Each `Changes` response starts with the earlier lossy recoveries** | Chosen. It costs nothing on a network that never had one. |

The first plan was that any two certified changes with one number prove a fork. That is true, but stops the wrong side: one node that has kept a discarded
receipt could stop every reader of the new history for good. So only a lossy recovery, with the operators' signatures and its certificate, stops a reader.
The same review found that the discarded block at the recovery's own height still verified, since both have one epoch. It no longer does.
Two lossy recoveries with one number cannot be ordered, and stop the readers of either.

## Finding a discarded header

A header counts the changes up to its height. So it contradicts a change with a higher number at or below that height, whatever the new history's height is.
Inferring a fork from 11 nodes that are below the held height was rejected: it rests on uncertified answers, and lost disks could stop correct readers.
A client asks every node for changes once it has verified no new header for its audit interval and 2 s, so a running ledger sees no further message.

## Cursors

A digest of the last event would need a ledger read for each cursor "from now", or the gateway's latest header, which shows when other members trade.
`HistoryId` is instead the digest of the latest lossy recovery's header, or the network id. A cursor of an earlier history is valid exactly if, in the current one, the
last event that it has passed is below that recovery: both histories then have the same events up to it. The members that lost nothing keep their cursors, and a cursor
of an earlier release counts as one of the first history. The limit: a second history that no recovery has started, which takes more than five faulty nodes, has the same id.
