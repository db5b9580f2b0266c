# A rounded `1.23457e+06` was accepted, and an exact `1.50777416E7` refused

**Found by** an independent model tester, with numbers as awk, Java and `%E` write them.

**Cause.** A capital `E` counted as a spreadsheet's rounding, and a small one as exact.

**Fix.** The number of digits decides first. Seven or more are read if they reach the units. Six, the default of `%g` and of a spreadsheet, are refused if the exponent implies further zeros or follows a capital `E`.
Fewer are refused only in a spreadsheet's spelling, `E+06` or `E-02`. Java's spelling, which is always exact, is read with any number of digits but six.

A first version read every number whose digits reach the units. Another independent model tester showed that it took a limit of 1.0851, saved as `1.09E+00`, for 1.09.

| Option for implied zeros | Result |
| --- | --- |
| Refuse all | Refuses R's `1e+06`, which is documented, and Java's `1.0E7` |
| Refuse from six digits, in any spelling | Reads a spreadsheet's `1.23E+06`, which is 1,234,567 in a narrow column, as 1,230,000. Refuses Java's exact `1.234567E7`. |
| By digits and spelling (chosen) | `%g` drops trailing zeros, so one rounded number in ten has under six digits and is read. Another row then usually stops the file. |

**Test.** `read_an_exponent_unless_it_may_stand_for_dropped_digits`.
