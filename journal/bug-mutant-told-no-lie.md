# The mutant that reports a winner as lost passed its check

**Found by** a model developer's run of `scripts/test-mutants.sh`. The replay of 200 orders had no violation.

**Cause.** The mutant sent its false report at the usual time, 0.8 s after the request. The slowest trade took 667 ms, and a gateway ignores a report that follows the trade.
So no dealer was told anything false, and the checker was right. Only a slow run could catch this mutant.

**Fix.** The mutant reports its winner at once. **Cost.** None for the product.

**Test.** `scripts/test-mutants.sh "$PWD/scripts/mutants/report-the-winner-as-lost.patch"`.
