# A date at midnight UTC was refused

**Found by** an independent model tester, with `2024-11-15T00:00:00.000Z` in a listing.

**Cause.** The library's parser of civil dates refuses `Z`.

**Fix.** An instant at midnight UTC is its date. Any other time with `Z` stays refused, since it may be local midnight of the next date.

**Open.** The same tester's Windows-1252 file with no-break spaces in an amount is still refused. Reading it means guessing the encoding.

**Tests.** `parse_unambiguous_spellings`, `refuse_dates_that_need_a_guess`, and the expected failure `read_an_amount_with_no_break_spaces_in_windows_1252`.
