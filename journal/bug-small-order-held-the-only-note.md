# A small order holds a holding's only note (open)

**Found by** an independent model tester of the trading core, without a fault.

**Symptom.** A client bought 10,000,000 of a bond, and sold 1,000 twice, 0.1 s apart. The second order waited for the first one's auction, and expired with a lifetime of 4.5 s.

**Cause.** A purchase creates one note, and the first order takes it. A pool splits only for three waiting orders, and cannot split a note that an attempt names.

**Failed attempt.** The pool split its only note before any order of under a sixteenth of it. The test below then passed, as did the gateway's other tests and those of the parties' views.
But a single unfilled order then leaves a record, and shows settlement nodes that ratio, although they must see no order without an eligible quote. Two orders of a tenth each would still wait. It was dropped.

**Not built.** Splitting each purchase on receipt shows no order, but costs a payment for each new holding, and only raises the number of overlapping orders that it takes.
In 30 s of the sample workload, clients get about 13,000 new holdings in 75,000 orders, and each would be unavailable during its split. Cancelling the first order for the second needs an outcome from its venue and a split, and then lets the first one expire instead.

**Cost.** None, since nothing changed.

**Test.** `trade_a_short_lived_order_while_a_small_one_is_open_on_the_only_note` is expected to fail.
