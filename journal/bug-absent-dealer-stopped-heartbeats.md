# One dealer without a program cost its gateway's other dealers the best quote

**Found by** an independent model tester of [the repeat of withheld requests](bug-withheld-requests-lost-the-best-quote.md).

**Symptom.** The best dealer's gateway returned on an empty disk, and another dealer that it hosts had no program. Orders of the first 1.5 s waited 5 s and traded at a worse price, in 3 of 3 runs.

**Cause.** A restarted gateway sent no heartbeat while any of its dealers awaited a program, so no auction was repeated for the others.

**Fix.** A heartbeat names the dealers that await a program, and a venue repeats auctions for all others. None is sent if all await one.

**Cost.** Four bytes for each heartbeat. For the quote timeout plus 9 s after a restart, every decision node sees which dealers of that gateway have no program.

**Tests.** In `late_quotes.rs`: `keep_the_best_quote_after_a_disk_loss_although_another_dealer_of_its_gateway_has_no_program` and `repeat_no_auction_for_a_dealer_without_a_program_although_another_of_its_gateway_has_one`.
