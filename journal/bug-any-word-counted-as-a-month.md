# A file's new id `1-GrowthPlus` was refused as a respelled date

**Found by** an independent model tester, after an order `1-Growth` with equal terms.

**Cause.** Any word after a day counted as a month of an unknown language.

**Fix.** In a new id, a word of over four letters that starts with three ASCII ones counts only if a month's name does in one of about 50 languages. The stems are from Unicode's CLDR, plus three abbreviations that spreadsheets use. Any other word still counts.
The first version applied the list to short words too, and a second model tester traded `1-12` again as `1.XII`, and `3-2` as `03.vlj`.

**Cost.** A respelling of over four letters in a language of the Latin script outside that list goes unnoticed. `1-market` and `1-markets` with equal terms are still refused.

**Tests.** `tell_apart_two_ids_whose_words_are_no_months`, `relate_two_spellings_of_a_month_in_any_script`.
