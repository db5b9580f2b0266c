# Awards, orders and payments starved each other of notes

**Found by** two independent model testers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Behind 16 queued sales of its dealer, an award waited until a worse quote won. | Only granted orders yielded, and the next one took their notes. | A starved award is queued before all waiting orders. |
| Small awards cancelled a dealer's own sale until it expired. | The sale took whole notes again after each yield. | An order that has yielded gets exact notes, through a split. It then yields only if the holding does not cover all requests. |
| During a venue's outage, a transfer of 1,000 waited for over 60 s with 666,666,666 available. | A large order blocked the queue behind a small one's note. | A covered payment overtakes waiting orders after 1 s. If the free notes do not suffice, orders yield as they do for an award, except in their first attempt. |

**Options.** Serving every later waiter first needs an account of their change, and would alter the path of every order. Exact notes for all orders would show each unfilled one on the ledger. Both remedies therefore apply only after a wait of 1 s.
A payment spares a first attempt because cancelling a healthy auction could expire a short-lived order.

**Cost.** One split for each order that has yielded, which settlement nodes see. A payment whose notes an order holds still waits for one attempt and a revocation.

**Tests.** `dealer_funding/shared_holdings.rs`, and 90 further seeds of the allocator's property test.
