# A limit of `99'080` was read as 99,080

**Found by** an independent model tester of the clients.

**Symptom.** An order file gave a bond's limit in 32nds with an apostrophe, as futures exchanges print it. The order bought above 99.25, and the command exited with 0.

**Cause.** Apostrophes and spaces grouped thousands in every numeric column.

**Fix.** They are refused in any price whose instrument accepts 32nds. Amounts and exchange rates keep them.

Another such tester bought above a limit of `99.015.625`, a regrouped `99.015625`. A second point or comma in such a price is now refused too. A spreadsheet that saves `1.105` as `1105` leaves
a valid file with another limit, which its text cannot show.

**Cost.** None. Reading the apostrophe as a hyphen would have added a notation, so it was not done.

**Tests.** `name_the_line_the_column_and_the_cause`, and `read_grouped_amounts_abbreviated_sides_and_pairs_with_a_slash` for exchange rates.
