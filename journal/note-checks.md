# Checking a client's notes before a match

## Problem

A client that ordered on an ample note which did not exist got `Matched` and a ledger refusal if a dealer held enough and quoted within the limit,
and a verdict otherwise. A client that overstated a real note got its `Invalid` refusal early in the first case and late in the second. Both
compared a dealer's holding and price with any amount, for free. This entry reverses the choice in [auction abuse](auction-abuse.md). The rejected
options were reasoned through, not built.

## Options

| Option | Result |
| --- | --- |
| Tell the client nothing before the ledger accepts, and keep refusals out of its stream | The refused batch still changes the feed and the header's roots, which a quiet network shows to everyone. A gateway could not tell a slow ledger from no trade. |
| Check every order on arrival | The simplest, and it hides behind the dealers' answers. But settlement nodes would see each unfilled order's account and asset. |
| The order carries receipts | They show that a note once existed. A thousand payments to oneself give a thousand such notes. |
| Lock the notes on the ledger | It alone also stops a client that spends its notes after the check. It costs a ledger round for each order. |
| Check from the first quote that could win, and run the auction as one without a winner until then | Chosen. |

## Details

- One node's word that the notes exist suffices. Six would cost six reads, and a node that is asked could tell the client of the match anyway.
- A missing note ends an order, so each signer asks all nodes and needs 11 answers. If signers started at the proposal, the verdict would be one
  round trip late, which is the oracle again. So the coordinator names the note to them beforehand.
- A correct gateway spends the outputs of a stored split. So the lookup is repeated until the verdict is due, and the gateway repeats an attempt whose
  notes were not on the ledger throughout. It can know that only after it has read the ledger up to the verdict.
- The first version recomputed the closing time when a note proved missing. An escalation had meanwhile moved the deadline, so that auction closed at 610 ms
  and a declined one at 1,010 ms. The test of two histories found it.

## Costs

None of these has been measured under load.

- A coordinator sends at most one read every 20 ms, as does each member that watches an escalated order.
- An auction whose last answer follows its first eligible quote by less than that interval and one round trip closes later by the rest.
- An order on the outputs of a split matches only once the ledger has executed the split.
- `no_trade` is reported at the gateway's next audit, up to about 0.8 s after the verdict.
- The store's recent changes are behind a lock, which execution takes for each row.
