# Speed against the last release

The aim was twice the peak of `fabc5773`, half its latency at 100 orders/s, and 0.9 times its CPU time at 2,500/s, with three replicas. [Performance](../docs/reference/performance.md#one-machine) has the runs.

| On 32 threads with AVX2 only | `a54f91cc` | `9b9ae515` | Aim | Result |
| --- | --- | --- | --- | --- |
| Proven p50 at 100/s | 0.30, 0.37, 0.30 | 0.23, 0.28, 0.22 | 0.5 | Met |
| Claim p50 at 100/s | 0.19, 0.23, 0.20 | 0.18, 0.19, 0.18 | 0.5 | Met, at 1.5 to 1.6 times the CPU time |
| CPU a trade at 2,500/s | 0.87, 0.83, 0.80 | 0.71 to 0.74 | 0.9 | Met |
| The same with one replica | 0.74 in each | 0.65 | 0.7 | Met, but 0.85 in one run with IFMA |
| Peak rate, in short runs | No gain | About 1.4 | 2 | **Missed** |
| Peak memory of a decision node, and of a gateway | 1.4 to 1.8, and 1.3 | 1.2 to 1.4, and 1.14 | 1.25 | Missed for decision nodes |

The later CPU ratios rest on the one run of `fabc5773` without steal. Between the two commits lie [cheaper curve arithmetic](cryptography-without-ifma.md) and [fewer checkpoints](gateway-bytes-and-memory.md).

## What stands in the way

Up to `a54f91cc`, the changes removed fixed costs and waits, and a saturated machine had little of either. At 4,000/s a trade costs 7.0 to 8.3 ms, against 7.5 to 8.2 before: gateways take 0.5 to 1.0 ms more for their replicas,
and the other roles 0.2 to 1.1 ms less. On 20 saturated cores with AVX2, settlement nodes took 7.6 of them, 4.2 in their workers, gateways 5.9, decision nodes 3.3, of which 2.3 verify, and instruction nodes 1.0.
Twice the peak therefore needs less curve arithmetic and less gateway work for each trade, and not other pacing.

With IFMA a trade costs 3.9 ms at 7,000/s, and the shared disk becomes the limit. Gateways write half of its bytes, since each entry goes to the Raft log and to the applied log of three replicas.

## A wrong guess

An earlier round of this comparison collapsed at 5,000/s, and we suspected that an overload added venues. Only four were in use. Gateways had blamed their leaders for the starved machine and scattered over the members, which made the batches small.
