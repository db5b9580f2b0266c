# A takeover discarded firm prices

**Found by** an independent model tester of the replicas. A price of 60 s was `sent`, its dealer's active replica was killed, and the client's acceptance ended as `no_trade`. After a takeover at the client, it was `not_found`.

**Cause.** Both gateways kept price requests only in memory.

**Fix.** The dealer's gateway logs each sent price and its end, and replies `sent` after the commit. The client's logs a request that has a price, and returns it after the commit. Both are in checkpoints.

- A price also ends on the local clock, which runs during a halt and starts again in each process. The records hold that expiry on the settlement nodes' Unix time.
- A correction of a bond ends its prices. A record holds a digest of the terms, so that needs no record of its own.
- The end of a price is reported before its record is committed. A successor derives a match from the ledger, and a decline from the committed response to the acceptance.

| When the answer leaves for the client | Result, by reasoning |
| --- | --- |
| After the dealer's commit | A slow disk makes a timely price miss the client's wait, and the client then accepts a worse one. |
| At once | Chosen. A gateway that fails before the commit asks its program again, as before, and that program has not been told `sent`. |

**Cost.** One commit's delay for the dealer's reply and one for the client's, and two log records a price. Answers that were read before their request returned are not stored.

**Tests.** `trade_a_price_after_a_takeover_at_its_dealer`, `trade_a_price_after_a_takeover_at_its_client` and `price_requests/restarts.rs`.
