# Which node answers a challenge

## Problem

Every pending claim may be challenged at once: 50,000 over 12 venues, with two members of each committee paused. The
slowest answer should take 5 s, and must beat the 30 s window. Any of a venue's 14 nodes can answer, but if all do,
the ledger verifies 14 times the evidence just when it is busiest.

## Storage

A node keeps a leaf digest and the openings of each auction, and one certificate for each batch: about 230 bytes for
three quotes by the sizes of the types, or 6 MB for 25,000 claims. It recomputes commitments and Merkle paths only
for a challenged claim. Comparing the result with the leaf also detects a corrupt witness, which would otherwise
invalidate a whole submission. So an instruction node that did not sign a batch stores it unverified, in a part of
the store where junk can displace nothing. Since [sealed batches](sealed-batches.md), every node verifies what it stores, keeps the
openings encoded, and recomputes the commitments of a whole job together.

## Turns

Responsibility follows the certificate's root, not the claim. By claim, nearly every item of a submission would bring
its own certificate, which is five signatures for each of 16 verifiers.

The instruction nodes take the first seven turns. All receive every certified batch, whereas only the signers among
the decision nodes hold a witness, and they already exchange heartbeats, so a paused one is skipped after 350 ms.
The decision nodes, whose witnesses are on disk, take the other seven.

## Measurements

These come from a model, not from real processes: `cargo test -p vireo-prover --lib -- --nocapture`. It runs 14 real
defenders against 4,200 simultaneous challenges, and assumes 0.7 ms to prove a claim, 0.5 ms in a serial ledger, and
400 ms to finality. Each cell is the slowest answer and the number of claims proved.

| scenario | first design | second | current |
| --- | --- | --- | --- |
| healthy | 2.6 s, 4,200 | 2.6 s, 4,200 | 2.6 s, 4,200 |
| two of each committee paused | 2.6 s, 4,500 | 2.6 s, 4,200 | 2.6 s, 4,200 |
| the same, and the ledger takes 3.5 ms a claim | 15.2 s, 11,029 | 15.2 s, 4,762 | 15.2 s, 4,888 |
| two send heartbeats and answer nothing | 5.1 s, 4,440 | 5.1 s, 4,440 | 5.1 s, 4,440 |
| two answer one claim of each rotation a second | 14.3 s, 4,076 | 23.0 s, 4,684 | 14.3 s, 4,076 |
| all instruction nodes and two decision nodes silent | 14.0 s, 4,200 | 15.6 s, 4,440 | 15.6 s, 4,440 |

In the fifth row, the count omits what the two faulty nodes answer.

- **First design.** A rotation without answers lost a turn every 1.5 s, unless the node still awaited claims that it
  had taken at the same time. Fixed timers proved a submitted claim again after 7.5 s, and took anyone's claim from
  12.9 s on. Claims that were inherited from a paused member 400 ms later looked neglected. With a slow ledger, the
  timers proved each claim 2.6 times, which lengthens the very queue that they react to.
- **Second.** "As urgent" is judged by response deadline, and both timers wait while the node awaits answers of its own
  and the ledger keeps answering, until 70% of the window. But the first claim that a timer took counted as such an
  answer, and deferred all the others.
- **Current.** All due timers are decided before any claim is taken, and deferred timers coincide.

A member that answers a trickle defeats the progress rule, and only the timer catches it. That misses the 5 s goal,
and leaves half of the window.

In the simulator, with real proofs and the production ledger, 16 claims with two members paused are all defended
within 800 ms, each once.
