# Concatenated CSV files lost the rows of the first

**Found by** an independent model tester of the clients.

**Symptom.** `order submit-file` read two exports in one file, the second with one more optional column. It traded only the second, and exited with 0.

**Cause.** The header is the row that names the most columns, and the rows above it were titles unless they had its width. The same reading showed a second loss: a repeated header was compared
only in the known columns, so a `limit_price` that replaced a `comment` after the first 100 rows was ignored.

**Fix.** Both are refused: an earlier header with a row under it, and a repeated header that renames a column. So is a row above the header with at least four values and a number under an amount or a price, whatever its width.

**Failed attempt.** The first rule needed every required column in the earlier header, and counted only a row's values. An independent model tester lost a part without `dealers` that way,
and had the title `Closing prices, Friday, January 8, 2027` refused.

**Rejected.** Taking the first row with the required columns as the header. A title such as `Date,2027-01-09` would then be the header of a file of holidays.

**Another delimiter.** The rows above the header are now also split at each other delimiter, and are then refused by the same rule if they have a number under an amount or a price.
That first refused titles such as `Total face 1,000`, as an independent model tester showed. Such a row now counts as prose if it has a space in its first cell or after a delimiter.

**A summary is refused on purpose.** An independent model tester reported that a block such as `Side,Quantity` and `buy,1000` above the header is refused. It has the form of a first part that lacks columns, which the failed attempt lost.
The refusal stays, and its message now has a column and names that cause.

**Cost.** A title that looks like such a row is refused.

**Open.** A row above the header that has no header of its own still counts as a title if its columns are shifted or missing, or if it has another delimiter and counts as prose.

**Tests.** `refuse_concatenated_files_whose_headers_differ`, `refuse_a_row_above_the_header_that_has_another_delimiter` and `refuse_a_summary_above_the_header_that_may_be_an_earlier_table`.
`refuse_a_row_above_the_header_that_has_other_columns` is expected to fail: a title is any text, and each wider rule has refused real ones.
