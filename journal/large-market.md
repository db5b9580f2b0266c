# A market of 35,000 clients, 75 dealers and 50,000 instruments

## Problem

Every gateway and decision node holds the market, and each roll or publication copied and indexed all of it. Its lists are now copy-on-write, its indexes store positions
instead of keys, and a gateway lists coupons only for the assets that its accounts hold. These changes were not timed singly, or against their predecessor.

## Measurements

One run each on 32 cores with IFMA and without LTO, with three replicas, 120,000 holdings, and 2,500 orders/s for 30 s. 778 of the 75,000 orders went to 40 dealers, and the others to three.
All settled at the best quote.

| | `full`, with 40 dealer gateways | `12x75x16` |
| --- | --- | --- |
| Processes, and their private memory | 355, 43 GiB | 459, 59 GiB |
| Stolen CPU | 0, with tests beside it | 2.5% |
| Publishing 50,000 prices | 2.2 s | 3.7 s, to 175 of 176 nodes |
| A roll before the deposits: `change propose`, `change submit` | Not run | 11.8 s, 12.5 s |
| On time | 100% | **94.7%** |
| Overhead of a claim, p50 and p99 | 290, 423 ms | 393, 1,661 ms |
| CPU for each trade, of it in gateways | 7.7, 2.8 ms | 9.7, 4.0 ms |
| Disk | 13 GB | 16 GB |

With a gateway for each dealer the network misses 99.9% on this machine. It used up to 27 cores, and the delay was before the match. Neither that nor the 12 s of each command was profiled.
A roll after the trades did not finish within the run's time limit, so none is measured with funded wallets.
