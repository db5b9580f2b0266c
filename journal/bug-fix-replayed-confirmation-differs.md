# A replayed Confirmation differed from its original

**Found by.** An independent model tester of the FIX connector.

**Symptom.** After a bond's maturity date was corrected and the market's time zone set, a replay had other accrued days
and another TradeDate under the same ConfirmID.

**Cause.** Both fields were computed from the current market.

**Fix.** They come from the terms and the time zone that were in force when the ledger accepted the trade, or from
earlier terms if only those give its accrued interest. Storing them in the FIX log would not survive the loss of the
disk, which is what a replay is for.

**Cost.** None.

**Test.** `replay_a_confirmation_unchanged_after_a_correction_and_a_new_time_zone` in `crates/member/fix/tests/fix`.
