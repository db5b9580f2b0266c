# A limit of `1.350` was read as 1.35

**Found by** an independent model tester of the operators' tools. In a semicolon file, a sale of USDKRW with the limit `1.350` settled at 1,000.
A reference price was published in the same way.

**Cause.** If no number showed the file's decimal mark, amounts were refused as ambiguous, but prices were read with a decimal point.

**Fix.** The point is assumed only if commas separate the cells, which a program with decimal commas does not do. Refusing it there too would refuse
an ordinary file whose only price is `99.125`.

**Cost.** A file with another delimiter, in which every fractional number has exactly three decimals, needs a fourth decimal on one of them.

**Test.** `refuse_a_price_whose_point_may_group_thousands`.
