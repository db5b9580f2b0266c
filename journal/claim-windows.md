# Giving a claim its whole challenge window

**Problem.** A deadline is the accepting block's ledger time plus the window, but nobody sees the claim until that block is
certified. An independent check of replays compares the times at which a client saw acceptance and settlement, with 250 ms of
tolerance. It flagged 163 of 56,950 claims in the `full` profile at 1,000 orders/s. The delay from timestamp to receipt, above
its minimum, was 31 ms at the median and 426 ms at worst, and all slow receipts belonged to six blocks that were slow for every
gateway alike. So the cause was consensus and syncs, not one reader.

| option | why not |
| --- | --- |
| The gateway holds back a settlement receipt | It hides the symptom. The claim still cannot be challenged in that time. |
| A fixed allowance on every deadline | It adds its whole length to every optimistic trade, and a longer stall still gets through. |
| A smaller cap on a block's time step | Every stall then delays all pending claims, and an idle ledger's clock runs slow. |
| An event that extends the deadlines of a slow block | Exact, but it is one more event for each claim and for every reader. |
| **Leaders hold their timestamps below the deadline** (chosen) | |

Each node knows how late it obtained each certificate. As leader, it stamps no time at or past that block's deadline until the
excess over 150 ms has passed too. Ledger time really has not reached the deadline, so challenges still land, and it catches up in
the next block. No type and no ledger rule changes, and a prompt block costs nothing.

The extension was at first capped at 320 ms, because voters refused a timestamp that was more than 500 ms old. A faulty leader can
ignore the rule.

The same list of deadlines fixed a second fault. When trading stopped, claims waited for the 500 ms idle block: the time from
deadline to receipt was 474 ms at the 99th percentile at 1,800 orders/s. An idle leader now proposes when a window closes, and the
same run gave 150 ms.

## After stalls and under load

Fault runs on an oversubscribed machine still showed windows that were 250 to 800 ms short, and three causes.

- **Deadlines were kept in wall time.** A stall of over 1 s shifts ledger time against wall time, so the hold came too early and did
  nothing. They are now kept in ledger time.
- **The cap was a third of the loss.** A stall of any length takes `max_time_step_ms` from a window, so the cap is now 850 ms, and
  voters accept a timestamp that is 1,350 ms old. The old bound of 500 ms also made starved voters refuse correct blocks: three views
  in the first 8 s of one run.
- **Holds were inherited.** A held timestamp makes its own block late, so one window on the hold repeats, longer by the certificate's
  delay less the allowance. With every certificate slower than 150 ms, timestamps would end up trailing by the cap, with nothing left
  for a slow block. The allowance is now the mean delay plus 25 ms if that is more. This was found by reasoning and has a unit test;
  it was not measured at peak load.

What remains is the reader's own delay. In one run a gateway received three consecutive blocks at once, 400 ms after the first one's
timestamp, and observed a window that was 317 ms short. Only holding back receipts in the gateway would hide that.
