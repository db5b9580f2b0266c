# Scans for coupon holdings

## Problem

A roll that is a coupon's record time makes every holder ask the settlement nodes at once. Each scan went back through all blocks with a record of its account,
and decoded and hashed each of them. Net settlement starts at the same roll and fills those blocks, so the scans fell further behind as they ran.

With 100,000 netted trades of 760 members, all 16 `read-holdings` threads were busy for minutes, and settlement nodes took 13.7 ms of CPU time a trade.

## Options

| Option | Why not |
| --- | --- |
| One pass for all waiting queries | A gateway sends 16 at a time, so most arrive after the pass. |
| An index of all notes that changed since a record time | It grows without bound for a holder that asks late. |
| **A summary of each decoded block: 4 bytes of each origin and spent note, by account** | |

A scan reads a block again only if the summary names one of its ids. One visitor gives both the summary and the verdict, so they cannot disagree on an event.

## Result

With 90,000 netted and 60,000 immediate trades of 1,002 members, settlement nodes took 3.8 ms a trade. The two runs had different workloads and shared the machine with other work.
