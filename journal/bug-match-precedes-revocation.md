# A cancelled order trades as a halt ends (open)

**Found by** an independent model tester that checked a record of clients' requests.

**Symptom.** An order was matched, and cancelled during a halt. It traded in the first block after the halt. Its failure was still provisional.

**Cause.** The settlement nodes had the match, and did not yet have the revocation.

**No fix is possible.** The match carries the client's signature, and is valid until it expires. Nodes that have not heard from the gateway cannot tell a cancelled order from one that
must trade, and a block with the match can be notarized before the cancellation. They would have to wait for the client after each match, which gives it a last look and lets a stopped gateway fail
its trades. The gateway cannot know which came first either, so it reports the cancellation as provisional.

A leader could defer a batch while it holds a payment of the same notes. A member could then delay others' trades with a payment that it sends to one node, so this was not built.

**What is bounded.** A revocation in the same block wins, [it is repeated](bug-revocation-sent-once.md) until a quorum has it, and under rules 2 an attempt
[ends on wall time](bug-attempt-outlived-its-order-in-a-halt.md).

**Cost.** None, since nothing changed.

**Test.** `trade_no_cancelled_order_whose_match_reaches_a_halted_ledger_before_its_revocation` is expected to fail.
