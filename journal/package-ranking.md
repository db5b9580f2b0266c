# Ranking a package over all its currencies

**Problem.** A package was ranked by the net cash in its first line's currency. A dealer that was one tick better there could
ask any price on the other lines: one took USD 969 million for a package worth 561,000.

| option | result |
| --- | --- |
| Public weights in the order, applied by the ledger | Exchange rates would name the currency of each opaque asset. |
| Committed weights, with a proved product for each line | Two more ranges and a product a line, sums beyond 64 bits, and no protection until a stored network adopts new rules. |
| **Keep the winner's score, and certify each rival's as the winner's plus its excess cost** | Chosen. |

The ledger never checked a rival's score against anything but the committee's certificate, so nothing is trusted that was not
before. The evidence still proves that every excess is non-negative. The winner is selected on exact values, and the excess is rounded
away from zero, so a rival that is better by a fraction of a minor unit cannot be certified as a tie.

A single score does not fix a loser's prices line by line, so a member could have disclosed other prices with the same total.
A rival's blinding is therefore a hash of its prices and of the currency values.
