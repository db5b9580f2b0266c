# With slow disks, the ledger executed no trade

**Found by** an independent model tester of the core. With 700 ms for each sync, 59 orders in 60 s led to no executed batch,
although blocks and payments were certified.

**Cause.** A leader omits a batch that has outlived its orders in real time. It counted that lifetime from the *timestamp* of the
last certified block. On a slow committee that is several block intervals before anybody sees the header, so new batches were stale on arrival.

**Fix.** The lifetime starts later by the least delay among the last eight certifications. A halt delays only the few blocks in
flight, so it adds nothing. Scaling the lifetime by the slowdown was rejected, since it would trade at prices up to 32 times as old.

**Limit.** A committee that cannot order a batch within its lifetime in real time still lets it expire.

**Test.** `discount_a_steady_certification_delay_but_not_a_halt`.
