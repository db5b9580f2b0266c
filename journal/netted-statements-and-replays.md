# Statements and replays of netted trades

## Which statement lists a netted trade

A statement over a net settlement failed to reconcile, since the notes moved and no leg did. The legs now come from the wallet's book,
which stored wallets and checkpoints already hold. The book lacks a booking's block and venue, which a blotter row needs.

| Option | Cost |
| --- | --- |
| Replay from the booking of the oldest open obligation | One forward trade makes a daily statement read up to 370 days |
| Store the block in the book | Every caller of the wallet must pass a header |
| **List a trade in the period of its booking, and its obligation until it ends** | A sese.025 of a later period has no trade date |

None was measured. A test compares the statements from each stored wallet and checkpoint with that from the first receipt.

## The first netted days on real processes

Each day had T+1 orders, one roll, and the net need plus 5% of the other deliveries. They ran once each, on 55 processes of an optimized test build.
The host was loaded (the last two ran together, at a load average near 100 on 32 cores), so the times are no timing results. `vireo check` found no violation.

| `workload generate` | Booked | Settled | From due to settled, p50 and maximum |
| --- | --- | --- | --- |
| `--rate 50 --seconds 20 --dealers 5 --clients 40 --instruments 30 --netted-fraction 0.8` | 803 | 803 | 3.7 s, 25 s |
| `--rate 100 --seconds 15 --dealers 6 --clients 60 --instruments 40 --netted-fraction 0.8 --seed 3`; five settlement nodes and a dealer's gateway wiped and two gateways killed, from 2 s after the roll | 1,211 | 1,211 | 8.5 s, 39 s |
| `--rate 400 --seconds 25 --dealers 10 --clients 200 --instruments 300 --netted-fraction 1` | 10,000 | 9,988 | 15 s, 118 s |

The third day misses the goal of 99.9%. The replay stopped after 90 s without a settlement. In each of the 12 open trades, a seller held less of a bond than it had to deliver.
Four form a cycle in one bond, through two dealers and two clients:

| Seller | Delivers | Holds |
| --- | --- | --- |
| D004 to C00174 | 10,000,000 | 9,525,000 |
| C00174 to D002 | 48,078 | 2,404 |
| D002 to C00002 | 50,000 | 4,826 |
| C00002 to D004 | 500,000 | 452,500 |

A settlement nets the sets of one signer, so it cannot end such a cycle. A deposit, or settlement in part, could.
