"""FX orders whose exact amount is in the terms currency."""

import csv
import json
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

import pytest
from support import AUTOMATIC_DEALERS, BOND, Sandbox, settle_order, wait_for_request

from vireo import ApiError, Client, InstrumentLimits, Limits, OrderLine


def create_terms_line(**fields: object) -> OrderLine:
    return OrderLine(**{"instrument": "EURUSD", "side": "buy", "terms_amount": 1_000_000, **fields})


@pytest.mark.parametrize(
    ("pair", "side", "mode", "rate", "base_amount"),
    [
        ("EURUSD", "buy", "proven", "1.10011", "909000.01"),
        ("EURUSD", "sell", "optimistic", "1.09989", "909181.83"),
        ("USDJPY", "buy", "proven", "150.015", "6666.00"),
    ],
)
def test_exchange_the_exact_terms_amount_at_the_best_rate(
    client: Client, order_id: str, pair: str, side: str, mode: str, rate: str, base_amount: str
) -> None:
    before, lines = client.get_balances(), [create_terms_line(instrument=pair, side=side)]

    client.submit_order(order_id, lines, dealers=AUTOMATIC_DEALERS, mode=mode)

    (line,), after = client.wait_for_order(order_id).trade.lines, client.get_balances()
    assert (line.instrument, line.side, line.currency, line.net) == (pair, side, pair[3:], 1_000_000)
    assert (line.price, line.quantity) == (Decimal(rate), Decimal(base_amount))
    sign = 1 if side == "buy" else -1
    for asset, expected in [(pair[:3], sign * line.quantity), (pair[3:], -sign * line.net)]:
        assert after.get_balance(asset).settled - before.get_balance(asset).settled == expected


@pytest.mark.parametrize(
    ("side", "limit", "rate", "status"),
    [
        ("buy", "1.0835", "1.0835", "settled"),
        ("buy", "1.0835", "1.083500001", "failed"),
        ("sell", "1.0835", "1.0835", "settled"),
        ("buy", None, "1.155", "settled"),
        ("sell", None, "1.045", "settled"),
        ("sell", None, "1.044999999", "failed"),
    ],
)
def test_quote_the_pairs_rate_within_the_limit_or_collar(
    client: Client, dealer: Client, order_id: str, side: str, limit: str | None, rate: str, status: str
) -> None:
    lines = [create_terms_line(side=side, limit_price=limit)]
    with dealer.stream_events() as events:
        client.submit_order(order_id, lines, dealers=["dealer-2"], reference=order_id)
        request = wait_for_request(events, order_id)
        with pytest.raises(ApiError, match="more than 9 decimals"):
            dealer.submit_quote(request.request_id, ["1.1000000001"])
        dealer.submit_quote(request.request_id, [rate])

    (line,) = request.lines
    assert (line.instrument, line.side, line.currency) == ("EURUSD", side, "USD")
    assert (line.terms_amount, line.quantity) == (1_000_000, Decimal("909090.91"))
    assert client.wait_for_order(order_id).status == status


def test_apply_the_pairs_controls_to_a_client(client: Client, order_id: str) -> None:
    bounds = InstrumentLimits(instrument="EURUSD", max_quantity=920_000, min_price="1.05", max_price="1.11")
    client.set_limits(Limits(instruments=[bounds], is_restricted_to_instruments=True))
    try:
        for fields, cause in [
            ({"terms_amount": 1_020_000}, "max_quantity"),
            ({"side": "sell", "limit_price": "1.06"}, "max_quantity"),
            ({"limit_price": "1.12"}, "max_price"),
            ({"side": "sell", "limit_price": "1.04"}, "min_price"),
            ({"instrument": "GBPUSD"}, "no entry"),
        ]:
            with pytest.raises(ApiError, match=cause):
                client.submit_order(order_id, [create_terms_line(**fields)])
        settle_order(client, order_id, [create_terms_line(limit_price="1.11")])
    finally:
        client.set_limits(Limits())


@pytest.mark.parametrize(("rate", "reason"), [("1.08", "size_limit"), ("1.12", "price_band"), ("1.11", None)])
def test_apply_the_pairs_controls_to_a_dealer(
    connect: Callable[[str], Client], dealer: Client, order_id: str, rate: str, reason: str | None
) -> None:
    bounds = InstrumentLimits(instrument="EURUSD", max_quantity=920_000, max_price="1.11")
    dealer.set_limits(Limits(instruments=[bounds], is_restricted_to_instruments=True))
    client, dealers = connect("client-2"), ["dealer-2", "auto-dealer-1"]
    with dealer.stream_events() as events:
        client.submit_order(order_id, [create_terms_line()], dealers=dealers, reference=order_id)
        assert dealer.submit_quote(wait_for_request(events, order_id).request_id, [rate]).reason == reason
    assert client.wait_for_order(order_id).trade.counterparty == "auto-dealer-1"


def test_refuse_a_terms_amount_that_cannot_be_honoured(client: Client, order_id: str) -> None:
    for lines, cause in [
        ([create_terms_line(instrument=BOND)], "not a currency pair"),
        ([create_terms_line(quantity=1)], "exactly one"),
        ([create_terms_line(terms_amount=None)], "exactly one"),
        ([create_terms_line(terms_amount="10000000000.01")], "at most"),
        ([create_terms_line(instrument="USDJPY", terms_amount="0.5")], "decimals"),
        ([create_terms_line(limit_price="1.1000000001")], "decimals"),
        ([create_terms_line(instrument="EURUSD:terms")], "not listed"),
        ([create_terms_line(), create_terms_line(instrument="GBPUSD")], "package"),
    ]:
        with pytest.raises(ApiError, match=f"^invalid_argument: .*{cause}"):
            client.submit_order(order_id, lines)


def test_show_the_same_terms_in_commands_statements_and_disclosures(
    sandbox: Sandbox, client: Client, order_id: str, tmp_path: Path
) -> None:
    terms = {"instrument": "EURUSD", "side": "buy", "quantity": "909000.01", "price": "1.10011"}
    terms |= {"net": "1000000.00", "currency": "USD"}
    caller = ["--network", sandbox.directory, "--member", "client-1", "--json"]
    order_file, disclosure_file = tmp_path / "orders.csv", tmp_path / "disclosure.json"
    order_file.write_text(
        "order_id,instrument_id,side,quantity,terms_amount,limit_price,dealers\n"
        f"{order_id},EUR/USD,buy,,1000000,1.2,{' '.join(AUTOMATIC_DEALERS)}\n"
    )
    options = f"--id {order_id} --instrument EURUSD --side buy --terms-amount 1000000 --limit 1.2".split()
    options += [f"--dealer={dealer}" for dealer in AUTOMATIC_DEALERS]
    (planned,) = json.loads(sandbox.run_vireo("order", "submit-file", order_file, "--dry-run", *caller))
    assert [planned[key] for key in ["side", "terms_amount", "limit_price"]] == ["buy", "1000000.00", "1.2"]

    order = settle_order(client, order_id, [create_terms_line(limit_price="1.2")])

    for fields in [{"side": "sell"}, {"terms_amount": None, "quantity": 1_000_000}]:
        with pytest.raises(ApiError, match=r"^conflict"):
            settle_order(client, order_id, [create_terms_line(limit_price="1.2", **fields)])
    (report,) = (item for item in client.iterate_trades(with_quotes=True) if item.order_id == order_id)
    disclosure_file.write_text(client.get_disclosure(report.sequence).model_dump_json())
    files = ["--genesis", sandbox.directory / "genesis.json", "--market", sandbox.directory / "market.json"]
    verified = json.loads(sandbox.run_vireo("trade", "verify", disclosure_file, "--json", *files))
    blotter = csv.DictReader(client.get_statement().files["blotter.csv"].splitlines())
    for (row,) in [
        json.loads(sandbox.run_vireo("order", "submit", *options, *caller)),
        json.loads(sandbox.run_vireo("order", "submit-file", order_file, *caller)),
        [row for row in blotter if row["nullifier"] == order.nullifier],
        verified["lines"],
    ]:
        assert ({key: row[key] for key in terms}, row["nullifier"]) == (terms, order.nullifier)
    rates = ["1.10011", "1.10022"]
    assert [str(quote.prices[0].price) for quote in report.quotes] == rates
    assert [(row["price"], row["currency"]) for row in verified["quotes"]] == [
        (rate, "USD") for rate in rates
    ]
