# Publishing 100,000 prices

## Problem

The command is an unknown peer to every node, which takes messages of 1 MiB from it. A publication is cumulative, so only 31,000 instruments could have a price.

## Options

| Option | Result |
| --- | --- |
| Compression | A price and an ISIN have about 7 bytes of entropy, so 100,000 would fit or not by their content. |
| A larger quota after a valid reservation | The quota belongs to a connection. After a reconnection, the large message would precede the promotion and close the connection again. |
| Parts of 256 KiB, each with the reservation's signature (chosen) | No change to the transport. A node holds one upload, and asks for the next part, so a resend repeats one part. |

Two costs appeared beside it. Each node answered a reservation with its whole publication, and now omits one that the command has. Applying a publication validated and indexed the whole market again, and now copies it.

## Measurement

On `small` with 100,000 instruments and 50 orders/s, at a load of 70, three publications of all prices took 1.4, 2.1 and 2.3 s. All 1,500 orders settled at the best quote, 99.66% of them on time.
Each node still writes 11 MB of JSON on its core's thread, once a day.
