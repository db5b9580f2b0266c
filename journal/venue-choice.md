# Which venues see a member's plaintext

## Problem

A venue learns the total of an order's input notes and its change. Orders rotated over all venues, so a venue that saw a client's notes before
and after a trade elsewhere computed that trade exactly. Members had no say.

## Options

| Option | Result |
| --- | --- |
| Each party proves its own change, so that no venue learns a total | Removes the leak, but adds a range proof and a round trip to each trade. Not built. |
| Rotation by default, and an optional list | Leaves the default unsafe. |
| One venue for each client by default, and an optional list | Chosen. `hide_the_amounts_of_a_trade_from_the_other_venue` finds no exposed trade, and some with rotation. |

Rotation had saved 1.18 of 11.46 ms a trade (`system-cpu.md`) by making batches larger. Clients without a list give that up; the loss was
not measured again. Venues' bonds are now used in proportion to their clients' orders. A dealer must quote wherever its clients are, so only its own list protects it.

## Where the list is stored

In the log, a wipe or an old disk would silently allow every venue again. In `members.json`, the gateway would rewrite the only copy of the
seeds while an operator may be adding a member. So the lists have their own file beside it, which the key backup includes.

## How many venues are in use

At 2,500/s on twelve venues a batch held 12 trades, and each batch costs five syncs, a threshold signature, a proof and 16 verifications. The rejected options were reasoned through, not built.

| Option | Result |
| --- | --- |
| A fixed three venues | Their share of the evidence cap ends at 5,500 to 7,900 claims a second. |
| Each venue sheds a share of its clients to the next | Gateways agree by construction, but a surge cascades through the venues one report at a time. |
| Gateways read the pending weight from the ledger | No venue can lie, but the figure lags by a window and omits proven trades. It remains as a backstop, read by the coordinator. |
| One venue under a light load | One failure would hit every client, and the `small` profile would test only one venue. |
| The coordinator reports a load, and each gateway derives a width of at least two | Chosen. A lie costs only efficiency, or moves some clients once. |

Clients are hashed over the venues in use, so a widening moves a client only to a new venue. A return shows a venue the sum of the trades in between, so the width falls only after ten minutes.
The width is not stored: after a takeover a gateway starts from two, which can also return a client.

The first limit was 2,500 auctions a second, from the coordinator's thread. That was the wrong resource. On separate machines a prover sends 230 Mbit/s for each 1,000 trades a second, and filled its link for the first 6 to 14 s
of a run at 5,000/s. The limit is now 1,000, or up to 2,000 under CPU pressure, and auctions count when they open.

At 10,000/s on four sites, 39% of the first 3 s were still late. After a widening, reports were multiplied by the earlier width for 2.5 s, although the added venues had taken a part of that load. A gateway now also
sums the venues' latest reports, which no widening changes. In the test's model, a step to 8.5 full loads reaches nine venues within a second.

A slow venue adds venues only while the gateway's own machine has spare CPU time. On one saturated machine every venue is slow, and more of them are slower.

| `full`, 2,500/s, one run each | Decision, ms a trade | Instruction | Decision peak memory |
| --- | --- | --- | --- |
| Twelve venues | 1.55 | 0.89 | 83 MB in the last release |
| This change, beside 7.6 cores of other load, so not a timing result | 1.32 | 0.34 | 150 MB |
| With the later pacing and fewer reports, beside 1.8 cores | 0.88 | 0.30 | 143 MB |

The memory is the price: a signer keeps each trade for its challenge window and each batch's body for 8 s, and now has six times the trades. Bodies take up to 32 MB. A lower bound on them would make members certify batches again
whenever the ledger is a few seconds late, so it stays.

Signed trades are now kept in their encoding, with an index of 8-byte key prefixes, and bodies without spare capacity. On `small` at 2,500/s with a window of 15 s, the largest decision node fell from 162 and 156 MB to 147 MB
in one run, on builds that also differ in other work. I had expected about 100 MB. No heap profile was taken, so the rest is unexplained, and the node is still well above 1.25 times the last release's.
