"""A FIX member's messages reach the gateway's core in their order."""

import socket
import time
from collections.abc import Iterator

from support import TIMEOUT_S, Sandbox

from vireo import Client, OrderLine


def encode_message(sequence: int, message_type: str, fields: str) -> bytes:
    sending_time = time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())
    body = f"35={message_type}|49=dealer-1|56=VIREO|34={sequence}|52={sending_time}|{fields}|"
    frame = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
    return frame + f"10={sum(frame) % 256:03}\x01".encode()


def read_messages(connection: socket.socket) -> Iterator[dict[str, str]]:
    rest, message = "", {}
    while data := connection.recv(65536):
        *fields, rest = (rest + data.decode()).split("\x01")
        for tag, value in (field.split("=", 1) for field in fields):
            message[tag] = value
            if tag == "10":
                yield message
                message = {}


def test_accept_the_first_of_two_quotes_in_one_write(sandbox: Sandbox, client: Client, order_id: str) -> None:
    gateway, refused_ids = sandbox.get_gateway("dealer-1"), []
    host, port = gateway["fix_address"].rsplit(":", 1)
    with socket.create_connection((host, int(port)), TIMEOUT_S) as connection:
        messages = read_messages(connection)
        connection.sendall(encode_message(1, "A", f"98=0|108=3600|141=Y|554={gateway['token']}"))
        # The session gets requests once the core has answered its first calls.
        for sequence in (2, 3):
            connection.sendall(encode_message(sequence, "H", "11=unknown"))
            next(message for message in messages if message["35"] == "8")
        for index in range(10):
            line = OrderLine(instrument="EURUSD", side="buy", quantity=1000)
            client.submit_order(f"{order_id}-{index}", [line], dealers=["dealer-1"])
            request_id = next(message["131"] for message in messages if message["35"] == "R")
            terms = f"131={request_id}|55=EUR/USD"
            connection.sendall(
                encode_message(4 + 2 * index, "S", f"{terms}|117=first|133=1.1")
                + encode_message(5 + 2 * index, "S", f"{terms}|117=second|133=1.09")
            )
            refused_ids.append(next(message["117"] for message in messages if message["35"] == "AI"))
            client.wait_for_order(f"{order_id}-{index}")

    assert refused_ids == ["second"] * 10
