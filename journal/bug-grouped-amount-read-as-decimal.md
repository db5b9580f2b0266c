# `250.000` in an order file traded 250

**Found by** an independent model tester of the members' clients. The file was delimited by commas, and no other number showed its decimal mark.

**Cause.** The reader assumed that a program which groups with points never delimits with commas.

**Fix.** An amount's decimal mark comes only from the file's unambiguous numbers, whatever the delimiter.

**Cost.** A file whose only fractional numbers have exactly three decimals and are below 1,000 is refused, with the cause.

**Test.** `read_three_digits_after_a_point_only_if_the_file_shows_its_decimal_mark`.
