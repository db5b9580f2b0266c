# Who proves a batch, and how the quorum signs it

[Sealed batches](sealed-batches.md) have since replaced what a signer checks, and [a leader](prover-leader.md) the turns.

## Problem

Seven members hold every certified batch. One should prove it and three must sign it, while any two may be paused
or lie. A second proof of a batch is harmless but costs as much as the first, 16 verifications included, and it
tends to happen when the machine is already overloaded. The budget besides the range proof was 0.3 ms a trade.

## Costs

`cargo run -p vireo-instruction --example measure_costs`: one batch of 20 auctions with three quotes (42 KB), dev
profile, medians of 201, on a shared 32-core machine that was overloaded by other work. The second column is the
current build, with AVX-512 and a direct check of small opening batches; those two were not measured apart.

| step | members | first build, µs | current, µs |
| --- | --- | --- | --- |
| decode | 7 | 76 | 63 |
| verify: certificate, `derive_trade`, terms digests, rival openings | 3 | 1,940 | 1,368 |
| of which `derive_trade` | | 1,006 | 823 |
| extract witnesses without verifying | 4 | 122 | 87 |
| draft | 1 | 28 | 19 |
| create nonces | 3 | 106 | 79 |
| decode commitments and sign | 3 | 427 | 290 |
| aggregate | 1 | 335 | 253 |
| aggregate and find an invalid share | on failure | 961 | 794 |

The current column sums to 6.3 ms a batch for the quorum, or **0.31 ms a trade**, of which FROST is 0.07. Sockets and
the ledger client are not included. Verifying at all seven members would make it 0.57 (computed).

## What a signer checks

The certificate and the root suffice to show that a trade was decided, and would save about 0.12 ms a trade. They
were not enough. A lying coordinator can give the certificate to instruction nodes only, with true auctions for an
accomplice and corrupt ones for the rest. The claim would then be signed, and no correct node could defend it. So a
signer verifies the whole batch and stores its witnesses before it releases a share. Any triple has a correct
member, and three holders outlast two crashes, so no log is needed.

Equal decisions from `derive_trade` are not enough either: the decision binds neither the funding totals nor the
plaintext of a rival quote. Three kinds of terms digest cover the first, and one batch of openings the second.

## Signing

Commitments travel ahead of time, eight for each pair of members, refilled through heartbeats. The message that
announces a batch to all is also the request to two signers, so signing is one round trip, during the proof. Asking
all six at once would triple the signers' cost, so a new attempt starts only after 15 ms plus 1 ms an instruction,
and never with a peer that still owes a share. In the simulator (1 to 3 ms a message), with both first choices
silent or sending garbage, the batch is submitted within 30 ms.

A `Nonces` value cannot be cloned or serialized, and signing consumes it. A restarted signer answers that it does not
know a commitment, and the requester discards the rest.

## Turns

The root selects one of 42 member orders, so no message assigns work, and an absent member's share spreads over the
other six. Two mechanisms pass a turn on:

- Silence for 350 ms, or a closed connection. Heartbeats flow only while there is work. In the simulator, with the
  first two members in line paused, the first batch executes within 600 ms and later ones within 150 ms.
- A timeout on ledger time, for a member that is present and achieves nothing. A ledger halt of 15 s causes no
  second proof.

What failed in the simulator:

| design | result | replacement |
| --- | --- | --- |
| Fixed 1.5 s timeout, suspended while an own batch of the same age is open | With 3 s proofs, 30 instructions for 28 trades: a member that became idle took over from busy ones | Twice the usual turn |
| Usual turn = third longest of the members' latest | 32 for 28: the first member to finish had too few samples | The larger of that and the member's own latest turn: 28 for 28 |
| A penalty ends when a proposal of that member executes | A member that proposes and never submits cleared its penalty, because its successor builds the same digest | Penalties only expire: 4 s, doubling to 64 s |
| Propose only while three members are present | The sole holder of a batch sees six idle, silent peers and never proposed | Always propose; forward the batch after 250 ms without a signature |

## With real processes

One run only, and not a valid measure of speed: 49 processes, 12,000 orders, two members of each quorum paused for
6 s, while other work held the load average near 250 on 32 cores. Latencies reached minutes and authorizations
expired. 10,991 orders settled, from 19,624 proposed instructions in 1,022 batches; retried orders and second proofs
were not told apart. Nine turns timed out. The largest instruction node peaked at 92 MiB.

## Not tried

- A signer could skip the cash commitment, the largest part of `derive_trade` by estimate, if the prover sent it.
- Merging is rare (1,122 certified batches in those 1,022), because seven members share the work. Giving one member
  several consecutive batches would save fixed costs at the price of latency.
