# A stored correction made every later holiday a conflict

**Found by** an independent model tester of the operator's tools, by reading, and reproduced in a test.

**Cause.** An earlier release accepted a correction that moved a recorded coupon. Each later change of that bond's terms, which includes any holiday if it has an
ex-dividend period, was refused for the conflict that already existed, until the next coupon was recorded.

**Fix.** A change is refused only if the terms before it still agreed with the recorded coupon. It costs nothing.

**Test.** `add_a_holiday_after_a_stored_correction_has_moved_a_recorded_coupon`.
