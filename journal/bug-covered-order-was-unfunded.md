# A covered order failed as `unfunded`

**Found by** two independent model testers, without a fault.

**Symptom.** With USD 10 million, a buy of 7 waited while the cash went to 14 and then to 8, and failed finally. A transfer got `insufficient_funds` in the same way.

**Cause.** The allocator judged a waiting request against the credits from before its arrival, so that a series of small proceeds could not keep it waiting.

**Fix.** A request is insufficient only if the present holding, without its certified trades, is below its minimum. Its wait is still bounded: it joins the queue once all earlier requests have ended.

**Cost.** A large award of a dealer that is selling out can wait for the earlier ones before its shortfall.

**Tests.** `refuse_no_request_that_later_proceeds_keep_covered` replaces a test that required the refusal. The allocator's property test now accepts a refusal only by the present holding.
