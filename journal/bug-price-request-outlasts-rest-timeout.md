# A price request got 503 under a long quote timeout

**Found by.** An independent model tester of the clients.

**Symptom.** With a quote timeout of 20 s and one silent dealer, `POST /v1/price-requests` got 503 after 15 s instead of
the other dealers' prices.

**Cause.** Every REST call to the core had the same timeout of 15 s.

**Fix.** A price request waits for the quote timeout plus those 15 s.

**Cost.** None.

**Test.** `test_return_the_prices_at_a_quote_timeout_above_the_call_timeout` in
`python/tests/test_long_quote_timeout.py`.
