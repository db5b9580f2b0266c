# Net settlement

## Problem

Dealers sell what they will buy back, and pay with the day's proceeds. With gross, prefunded trades, a model of one day needed several times the net funding.

## Options

The figures are from a plaintext simulation of 400,000 trades, 40 dealers and 3,000 clients, each funded at its net debit plus 5% of the rest. They are the unsettled trades
between members that did not default, in percent by count.

| Mechanism | No default | 1% of clients absent | Top dealer absent |
| --- | --- | --- | --- |
| A gross queue, 24 passes | 0.36 | 0.43 | 2.8 |
| Bilateral netting, then gross | 0.24 | 0.30 | 2.4 |
| A network-wide cycle that unwinds members | 0 | 100 | 100 |
| A cycle that unwinds trades | 0 | 0.05, in 8 rounds | 2.2, in 8 rounds |
| Tender, settle and release, 24 passes | 0.02 | 0.08 | 2.3 |

Each round of a cycle needs a proof from every member, so any member can add one. Tenders need 28.3% of gross debits against the cycle's 27.4%, and wait for nobody.

The gateways' own planner, with real proofs on the ledger's rules, leaves at most 0.1% of 6,000 skewed trades open after 5 minutes at that funding
(`settle_a_day_with_funding_of_the_net_need_plus_5_percent_within_5_minutes`). [Netting beside trading](netting-beside-trading.md) has the day of 400,000 trades on a network.

## What changed from the first design

| First design | Built | Why |
| --- | --- | --- |
| A generation of 32 bits | 64 bits | Two parties could wrap it within weeks, and so create one id twice. |
| Both accounts of a booking must be known | It is refused only if the state tree is full | A refusal's event opens an account anyway, and a silent refusal leaves the order waiting. |
| Tenders follow the other actions in the lane | Signers take turns, in order of arrival | Releases are free, so they could have starved every tender. |
| Back off by an obligation's releases, and reset at a deposit | Back off by the account's own released tenders | The short party has none, so it tenders as soon as funds arrive by any means. |
| Nothing is due for 60 s after a roll | Due after the roll's record time | Only the record time affects coupons. |
| Release a cancellation once its obligation is due | Only if over 10 minutes of it remain | Otherwise a failing obligation could never be cancelled. |
| Each submission plans by itself | A round plans ids, and each batch is narrowed twice | Planning visits the whole book. A hold can arrive while a batch waits for notes. |

## A cycle through two dealers

No planner can settle a cycle in which no account holds the bond, and each pair has a nonzero net of it. A tenderer escrows its net debit, so it cannot deliver. A settler delivers only its inputs plus the escrows of the
sets that it takes, which are zero. The first delivery thus needs an action that all four accounts sign, and so new ledger rules. `settle_a_cycle_through_two_dealers_whose_accounts_hold_their_net_needs` is expected to fail.

## Wrong guesses

- We expected each asset's commitments to sum exactly to its supply. The audit's first honest history failed: an escrow of an asset without inputs is a commitment to zero
  with a new blinding. The audit counts it as created, so at a height without proofs it cannot expose a mint through such an escrow.
- We expected an unsigned netting flag to allow a theft. The shape rules already refuse inputs in a netted trade, and their absence in any other, so its mutant only lets a
  venue book an order that the ledger would have refused. The digest covers the flag all the same.
