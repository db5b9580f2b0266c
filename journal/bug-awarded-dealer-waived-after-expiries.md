# An awarded dealer was waived after two expired attempts

Simulator seed 900176 gave a wrong winner. Two attempts of an order had expired, so the third waived any overdue dealer at once. The best dealer held its award, but a lying
member's award of another order held its notes. Preemption starts after 1 s, which is also when an award is overdue, so the funding came 200 ms after the waiver.

The rule is for a dealer whose late response makes its rivals' expire. One that ignores awards is left out after two, so an awarded dealer now has two more attempts.

| Option | Kept |
| --- | --- |
| Never waive an awarded dealer by this rule | No: one member's false report of an award would delay the waiver of a silent dealer until the last attempt. |
| Also wait in the last attempt | No: the rivals' quotes would expire again, and the order with them. This case remains a known issue. |
| Preempt sooner | No: `PREEMPTION_DELAY_MS` must cover the certificate of a correct award. |

## Netted awards

A losing funding holds its credit for up to an attempt's lifetime. With quotes of 2.5 s, one funding made two awards look ignored, and the order left its best dealer out.
An ignored netted award is now not attributable if its attempt started before the first such attempt expired. A dealer that does ignore netted awards costs its first order three auctions instead of two.

## Awards at both ends of a halt

In seed 905117 the best dealer's notes waited through a halt. One award expired before the client's gateway had detected the halt, and one attempt ended 150 ms after it, so both counted.
An ignored award is now not attributable while blocks are late, which already held for the waiver and for spent notes.
