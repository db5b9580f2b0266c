# A stored bond's id became a currency code

**Found by** an independent model tester, who listed a bond with the id `CNH` under an earlier release and upgraded.

**How it showed.** Every decision node, gateway and issuer exited and called its intact `market-updates.json` damaged. A network of
release 0.1 started, but refused a transfer of the bond.

**Cause.** JSON holds an asset as text, and the parser tried the table of currencies first. That table had gained `CNH`, so a key of
`issuer_indexes` decoded to another value, which changed the update's digest. In a `market.json` it would have changed the bond's asset id.

**Fix.** A name is resolved against listings: those of its own change, of its market file, or of the market that serves the request. A market
with such a bond cannot list that currency, so the name keeps one meaning. A tagged text form would not have read the stored files.

**Cost.** One scan of the instruments for a request that names `CNH`.

**Tests.** `keep_the_name_of_a_stored_bond_whose_id_became_a_currency_code`. `keep_the_code_and_the_minor_unit_of_every_currency` fails if an
update of the library changes the table.
