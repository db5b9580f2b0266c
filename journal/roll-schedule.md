# A business date that rolls by itself

**Problem.** In a trial week each date roll took eight commands at three firms. A roll is also a coupon's record time, so every node needs the same
ledger time for it. Ledger time is not wall time: it advances by at most 1 s a block, and never makes up a halt.

| option | result |
| --- | --- |
| A year of changes, signed in advance | Not built. Each change signs its predecessor, so any other change voids the rest, and their holder could submit them early. |
| An appointed key that rolls | Not built. One key could roll early, or not at all. |
| An unsigned ledger action that is valid from a wall time on | Not built. It needs a new ledger rule and a submitter, shows the calendar to settlement nodes, and would void a change that is being signed. |
| Each node converts the time with the first header that it sees after the roll | Not built. Two nodes differ by every halt between their headers. |
| **The roll is a function of the certified headers** | Chosen. The ledger does not change. |

The ledger time of a roll is that of the last block before it plus the remaining wall time, and less than that of the next block. Wall time minus ledger time
never decreases, so two headers with equal differences have no halt between them and give the answer at once. Otherwise the node bisects
the heights through the public feed. A unit test compares four sets of starting headers at every 35 ms of a chain with five halts.

Rolls and updates apply in ledger order, since an update can add a holiday. Left unchanged, the commands would have applied an update to a directory's market
that lacked the rolls before it, which could have given another result than on the nodes. The commands now use the nodes' resolver.

A decision node reads a header only every 2 s, and would have answered `Busy` for that long after each roll. Nodes now read the latest header from the
expected time on. In the simulator, with an order every 50 ms, all 60 orders around a roll settle.

A gateway holds back receipts while a roll is due, because the holdings for a coupon are its wallets at that moment. Keeping a wallet for every block instead
would have no bound.

That missed a schedule whose plaintext arrives after its first roll: in a test, two holders that had applied a later transfer were paid nothing. Holding receipts back
for every missing update was rejected, because an operator who withheld a plaintext would stop gateways from challenging false claims. While it lacks an update, a gateway
therefore keeps one wallet for each account and the events since, and replays them up to each late roll. Only above 64 MiB of events do receipts wait.

The wait for a due roll had the same fault. No roll passes a missing update, so with a schedule in force a withheld plaintext held all receipts from the
next roll on, and nobody challenged a false claim. A gateway that lacks an update now ignores a due roll, since the wallet histories restore its holdings.
Wallets still wait for a missing update before a started gateway has first caught up, and above the histories' limit. Both waits stopped challenges too.
Applying those receipts would report trades without their instruments or lose holdings, and queueing them has no bound. The watcher needs no market, so it
alone gets them, and the streams restart from the wallets' positions when the update arrives. The cost is a second read of those receipts.

The host's time zone database was replaced by the bundled one: two firms with different versions would have computed different record times.
