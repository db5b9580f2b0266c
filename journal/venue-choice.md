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
