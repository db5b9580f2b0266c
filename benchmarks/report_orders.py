#!/usr/bin/env python3
"""Print where the time of a replay's orders went, and why the slowest 1% were slowest.

    benchmarks/report_orders.py WORKLOAD_DIRECTORY OUTPUT_DIRECTORY

It reads a workload of `vireo workload generate`, and the history.jsonl and trades.csv of its replay at speed
1. All times are on the replay's clock, except a block's proposal, which is on its leader's.
"""

import argparse
import base64
import csv
import itertools
import json
import math
import re
import statistics
import struct
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from markdown_table import format_share, print_table

PHASES = (
    "due to acknowledged",
    "to the last quote, net of think time",
    "to the block's proposal",
    "to the first receipt",
    "to a claim's last receipt, net of the window",
)
LATENCY_OBJECTIVE_MS = 1000
# In an encoded header: `wall_time_ms` and `ledger_time_ms`.
HEADER_TIMES = struct.Struct("<81xQQ")
RECORD_KIND = re.compile(r'"record":\{?"(\w+)"')
# Parsing each status as JSON would take most of the time.
STATUS_FIELDS = re.compile(
    r'"is_reply":(\w+),"status":\{"order_id":"([^"]*)"(?:.{0,120}"matched":\{"venue":(\d+))?'
)


@dataclass(slots=True)
class Order:
    """Times are milliseconds from replay time zero."""

    due_ms: float
    client: str
    think_ms: float = 0
    dealer_count: int = 0
    request_count: int = 0
    acknowledged_ms: float = math.inf
    quoted_ms: float = 0
    last_dealer: str = ""
    venue: str = ""
    # As in PHASES, without the last one if the trade was proven. It is empty unless the order settled.
    phases_ms: list[float] = field(default_factory=list)

    @property
    def latency_ms(self) -> float:
        return sum(self.phases_ms) if self.phases_ms else math.inf


@dataclass
class History:
    zero_unix_ms: float = 0
    # The time at which each block was proposed, by its ledger time.
    proposals_unix_ms: dict[int, int] = field(default_factory=dict)


def read_first_lines(path: Path) -> Iterator[dict[str, str]]:
    with path.open(newline="") as file:
        yield from (row for row in csv.DictReader(file) if row["line"] == "1")


def read_orders(directory: Path, quote_timeout_ms: int) -> dict[str, Order]:
    rows = read_first_lines(directory / "orders.csv")
    orders = {row["order_id"]: Order(float(row["time_ms"]), row["client_id"]) for row in rows}
    for row in read_first_lines(directory / "quotes.csv"):
        order = orders[row["order_id"]]
        order.think_ms = max(order.think_ms, min(int(row["delay_ms"]), quote_timeout_ms))
        order.dealer_count += 1
    return orders


def read_history(path: Path, orders: dict[str, Order]) -> History:
    history, zero_us = History(), 0
    with path.open() as file:
        for line in file:
            kind = (RECORD_KIND.search(line, 0, 80) or ["", ""])[1]
            if kind == "order_status" and (match := STATUS_FIELDS.search(line)):
                order = orders[match[2]]
                order.venue = match[3] or order.venue
                if match[1] == "true":
                    time_ms = (json.loads(line)["time_us"] - zero_us) / 1000
                    order.acknowledged_ms = min(order.acknowledged_ms, time_ms)
            elif kind in ("quote", "certificate", "start", "time_zero"):
                entry = json.loads(line)
                record = entry["record"][kind]
                if kind == "quote" and (quoted := orders.get(record["order_id"])):
                    quoted.request_count += 1
                    sent = ((record["sent_us"] - zero_us) / 1000, record["member"])
                    quoted.quoted_ms, quoted.last_dealer = max(sent, (quoted.quoted_ms, quoted.last_dealer))
                elif kind == "certificate":
                    wall_ms, ledger_ms = HEADER_TIMES.unpack_from(base64.b64decode(record["certificate"]))
                    history.proposals_unix_ms[ledger_ms] = wall_ms
                elif kind == "start":
                    history.zero_unix_ms = record["unix_time_ms"] - entry["time_us"] / 1000
                elif kind == "time_zero":
                    zero_us = entry["time_us"]
                    history.zero_unix_ms += zero_us / 1000
    return history


def add_phases(path: Path, orders: dict[str, Order], history: History, window_ms: int) -> None:
    for row in read_first_lines(path):
        if row["status"] != "settled":
            continue
        order, accepted_ms = orders[row["order_id"]], float(row["accepted_ms"])
        # A client that missed a claim's first status has no header of that block.
        proposed_unix_ms = history.proposals_unix_ms.get(int(row["accepted_ledger_ms"]), math.inf)
        proposed_ms = min(proposed_unix_ms - history.zero_unix_ms, accepted_ms)
        # The second path of an order can be quoted after the first has traded.
        quoted_ms = min(order.quoted_ms, proposed_ms)
        times_ms = [order.due_ms, min(order.acknowledged_ms, quoted_ms), quoted_ms, proposed_ms, accepted_ms]
        if row["mode"] == "optimistic":
            times_ms.append(float(row["settled_ms"]) - window_ms)
        order.phases_ms = [end - start for start, end in itertools.pairwise(times_ms)]
        order.phases_ms[1] -= order.think_ms


def compute_percentiles(samples: Sequence[float]) -> list[float]:
    """Returns the nearest-rank p50, p90, p99 and maximum."""
    ranked = sorted(samples) or [math.nan]
    return [ranked[math.ceil(len(ranked) * percent / 100) - 1] for percent in (50, 90, 99, 100)]


def list_phase_samples(orders: Sequence[Order], index: int) -> list[float]:
    return [order.phases_ms[index] for order in orders if index < len(order.phases_ms)]


def print_phases(orders: Sequence[Order], slowest: Sequence[Order]) -> None:
    samples = [list_phase_samples(orders, index) for index in range(len(PHASES))]
    percentiles = [compute_percentiles(phase_samples) for phase_samples in samples]
    cause_counts = Counter(
        max(
            (duration_ms - percentiles[index][0], index) for index, duration_ms in enumerate(order.phases_ms)
        )[1]
        for order in slowest
    )
    rows: list[list[object]] = [
        [
            name,
            *percentiles[index],
            statistics.fmean(list_phase_samples(slowest, index) or [math.nan]),
            format_share(cause_counts[index], len(slowest)),
        ]
        for index, name in enumerate(PHASES)
    ]
    for name, phase_count in ("proven trade", len(PHASES) - 1), ("claim", len(PHASES)):
        latencies_ms = [order.latency_ms for order in orders if len(order.phases_ms) == phase_count]
        rows.append([f"**{name}**", *compute_percentiles(latencies_ms), "", ""])
    header = ["phase, ms", "p50", "p90", "p99", "slowest", "mean of the slowest 1%", "their largest excess"]
    print_table(header, rows)


def print_concentration(orders: Sequence[Order], slowest: Sequence[Order]) -> None:
    properties: dict[str, Callable[[Order], object]] = {
        "second": lambda order: int(order.due_ms // 1000),
        "venue": lambda order: order.venue,
        "client": lambda order: order.client,
        "last dealer": lambda order: order.last_dealer,
        "a dealer was asked twice": lambda order: order.request_count > order.dealer_count,
    }
    rows = []
    for name, get_value in properties.items():
        all_counts = Counter(map(get_value, orders))
        texts = [
            f"{value}: {format_share(count, len(slowest))} ({format_share(all_counts[value], len(orders))})"
            for value, count in Counter(map(get_value, slowest)).most_common(4)
        ]
        rows.append([name, ", ".join(texts)])
    print_table(["property", "share of the slowest 1% (and of all orders)"], rows)


def print_timeline(orders: Sequence[Order], step_seconds: int) -> None:
    steps = defaultdict(list)
    for order in orders:
        steps[int(order.due_ms // (step_seconds * 1000)) * step_seconds].append(order)
    rows = []
    for second, step in sorted(steps.items()):
        latencies_ms = [order.latency_ms for order in step if order.phases_ms]
        late_count = sum(latency_ms > LATENCY_OBJECTIVE_MS for latency_ms in latencies_ms)
        medians = [compute_percentiles(list_phase_samples(step, index))[0] for index in range(len(PHASES))]
        counts = [second, len(step), len(step) - len(latencies_ms), late_count]
        rows.append([*counts, *compute_percentiles(latencies_ms), " ".join(f"{ms:.0f}" for ms in medians)])
    header = ["second", "orders", "unsettled", "late", "p50", "p90", "p99", "slowest", "each phase's p50"]
    print_table(header, rows)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--start-second", type=float, default=0, help="omit the orders that are due earlier")
    parser.add_argument("--end-second", type=float, default=math.inf, help="omit those that are due later")
    parser.add_argument("--step-seconds", type=int, default=5, help="the resolution of the timeline")
    arguments = parser.parse_args()
    scenario = tomllib.loads((arguments.workload_directory / "scenario.toml").read_text())
    orders_by_id = read_orders(arguments.workload_directory, scenario["quote_timeout_ms"])
    history = read_history(arguments.output_directory / "history.jsonl", orders_by_id)
    add_phases(
        arguments.output_directory / "trades.csv", orders_by_id, history, scenario["challenge_window_ms"]
    )

    all_orders = list(orders_by_id.values())
    orders = [
        order for order in all_orders if arguments.start_second <= order.due_ms / 1000 < arguments.end_second
    ]
    settled = sorted((order for order in orders if order.phases_ms), key=lambda order: order.latency_ms)
    slowest = settled[len(settled) * 99 // 100 :]
    on_time_count = sum(order.latency_ms <= LATENCY_OBJECTIVE_MS for order in settled)
    print(f"Time zero is Unix time {history.zero_unix_ms / 1000:.3f}.")
    print(
        f"{len(settled)} of {len(orders)} settled, {format_share(on_time_count, len(orders), 3)} on time.\n"
    )
    print_phases(settled, slowest)
    print_concentration(settled, slowest)
    print_timeline(all_orders, arguments.step_seconds)


if __name__ == "__main__":
    main()
