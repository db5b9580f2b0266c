# FIX refused or delayed three kinds of valid order

**Found by.** An independent model tester of the FIX connector, and a model that reviewed the known limits.

**Symptom.** An order was rejected for ISO 8859-1 in its Text or in a trader's name, and for `110=0`. An order that an
engine sent in the middle of a resend waited for the engine's next message, and could become stale.

**Cause.** Every field was read as UTF-8, and MinQty as a positive quantity. Only an inbound message repeated a
ResendRequest.

**Fix.** A PartyID is compared as bytes. Text that is not UTF-8 is read as ISO 8859-1, the default of FIX, which loses
no byte; replacing those characters would have altered what the dealers see. MinQty may be zero. A timer repeats a
ResendRequest after 5 s without progress.

**Cost.** Text in any third encoding reaches the dealers as ISO 8859-1.

**Test.** `accept_free_text_and_a_trader_name_in_iso_8859_1`, `accept_a_minimum_quantity_of_zero` and
`request_again_an_order_that_was_dropped_during_a_resend` in `crates/member/fix/tests/fix`.
