# Cover prices, and dealers without a program

## Cover prices

Dealers expect the second-best price after a win. It is a rival's price, so it is off until the operators sign `show-cover-prices`.

| Option | Result |
| --- | --- |
| In the dealer's memo | Durable, but adds 8 bytes a line to every trade on the ledger, and changes a stored format. |
| In the coordinator's notice of the match | One node could make up the price. In plaintext, a dealer could also read it and then spend its notes. |
| From each signer, encrypted under a key that only the trade's event gives | Chosen. Three equal reports include a correct one. It costs each signer one message a batch for each winning gateway, and nothing while off. |

## Dealers without a program

An auction waits for every named dealer, so one that was disconnected added the quote timeout to each order that asked all.

Declining whenever no connection is open would break a program that reads `/v1/events` in a loop, or resumes a stream from its cursor: it has no
connection between two reads, and still answers in time. Each kind of reader therefore has a grace period. FIX has none, since it never resends a request.
The front ends poll the core for all members at once, so their polls show nothing. They count each member's sessions in memory that the core reads.
