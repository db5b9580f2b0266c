# Orders were refused as `overloaded` on an idle network, beside a hung dealer

**Found by** an independent model tester of the auctions. With one dealer's program paused, 765 to 811 of a burst of 1,000 orders were refused in 3 of 7 runs on `5b345dd`, and in none of 7 on `190aab0`.

**No regression.** The bad runs had a slow warm-up, which left the client's gateway [metering](admission.md) when the burst began. With a pause of the ledger for 1.7 s in the warm-up, `190aab0` refused 788 and `7bfcebd` 632, in one run each.

**Cause.** Any order that waited for a credit prolonged the metering, and only an outcome earns a credit. Auctions that wait for a dealer have none, so the credits fell to their base of about 16 a second,
and the queue stayed full although no stage was. That refused the orders of all members of the gateway.

**Fix.** A waiting order prolongs the metering only while no venue takes orders, within a period of a match that waited for over half of one, or while the queue holds the orders of an outage.
A gateway whose orders have all ended stops metering at once. The same script then had no refusal in 3 runs.

**Failed first.** Looking only at the matches that are waiting now. With auctions of 1.1 s the matches come in bursts, the metering ended between them, and the model delivered 94% of its capacity instead of 95% or more.

**Cost.** None in the model at twice the capacity: the trade counts are equal for auctions of 0.1 to 3 s. Orders are still refused for up to 3 s after a real overload, unless the gateway was idle in between.
The backlog of a halt still starts by credits, so a hung dealer slows it.

**Tests.** `stop_refusing_orders_after_an_overload_although_no_auction_closes` in `orders/admission/tests.rs`, and `refuse_no_burst_beside_a_hung_program_directly_after_the_last_trade_of_an_overload` in `late_quotes.rs`.
