# Ids that a spreadsheet rewrites traded twice

**Found by** an independent model tester of the members' clients. Two orders with times as ids gave four trades once the file had been saved again.

**Cause.** The check for altered ids knew dates and plain numbers only.

**Fix.** It also refuses times, formulas such as `="ORD-1"`, error values, truth values, and numbers with a sign, currency, percent sign or grouping.

**Cost.** Such ids are refused even if no spreadsheet touches the file.

**Test.** `refuse_ids_that_a_spreadsheet_reads_as_times_formulas_or_formatted_numbers`.
