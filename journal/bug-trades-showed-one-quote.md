# Many trades showed fewer quotes than their orders named dealers (refuted)

**Suspected by** an independent model tester of the recorded load.

**Check.** A model developer ran that load for 60 s without a fault, and compared each trade's quotes with what the named dealers had sent and been told. Of 322 trades, 134 lacked at least one dealer, and 173 dealers were missing in all.

| Why the dealer was missing | Count |
| --- | --- |
| It declined, or did not answer | 58 |
| Its price was outside the order's limit, or the client's price band | 44 |
| Its gateway declined the quote, for its controls or holdings | 30 |
| Its kill switch was on, or went on within 0.1 s of the order | 30 |
| It answered after the quote timeout | 11 |

A client [gets the quotes that it could have traded on](../docs/concepts/auctions.md#what-a-client-is-told), so every list was true. Runs with faults were not compared.

**Cost.** None, since nothing changed. There is no new test.
