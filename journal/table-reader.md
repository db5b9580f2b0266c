# Reading tables as users save them

**Problem.** Workloads and blotters come out of spreadsheets. A reader must give the same result for another delimiter,
letter case or date spelling, name the line and column of every error, never guess at an amount, and load 1.5 million
orders (6.4 million rows, 247 MB) in seconds.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Delimiter and header | Among the first 100 rows under each of 4 delimiters, the row that names the most schema columns | Counting delimiters: a title or decimal commas mislead it |
| Line numbers | The file is in memory, a row keeps its byte offset, and the line is counted only for an error | The `csv` crate's position: it starts before skipped empty lines, and before the LF of a CRLF |
| Decimal mark | The majority of the file's unambiguous numbers | The first number: one mistyped first row would put the error on the second |
| `457,000` in a file with decimal points | Refused as ambiguous | Reading it as thousands: one cell typed the other way would be off by 1,000, silently |
| `4.57E+05` | Refused | A spreadsheet that writes an exponent has usually dropped digits |
| An identifier that starts with `=`, `+`, `-` or `@` | Refused | Escaping it in `trades.csv`: results would no longer join with the input |

**Wrong guess.** The first version treated a coupon like a price. A file whose only decimal was `4,125` then had no
evidence of its mark, and was refused. A coupon is below 1,000, so its separator can only be a decimal mark; it became a
column kind of its own.

A generator of spreadsheet variants wrote 204 versions of three sample files. None was misread and none crashed. 104 gave
the expected result, 99 were refused with their location (3 of them for an exponent alone), and one, a header without
rows, loaded as empty.

## Speed

1.5 million generated orders, on a 32-core machine shared with builds, three alternating runs each:

| version | seconds | peak memory |
| --- | --- | --- |
| first, development profile | 8.1, 8.0, 7.9 | 625 MiB |
| no Unicode trim for plain cells, and no coupon schedule for quotes far below the cash limit | 5.9, 6.9, 6.8 | 625 MiB |
| the same, release profile | 6.3, 6.3, 6.3 | 625 MiB |

The two changes were not timed apart. The first version's profile was flat: the CSV parser took 10%, and no other function
more than 7%. The loaded workload keeps 400 MiB. Loading happens once, before the clock starts, so it stays on one thread.

## Second version: nothing is dropped silently

A review on real processes showed that the reader's tolerance lost data. An unclosed quote swallowed two of three orders, a
truncated row lost its limit, `1,050` became a quantity of 1, and an id saved as `2.02701E+15` traded again.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Row width | Exactly the header's | Allowing empty extra cells: that is what an unquoted `1,050` looks like before an empty last column |
| An unclosed quote | Refuse a cell with a line break and a whole row's delimiters | Refusing every line break: comments have them. Checking only at the end of the file: a second stray quote closes the first. |
| `457,000` beside `99.75` | Now read as thousands, in amount columns only | Refusing it, as before: it is the ordinary format of a quantity |
| Ids | Refuse the altered forms, and leading zeros, whose loss leaves no evidence | Refusing all numeric ids: most order systems use them. Asking the gateway for each zero-padded form: up to 19 lookups an order. |

**What failed.** The first rule for data above the header refused the title `Month end; final, v2` over a two-column table.
A narrow row now counts as data only directly above the header.

The generator of variants wrote 230 versions of an order file, an instrument file, `currencies.csv` and `market.toml`. None crashed,
and no amount was misread. Exponents are still refused, and an id in another Unicode normal form is another id.
