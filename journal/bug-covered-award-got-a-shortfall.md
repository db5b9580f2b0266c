# A covered award got a shortfall (partly open)

**Found by** a review of the fix for covered orders, which had kept a second rule for awards.

**Symptom.** An award of 80 waited while a trade spent the holding. Proceeds of 90 arrived, and a later award took notes for 20. The first award got a shortfall, although the later one could still have failed.

**Cause.** The rule that keeps a sellout's awards from queuing without bound also applied where there was no queue.

**Fix.** It now applies only to an award behind another uncovered one. The first waits until certified trades leave less than its amount, or until it is funded.

`simulate_pools` gave these figures for one seeded sellout of 30 s at 2,500/s, whose reference misses 0.1007. W is the total of the uncovered awards before an award.

| A sold-out award gets a shortfall | p99 in ms, one site | Miss share | Late, four sites | Miss share |
| --- | --- | --- | --- | --- |
| Always, as before | 550 | 0.0695 | 3.4% | 0.0627 |
| **If W is not 0** | 561 | 0.0690 | 4.0% | 0.0653 |
| If the holding does not cover it beside 16 W | 580 | 0.0714 | 4.0% | 0.0654 |
| The same beside 4 W | 603 | 0.0719 | 4.7% | 0.0672 |
| The same beside W | 725 | 0.0809 | 8.0% | 0.0763 |
| Never | 13,618 | 0.0419 | 33.2% | 0.0332 |

I expected the fifth row to be best, since only earlier awards then cause a shortfall. But the awards that wait longer are the large ones, and each takes the proceeds of many small ones.

**Why the rest stays.** Let proceeds arrive at the rate r, and let d pass from a funding to its certificate. Each unit of proceeds is part of the uncertified holding for at least d, so that holding never falls below r·d.
It therefore always covers an award below r·d. If such awards arrive at a rate above r, and none may be refused while it is covered, their wait grows without bound. The last row shows that.

**Cost.** The second row against the first. The award that now waits and trades is often large, so a few more small ones miss: in two further seeded sellouts the model's miss share on one site rose from 0.0782 to 0.0826, and from 0.0641 to 0.0678.

**Tests.** `refuse_no_award_for_later_proceeds_that_another_award_holds`. `refuse_no_covered_award_that_waits_behind_another` is expected to fail.
