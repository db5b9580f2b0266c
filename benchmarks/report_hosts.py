#!/usr/bin/env python3
"""Print how the machines and threads of a network spent an interval, from the files of sample_host.py.

    benchmarks/report_hosts.py START_UNIX_SECONDS END_UNIX_SECONDS SAMPLE_FILE ...

report_orders.py prints the Unix time at which a replay started to trade.
"""

import argparse
import gzip
import json
import os
import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from markdown_table import format_share, print_table
from sample_host import CPU_FIELDS, Sample

STATES = ("running", "disk", "sleep", "input")
# Threads whose role spends less than this share of one core on them, or on their disk waits, are omitted.
MIN_THREAD_CORES = 0.1


@dataclass
class Host:
    name: str
    # The increments of the first sample precede the interval.
    samples: list[Sample]

    @property
    def seconds(self) -> float:
        return self.samples[-1]["unix_seconds"] - self.samples[0]["unix_seconds"]

    def compute_rate(self, *keys: str) -> float:
        first, last = self.samples[0]["machine"], self.samples[-1]["machine"]
        return sum(last[key] - first[key] for key in keys) / self.seconds

    def compute_cores(self, *keys: str) -> float:
        return self.compute_rate(*keys) / os.sysconf("SC_CLK_TCK")

    def sum_threads(self) -> dict[tuple[str, str], Counter[str]]:
        totals: defaultdict[tuple[str, str], Counter[str]] = defaultdict(Counter)
        for sample in self.samples[1:]:
            for process_name, groups in sample["threads"].items():
                for name, counts in groups.items():
                    totals[process_name, name].update(counts)
        return totals


def get_role(process_name: str) -> str:
    return re.sub(r"[-.\d]+$", "", process_name)


def print_machines(hosts: list[Host]) -> None:
    hosts_by_roles = defaultdict(list)
    for host in hosts:
        roles = {get_role(name).split("-")[0] for name in host.samples[-1]["threads"]}
        hosts_by_roles[", ".join(sorted(roles))].append(host)
    rows = []
    for label, group in hosts_by_roles.items():
        cores = sum(host.compute_cores(*CPU_FIELDS) for host in group)
        user = kernel = 0.0
        for host in group:
            for counts in host.sum_threads().values():
                run_cores = counts["run_us"] / 1e6 / host.seconds
                system_share = counts["system_ticks"] / max(counts["user_ticks"] + counts["system_ticks"], 1)
                user, kernel = user + run_cores * (1 - system_share), kernel + run_cores * system_share
        idle, steal = (
            sum(host.compute_cores(*keys) for host in group) for keys in (["idle", "iowait"], ["steal"])
        )
        shares = [user, kernel, cores - idle - steal - user - kernel, steal, idle]
        busiest = min(group, key=lambda host: host.compute_cores("idle", "iowait"))
        busy_cores = busiest.compute_cores(*CPU_FIELDS) - busiest.compute_cores("idle", "iowait")
        stolen = max(group, key=lambda host: host.compute_cores("steal"))
        rates = [
            max(host.compute_rate(key) for host in group) * 8e-6 for key in ("sent_bytes", "received_bytes")
        ]
        rows.append(
            [
                f"{len(group)} x {label}",
                cores,
                *(format_share(share, cores) for share in shares),
                f"{busiest.name}: {busy_cores:.1f}",
                f"{stolen.name}: {stolen.compute_cores('steal'):.2f}",
                *rates,
            ]
        )
    header = ["machines", "cores", "vireo", "its kernel time", "other", "stolen", "idle"]
    print_table([*header, "most busy cores", "most stolen cores", "most Mbit/s sent", "received"], rows)


def print_threads(hosts: list[Host]) -> None:
    groups = defaultdict(list)
    for host in hosts:
        for (process_name, name), counts in host.sum_threads().items():
            groups[get_role(process_name), name].append((counts, host.seconds * 1e6, process_name))
    rows = []
    for (role, name), group in sorted(groups.items()):
        cores = sum(counts["run_us"] / duration_us for counts, duration_us, _ in group)
        counts, duration_us, process_name = max(group, key=lambda item: item[0]["max_run_us"] / item[1])
        state_count = sum(counts[state] for state in STATES)
        if max(cores, counts["disk"] / max(state_count, 1)) < MIN_THREAD_CORES:
            continue
        rows.append(
            [
                f"{role}: {name}",
                f"{cores:.1f}",
                process_name,
                format_share(counts["max_run_us"], duration_us),
                format_share(counts["system_ticks"], counts["user_ticks"] + counts["system_ticks"]),
                format_share(counts["queue_us"], counts["run_us"]),
                *(format_share(counts[state], state_count) for state in STATES[1:]),
            ]
        )
    header = [
        "threads",
        "cores of all",
        "busiest process",
        "its busiest thread runs",
        "of that in the kernel",
    ]
    print_table(
        [*header, "run queue, to its run time", "waits for the disk", "sleeps", "waits for input or a timer"],
        rows,
    )


def print_histograms(hosts: list[Host]) -> None:
    totals: defaultdict[tuple[str, str], list[tuple[float, float, str]]] = defaultdict(list)
    for host in hosts:
        scrapes = [sample for sample in host.samples if sample["metrics"]]
        if len(scrapes) < 2:
            continue
        first, last = scrapes[0], scrapes[-1]
        seconds = last["unix_seconds"] - first["unix_seconds"]
        for process_name in first["metrics"].keys() & last["metrics"].keys():
            earlier, later = first["metrics"][process_name], last["metrics"][process_name]
            for name in filter(lambda name: "_seconds_sum" in name, later):
                keys = name, name.replace("_sum", "_count")
                total, count = ((later.get(key, 0) - earlier.get(key, 0)) / seconds for key in keys)
                if count > 0:
                    totals[get_role(process_name), name.replace("_sum", "")].append(
                        (total, count, process_name)
                    )
    rows = []
    for (role, name), group in sorted(totals.items()):
        total, count = (sum(item[0] for item in group), sum(item[1] for item in group))
        slowest_ms, process_name = max((item[0] / item[1] * 1000, item[2]) for item in group)
        rows.append(
            [role, f"`{name}`", count, f"{total / count * 1000:.1f}", f"{process_name}: {slowest_ms:.1f}"]
        )
    print_table(["role", "histogram", "a second", "mean, ms", "highest mean"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("start_unix_seconds", type=float)
    parser.add_argument("end_unix_seconds", type=float)
    parser.add_argument("sample_files", type=Path, nargs="+")
    arguments = parser.parse_args()
    hosts = []
    for path in arguments.sample_files:
        with gzip.open(path, "rt") as file:
            samples: list[Sample] = [json.loads(line) for line in file]
        start, end = arguments.start_unix_seconds, arguments.end_unix_seconds
        samples = [sample for sample in samples if start <= sample["unix_seconds"] <= end]
        if len(samples) < 2:
            parser.error(f"{path} has {len(samples)} samples from {start} to {end}, expected at least 2")
        hosts.append(Host(path.name.split(".")[0], samples))
    print_machines(hosts)
    print_threads(hosts)
    print_histograms(hosts)


if __name__ == "__main__":
    main()
