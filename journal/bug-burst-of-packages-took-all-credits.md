# One member's packages took all credits (partly open)

**Found by** an independent model tester of a shared gateway, without a fault.

**Symptom.** While one member sent 2,000 packages of 128 lines, two members with 4 orders/s each had 23 to 70% of their orders refused as `overloaded`, and waited up to 17 s.

**Cause.** Orders start at once until matches are late, whatever their size. The burst's matches then used all credits, and the queue's limit, which follows the rate of outcomes, fell to about four orders.

**Fix.** While one member has started more orders than all the others have open, no other member is refused for the queue's length. The rule starts no further order, and traffic without such a member never meets it.

On a machine too loaded for timing, one run before the fix refused 52 of the two members' 160 orders. Four runs with it refused 7, 0, 16 and 0. The longest wait stayed at 8 to 11 s.

**Open.** The others still wait for the burst. The remaining refusals probably come at its end, when their own queue is the longer one.

| Option | Why it was not built |
| --- | --- |
| Start the others' orders without credits | Dealers and venues serve in the order of arrival, so those orders would wait behind the burst with their quote timeouts running. |
| Count lines, and limit what a member starts before matches are late | That removes the cause, but changes the control of overload, which needs measurements on an idle machine. |

**Cost.** Beside such a member, the queue can be as long as that member's started orders.

**Tests.** `refuse_no_order_for_another_members_burst_until_the_rest_have_as_many_open`. `start_an_order_beside_another_members_late_burst` is expected to fail.
