# Timestamps in whole seconds hid that a FIX copy preceded the start

**Found by** a model review, as a suspicion. A model developer reproduced it in the acceptor's tests, and an independent model tester on real processes.

**Symptom.** The copy of an order from under 1 s before the gateway's start was taken as new. On an older or empty disk, an order that had been rejected could then trade.

**Cause.** A copy is stale if its age, the difference of two of the engine's timestamps, exceeds the uptime. FIX allows whole seconds, and a truncated SendingTime makes that age up to 999 ms too small.

**Fix.** A SendingTime without a fraction counts as the end of its second, in the copy and in the Logon. A truncated first time only makes a copy older, and a truncated ExpireTime or ValidUntilTime only earlier.

**Cost.** With such an engine, the copy of an unknown order that was first sent up to 2 s after the start can be stale too.

**Test.** `refuse_a_copy_from_before_the_start_whose_timestamps_have_whole_seconds`.

## Two suspicions that are no bugs

**Orders expire at once after all clocks step back.** On real processes, every clock including the engine's stepped back by 60 s, and 120 orders followed in 10 s. Those of the first 1.75 s got `150=8` as stale, because the clock
library had yet to apply the step to the gateway. Those whose ExpireTime was 20 s away got it for 0.75 s more, presumably until a header had the new time. All others traded. The manual says that orders are dated by the later of the host's clock
and the ledger's, and the refusal is final and true. A gateway cannot tell a ledger that is ahead from [a host that is behind](bug-fix-orders-expire-on-slow-clock.md), where trusting the host would trade after ExpireTime.

**A resent QuoteRequest is not refused as stale.** On real processes, a copy that was first sent ten minutes earlier got a new Quote with a current ValidUntilTime, as the manual says of a repeated request. The resent acceptance got `150=8`, `103=8`.
A price request reserves nothing and cannot trade, so only the acceptance needs an age.
