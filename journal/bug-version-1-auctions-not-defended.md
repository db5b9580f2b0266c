# A gateway did not defend a claim whose quotes release 0.1 had archived

**Found by** an independent model tester of the operator's tools. A claim was challenged as release 0.1 stopped for the upgrade, and the venue started
a response window after the other nodes. The honest trade was rejected, although `vireo trade disclose` showed its quotes from the same archive.

**Cause.** The archive had two decoders. The one for defences and missing notices skipped entries of version 1.

**Fix.** Both use one decoder, which seals the plaintext quotes of version 1 with their trade's key.

**Limit.** A checkpoint of release 0.1 holds no such key, since that release's gateways defended nothing. Only the venue defends the claims that it covers, as before the upgrade. The upgrade steps say so.

**Cost.** None in normal running. A search of a version 1 archive encrypts each notice that it looks for.

**Test.** `scan_the_quotes_of_a_version_1_entry`.
