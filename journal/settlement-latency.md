# From a batch's arrival to its receipt

**Problem.** On four sites 30 ms apart, at 5,000 orders a second, the settlement nodes took about 200 ms from a batch's arrival to the client's receipt.
The limit is near 95: five hops of 15 ms (announcement, proposal, two votes, signatures), half a view of 30 ms, and about 5 ms of work. Their machines were two thirds idle, at a CPU pressure of 1%.

**Result: the waits were smaller than that table suggests, and so are the gains.** They are about 6 ms at the nodes and 16 ms at the client in the runs below. Hops and Simplex's views are nine tenths of the rest.

## Method

A development build logged every input and command of each replica. Stages end at the eleventh node, or at the sixth for the certificate. Each figure is a mean over the last 7 s of a run of 14 s, with a window of 3 s.
All processes shared 8 or 16 virtual CPUs of an AMD EPYC with IFMA, beside compilers that kept the host's load average over 100, so **none is a timing result.** Relays delayed the links.
With sites, the settlement nodes' pressure was forced to 0, as on machines of their own. Switches in that build turned each change off. No change was measured by itself on separate machines, and only early execution on `sellout`.

| `4x4x2` at 2,000/s, four sites, two alternating runs, ms | before | frequent rounds | and early execution |
| --- | --- | --- | --- |
| Verification starts | 13.3, 13.8 | 3.9, 3.9 | 3.6, 3.7 |
| It is verified and synced | 3.5, 3.9 | 4.2, 4.7 | 4.7, 4.8 |
| A block names it | 35.0, 36.9 | 37.9, 37.5 | 38.0, 39.2 |
| The block is final | 59.8, 61.0 | 61.4, 62.2 | 61.7, 62.0 |
| It is executed and synced | 5.2, 5.4 | 5.5, 6.3 | 4.1, 4.0 |
| Its certificate is served | 17.0, 17.2 | 17.3, 17.0 | 17.6, 17.5 |
| **All** | **134, 138** | **130, 132** | **130, 131** |
| CPU a trade at the 16 nodes | 3.20, 3.24 | 3.32, 3.45 | 3.46, 3.51 |

The orders' own medians did not fall in these runs: 509 and 535 ms before, 538 and 546 after. The other roles' pressure rose by 4 to 5 points, since they share these CPUs.

## Changes

**Rounds are 8 ms apart up to a pressure of 10%, and ignore blocks.** The phase after a block suits one machine. Between sites, nodes learn of a block at different times, and the announcement's hop makes it miss the next one.

| Case | Rule | From arrival to the served certificate, ms |
| --- | --- | --- |
| Four sites, 600/s, no pressure | After a block; every 5 ms | 155 and 164; 147 |
| The same at 30% | After half an interval; at the block's arrival; every 20 ms | 193; 168; 152 |
| One site, 2,000/s, at about 20% | After a block; about every 18 ms | 55 and 51; 53 and 57, for 8% more CPU time |

The first version applied up to 25%, which the last row refuted. So distant nodes with a pressure over 10% still lose up to 40 ms: the pressure does not say whether a machine is shared.

**A node executes a block when it votes for it.** The ledger keeps the result apart until the block is final, and only then changes its sets, writes the log and signs. The store does this only while it is idle, so a backlog wastes nothing.
The stage from finality to the signature fell from 5.9 to 4.0 ms with 80 trades a block, and on one site from 4.4 to 2.5. The gain should grow with the block, which was not measured. On shared CPUs the votes get slower: the notarization took 3.9 ms instead of 3.3.
On `sellout` at 1,500/s and a pressure over 70%, two alternating pairs had 96.3 and 99.1% on time without it, and 99.3 and 99.9% with it. That stage took 29 and 26 ms against 14 and 13, for no more CPU time.
Verification was faster in the same runs, so the host's load explains a part.

**The poll moves to a near node.** With `2x4x4` at 600/s, six of eight gateways polled another site for the whole run, and their next poll arrived 44 ms after a response. A poll now moves to a node that answers an audit 10 ms sooner than its own ever has.
In two later runs 11 and 14% of the polls crossed sites, most of them probably before the move. The time from the served certificate to the client's receipt fell from about 26 to 10 ms.
Choosing the nearest node outright would let one that withholds records take the poll back after each backup poll.

**Blocks of about 190 trades share their set hash and table lookups among four threads,** instead of those of 1,500. On separate machines the store's thread was 82% busy at 14,000/s, with blocks of 800.
In the `execution` benchmark, one pair side by side, it took 14.5 and 15.6 µs a trade instead of 17.0 and 19.7. The other threads took 5 µs more.

## What failed, and wrong guesses

- **A leader that waits up to 15 ms for an imminent certificate,** so that its block starts those windows. A claim's last receipt took 133 and 118 ms with it, and 124 and 147 without. A certificate already precedes the second next proposal in most views. It was removed.
- **That a lost site's leaders cost timeouts.** With a site cut off, no view in the next 4 s took over 80 ms, not even the first. Each of the four costs one hop of votes to nullify, 24 to 38 ms here, and no gap came near a second.
- **That a node's cost grows enough to explain the slow run of 300 s.** On one machine, 3,500/s stayed 100% on time for 300 s. On separate machines the store's threads did grow by 23% between seconds 30 and 300, and latency did not.
  About a fifth of their late profile is in the tables' code. Notes that have left the cache of one million are the likely cause, which was not traced.

## What stands in the way

| Wait | ms | Option, not built | Obstacle |
| --- | --- | --- | --- |
| The announcements' hop | 16 | Propose what only the leader has stored | A prover that sends to the leader alone would make every voter fetch and verify within the view. |
| The next view | 20 | Overlapping views | Twice the blocks, each of which costs CPU time and 1 KB for ever |
| Simplex's three hops, beyond their 45 ms | 15 | | Each includes syncs, signatures and the relays, which were not measured apart. |
| The signatures' hop | 16 | Sign the header with the vote to finalize | A signer must have synced the block, and the log cannot hold one that is not final. |
| A claim's last receipt | 118 | | Its window starts two views after its block, and ends in the next view. An earlier start would precede the claim's publication. |

Encoding, the sets' maps and the readers' index still share the store's thread with execution. A second thread could take about a third of its work.
