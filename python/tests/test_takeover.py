"""Requests, streams and commands continue when a gateway's active replica is killed or paused."""

import os
import signal
from contextlib import ExitStack

import pytest
from support import AUTOMATIC_DEALERS, CLIENT_GATEWAY, Sandbox, create_line, read_until

from vireo import Client

ORDER_COUNT = 20


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
def test_deliver_each_event_once_across_a_takeover(
    sandbox: Sandbox, client: Client, order_id: str, fault: signal.Signals
) -> None:
    (replica,) = (process for process in sandbox.list_processes(CLIENT_GATEWAY) if process.state == "active")
    order_ids = [f"{order_id}-{index}" for index in range(ORDER_COUNT)]
    with ExitStack() as stack:
        stack.callback(sandbox.start_network)
        events, first_url = stack.enter_context(client.stream_events()), client.url
        first_cursor = events.cursor
        for index, name in enumerate(order_ids):
            # Every other order fails, which no receipt records.
            line = create_line(quantity=10_000, limit_price=1 if index % 2 else None)
            client.submit_order(name, [line], dealers=AUTOMATIC_DEALERS)
            if index == ORDER_COUNT // 2:
                received = read_until(events, lambda event: event.type == "trade")
                os.kill(replica.id, fault)
                if fault == signal.SIGSTOP:
                    stack.callback(os.kill, replica.id, signal.SIGCONT)

        def list_outcomes(events):
            return [event for event in events if event.type == "trade" or getattr(event, "is_final", False)]

        while len(list_outcomes(received)) < ORDER_COUNT:
            received += read_until(events, lambda _: True)
        client.submit_transfer(order_id, "client-2", "USD", 1)
        received += read_until(events, lambda event: event.type == "payment")

        for outcomes in (list_outcomes(received), list_outcomes(client.iterate_events(first_cursor))):
            assert sorted(event.order_id for event in outcomes) == sorted(order_ids)
        assert client.url != first_url
        sandbox.run_vireo("wallet", "balances", "--network", sandbox.directory, "--member", "client-1")
        for _ in range(10):
            assert sandbox.send_request("client-1", "GET", "/v1/status").status_code == 200
