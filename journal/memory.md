# Threads, page faults and syncs

## Problem

At 2,000 orders/s the `full` profile made about 78,000 context switches a second on idle worker threads, and took 33 page faults a trade.
On the virtual machine that was used, a new page costs about 10 µs, because the host backs it only at its first use.

Each figure is one run of `vireo bench --profile full` for 5 to 14 s with a 3 s window, on a profiling build and an otherwise idle machine.
They guided choices, and are not before-and-after claims.

| change | result | kept |
| --- | --- | --- |
| Tokio's blocking pool instead of a rayon pool for each priority. Rayon's idle threads spin and yield after every job. | The decision workers' switches fell from 23,050 a second at 2,000/s to 1,618 at 4,000/s, and the instruction workers' from 27,328 to 210. The spinning had taken 0.5 cores. | yes |
| Freed memory is returned after 20 s instead of 1 s | 33 to 13 faults a trade, between the same two runs. Not measured alone. | replaced by never |
| Transparent huge pages, on the same executable | At 6,000/s: 4.96 to 4.60 ms a trade, 45% to 91% on time, and 18 to 0.5 faults a trade | yes |
| A heap that is touched at start, and never returned | Zeroing took 4.0 cores in the first 4 s of a step to 6,000/s. The first second's median fell from 1,540 ms at 6,000/s to 713 ms at 7,000/s, together with sealed batches. | on test networks above `small` |

Huge pages had [lost before](system-cpu.md), when the allocator returned them every second and the kernel zeroed them again.

Touching the heap is not the default, since the `full` profile then holds 17 GB before its first order. A settlement node first got 256 MiB, which
150,000 deposits used up: zeroing then took 2.4 cores of those nodes at the start. It now gets 512 MiB. New pages of the page cache cost the same, and
are not covered.

## The cost of a sync

A Python model ran 30 processes that each wrote and synced 6,000 bytes every 12 ms, on ext4. Two runs of each:

| pattern | CPU µs a sync | KB counted for the process | KB at the device |
| --- | --- | --- | --- |
| overwrite zeros that were written 256 KiB at once | 190, 175 | 154 | 19, 18 |
| the same, with the zeros written in pieces of 16 KiB | 179, 185 | 18 | 18, 38 |
| the first, dropping synced pages from the cache | 193, 186 | 154 | 19, 19 |
| direct I/O | 159, 145 | 16 | 18, 19 |
| append | 227, 214 | 10 | 15, 15 |

The kernel counts a whole large folio for each write into it, so a process's counter can overstate its writes eightfold. Direct I/O gains a sixth, but
makes every flush wait for the disk and fails on some file systems. Only fewer syncs help much.
