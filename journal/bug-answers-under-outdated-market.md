# A starting node answered under an outdated market

**Found by.** Two independent model testers, of the clients and of custody.

**Symptom.** While a gateway or an issuer started, a holding showed 100 times too large, and the repeat of an applied
transfer, order or deposit got a final 400. By reading, a member that was admitted after the genesis got 401, and FIX
rejected a repeated order.

**Cause.** The front ends listen before the node has fetched the market updates. REST also kept the market of the
arrival of a request, and formatted later state with it.

**Fix.** A REST request waits until the core has first caught up, or gets 503. Only the controls skip that wait. Each
response takes the market after the core's reply. A token of an unadmitted member waits too. FIX answers invalid terms
with `380=4` until then.

**Cost.** The gateway's front ends learn of the catch-up by polling, up to 250 ms late.

**Test.** `test_answer_under_the_current_market_after_the_loss_of_the_disk` in
`python/tests/test_front_end_recovery.py`. `refuse_an_unlisted_instrument_only_provisionally_during_the_catch_up` in
`crates/member/fix/tests/fix`.
