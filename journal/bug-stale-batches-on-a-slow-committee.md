# With slow disks, the ledger executed no trade

**Found by** an independent model tester of the core. With 700 ms for each sync of the settlement nodes, blocks were certified 3.5 s apart, and 20 of 20 orders expired.

**Cause.** A leader omits a batch that has outlived its orders in real time. It counted that lifetime from the *timestamp* of the
last certified block. On a slow committee that is several block intervals before anybody sees the header, so new batches were stale on arrival.

**Fix.** The lifetime starts later by the least of three samples of that delay. Each sample is of a block that was stamped after the previous sample, so one halt, pause or
catch-up inflates at most one. The bound from the batch's arrival is unchanged, and the ledger's own expiries are too.

An independent model reviewer saw, by reading, that three quick halts inflate all three samples. The delay therefore counts only up to the time by which the committee's slowdown prolongs five
views. That is zero unless six of the last 16 views were slow.

**Rejected.** The least delay among the last eight certifications: a node that resumes after a pause certifies many old blocks in a row, and would then take a stale batch as
fresh. Scaling the lifetime by the slowdown would trade at prices up to 32 times as old.

**Result.** In three runs of the same fault before the limit by the slowdown, 15, 14 and 15 of 20 orders settled, after 35 to 40 s in the first. The others expired, and were not traced.

The bound on each attempt's wall time then stopped trading again, which is [another bug](bug-wall-time-bound-on-a-slow-committee.md).

**Cost.** On a slow committee, a leader proposes a batch that is older by that delay. CPU time was not measured.

**Test.** `discount_a_steady_certification_delay_but_not_a_halt`.
