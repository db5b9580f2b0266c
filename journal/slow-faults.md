# Slow faults

Scenarios could stop a node but not slow it, although machines are more often slow than dead. A slow fault had to work like the
others: on one host, without root, overlapping any other fault, and with no switch in a production node's configuration.

## Options

Only the chosen options were built.

| resource | chosen | not chosen |
| --- | --- | --- |
| CPU | SIGSTOP and SIGCONT in a period of 100 ms, the default of a cgroup's `cpu.max`. It is harsher than a quota at low load, since it also stops a node that has used nothing. | A cgroup needs delegation. A nice value cannot be lowered again without privileges, and does nothing on an idle host. |
| link | A queue in the partition relays, which delays what the node sends without limiting its rate, up to 4,096 reads in flight. | `tc netem` needs root. A sleep after each read would limit a link to 32 KiB for each delay. |
| disk | One queue for the syncs of a node's logs and of Simplex's journal. It omits reads, table files and proof packs. | `io.max` and `dm-delay` need root. A preloaded library needs unsafe code. |

`vireo check` lets a slow dealer's gateway, or over two slow decision members, lose a quote, because the quote timeout is of the
order of the delays. It never lets a slow node lose a bond or miss a false claim.

## First run

Five slow settlement nodes on the `small` profile at 20 orders/s, 7 s for each fault. It was one run of a build at opt-level 1 on
32 cores with a load average near 160, so it shows that each fault has an effect and is not a timing result. `vireo check` passed.

| fault | median from order to acceptance |
| --- | --- |
| none | 513 ms |
| `cpu_percent = 10` | 1,002 ms |
| `link_delay_ms = 300` | 835 ms |
| `disk_operations_per_second = 20` | 753 ms |
