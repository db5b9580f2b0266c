# The issuer minted on requests that it should refuse

**Found by.** Two independent model testers.

**Symptom.** `POST /v1/deposits?dry_run=true` credited the member. An id with a trailing carriage return credited a
second time.

**Cause.** The write routes did not parse their query, and the core checked only the length of an id.

**Fix.** The routes refuse every query parameter, and the core refuses a control character in an id.

**Cost.** An earlier deposit whose id has a control character cannot be repeated. `/v1/movements` still lists it.

**Test.** `test_refuse_an_invalid_deposit_request` in `python/tests/test_front_end_recovery.py`.
