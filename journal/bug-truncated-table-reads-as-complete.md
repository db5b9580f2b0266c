# A truncated CSV file can read as complete (open)

**Found by** a model review of the table reader. A file that ends after `A,250` instead of `A,250000` gives an amount of 250.

**Cause.** CSV has no terminator. A file that is cut between rows or inside a last cell is, byte for byte, another valid file.

**Fix.** None is possible from the bytes alone. Requiring a final line end would catch the second case only, and would refuse ordinary files, since many editors
write none.

**Cost.** None.

**Test.** `refuse_a_file_that_is_truncated_inside_its_last_cell` is expected to fail.

**The product's own files.** Statements and drop copies were already renamed into place once synced. `workload generate` wrote its scenario first, so an interrupted run left a workload that
loaded without its last rows. It now deletes the scenario first and writes it last (`load_no_workload_whose_writing_was_interrupted`). A replay streams `trades.csv`, and writes `summary.json` last.
