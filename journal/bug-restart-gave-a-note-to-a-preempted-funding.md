# A restart gave a note to a preempted funding

**Found by** simulator seed 9505837: 200 ms after its restart, a dealer funded an order with a note of a funding that was 400 ms old.

**Cause.** The log records fundings, but no release of their notes. A restart held the notes of all open fundings again in the order of their digests.
A funding that had long lost one note to a later funding came first and took it, so the later one held none of its notes, and a third award got its other note.
The ledger would have refused one of the two trades, and that order would have repeated its auction.

**Fix.** A restart restores the fundings in reverse order of the log, and a checkpoint keeps that order. A funding that holds its notes again is logged again. No format changes.

**Cost.** One more record for each such renewal. Nothing waits for its sync, so a crash within that sync still restores the other funding.

**Tests.** `restore_a_preempted_note_to_the_later_funding`, `restore_a_note_to_the_earlier_funding_that_has_held_it_again`.
