"""Controls a sandbox, and builds the orders that most tests use."""

import json
import os
import re
import select
import signal
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

import httpx

from vireo import OrderLine

REPOSITORY = Path(__file__).resolve().parents[2]
EXECUTABLE = os.environ.get("VIREO_EXECUTABLE", REPOSITORY / "target/debug/vireo")
TIMEOUT_S = 120
BOND = "ZZ0000000016"
AUTOMATIC_DEALERS = ["auto-dealer-1", "auto-dealer-2"]
CLIENT_GATEWAY = "gateway-client-0"


class Process(NamedTuple):
    name: str
    state: str
    id: int


class Sandbox:
    def __init__(self, directory):
        self.directory = directory

    def run_vireo(self, *arguments):
        result = subprocess.run([EXECUTABLE, *arguments], capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def start_network(self):
        """Also restarts each node that is not running."""
        return self.run_vireo("network", "up", "--sandbox", "--directory", self.directory)

    def load_endpoints(self):
        return json.loads((self.directory / "endpoints.json").read_text())

    def get_gateway(self, member_id):
        return next(item for item in self.load_endpoints()["gateways"] if item["member_id"] == member_id)

    def get_gateway_name(self, member_id):
        return next(item["gateway"] for item in self.load_endpoints()["members"] if item["id"] == member_id)

    def list_processes(self, name: str) -> list[Process]:
        """Returns the process `name`, or else each replica of the gateway `name`."""
        command = [EXECUTABLE, "network", "status", "--directory", self.directory]
        rows = map(str.split, subprocess.run(command, capture_output=True, text=True).stdout.splitlines())
        processes = [
            Process(row[0], row[1], int(row[2]))
            for row in rows
            if re.fullmatch(rf"{name}(\.\d)?", row[0]) and row[2].isdigit()
        ]
        assert processes, f"{name} is not running"
        return processes

    def list_node_directories(self, name: str) -> list[Path]:
        """Returns one for each replica."""
        nodes = self.directory / "nodes"
        return [nodes / name, *nodes.glob(f"{name}.?")]

    def kill_node(self, name):
        descriptors = [os.pidfd_open(process.id) for process in self.list_processes(name)]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            assert select.select([descriptor], [], [], TIMEOUT_S)[0], f"{name} has not exited"
            os.close(descriptor)

    def restart_node(self, name):
        self.kill_node(name)
        self.start_network()

    def send_request(self, member_id, method, path, **options):
        """Returns the raw response, without any retry."""
        gateway = self.get_gateway(member_id)
        headers = {"Authorization": f"Bearer {gateway['token']}"}
        return httpx.request(
            method, gateway["rest_url"] + path, headers=headers, timeout=TIMEOUT_S, **options
        )


def create_line(**fields):
    return OrderLine(**{"instrument": BOND, "side": "buy", "quantity": 1_000_000, **fields})


def settle_order(client, order_id, lines=None, dealers=AUTOMATIC_DEALERS):
    client.submit_order(order_id, lines or [create_line()], dealers=dealers, mode="proven")
    order = client.wait_for_order(order_id)
    assert order.status == "settled"
    return order


def read_until(events, is_last):
    """Returns the events up to the first for which `is_last` is true, without heartbeats."""
    deadline, received = time.monotonic() + TIMEOUT_S, []
    for event in events:
        assert time.monotonic() < deadline, f"timed out after {received}"
        if event.type != "heartbeat":
            received.append(event)
            if is_last(event):
                return received
    raise AssertionError(f"the stream ended after {received}")


def wait_for_request(events, reference):
    return read_until(events, lambda event: event.type == "request" and event.reference == reference)[-1]


def get_error(response):
    return response.status_code, response.json()["error"]["code"]
