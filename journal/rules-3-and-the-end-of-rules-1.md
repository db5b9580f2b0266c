# Rules 3, and no orders under rules 1

**Problem.** A halt stops ledger time. Under rules 1 it prolonged every attempt, so a cancelled order could trade. Under rules 2 it still prolonged a quote, which
could trade after its ValidUntilTime. A coupon whose record time directly followed the adoption of rules 2 could not be paid.

## A quote's bound on wall time

| option | result |
| --- | --- |
| Revoke the quote when its lifetime ends | The revocation races the match as the halt ends. |
| Let venues or leaders drop the match | One lying leader can still propose it. |
| **The quote signs `max_wall_time_ms`, and execution checks it** | Chosen. It adds 8 bytes to a trade. |

A quote has no spare byte, and its expiry can have any value. The highest bit of its count of prices therefore says that the bound follows, and a quote without one keeps
its bytes and its digest. The bound is optional under rules 3, since a dealer may not have read the adoption yet. Every gateway that has read it signs one, also without a stated lifetime.

## Rules 1

| option | result |
| --- | --- |
| Keep trading | The wrong answer stays, and so do a second way to sign and the overlap between both at an adoption. |
| Refuse to start | The operators need a running ledger to adopt, and pending claims need their watchers. |
| **Refuse only new orders** | Chosen. `network up` adopts by itself where it has the operators' keys. It does not replace rules 2, which still trade. |

No attempt is then signed under rules 1, so `change submit` can wait for the last one to expire *before* the adoption, and coupons are recorded from its block on.
That replaces the refusal of an adoption within 10 minutes of a scheduled roll, and the delay of market changes after one. A stored adoption of rules 2 keeps its
later first record time, and `submit` refuses a new one from rules 1.

| dropped test | reason |
| --- | --- |
| `trade_no_attempt_after_a_long_halt_under_rules_1`, `show_no_request_to_a_dealer_whose_quote_could_not_win_under_rules_1` | They need an attempt under rules 1. `refuse_an_order_under_rules_1_and_trade_it_after_the_adoption` shows that none is signed. |
| `repeat_a_revocation_that_no_settlement_node_received_during_a_long_halt` | Under later rules the attempt's own bound ends it in that halt, so the test could not fail. |
| `refuse_to_adopt_rules_2_shortly_before_a_scheduled_roll` | `announce_a_coupon_whose_record_time_directly_follows_an_adoption` shows that such a roll now records its holders. |
| `announce_a_coupon_whose_record_time_directly_follows_the_adoption_of_rules_2`, `stage_a_roll_after_the_adoption_of_rules_2_only_once_it_records_holders` | No new adoption leads to rules 2. That test and `stage_a_roll_that_records_holders_directly_after_an_adoption` adopt rules 3. |
| One assertion of `record_no_coupon_until_every_bond_trade_under_rules_1_has_expired` | It refused an attempt under rules 1 that could outlast the adoption. None is signed. |

## Collars

An order without a limit signs the collar of its gateway's price publication, which the ledger does not record. It now also signs that publication's time, for the venue only.
A coordinator refuses an earlier one, and tells the gateway of its own. Any five signers include three that have a publication which five nodes of their venue have stored, so `publish-prices` requires that of each venue.
Signers refuse only a match outside their own collar. Refusing every earlier publication would repeat each open auction, and never end one that lasts longer than the interval between publications.
