# Two camt.053 entries had the same account and reference

**Found by** an independent model tester of the reports. Its importer skipped the second leg of each FX trade as a duplicate.

**Cause.** An entry's `AcctSvcrRef` named the trade's line or the payment.

**Fix.** It ends in `C` or `D` for an FX leg, and in a number for a payment with several cash entries. The reference in `TxDtls` still joins the files.

**Cost.** None. An account id for each currency would have changed every entry.

**Test.** `give_each_leg_of_an_fx_trade_its_own_entry_reference`.
