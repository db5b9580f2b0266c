# A former publisher's discarded prices verified again

**Found by** a developer, by reading the code. The return of the prices was not reproduced on a network.

**Cause.** A publication's signature covers the market and a time, but not the appointment. After a key's second appointment, nodes would accept a publication from its first, as from a node that lags.

**Fix.** `change propose set-price-publisher` refuses a former publisher's key. A new key costs one command.

**Rejected.** Signing the appointment would invalidate stored publications, and voiding the update at the nodes would change how stored history replays.
So a second appointment that an earlier release proposed still applies, and its first publication supersedes the old ones.

**Test.** `refuse_to_appoint_a_former_price_publisher`. `refuse_a_discarded_publication_after_a_second_appointment` shows the remainder, and is expected to fail.
