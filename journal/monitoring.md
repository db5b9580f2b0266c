# Metrics and the console without a cost to trading

## Problem

Operators need metrics from 243 processes and a console. Cores are deterministic and may not read a clock or share
state, the CPU budget is 6 ms a trade, and nothing shown may hold plaintext.

## Metrics

Cores keep plain integers and fixed-bucket histograms. A scrape sends one probe to the event loop, which copies them,
and the same probe is the liveness check. `prometheus-client` only encodes. Its atomic metrics in each core were not
built: every gauge would need an update at each change, and a simulated core would need a registry.

The server has its own thread, so it answers during a long recovery and can report a stuck event loop. Label values are
`&'static str` or `u16` by type, so a member's text cannot become one.

## Console

| option | outcome |
| --- | --- |
| Scrape every node's `/metrics` | Not built. Independent firms do not open those ports to each other, and nothing in them is certified. |
| A summary query on settlement nodes | Not built. It is uncertified, and its history costs every node work while nobody looks. |
| Follow blocks all the time | Not built. It pays the cost below for ever. |
| **Follow blocks only while a browser asks** | Chosen. A start reads 600 blocks back, which recovers every open claim. |

The price of the choice: block latency has no history before the page opens, and an old nullifier needs a scan.
A settlement node would be the wrong host, since the console is needed most when those are down, and a process of its
own would change the profiles' counts. A local network hosts it in `challenger-0`.

## Measurements

Three runs of the `small` profile in the dev profile, on 32 cores that other work had saturated (load average 100 to
170). The workload was `vireo workload generate w --rate 2500 --seconds 12 --dealers 10 --clients 300 --instruments 200`,
but the network could not reach that rate there. CPU time and wake-ups are from each thread's `schedstat`.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| unobserved for 4 s: wake-ups of the 49 `monitor` threads and the `console` thread | 0 | 0 | 0 |
| claims per second while one viewer polled for 8.1 s | 990 | 690 | 510 |
| the `console` thread in that time, ms | 94 | 74 | 75 |
| the 16 `read-unknown` threads in that time, ms | 36 | 35 | 33 |
| both, as a share of the network's CPU | 0.19% | 0.21% | 0.22% |
| a cold start over 30,000 trades, s | 0.5 | 0.5 | 0.6 |
| its CPU in those threads, ms | 445 | 415 | 511 |
| a scan of the same 30,000 trades for an absent nullifier, s | 0.39 | 0.42 | 0.60 |
| a scrape of a settlement node, ms of its `monitor` thread | 1.6 | 1.1 | 1.1 |
| pending claims at that scrape | 13,970 | 10,602 | 7,801 |
| a scrape of any other node, ms | 0.50 | 0.49 | 0.53 |

The cold start gives 14 to 17 µs a trade, which would be about 0.04 cores at 2,500 trades/s. That is an extrapolation.
Not measured: the settlement nodes' TLS for those blocks, the event loop's part of a scrape, the increments on the hot
path, and the `full` profile. A settlement node's scrape scans the open claims under a read lock, so it grows with them.

## What failed

- The first `/healthz` took a closed probe channel for a stuck loop. A settlement node closes it at each change of
  epoch, so a supervisor would have restarted all 16 in the middle of a handover. It now reports `starting`.
- A restarted gateway counted its old trades again while it read its accounts' events. It now counts once it has
  caught up.
- The test that an unobserved console holds no connection hung at first. The connection was the launcher's own status
  probe, on a runtime that the test no longer polled.
