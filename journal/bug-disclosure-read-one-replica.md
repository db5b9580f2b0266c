# `trade disclose` read only replica 0

**Found by** an independent model tester, who killed replica 0 and traded.

**How it showed.** REST had both quotes, and the command said that the archive had no notice of the auction.

**Cause.** It took the data directory of the gateway's first configuration file.

**Fix.** It reads each replica in the directory, and fails only if none has a valid notice. The market updates that every command reads from the gateways'
data had the same mistake, and now come from each replica too.

**Cost.** A missing notice is searched in three archives.

**Test.** `disclose_quotes_without_the_first_replica`.
