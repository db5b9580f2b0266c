# A former publisher's discarded prices verified again

**Found by** a model developer, by reading the code. The return of the prices was not reproduced on a network.

**Cause.** A publication's signature covers the market and a time, but not the appointment. After a key's second appointment, nodes would accept a publication from its first, as from a node that lags.

**Fix.** `change propose set-price-publisher` refuses a former publisher's key. That left the second appointments that `47127f6` had proposed. Under one of those, a signature now also covers the index of the appointing update.
A first appointment keeps its signatures. A node still loads a publication with the earlier signature from its own file, if that file has the appointment.

**Rejected.** Voiding the update at the nodes would change how stored history replays. Refusing publications from before the replacement's block would trust the publisher's clock.

**Cost.** Under a second appointment, a node that lacks the publication of `47127f6` gets prices only with the next one.

**A regression.** An independent model tester of the storage published some prices after the upgrade, from a directory with an older publication. The command ignored the nodes' later one for its signature, and reverted a confirmed price.
A reservation now covers the appointment too, and the command takes the earlier signature from a decision node that grants it. A lying one could therefore add discarded prices to the first publication of a second appointment,
if its files omit them. `keep_the_prices_that_an_earlier_release_published_under_a_second_appointment` tests it.

**Test.** `refuse_to_appoint_a_former_price_publisher`, `refuse_a_discarded_publication_after_a_second_appointment`.
