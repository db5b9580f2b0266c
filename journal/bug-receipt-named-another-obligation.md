# `receipt verify` accepted a receipt that named another obligation

**Found by** an independent model tester of netting. The outer `nullifier` of an obligation's receipt was edited to a cancelled one, and the command succeeded. An order's table also said that a cancelled obligation "settles net".

**Cause.** The command ignored that field, although it printed the proved nullifier. An order keeps the status `booked` whatever its obligation does.

**Fix.** The two nullifiers must be equal. The table states the value date, and names the command that has the outcome.

**Cost.** None.

**Test.** The last check of the receipt in `python/tests/test_netting.py`.
