# Ids that a spreadsheet rewrites traded twice

**Found by** an independent model tester of the members' clients. Two orders with times as ids gave four trades once the file had been saved again.

**Cause.** The check for altered ids knew dates and plain numbers only.

**Fix.** It also refuses times, formulas such as `="ORD-1"`, error values, truth values, and numbers with a sign, currency, percent sign or grouping.

**Cost.** Such ids are refused even if no spreadsheet touches the file.

**Test.** `refuse_ids_that_a_spreadsheet_reads_as_times_formulas_or_formatted_numbers`.

## Other languages and encodings

**Found by** a model review, as a suspicion, and by an independent model tester of the clients, on real processes. `1-3` traded again as `1月3日`, which LibreOffice saves, and as `01. Mrz`.
So did `Zürich-1` as `ZÃ¼rich-1`, and `注文-1` as `??-1`. The other languages' spellings are from a model's memory.

**Cause.** The check accepted `1-3`, since it expected to recognize the result, but knew English months only. It knew nothing of encodings.

**First attempt.** It learnt the months of the languages that the manual lists, in the letter case that spreadsheets write. That spared programs which number their orders `1-3`, but left every other language.

**Fix.** It also refuses the originals: a month's number with a day or a year, and a number with a trailing minus. The list stays for the files that an earlier release has submitted.
An id with `?` or U+FFFD is refused, and so is one whose Windows-1252 bytes are UTF-8.

**Open.** Other code pages give other text, as do originals with a month's name in an unlisted language or spelling. Testing more code pages would refuse real ids whose bytes happen to be UTF-8, and refusing all non-ASCII ids would stop
the files that are read correctly. Neither was built. `refuse_an_id_that_was_read_as_windows_1251` and
`refuse_an_id_that_is_rewritten_with_an_unknown_spelling_of_a_month` are expected to fail.

**Cost.** Ids such as `1-3`, `out-1` and `why?` are refused even if no spreadsheet touches the file. `OUT-1` and `1001-1` are not.

**Tests.** `refuse_ids_that_a_localized_spreadsheet_has_rewritten_as_dates`, `refuse_ids_that_a_spreadsheet_of_any_language_would_rewrite` and `refuse_ids_that_another_encoding_has_altered`.
