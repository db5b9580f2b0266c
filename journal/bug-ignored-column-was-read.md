# A CSV column that was marked as ignored was read

**Found by** an independent model tester of the clients. An order traded as a claim although its column was named `#mode`, or named in `--ignore-column`.

**Cause.** Both marks applied only to columns outside the schema, and a name is compared by its letters and digits.

**Fix.** A file that marks an optional column of its schema is refused. A required one is still read, since some programs start a header with `#`.

**Rejected.** Ignoring the column would silently change the trades of files that have been read until now.

**Cost.** Those files need an edit.

**Test.** `refuse_to_ignore_an_optional_column_of_the_schema`.
