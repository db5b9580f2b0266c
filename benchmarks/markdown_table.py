"""Prints the tables of report_orders.py and report_hosts.py."""

from collections.abc import Iterable, Sequence


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in header, ["---"] * len(header), *rows:
        print("|", " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def format_share(part: float, whole: float, digit_count: int = 0) -> str:
    return f"{part / whole:.{digit_count}%}" if whole else "n/a"
