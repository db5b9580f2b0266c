# A deposit file in Unicode form NFD minted twice

**Found by** an independent model tester of the operators' tools. A file with the id `DEP-Zürich` was sent again after a program had decomposed its letters.

**Cause.** Ids are compared as bytes, and the check for altered ids did not look at their Unicode form.

**Fix.** A deposit or order file with an id outside form NFC is refused. Composing the id instead would make a new one of an id that was stored decomposed.

**Cost.** A file cannot repeat an id that was stored decomposed. The time of the check was not measured.

**Test.** `refuse_an_id_with_decomposed_letters`.
