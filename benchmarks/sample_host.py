#!/usr/bin/env python3
"""Record what a machine and the threads of its vireo processes do, until SIGTERM or SIGINT.

    benchmarks/sample_host.py DIRECTORY OUTPUT_FILE

It follows each node and replay whose command line has a path that starts with DIRECTORY.
OUTPUT_FILE gets one `Sample` a second as compressed JSON lines, for report_hosts.py. It needs Linux, and
the right to trace those processes.
"""

import argparse
import contextlib
import gzip
import json
import platform
import random
import re
import signal
import threading
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict

SAMPLE_SECONDS = 1.0
STATE_SAMPLES_PER_SECOND = 5
SAMPLES_PER_SCRAPE = 5
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# By architecture: the system calls that sleep, and those that wait for input or a timer.
SLEEP_CALLS = {"x86_64": {35, 230}, "aarch64": {101, 115}}
INPUT_CALLS = {"x86_64": {7, 43, 45, 202, 232, 271, 281, 288, 441}, "aarch64": {22, 73, 98, 207, 242, 441}}


class Sample(TypedDict):
    unix_seconds: float
    # Totals since the boot: the ticks of each of CPU_FIELDS, `sent_bytes` and `received_bytes`.
    machine: dict[str, int]
    # By process name and thread name, the increments since the last sample.
    threads: dict[str, dict[str, dict[str, int]]]
    # By process name, its counters and gauges. Most samples have none.
    metrics: dict[str, dict[str, float]]


@dataclass
class Thread:
    process_name: str
    name: str
    directory: Path
    totals: dict[str, int]


def find_processes(path_prefix: str) -> dict[Path, Path | None]:
    """Returns the /proc directory of each process, with its configuration file unless it is the replay."""
    processes: dict[Path, Path | None] = {}
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            arguments = (directory / "cmdline").read_text().rstrip("\0").split("\0")
            if not any(argument.startswith(path_prefix) for argument in arguments):
                continue
            if arguments[1:3] == ["node", "--config"]:
                processes[directory] = Path(arguments[3])
            elif arguments[1:2] == ["replay"]:
                processes[directory] = None
    return processes


def read_thread_totals(directory: Path) -> dict[str, int]:
    run_ns, queue_ns, _ = map(int, (directory / "schedstat").read_text().split())
    fields = (directory / "stat").read_text().rpartition(")")[2].split()
    return {
        "run_us": run_ns // 1000,
        "queue_us": queue_ns // 1000,
        "user_ticks": int(fields[11]),
        "system_ticks": int(fields[12]),
    }


def read_thread_state(directory: Path) -> str:
    """A node's sockets never block, so any other blocking call, or a page fault, waits for the disk."""
    call = (directory / "syscall").read_text().split()[0]
    if call == "running":
        return "running"
    if int(call) in SLEEP_CALLS[platform.machine()]:
        return "sleep"
    return "input" if int(call) in INPUT_CALLS[platform.machine()] else "disk"


def read_machine_totals() -> dict[str, int]:
    ticks = map(int, Path("/proc/stat").read_text().split("\n", 1)[0].split()[1:])
    totals = dict(zip(CPU_FIELDS, ticks, strict=False))
    # A tunnel's bytes pass through two interfaces, so the busiest one stands for the machine.
    interfaces = [
        line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    for key, column in ("received_bytes", 1), ("sent_bytes", 9):
        totals[key] = max((int(fields[column]) for fields in interfaces if fields[0] != "lo"), default=0)
    return totals


def scrape_metrics(config_path: Path) -> dict[str, float]:
    address = tomllib.loads(config_path.read_text())["metrics_listen_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=0.2) as response:
        pairs = [line.rpartition(" ") for line in response.read().decode().splitlines() if line[:1] != "#"]
    return {name: float(value) for name, _, value in pairs if "_bucket" not in name and float(value) != 0}


class Sampler:
    def __init__(self, path_prefix: str) -> None:
        self.path_prefix = path_prefix
        self.processes: dict[Path, Path | None] = {}
        self.threads: dict[Path, Thread] = {}

    def find_threads(self) -> None:
        self.processes = find_processes(self.path_prefix)
        threads = {}
        for process, config_path in self.processes.items():
            process_name = config_path.parent.name if config_path else "replay"
            with contextlib.suppress(OSError):
                for directory in (process / "task").iterdir():
                    name = re.sub(r"[-_]?\d+$", "", (directory / "comm").read_text().strip())
                    name = "main" if directory.name == process.name else name
                    threads[directory] = self.threads.get(directory) or Thread(
                        process_name, name, directory, read_thread_totals(directory)
                    )
        self.threads = threads

    def take_sample(self, has_metrics: bool) -> Sample:
        counts: defaultdict[str, defaultdict[str, Counter[str]]] = defaultdict(lambda: defaultdict(Counter))
        for _ in range(STATE_SAMPLES_PER_SECOND):
            # A fixed interval could stay in phase with a node's timers.
            time.sleep(random.uniform(0.5, 1.5) * SAMPLE_SECONDS / STATE_SAMPLES_PER_SECOND)
            for thread in self.threads.values():
                with contextlib.suppress(OSError):
                    counts[thread.process_name][thread.name][read_thread_state(thread.directory)] += 1
        unix_seconds, machine = time.time(), read_machine_totals()
        for thread in self.threads.values():
            with contextlib.suppress(OSError):
                earlier, thread.totals = thread.totals, read_thread_totals(thread.directory)
                increments = {key: total - earlier[key] for key, total in thread.totals.items()}
                group = counts[thread.process_name][thread.name]
                group.update(increments)
                group["max_run_us"] = max(group["max_run_us"], increments["run_us"])
        metrics = {}
        for config_path in filter(None, self.processes.values() if has_metrics else ()):
            with contextlib.suppress(OSError):
                metrics[config_path.parent.name] = scrape_metrics(config_path)
        threads = {
            process_name: {name: dict(+group) for name, group in groups.items()}
            for process_name, groups in counts.items()
        }
        return Sample(unix_seconds=unix_seconds, machine=machine, threads=threads, metrics=metrics)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("path_prefix", metavar="directory")
    parser.add_argument("output_file", type=Path)
    arguments = parser.parse_args()
    stop_event = threading.Event()
    for signal_number in signal.SIGTERM, signal.SIGINT:
        signal.signal(signal_number, lambda *_: stop_event.set())
    sampler, sample_count = Sampler(arguments.path_prefix), 0
    with gzip.open(arguments.output_file, "wt") as file:
        while not stop_event.is_set():
            has_metrics = sample_count % SAMPLES_PER_SCRAPE == 0
            if has_metrics:
                sampler.find_threads()
            print(json.dumps(sampler.take_sample(has_metrics), separators=(",", ":")), file=file)
            sample_count += 1


if __name__ == "__main__":
    main()
