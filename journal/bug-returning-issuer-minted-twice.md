# An issuer that returned after its replacement minted deposits twice

**Found by** an independent model tester of the operator's tools: 79 of 320 ids applied twice. Another had suspected it by reading.

**Cause.** A batch has a random nullifier, so only the book keeps an id from applying twice. The issuer signed queued deposits with an expiry from the latest header,
while its book still lacked the replacement's receipts. It also waited for other processes' attempts only at its start.

**Fix.** An attempt's lifetime counts from the block up to which the book is complete. After a gap of one such lifetime in its reads, the issuer repeats the wait of a start.
Neither depends on the lease, whose holders the settlement nodes can lose with their disks.

**Cost.** An attempt lives up to about 1 s less. An issuer that was cut off for 10 s signs nothing for another 10 s.

**Test.** `credit_once_the_ids_that_a_replacement_has_signed_during_a_pause`.
