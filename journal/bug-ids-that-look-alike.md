# Ids that looked alike traded twice

**Found by** an independent model tester. `J-1 ` with a trailing space traded over REST, and again from a file, which trims it. The APIs also took a no-break space and a decomposed accent as a new id, and files took U+2009, U+2011 and U+2800.

**Cause.** Files, gateways and issuers each had their own rule for ids.

**Fix.** One function refuses surrounding spaces, other blanks, look-alikes of the hyphen and text outside form NFC. Gateways and issuers apply it only to an id that they do not know, so a stored one can still be read and repeated.
Normalizing was rejected: the retry of an id that was stored in another form would get another nullifier, and trade again.

**Cost.** A program that pads its ids must trim them. A file cannot repeat a stored id with such a character. The en dash, the ideographic space, and letters of different alphabets remain distinct, since ordinary ids have them.

**Tests.** `trade_once_for_ids_that_differ_only_in_whitespace_or_unicode_normalization`, `pay_under_each_ordinary_id_and_under_none_that_looks_like_it`, `report_and_repeat_a_stored_order_whose_id_a_new_one_cannot_have`,
`refuse_a_new_id_that_looks_like_another_and_confirm_a_stored_one`, `refuse_or_normalize_an_id_with_a_thin_space_or_a_no_break_hyphen`.
