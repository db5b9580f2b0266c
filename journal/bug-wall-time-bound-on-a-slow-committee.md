# The bound on an attempt's wall time stopped trading on a slow committee

**Found by** a model developer who repeated an [earlier fault](bug-stale-batches-on-a-slow-committee.md). With 700 ms for each sync of the
settlement nodes, 0 of 20 orders settled.

**Cause.** A gateway counted the [bound](bug-attempt-outlived-its-order-in-a-halt.md) from its latest header's timestamp. Blocks came 3.5 s
apart, and each was 7 s old at its arrival, so the bound had mostly passed before the next leader proposed the batch.

**Fix.** The bound starts later by the lead of the host's clock over that estimate. The lead counts only up to eight times the second longest of
the last four excesses of a block interval over its step of ledger time. That is zero at the normal block rate, also after a halt, so a fast
clock changes nothing there. The end of the order's lifetime still counts from the header alone, so no clock can trade an order after it.

**Failed attempt.** That alone settled single orders in 10 s, and still 0 of 20 that came 1.5 s apart from 40 s after the fault began. They queued for credits, and each then started
so late that its lifetime's bound refused it while it held a credit. An order whose bound leaves no time for a block now gets no attempt. They
queued because 3 s without a block counted as a stall, so that timeout grows by the same excess, to at most 6 s.

**Result,** on real processes of a shared machine, one run each:

| 20 orders | before | after |
| --- | --- | --- |
| 1.5 s apart, from 80 s after the fault began | 4 settled | 20 settled, in 7 to 12 s |
| at once, 80 s after it | 20 | 20 |
| 1.5 s apart, from 40 s after it | not run | 6 |
| at once, 40 s after it | not run | 2 |

The fault first halts the ledger for about 30 s, until the timeouts of consensus have grown. By reading, leaders then need three samples of the
delay, about 25 s, before they take new batches as fresh. Most orders of that first minute still expire. With fewer samples, a leader that resumes after a pause would propose
stale batches, so `take_a_new_batch_as_fresh_directly_after_a_slowdown` is expected to fail.

**Failed attempt at that first minute.** The median of the three samples, in place of the least, needs only two. With two syncs a second and one order a second for 110 s, 61 orders settled with it, and 59 and 27 in two runs without,
on a shared machine. In each run at least 20 orders in a row expired at the start of the fault, and others long after it. So the samples are not the main cause, and the change was dropped, since two halts would then inflate the delay.

**Rejected.** A wider margin for all, or one from the block intervals alone, would let a cancelled attempt trade later across a halt.

**Cost.** On such a committee an order gets no attempt in its last 11 s. If the host's clock is also ahead, a cancelled attempt stays valid longer by that lead, at most 20 s there.

**Tests.** `trade_on_a_committee_that_certifies_each_block_long_after_its_timestamp` and
`treat_no_block_interval_of_a_slow_committee_as_a_stall` failed without their fixes. Also
`keep_trading_on_a_slow_committee_while_orders_wait_for_credits`, `trade_no_cancelled_attempt_after_a_halt_of_a_slow_committee` and
`count_the_host_clock_only_as_far_as_slow_blocks_explain_it`.
