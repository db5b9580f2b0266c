# From an order to its batch at the settlement nodes

## Problem

Across four sites 30 ms apart, at 5,000 orders a second, a proven trade took 562 ms at the median, against a limit of 340 ms for its 22 hops. The machines were 57 to 66% idle.
From an order's start to its match took 305 ms net of the dealers' think time, where the hops need about 197.

## What each stage waits for

A build that logged a timestamp at each stage ran `1x2x1` with four simulated sites at 1,000/s for 12 s, on 16 CPUs beside compilers. The logs held every stage of about 870 orders. These are means in ms,
with the CPU pressure forced to zero and as the machine measured it. The coordinator, the prover and the client's active replica shared a site.

| The stage ends when | hops | no pressure | measured pressure |
| --- | --- | --- | --- |
| the signed order is committed | 30 | 34 | 34 |
| its auction opens | 0 | 1 | 2 |
| the last dealer has verified the request | 15 | 25 | 21 |
| that dealer's program has answered, with its think time | | 33 | 36 |
| the quote is committed | 30 | 37 | 49 |
| the award leaves | 15 | 24 | 28 |
| the winner has notes | 15 | 20 | 22 |
| the funding is committed | 30 | 37 | 49 |
| the coordinator has it | 15 | 17 | 19 |
| a batch starts | 0 | 16 | 15 |
| it is proposed | 0 | 2 | 2 |
| it is certified | 30 | 39 | 41 |
| it is proved | 0 | 5 | 6 |
| it is signed and sent | 30 | 32 | 33 |
| **Sum** | **210** | **322** | **356** |

Apart from the think time, the excess is intervals. On the real sites the busiest gateways had a pressure of 10 to 40% while their machines were over half idle, which makes each of three commits wait for an entry
every 15 to 43 ms. A coordinator also counted its venue's load as 30% of pressure for requests, note checks and awards.

**Wrong guesses:** that a coordinator's verification before a large proposal, and one proof at a time, were worth removing. They take 2 and 3 ms.

## Changes

Each row is three runs of that workload, alternating with the row above. They are development builds beside compilers, so no clean timing results. Every order had its best quote.

| Build | Proven p50, ms | p99 | Claim p99 | CPU a trade, ms |
| --- | --- | --- | --- | --- |
| `fc599e95` | 543, 549, 570 | 706, 743, 756 | 857, 904, 933 | 7.0, 7.5, 7.8 |
| Less pacing | 454, 494, 472 | 595, 632, 619 | 740, 769, 788 | 8.9, 9.1, 9.2 |
| The same, 15 minutes later | 438, 441, 447 | 561, 560, 578 | 690, 702, 717 | 8.7, 8.6, 8.7 |
| With early requests | 405, 408, 431 | 541, 543, 575 | 656, 664, 725 | 8.8, 8.7, 8.8 |

### Less pacing

The [pressure](cpu-pressure.md) now starts at 50% utilization instead of 35%, and reaches 65% at 90% as before. A venue's load paces only its batches. The two were not measured apart.
**It costs 18 to 27% more CPU time** in this case, on CPUs that were about half idle. The curve is unchanged from 90% on, but it rises later from a cold start.
On a sellout just above the capacity of a 32-core machine with AVX2, a build with this and two changes of the ledger had 11 to 19% on time, against 37 to 51% before. A later build with only the old curve had 7 to 32%,
and with the old intervals too 11 to 40%, on another machine. So this change may explain a part of that loss.

One run each of a sellout at 400/s on `2x4x2` and 8 CPUs had a proven p50 of 617, 637 and 582 ms for `fc599e95`, less pacing and early requests, so less pacing gained nothing on those busier CPUs. All missed the best quote in 0.2% of the orders.

### Early requests

**This design is not used.** Commit `1c5f4207` has it. It saves about 30 ms, but dealers can see a request for an order that was never acknowledged, a modified client gains an option, and the simulator's oracle had to allow more.

In it, a client's gateway sends the dealers' part of a first attempt as soon as it is signed, and the order after its commit. The commit then overlaps the way to the dealers and their think time, which removes two hops.
It does so only while its commits take over 10 ms longer than its signatures.

| Concern | Argument |
| --- | --- |
| Something that binds the member leaves before its commit | The request is the dealers' copy. It lacks the inputs, their salt, the tag, and the openings of the limits and the funding. The ledger refuses it, and no venue can prove a trade from it. A later attempt has new secrets. |
| An acknowledged order is lost or contradicted | The acknowledgement, the lease and the order still wait for the commit. Dealers log their responses as before. |
| A crash loses the order after its request | The dealers' quotes end as `lost`. **They have seen a request for an order that the gateway never acknowledged,** which is new. Its caller had an unknown outcome, so the order could as well have traded. |
| The early request is lost, or a response precedes the order | The coordinator asks that dealer when the auction opens, and gets the logged response. The program is not asked twice. |
| A modified client withholds the order, and sends it only if the market moves in its favour | It sees no price meanwhile. A coordinator waits 60% of T, which an order on a missing note and a second path already allow. It forwards only about one request a second for a gateway whose orders come later or never. |
| A lying coordinator awards a quote without the order | It could already award any quote. The dealer's notes are held for as long, and the funding cannot trade. Two seeds in 900 did this, which the simulator's oracle had not expected. |
| A flood | At most 512 open requests for each gateway, under its work budget, and none under a backlog |

That budget limits the option, and does not remove it: within it, a modified client can hold quotes for their whole award window. From the code, it already could, by using up one named dealer's budget of forged requests so that
the auction waits. That was not tried.

### Hosts

Round robin over a group's hosts ignored who leads. With one group for both committees, all 12 provers of `full` were in another site than their coordinators. With a group for each and 4 or 8 hosts, one host had 14 of the 24 first
leaders, which send nearly all of a venue's bytes. Committees are now rotated over their hosts: each prover is at its coordinator's site, and the busiest of 4, 8, 12 and 16 hosts has at most 6, 4, 4 and 2 leaders. That is counted, not timed.

## Rejected

These were reasoned through, not built.

| Option | Hops saved | Why not |
| --- | --- | --- |
| Send a signed quote before its commit | 2 | A successor would ask the program again, so each takeover would make a correct dealer contradict itself. |
| Award on an unsigned preview of the quote | 2 | A modified dealer could probe for the award, and then sign another price. A rival's notes would be held meanwhile. |
| Send a funding before its commit | 2 | A successor could spend the notes again, or sign a shortfall for a quote that trades. Without the signature, no signer can derive the batch's root. |
| The follower that completes a commit sends the message | 1 for each commit | Standbys have no connection to a venue, and do not decode their log. |
| Prove an uncertified batch, and send the endorsements to the instruction nodes | 1 | 35 messages a batch, and any decision node could make the prover work on batches that never get a certificate. |
| Halve the interval of batches under load | 8 ms | Twice the batches at 16 settlement nodes, which end first at a high rate |
| Let other instruction nodes send a batch's 16 copies | -1 | A settlement node refuses the sender of an invalid proof for a second, so a lying prover could shut out correct defenders, unless each verifies the proof first. |

## What stands in the way

- **22 hops remain,** of which the dealer's two commits are four. They are also the tail: on the real sites, 89% of the slowest 1% had the busiest dealer as their last quoter, while its machine lost 30 to 60% to steal.
- **One prover still sends all 16 copies, and clients are spread without regard to their rates.** With 15,000/s offered, the venue of the busiest client had 20% of the orders where the mean is 8%, and the busiest venue machines sent
  860 to 1,020 Mbit/s, the limit of their tunnels. At 10,000/s that was 560 Mbit/s. Moving the other clients away from such a venue would leave it 12%. It was not built, since a return shows a venue the trades in between, and without one
  three lying coordinators could idle a quarter of the venues.
- **Under overload, backups add work.** In that run they took over 2,000 orders a second, gateways scattered over all seven members of each venue, and batches rose from 350 to 1,650 a second. What deposed the leaders was not traced.
