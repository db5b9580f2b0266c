# FIX refused or delayed three kinds of valid order

**Found by.** An independent model tester of the FIX connector, and a model that reviewed the known limits.

**Symptom.** An order was rejected for ISO 8859-1 in its Text or in a trader's name, and for `110=0`. An order that an
engine sent in the middle of a resend waited for the engine's next message, and could become stale.

**Cause.** Every field was read as UTF-8, and MinQty as a positive quantity. Only an inbound message repeated a
ResendRequest.

**Fix.** A PartyID is compared as bytes. Text is decoded by `String::from_utf8_lossy`, and its limit applies to the bytes as sent.
MinQty may be zero. A timer repeats a
ResendRequest after 5 s without progress.

**Replaced.** The first fix read Text as UTF-8, or else as ISO 8859-1. That guess misread every third encoding without a sign, and refused a text that fitted
the limit only before its conversion. Reading all text as ISO 8859-1 would garble UTF-8, which the released rules of engagement prescribe.

**Cost.** The dealers see U+FFFD for each letter that is not UTF-8, and lose the end of a text that this takes past 128 bytes. An order that the first fix
stored with such a text conflicts with its repeat. No release has that fix.

**Test.** `accept_free_text_and_a_trader_name_in_iso_8859_1`, `accept_a_minimum_quantity_of_zero` and
`request_again_an_order_that_was_dropped_during_a_resend` in `crates/member/fix/tests/fix`.
