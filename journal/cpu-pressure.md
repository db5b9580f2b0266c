# One controller between latency and CPU time

## Problem

Every batch, block and message has a fixed cost, so each stage had a fixed interval, and a busy core slept 8 ms between bursts. The intervals suited one machine at
2,500/s. At 100/s they were 85% of a claim's latency. Without them, a saturated machine collapsed.

## Design

Each process computes one `CpuPressure` from 0 to 100%, and each stage scales its least interval by it. Cores get it as an input, so they stay deterministic.

| signal | verdict |
| --- | --- |
| The utilization of the CPUs that the process may use | Used. All processes of a machine read the same value, and it rises well before queues do. |
| The share of time in which a thread runs or waits for a CPU | Used. It finds a single busy thread on an idle machine, and a container's quota. |
| Run-queue delay alone | It differs by role. In one run the wait was 0.35 of the run time for gateways' cores and 1.17 for decision cores. |
| `/proc/pressure/cpu` | It varied from 15 to 30% between seconds at a steady load, and a kernel can lack it. |
| Stolen time, as busy time | Removed. Virtual machines that were half idle had 10 to 25% of it. |

The controller is proportional, with a low-pass filter that rises in 0.4 s and falls in 2 s. With an integral term, 355 processes that start at different times would
keep their differences. On `full` at 2,500/s, six nodes of different roles stayed within a few points of each other.

A sample of `/proc/stat` takes 0.1 ms with cold caches, against 19 µs in a loop. Four a second were an eighth of an idle decision node's CPU time, so an idle process
takes one every 2 s.

## The curve

A build that read the pressure from a file changed it every 5 or 6 s within one run of `full`, on 32 virtual cores of an Intel Xeon with IFMA. It had no link-time
optimization, the window was 3 s, and up to 2.5 cores did other work. The host's speed drifted by about 15% between runs, so only the cells of one row compare. They
are single phases that guided a choice, not timing results. Each has a claim's p50 net of its window, in ms, and the busy cores.

| commit, rate | 15% | 30 or 35% | 50 or 60% | 70% | 100% |
| --- | --- | --- | --- | --- | --- |
| `dc15343d`, 2,500/s | 189; 18.6 | 233; 16.2 | 338; 13.7 | | 533; 11.6 |
| `f0d4b910`, 6,000/s | | 629; 26.0 | 716; 24.9, with a stalled disk | 516; 21.1 | 670; 20.7 |
| `1ac33c7b`, 2,500/s | | 225; 17.6 | 373; 17.2 | | |

The first curve was linear, from 30 to 75% utilization. It had two faults.

- **It reached 100% too early.** At 6,000/s the last 30 points cost 150 ms and saved 2% of the CPU time. They do save where the fixed costs dominate, so they
  remain for a saturated machine.
- **It started too early.** At 100/s beside 6 cores of other work the machine was half idle, yet the pressure was 25 to 47% and the p50 205 ms, against about 100 alone.
  The curve now starts at 35%. That lessens this case, but does not remove it: utilization cannot tell the network's load from a neighbour's.

Latency alone would be least at a lower pressure than the curve gives between 35 and 70% utilization. That part spends latency to save CPU time, and [now starts at 50%](trade-path.md).

## The sleep between bursts

A completion did not end the sleep, so a job of 1 ms cost a whole interval. Ending it took 9 ms off the p50 at 2,500/s, and 110 ms at 6,000/s and 100%, where the other
phase also had the wallets' first splits. Neither cost CPU time, so the threshold above which completions had waited is gone.

On `2x10x4` at 625/s, which loads each gateway as `full` does at 2,500/s, the pressure was held at 42% and each sleep ran in three phases. Other work varied, so the
gateways' CPU time is relative to that of the settlement nodes, which do not sleep.

| interval | gateways / settlement | p50, ms |
| --- | --- | --- |
| none | 0.64 | 239 |
| 2.5 ms | 0.63 | 241 |
| 5 ms | 0.56 | 254 |
| 8.4 ms | 0.55 | 273 |

A sleep that is shorter than the gap between messages only adds a wake-up, and one above 5 ms saves little more. The interval therefore grows to 6 ms at 50%, and stays there.

## What remains

| run | result |
| --- | --- |
| `1ac33c7b` with the 6 ms sleep, 2,500/s, next to `fabc5773` | 7.18 against 7.29 ms a trade, or 0.98 times. The release had 3.7 cores of other work, and ours had forced phases. Gateways took 2.95 against 1.50 ms, and the other roles 4.2 against 5.8. |
| `a0466a58`, `sellout` at 5,000/s for 24 s, with 35% forced in the last 8 s | 99.25% on time and no violation, on a machine that was 60% busy. The host stole 10%, so it is no timing result. The late orders came at seconds 7 to 18. |

The controller does not see the disk, which limits one machine from about 7,000/s. Counting `iowait` as busy time would also pace an idle machine whose logs sync
continuously. The start at 35% was not measured by itself.
