"""A forked child shares no connection with its parent."""

import multiprocessing
from collections.abc import Callable

import pytest
from support import TIMEOUT_S, read_until, settle_order

from vireo import Client
from vireo.stream import EventStream

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def run_in_children(functions: list[Callable[[], None]]) -> list[int | None]:
    """Returns the exit status of each, or None if it has not ended."""
    children = [multiprocessing.get_context("fork").Process(target=function) for function in functions]
    for child in children:
        child.start()
    for child in children:
        child.join(TIMEOUT_S / len(children))
    statuses = [child.exitcode for child in children]
    for child in children:
        child.kill()
    return statuses


def test_return_each_child_its_own_order(client: Client, order_id: str) -> None:
    def create_reader(expected_id: str) -> Callable[[], None]:
        def read_order() -> None:
            assert {client.get_order(expected_id).order_id for _ in range(50)} == {expected_id}

        settle_order(client, expected_id)
        return read_order

    assert run_in_children([create_reader(f"{order_id}-{index}") for index in range(4)]) == [0] * 4


def test_continue_a_stream_in_a_child_without_ending_that_of_the_parent(
    client: Client, order_id: str
) -> None:
    def trade_and_read_event(stream: EventStream) -> None:
        nullifier = settle_order(client, order_id).nullifier
        read_until(stream, lambda event: getattr(event, "nullifier", None) == nullifier)

    def run_child() -> None:
        with stream:
            trade_and_read_event(stream)

    with client.stream_events() as stream:
        connection = stream._subscription.connection

        assert run_in_children([stream.close, run_child]) == [0, 0]

        trade_and_read_event(stream)
        assert stream._subscription.connection is connection
