# Ids that a spreadsheet rewrites traded twice

**Found by** an independent model tester of the members' clients. Two orders with times as ids gave four trades once the file had been saved again.

**Cause.** The check for altered ids knew dates and plain numbers only.

**Fix.** It also refuses times, formulas such as `="ORD-1"`, error values, truth values, and numbers with a sign, currency, percent sign or grouping.

**Cost.** Such ids are refused even if no spreadsheet touches the file.

**Test.** `refuse_ids_that_a_spreadsheet_reads_as_times_formulas_or_formatted_numbers`.

## Other languages

**Found by** a model review, as a suspicion. A test of the reader showed that it accepted `01. Mrz` and `01-févr`, so an id such as `1-3` could trade again under such a name. No spreadsheet was run, and the spellings are from a model's memory.

**Cause.** The check knew English months only.

**Fix.** It knows the abbreviations of the languages that the manual lists, in the letter case that spreadsheets write, and dates such as `1月3日`.

**Rejected.** Refusing the original `1-3` would cover every language, but also stop the files of programs that number their orders so and use no spreadsheet. Taking any word beside a number for a month would refuse `1-buy`.

**Open.** A date in another language is accepted. `refuse_an_id_that_is_rewritten_as_a_date_in_an_unlisted_language` is expected to fail.

**Cost.** An id such as `out-1` or `set-27` is refused. `OUT-1` is not.

**Test.** `refuse_ids_that_a_localized_spreadsheet_has_rewritten_as_dates`.
