# An amount with no-break spaces in Windows-1252 is refused

**Found by** an independent model tester, with a French spreadsheet's `1 000 000,00`.

**Cause.** The byte is no UTF-8, so it becomes U+FFFD, which no cell may hold.

**A fix was undone.** It took U+FFFD between groups of three digits as a group separator. A second model tester showed that `100–200` and `5×100` were then read as 100,200 and 5,100.
Requiring two separators would still misread `2×250 000`. Only the byte itself tells these apart, and that needs a second encoding behind UTF-8. The refusal names the remedy, so it is the lesser fault.

**Tests.** `refuse_an_amount_with_an_unreadable_byte_between_its_digits`. `read_an_amount_with_no_break_spaces_in_windows_1252` is expected to fail.
