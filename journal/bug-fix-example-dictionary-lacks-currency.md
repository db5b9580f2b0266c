# The example engine rejected prices for terms amounts

**Found by.** An independent model tester of the FIX connector.

**Symptom.** QuickFIX answered the Quote with `373=2` for tag 15.

**Cause.** The example dictionary's Quote lacked Currency, and the dictionary test collected no Quote.

**Fix.** The dictionary has the field.

**Cost.** None measured.

**Test.** `send_only_messages_that_the_standard_dictionary_and_the_example_dictionary_accept` in
`crates/member/fix/tests/fix`.
