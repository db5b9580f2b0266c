# Giving a claim its whole challenge window

Today's design and its safety argument are under [Starting a window with its certificate](#starting-a-window-with-its-certificate).
The sections before it describe the held timestamps that it replaced.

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

## Without a cap

Starved runs still failed the independent check. Comparing the clients' times with the times at which the nodes logged each certificate
separated three causes.

| run (`small`, 20 s window) | shortest window at a client | at the median node | cause |
| --- | --- | --- | --- |
| 2 cores beside 250 busy loops, capped holds | 14.5 s | 14.5 s | the ledger |
| the same, without the cap | 20.2 s | 20.2 s | |
| a leader's clock steps forward by 450 ms | 19.6 s | not logged | the ledger |
| 1,200 orders/s on 2 cores, capped holds | 7.5 s | 20.0 s | the reader |
| the same, without the cap | 14.7 s | 19.9 s | the reader |

**The cap was wrong.** It assumed that a late certificate means a stall, which takes at most one step from a window. But consensus may run 256
blocks, over a whole window, ahead of certification, and ledger time runs with it. A hold now lasts as long as the certificate was late, and
covers blocks that are still uncertified, whose ledger times the leader computes itself. A voter accepts what it would stamp as leader,
less 500 ms. Once timestamps trail by 2 s they stop, until one step can return to the clock; otherwise every later window would inherit the lag.
The allowance for the mean delay is at most 400 ms. Refusing to propose during a hold would have been simpler, but would repeat each
overload as a stall one window later. A field in the block that limits its step would be cleanest, and changes the ledger, the checker and the formats.

**The first version without a cap held windows for a node's own delay.** Five nodes that resumed after a pause of 15 s took their own
catch-up for the time of certification, and as leaders delayed those claims by 0.5 to 1.7 s (`full`, 2,500 orders/s). A node now holds nothing
for a block that it neither voted for nor received in time, and takes the time at which six peers reported a height if that is earlier than its own.
On `small` at 200 orders/s, claims accepted from 12 to 30 s then settled a median of -0.05 to 0.11 s after their window in each 3 s, against 0.6 to 2.1 s.

**Holds were timed on the wall clock,** so a step of that clock ended them early. They now use the monotonic clock.

**A starved reader still sees a short window.** The gateway had 5% of a core and refused 166,000 calls as overloaded, and its client saw
acceptances up to 12 s after the nodes. Whether they waited in the gateway's input queue or in the client's was not traced.

**Holds decay slowly when certificates are slow,** by 25 ms a window once the mean delay exceeds 125 ms. With 80 ms between sites, holds of 500 ms seemed
to recur at 7, 27 and 47 s after one slow block of deposits. That was inferred from timing, and is not fixed.

**A leader that was down closed windows early.** It holds nothing for blocks that it missed, and voters did not check a timestamp against their
own holds, so the `rollback` schedule had a window of 19.43 s at the nodes. Letting such a leader hold every unknown window for a fixed time
would delay claims for a whole window after each restart. Voters now wait instead, for at most 750 ms, until each window that the block closes
has ended by their own measurement. That costs nothing when no hold is due, and also covers a leader whose clock is ahead.

**The allowance was fixed when a window opened.** A window that opened under load and closed on an idle ledger lost a delay that its closing
block no longer had. The allowance now follows the last 16 blocks, empty ones included, at the time of closing.

## Starting a window with its certificate

Holds needed eight constants and 240 lines, and `kill-all`, `paused-proposers` and `dual-path-different-notes` still failed the independent
check at times. The causes were in the design. A hold rested on a measurement that each node kept in memory, so a restart lost it and no auditor
could check it. A held timestamp also backdated the claims of its own block, which then needed a hold in turn. Response windows had no hold at all.

A block now carries `certified_height`. Under rules 2, the first block that carries a height starts the windows of all claims and challenges up to it.

| question | option | result |
| --- | --- | --- |
| What does a block carry? | The certificate | About 900 bytes and 11 signature checks a block, for what nearly every voter holds. |
| | **Its height** | Chosen. A voter waits for its own certificate, or for six peers' reports. A block with height 0 keeps the released bytes. |
| Where is the start kept? | In each claim | It changes `Claim`, which rules 1 hash, and costs two updates of the set hash a claim. |
| | Nowhere: ledger time stops 150 ms after an uncertified block | Each slow certificate delays every pending claim. With certificates of 400 ms the clock runs at under half speed. |
| | **In one row of the state tree a block** | Chosen. A claim finds its row by the time of its acceptance. The tree cannot remove an entry, so rows reuse slots: about 300 by default. |
| How late may a start be? | Any time | Venues prune witnesses by ledger time. They would have to follow every start, or lose a bond to a challenge after the pruning. |
| | It is forced after a limit | That shortens the window exactly when certification is slowest. |
| | **Ledger time stops at a limit** | Chosen, at three steps. Every reader bounds a deadline from the genesis file alone. |

These options were compared by reasoning. Only the chosen ones were built.

### Safety argument

Let block `a` accept a claim, `s` be the first block that carries a height of at least `a`, and `e` settle the claim. `T` is ledger time and `W` the window.

1. **`s` is notarized only after a correct node holds the certificate of `a`.** Six of its 11 voters are correct. Each holds the carried certificate, or has
   reports of it from six peers, one of which is correct. Nodes obtain certificates in order of height. A correct leader carries only what it has synced
   and serves, so its timestamp follows the claim's publication.
2. **`T(e) ≥ T(s) + W`,** and every block before `e` with an earlier time accepts a challenge. This is a ledger rule. `WindowsStarted` is a record, so a node that
   restarts, catches up or restores a snapshot computes the same deadline, and so do `vireo audit` and `vireo check`.
3. **Ledger time is no faster than timestamps,** and voters bound those by their clocks. With correct leaders, `e` is thus proposed at least `W` after the
   certificate, less the difference of their clocks. Lying leaders of `s` and `e` take at most 1,350 and 500 ms, as before.
4. **A halt takes at most one step.** Before `s` it takes nothing. After `s`, the next block adds at most `max_time_step_ms`, which did pass in real time.
5. **`T(a) ≤ T(s) ≤ T(a) + D`,** where `D` is three steps, because no block passes the oldest unstarted row's time by more. So the stated deadline is a lower bound,
   and that plus `D` an upper one. Blocks with one ledger time share a row, which waits for the last of them. That can only lengthen a window, within the same bound.

The same holds for a challenge, its response window and the rejection. Without that, a late certificate of a challenge would cost an honest venue its bond.

**Liveness.** A faulty leader can carry an old height, which delays starts by its own views, or a height without a certificate, which loses its view.
Heights need not increase along the chain, so the correct node with the lowest height can always propose a block that every correct node accepts. A correct
leader's certificate has 11 signers that have executed the block, so its voters normally wait only for signatures that are in flight. If certificates
trail by more than `D` for long, ledger time runs slow, and all windows lengthen.

| who relies on a deadline | uses |
| --- | --- |
| watchers, defenders, challengers, the mempool's order, the console's countdown | the earliest deadline. None stops at it: they act until the claim's next event. |
| witnesses, and decisions for watchers | the order's expiry + `W` + `D` |
| a decision node's log, a replaced node's right to read | both windows + 2 `D` |
| a decision node's dispute cursor, the console's history | one window + `D` |
| evidence under replaced keys | the time of acceptance, which is still the stated deadline less `W` |

**Rules 1 lose the holds.** Their stored histories must replay, so their windows still start in the accepting block, and now lose its certificate's delay. Keeping the
holds for the time between an upgrade and `adopt-rules` would have kept both mechanisms. A claim that is pending at the adoption has no row, and keeps its deadline.

### A late reader

The independent check measures from the client's observation of the acceptance, except within 5 s of a fault. A gateway that reads the acceptance late and the settlement
promptly therefore still shows a short window, by its own delay less that of the window's start.

| option | why not |
| --- | --- |
| The gateway holds back the settlement until a window after it showed the claim | It would report as pending a claim that is final and cannot be challenged, and delay spendable proceeds. |
| The window starts when both parties acknowledge the claim | A party could delay its counterparty at will, and it costs a submission a claim. |
| Replay records the block's time as `accepted_ms` | That column is the client's time. The ledger's is `accepted_ledger_ms`. |

So the gateway reports what the ledger did, at once. What protects its members is the watcher, which needs only the second half of a window and measures what remains on ledger time.

### Runs

All used `small` and a development build, on 32 cores that other builds shared, so none is a timing result. The held timestamps were not run beside them.

| scenario | load average | result |
| --- | --- | --- |
| `kill-all` | about 220 | Stopped at a limit of 90 s, so not checked. Outside the fault, the client saw 26 of 2,991 windows short, the least 18.5 s. The cause was not traced. |
| `kill-all` | about 50 | Both checks passed. Unchallenged claims settled 20,104 ms of ledger time after their acceptance at the least, 20,131 at the median and 20,620 at the 99th percentile. |
| `paused-proposers` | about 130 | Both checks passed, with 7,597 challenges, all answered within 1,011 ms. |
| `dual-path-different-notes` | about 50 | Stopped at the limit of 90 s. `vireo check` passed the part that ran, and the independent check needs a whole run. |

Seeds 0 to 23 of the simulator passed. Its lying leaders now carry heights that are old or have no certificate, and its oracle derives each deadline from the finalized blocks.

## The shortest safe window

Five consecutive faulty leaders can hide a claim for 5.5 s, and later keep its challenge out for 9 s with their timestamps and a watcher's own
delays. The same holds for a challenge and its evidence. The ceremony therefore refuses a window under 15 s, or under 15 steps if
`max_time_step_ms` is above 1 s. These bounds are reasoning; they were not run. The check is on the plan, not the genesis file, so that the network id
and the formats stay as they are. Test networks set `is_test_network` in their plans.
