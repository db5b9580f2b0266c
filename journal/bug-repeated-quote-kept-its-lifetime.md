# A repeated quote with another `lifetime_ms` succeeded, and kept the first lifetime

**Found by** a model review of the known limits.

**Symptom.** A dealer that repeated its prices over REST with a shorter `lifetime_ms` got `sent`, and was bound for the longer time.

**Cause.** The core compared only the prices. FIX derived a lifetime from ValidUntilTime and the current time, so a true copy had a shorter one.

**Fix.** The core also compares the stated lifetime, of a quote and of a price, and answers `conflict`. FIX counts every lifetime of one request from
the time of its first quote that the core has not refused, so a copy states the same one. It no longer compares expiries itself.

**Rejected.** Shortening the first quote, which is a signature that has already left.

**Cost.** A program that recomputes `lifetime_ms` for each retry gets `conflict`, which means that its first answer stands.

**Tests.** `gateway::refuse_a_repeated_quote_with_another_lifetime`, `gateway::answer_the_copy_of_a_price_and_refuse_it_with_another_lifetime`,
`fix::count_a_lifetime_from_the_first_quote_that_the_core_does_not_refuse`.
