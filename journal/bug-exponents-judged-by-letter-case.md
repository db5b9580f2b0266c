# A rounded `1.23457e+06` was accepted, and an exact `1.50777416E7` refused

**Found by** an independent model tester, with numbers as awk, Java and `%E` write them.

**Cause.** A capital `E` counted as a spreadsheet's rounding, and a small one as exact.

**Fix.** A number whose digits reach the units is read, like the plain decimal with those digits. If the exponent implies further zeros, it is refused in the two forms that programs round to:
six or more digits before `e+`, which is the default of `%g`, and any number before `E+`.

| Option for implied zeros | Result |
| --- | --- |
| Refuse all | Refuses R's `1e+06`, which is documented, and Java's `1.0E7` |
| Refuse from six digits, in any spelling | Reads a spreadsheet's `1.23E+06`, which is 1,234,567 in a narrow column, as 1,230,000. Refuses Java's exact `1.234567E7`. |
| The two forms (chosen) | `%g` drops trailing zeros, so one rounded number in ten has under six digits and is read. Another row then usually stops the file. |

**Test.** `read_an_exponent_unless_it_may_stand_for_dropped_digits`.
