# An amount with no-break spaces in Windows-1252 was refused

**Found by** an independent model tester, with a French spreadsheet's `1 000 000,00`.

**Cause.** The byte is no UTF-8, so it became U+FFFD, which no cell could hold.

**Fix.** In an amount, U+FFFD between groups of three digits is a group separator, whatever the byte was. No encoding is detected. A single one could be a middle dot that marks decimals, so it needs a decimal mark in that number or in another of the file.

**Cost.** None. Ids and prices with such a byte stay refused.

**Test.** `read_an_amount_with_no_break_spaces_in_windows_1252`.
