"""Other people's tools read the OpenAPI document and the ISO 20022 files."""

import importlib
import subprocess
import sys
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path
from uuid import UUID
from xml.etree import ElementTree

import pytest
from pycamt.parser import Camt053Parser
from support import Sandbox, create_line, settle_order, wait_for_request

from vireo import Client


def test_read_each_type_of_event_with_a_generated_client(
    sandbox: Sandbox,
    client: Client,
    dealer: Client,
    order_id: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    (tmp_path / "config.yml").write_text("post_hooks: []")
    url = f"{client.url}/openapi.json"
    options = (
        f"generate --url {url} --meta none --output-path generated --config config.yml --fail-on-warning"
    )
    subprocess.run(
        [sys.executable, "-m", "openapi_python_client", *options.split()], cwd=tmp_path, check=True
    )
    monkeypatch.syspath_prepend(tmp_path)
    generated, models, list_events = (
        importlib.import_module(f"generated{name}") for name in ["", ".models", ".api.events.list_events"]
    )
    cursors = {
        member: sandbox.send_request(member, "GET", "/v1/events").json()["next_cursor"]
        for member in ["client-1", "dealer-2"]
    }

    with dealer.stream_events() as events:
        client.submit_order(order_id, [create_line()], dealers=["dealer-2"], reference=order_id)
        dealer.submit_quote(wait_for_request(events, order_id).request_id, ["99-16"])
    assert client.wait_for_order(order_id).status == "settled"
    height = client.submit_transfer(order_id, "client-2", "USD", 1).height

    events_by_model = {}
    for member, cursor in cursors.items():
        gateway = sandbox.get_gateway(member)
        with generated.AuthenticatedClient(gateway["rest_url"], token=gateway["token"]) as session:
            page = list_events.sync(client=session, cursor=cursor, min_height=height)
        events_by_model |= {type(event).__name__: event for event in page.items}
    assert set(events_by_model) == {"OrderEvent", "PaymentEvent", "QuoteEvent", "RequestEvent", "TradeEvent"}
    assert all(event.cursor and not event.additional_properties for event in events_by_model.values())
    assert events_by_model["TradeEvent"].trade.lines[0].price == "99.5"
    assert models.HeartbeatEvent.from_dict({"type": "heartbeat", "cursor": "start"}).cursor == "start"


def test_book_a_statement_with_a_public_importer(
    sandbox: Sandbox, connect: Callable[[str], Client], tmp_path: Path
) -> None:
    member, order_id = connect("client-3"), UUID("0b9f5c1e-7a34-4d2b-9c6e-5f8a1d3e7b20")
    trade = settle_order(member, str(order_id)).trade
    connect("client-2").submit_transfer(
        "invoice-7", "client-3", "USD", "12.34", reference="Fees <March> & tax"
    )
    options = ["--member", "client-3", "--gateway-orders", "--confirmations", "--output", tmp_path]
    sandbox.run_vireo("statement", "--network", sandbox.directory, *options)

    importer = Camt053Parser.from_file(tmp_path / "camt.053.xml")
    entries = [entry for entry in importer.get_transactions() if entry["Currency"] == "USD"]
    fields = [
        "EndToEndId",
        "CreditDebitIndicator",
        "Amount",
        "DebtorName",
        "CreditorName",
        "RemittanceInformation",
    ]
    assert [[entry[field] for field in fields] for entry in entries[-2:]] == [
        [order_id.hex, "DBIT", str(trade.lines[0].net), "client-3", trade.counterparty, str(order_id)],
        ["invoice-7", "CRDT", "12.34", "client-2", "client-3", "Fees <March> & tax"],
    ]
    for field in ["BookingDate", "ValueDate", "BankTransactionCode", "Status", "DebtorName", "CreditorName"]:
        assert all(entry[field] for entry in entries), field
    assert len({entry["TransactionID"] for entry in entries}) == len(entries)
    (account,) = (account for account in importer.get_statement_info() if account["Currency"] == "USD")
    signs = {"CRDT": 1, "DBIT": -1}
    change = sum(signs[entry["CreditDebitIndicator"]] * Decimal(entry["Amount"]) for entry in entries)
    assert Decimal(account["OpeningBalance"]) + change == Decimal(account["ClosingBalance"])

    confirmation = ElementTree.parse(tmp_path / f"sese.025-{entries[-2]['TransactionID']}.xml")
    assert confirmation.findtext(".//{*}AcctOwnrTxId") == order_id.hex
    assert confirmation.findtext(".//{*}SttlmInstrPrcgAddtlDtls") == str(order_id)
