# The gateways' periodic writes took the disk from the ledger

**Found by** the [comparison with `47127f6`](cost-of-the-fixes.md): two runs of three missed 99.9% on time at 2,500/s, and I/O wait had grown by half.

**Trace.** `vireo bench --profile full --rate 2500 --seconds 40` ran three times each on `47127f6`, on `7bfcebd`, and on `7bfcebd` patched to keep registers only in memory.
The host withheld 3 to 20% of the CPU, so the latencies are no result: `47127f6` itself was 35.8, 74.8 and 99.99% on time. The counters are of the order flow's 40 s, in the runs with the least stolen CPU.

| Build | Stolen CPU, s | Disk writes a second, in the first 20 s | In the last 10 s | I/O wait, s | CPU of the settlement nodes' Tokio threads, s | Of the decision nodes' core threads, s | Of the gateways', s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `47127f6` | 35 | 14,800 | 12,300 | 51 | 37 | 76 | 146 |
| `7bfcebd` | 47, 57 | 18,900, 20,000 | 17,000, 14,700 | 71, 75 | 50, 46 | 84, 85 | 155, 155 |
| Registers in memory | 72, 99 | 13,200, 12,900 | 11,800, 10,800 | 62, 70 | 35, 32 | 87, 85 | 157, 154 |

**Cause.** Each of 56 gateways sends each of 16 nodes [a delta](bug-failure-copies-showed-their-time.md) every second, and each took its own thread and sync: 896 a second on one disk.
The deltas rotate through 16 registers of two files each. So for a gateway's first 32 s every write also created a file, renamed it and synced the directory, which covers half of such a run.

**Fix.** A node keeps every value under 4 KiB in a slot of one file, and commits all that have arrived with one data sync, at most every 50 ms. It still confirms a value only after that sync.
Larger values keep their two files, and earlier files are still read.

An append-only log would have needed compaction, and treats damage as fatal, whereas a gateway writes a lost register again. Writing less often would delay final failures.

**Result.** The same command alternated with `47127f6` again. The disk writes (15,200 against 14,900 a second), the I/O wait and the Tokio threads' CPU were equal at little stolen CPU.

| Build | Stolen CPU, % | On time, % | p99, ms | CPU a trade, ms | I/O wait, s |
| --- | --- | --- | --- | --- | --- |
| `47127f6` | 0.4, 0.8, 3.0 | 100.00, 100.00, 99.99 | 530, 528, 663 | 10.05, 10.01, 10.24 | 40, 44, 57 |
| With this fix | 4.6, 0.1, 8.4 | 99.92, 99.98, **92.05** | 781, 537, 1,579 | 10.38, 10.18, 10.24 | 60, 39, 70 |

**Cost.** A busy node confirms a change of controls or a final failure up to 50 ms later.

**What remains.** The core threads' further 18 s are 0.18 ms a trade. They were not profiled. The likely cause is messages: 40 dealers' gateways send 84 decision nodes a heartbeat each second,
and the deltas and their confirmations are 1,792 more. A node needs a gateway's heartbeat exactly when that gateway has yet to see its request, so it cannot be limited to the nodes that the gateway has heard from.

**Test.** `register::store_the_periodic_writes_of_all_gateways_in_one_file_of_bounded_size`, which counts 224 more files without the fix.
The tests of torn writes passed without the checksum, since they damage only a header. `keep_the_previous_value_if_only_the_latest_ciphertext_is_damaged` covers it.
