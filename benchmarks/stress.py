#!/usr/bin/env python3
"""Generate workloads that stress notes, auctions and bonds, and check that every order settles on time.

    benchmarks/stress.py generate DIRECTORY [NAME ...]    write each workload to DIRECTORY/NAME
    benchmarks/stress.py run [NAME ...]                   replay each on real processes, and print its figures

A workload passes if `vireo check` finds no violation, and every order settles at the best quote and on time.
The files of a failed run are kept. VIREO names the executable (default: target/release/vireo), and PROFILE
the network's size (default: small).
"""

import argparse
import csv
import functools
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

VIREO = os.environ.get("VIREO", str(Path(__file__).resolve().parent.parent / "target/release/vireo"))
SCENARIO = """settlement_date = 2027-01-29
challenge_window_ms = 20000
response_window_ms = 30000
quote_timeout_ms = 1000
"""
COLUMNS = {
    "members": "member_id role",
    "instruments": "instrument_id kind currency coupon_percent coupon_frequency day_count "
    "issue_date maturity_date",
    "holdings": "member_id asset amount",
    "orders": "order_id line time_ms client_id instrument_id side quantity limit_price mode path_count",
    "quotes": "order_id line dealer_id price delay_ms",
}
CLIENT = "C1"
DEALERS = ("D1", "D2", "D3")
BURST_ORDER_COUNT = 200
# The client's only cash: one deposit, which arrives as four equal notes.
DEPOSIT_AMOUNT = 1_990_000
PACKAGE_LINE_COUNT = 100


@dataclass(frozen=True)
class Order:
    time_ms: int
    mode: str
    lines: list[tuple[str, str, int]]  # (instrument_id, side, quantity)


def write_workload(directory: Path, orders: list[Order], holdings: Iterable[tuple[str, str, int]]) -> None:
    """Write CLIENT's `orders` in USD bonds, each with a quote from all DEALERS. A random quote is best."""
    generator = random.Random(1)
    bond_ids = sorted({instrument_id for order in orders for instrument_id, _, _ in order.lines})
    tables: dict[str, list[tuple[object, ...]]] = {
        "members": [(CLIENT, "client"), *((dealer_id, "dealer") for dealer_id in DEALERS)],
        "instruments": [
            (bond_id, "bond", "USD", 4, 2, "ACT/ACT-ICMA", "2020-05-15", "2030-05-15") for bond_id in bond_ids
        ],
        "holdings": list(holdings),
        "orders": [],
        "quotes": [],
    }
    for order_number, order in enumerate(orders, 1):
        order_id, ranked_dealer_ids = f"O{order_number}", generator.sample(DEALERS, len(DEALERS))
        delays_ms = [generator.randint(0, 50) for _ in DEALERS]
        for line_number, (instrument_id, side, quantity) in enumerate(order.lines, 1):
            tables["orders"].append(
                (
                    order_id,
                    line_number,
                    order.time_ms,
                    CLIENT,
                    instrument_id,
                    side,
                    quantity,
                    "",
                    order.mode,
                    1,
                )
            )
            for rank, dealer_id in enumerate(ranked_dealer_ids):
                price = f"99.{50 + rank if side == 'buy' else 49 - rank}"
                tables["quotes"].append((order_id, line_number, dealer_id, price, delays_ms[rank]))
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.toml").write_text(SCENARIO, encoding="utf-8")
    for name, rows in tables.items():
        with (directory / f"{name}.csv").open("w", encoding="utf-8", newline="") as file:
            csv.writer(file).writerows([COLUMNS[name].split(), *rows])


def write_burst(directory: Path, duration_ms: int, dealer_percent: int) -> None:
    """Write purchases that spend 90% of one deposit. Each dealer holds `dealer_percent` of their sum."""
    generator = random.Random(1)
    orders = [
        Order(
            time_ms=index * duration_ms // BURST_ORDER_COUNT,
            mode="proven" if index % 20 == 19 else "optimistic",
            lines=[("BOND", "buy", generator.randrange(2_000, 16_000, 1_000))],
        )
        for index in range(BURST_ORDER_COUNT)
    ]
    dealer_amount = sum(order.lines[0][2] for order in orders) * dealer_percent // 100
    holdings = [
        (CLIENT, "USD", DEPOSIT_AMOUNT),
        *((dealer_id, "BOND", dealer_amount) for dealer_id in DEALERS),
    ]
    write_workload(directory, orders, holdings)


def write_packages(directory: Path) -> None:
    """Write a package in each mode twice, one a second. Each buys half of its bonds and sells the others."""
    lines = [
        (f"BOND{index:03}", "sell" if index % 2 else "buy", 100_000 + 1_000 * index)
        for index in range(PACKAGE_LINE_COUNT)
    ]
    orders = [Order(1000 * index, mode, lines) for index, mode in enumerate(["optimistic", "proven"] * 2)]
    holdings = [(member_id, "USD", 50_000_000) for member_id in (CLIENT, *DEALERS)]
    for bond_id, side, quantity in lines:
        holdings += [
            (member_id, bond_id, 5 * quantity) for member_id in (DEALERS if side == "buy" else [CLIENT])
        ]
    write_workload(directory, orders, holdings)


def write_generated(directory: Path, options: str, settings: str = "") -> None:
    """Write the workload of `vireo workload generate` with `options`, and add `settings` to its scenario."""
    command = [
        VIREO,
        "workload",
        "generate",
        str(directory),
        "--clients",
        "300",
        "--instruments",
        "500",
        *options.split(),
    ]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    with (directory / "scenario.toml").open("a", encoding="utf-8") as file:
        file.write(settings)


WORKLOADS: dict[str, Callable[[Path], None]] = {
    "burst": functools.partial(write_burst, duration_ms=1, dealer_percent=2000),
    "burst-tight-dealers": functools.partial(write_burst, duration_ms=100, dealer_percent=105),
    "forty-dealers": functools.partial(
        write_generated, options="--rate 10 --seconds 10 --quotes-per-order 40 --proven-fraction 0.5"
    ),
    "package": write_packages,
    "out-of-bond": functools.partial(
        write_generated, options="--rate 200 --seconds 30", settings="venue_bond_claims = 500\n"
    ),
    "top-dealer": functools.partial(
        write_generated, options="--rate 400 --seconds 30 --top-dealer-share 0.65"
    ),
}


def run_workload(name: str, directory: Path) -> bool:
    """Replay the workload `name` in `directory`, print its figures, and return whether it passed."""
    workload_directory, output_directory = directory / "workload", directory / "output"
    WORKLOADS[name](workload_directory)
    profile = os.environ.get("PROFILE", "small")
    with (directory / "log.txt").open("w", encoding="utf-8") as log:
        for arguments in (
            ["replay", str(workload_directory), "--output", str(output_directory), "--profile", profile],
            ["check", str(output_directory)],
        ):
            if subprocess.run([VIREO, *arguments], check=False, stdout=log, stderr=log).returncode != 0:
                print(f"{name}: vireo {arguments[0]} failed")
                return False
    summary = json.loads((output_directory / "summary.json").read_text(encoding="utf-8"))
    overheads = [figures for key, figures in summary["latency_ms"].items() if key.endswith("_overhead")]
    order_count, mode_change_count = summary["order_count"], summary["mode_change_count"]
    print(
        f"{name}: of {order_count} orders, {summary['on_time_share'] * order_count:.0f} on time, "
        f"{summary['best_quote_share'] * order_count:.0f} at the best quote, "
        f"{mode_change_count} proven instead; "
        f"slowest {max((figures['max'] for figures in overheads), default=0):.0f} ms; "
        f"load average {os.getloadavg()[0]:.0f}"
    )
    is_on_time: bool = summary["on_time_best_quote_share"] == 1
    return is_on_time and (mode_change_count > 0) == (name == "out-of-bond")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    generate_parser, run_parser = commands.add_parser("generate"), commands.add_parser("run")
    generate_parser.add_argument("directory", type=Path)
    for command_parser in (generate_parser, run_parser):
        command_parser.add_argument(
            "names", nargs="*", metavar="NAME", help=f"default: all of {', '.join(WORKLOADS)}"
        )
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.names if name not in WORKLOADS]:
        parser.error(f"unknown workload {unknown_names[0]!r}, expected one of {', '.join(WORKLOADS)}")
    failure_count = 0
    for name in arguments.names or WORKLOADS:
        if arguments.command == "generate":
            WORKLOADS[name](arguments.directory / name)
        elif run_workload(name, directory := Path(tempfile.mkdtemp(prefix=f"vireo-{name}-"))):
            shutil.rmtree(directory)
        else:
            print(f"FAILED {name}, see {directory}")
            failure_count += 1
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
