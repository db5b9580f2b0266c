# FIX judged two kinds of repetition by its own record

**Found by.** An independent model tester of the clients and connectors.

**Symptom.** The second of two cancellations of a settled order got `39=A`. The copy of an open order with its dealers
in another sequence was rejected as a conflict, and the order then filled.

**Cause.** The acceptor answered from the placeholder of the first cancellation, and had its own comparison of terms.

**Fix.** It asks the core for the status of an order that it has not acknowledged, and uses the core's comparison.

**Cost.** None.

**Test.** `report_a_settled_order_as_filled_to_each_of_several_cancellations` and
`take_an_order_with_its_dealers_in_another_sequence_for_a_copy` in `crates/member/fix/tests/fix`.
