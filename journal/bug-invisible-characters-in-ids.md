# An invisible character made a second id

**Found by** an independent model tester. A row that was appended to an order file started with a byte order mark, so `ORD-2` traded again when the clean file was submitted. Deposits were credited twice in the same way.

**Cause.** Cells were trimmed only of whitespace, and ids were checked only for control characters. A mark or a space before a quote also made the quotes part of the id.

**Fix.** A file's byte order marks are dropped, and cells are trimmed of Unicode's default ignorable characters. Inside a cell such a character is refused with its code point, and so are
literal surrounding quotes, and a no-break space in an order's or deposit's id. Gateways and issuers refuse invisible characters in an id from any API.

**Cost.** An id with a zero-width joiner, which some scripts use, is refused. An earlier release has stored ids with such a mark, which the same file no longer names; the changelog says so. Letters of different alphabets that look alike remain different ids.

**Tests.** `ignore_invisible_characters_around_a_cell`, `refuse_an_id_that_only_looks_like_another`, and the gateway's test of control characters in ids.
