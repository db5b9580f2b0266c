# A gateway can quote one quote timeout late in every auction

**Found by** a model developer who measured [the waiting budget](bug-hung-dealer-used-its-gateways-budget.md) on virtual time, with a quote timeout of 1 s and one order a second.

**Symptom.** A gateway that was always 2.8 s late won nothing from the second 100 s on. One that was always 1 s late won every auction for 500 s.

**Cause, by reading.** Once the coordinator has denied an extension, each signer still asks the missing dealer and waits a quote timeout of its own. It relays an answer from that time, which no budget limits.

**Open.** No fix has been tried. A signer cannot skip that wait on the coordinator's word, or a lying coordinator could omit the best quote.

**Test.** `refuse_the_quote_of_a_gateway_that_is_always_one_quote_timeout_late` is expected to fail.
