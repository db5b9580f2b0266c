# The baseline

Tag `baseline` is commit `fda00c57d94607542a3b1466ff54fdf1e0ffb379`: the whole path with the library's Bulletproofs+ as
the proof scheme and without the AVX-512 backend. Later versions are measured against it.

Its peak rate is about **70 trades/s**. These are single 20 s probes of a release build on the `full` profile, with a 5 s
challenge window and a workload of real Treasuries and ECB rates, on a 32-core AMD EPYC (family 26) that other builds
shared. The rate was not held for 300 s, so 70/s is an estimate.

| orders/s | on time | CPU a trade, all 243 processes |
| --- | --- | --- |
| 40 | 100% | 330 ms |
| 70 | 100% | 246 ms |
| 100 | 95.6% | 213 ms |
| 130 | 98.1% | 187 ms |

The estimate before building it was 57 ms a trade for the proofs. At these rates a venue's batch holds about one trade, so
nothing amortizes, and the fixed cost of 243 processes is spread over few trades.
