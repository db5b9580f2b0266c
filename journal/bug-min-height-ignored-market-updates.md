# A gateway answered from an older market despite `min_height`

**Found by.** A model developer, from the code. It repeats on real processes if a gateway is paused during `change submit`, and the decision nodes afterwards.

**Symptom.** `/v1/instruments`, `/v1/members` and `/v1/status` showed the market from before a change below `min_height`. An order for the new instrument got 400.

**Cause.** The ledger has only an update's digest. `min_height` waited for the account's records, but not for the plaintext, which comes from the decision nodes.

**Fix.** Those four requests also wait until the market has each update up to `min_height` and no scheduled roll is due, and otherwise get 412.

**Rejected.** Holding back the gateway's complete height would also stop balances, cancellations and final failures until the update arrives.

**Cost.** One more call to the core for each such request with `min_height`.

**Tests.** `test_refuse_min_height_while_the_gateway_lacks_a_market_update` in `python/tests/test_front_end_recovery.py`, and
`confirm_the_market_of_a_height_only_once_the_gateway_has_its_updates` in `crates/member/gateway/tests`.
