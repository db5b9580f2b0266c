# A worse quote won for seconds after the best dealer's gateway had returned on a lost disk

**Found by** the simulator, in 9 of 3,200 seeds: 50484, 50520, 50926, 51280, 51583, 52519, 52659, 53070 and 53163. The 20 failures of seeds 60000 to 69999 also pass with the fix.

**Symptom.** An order from over 3 s after that gateway's restart settled at a worse price, and the best dealer never saw its request.

**Causes.** A gateway with an outdated log [withholds](bug-late-request-traded-after-restart.md) each request that an earlier process may have declined.

1. It judged a request's age by its expiry. An attempt of 3 s expires when a full one from 4 s earlier does, so short attempts were withheld for up to 5 s longer. That explains seven seeds.
2. It signed a timeout for each, which completes the auction, so a rival won. A halt delays the gateway's catch-up, and so the withholding, beyond its restart (seeds 51280 and 53070).

**Fix.** A request states by how much its expiry is reduced, under the client's signature. The gateway compares and logs the expiry of a full attempt, and counts at most 6 s of reduction.
The new field takes the upper half of `market_sequence`, which was always 0, so stored requests keep their bytes and digests.

A withheld request gets no response. The venue then treats the gateway as running but late, and the client's gateway repeats the auction. The gateway keeps no answer
for the request, so it shows a copy that arrives after its recovery.

**A regression.** An independent model tester found that the venue also waited for that response if the order had no time for a repeat. A rival's quote of 3 s expired meanwhile, and so did 19 of 20 orders
of 6 to 10 s. Such an order now gets [the timeout at once](bug-request-showed-a-near-deadline.md). The tests start with `trade_a_short_lived`.

**Rejected.** The venue knows when an attempt was signed, but a lying member could then get a declined request shown again. Showing the request under a new id needs no withholding,
but a quote from before the restart could then trade under the wrong id.

**Cost.** An order that meets the withholding takes the quote timeout plus 3 s longer for each repeat, usually one. It used to trade at once without that dealer. An order with under two quote timeouts
plus 13 s left is not repeated, as for any late gateway.

On real processes at 50 orders/s for 30 s, one of two dealers' gateways was wiped once and rolled back once. The share of orders at the best quote rose from 95% to 100%, and the p90 of their overhead from 0.7 s to 4.6 s.
That is one run of each version on a loaded machine, the second with an optimized development build.

**Open.** Such a short-lived order still trades without the dealer. The gateway cannot tell its request from one that an earlier process declined, and an order with the shortest lifetime has 1 s to spare,
less than the withholding lasts. So it must either lose that quote or expire. `keep_the_best_quote_for_a_short_lived_order_that_may_predate_a_disk_loss` is expected to fail.

**Also after a second start.** Seeds 301382, 304138 and 305835 have a wrong winner after a restart that follows the dealer's disk loss by 3.5 to 4.3 s. By reading, the log stays marked as outdated for the quote timeout plus 9 s,
and the second process withholds every request that may precede its own start. Logging the first start's bound could narrow that, and was not built. The oracle does not excuse these seeds.
`keep_the_best_quote_for_a_short_lived_order_after_a_disk_loss_and_a_restart` is expected to fail. It needs no seed: 305835 stopped showing the fault when other messages changed its schedule.

**Failed attempt: an immediate repeat.** The coordinator refused a withheld request's auction as busy for 500 ms, while the attempt had a quote timeout to spare. On virtual time, orders of 5 to 14 s then traded at the best quote after 1.7 s,
and those of 3 and 4 s still did not. But nobody knows yet whether the withheld quote is the best, so an order whose *worse* dealer has lost its disk waited as long, and
`trade_a_short_lived_best_quote_although_a_rival_has_just_lost_its_disk` failed. By reading, a modified gateway could also have every short-lived order repeated until its last 4 s, and each such refusal holds back the client's other orders at that venue. It was dropped.

**Tests.** In `repeated_requests.rs`, the other three that start with `keep_the_best_quote_for`. `sign_no_quote_for_a_declined_short_attempt_on_an_empty_disk_that_starts_from_an_old_header` checks
that the logged bound uses the same expiry.
