# A dealer's CPU

**Problem.** At 2,300 orders/s, a request cost its dealer's gateway about 70 µs to verify, 49 µs to sign and 70 µs in maps and notes. Most dealers got one
request in a burst of inputs, so no curve operation shared its vector lanes.

| Change | Reason or cost |
| --- | --- |
| Verify and sign at multiples of 8 ms, with `commit_all` and `sign_all` | Adds 1 to 8 ms to an auction, twice. |
| A minimum interval since the previous job instead | Not built. It adds no delay when idle, but a quote's time would show whether the preceding request was funded. |
| Hash maps for notes, pools, reservations and request indexes; answers inline in their request | Each level of an ordered map is a cache miss among 243 processes. |
| Leases end at multiples of 40 ms | Each lease had woken the core. |
| Commit to a payment's outputs together | Single commitments were a third of a split's creation. |

The changes were not measured alone. All gateways together went from 1.03 ms a trade to 0.78 ms in a later run at 7,000/s, which also had other changes
and a higher rate, and so larger batches.
