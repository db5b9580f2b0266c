# Netted trades in FIX

**Problem.** A dealer's QuoteRequest did not show that an order was netted, a booked trade was never confirmed, and the acceptor dropped the events of sets.

| Question | Choice | Rejected |
| --- | --- | --- |
| How a request shows the mode | `63=6` only if it is netted | Tag 20001, which fails validation under the standard dictionary. The order's tenor, which the request does not carry. |
| Where a Confirmation's terms come from | The booked trade stays a pending record of the FIX log until its set's final event | A lookup of each obligation, which lacks the accrued interest and the ClOrdID, and would make a set's reports asynchronous |
| A set above the window of 16,384 reports | The cursor stays at its event. Each reported trade is deleted in the same log entry, so the next read continues. | Sending all at once, which can exceed the limit on unconfirmed reports |
| `failing`, which is no ledger event | A record for each trade, written after the stream has been read to its end | One date for the session, which misses a booking that is read late. A report at the roll, which overtakes an earlier settlement. |
| The status of an ended obligation | A second call after the order's | The order's status alone: it stays `booked`, and would show a cancelled trade as filled |

**Wrong first guess: a message always decodes to the same order.** `63=6` is netted before the roll to its date and immediate after it, and `63=0` follows `settlement_days`.
The repeat of an order with an unknown outcome would get `103=6`. A conflict is therefore compared once more, in the mode that the message had before. That mode was at first kept in memory only, so a takeover lost it, and it is now logged.
A message that the new meaning makes invalid, such as `63=0` beside `20001=P`, is compared as it reads without that tag.

Only credit limits bound the pending records, so their renewal is now split into entries of 16,384 changes.
