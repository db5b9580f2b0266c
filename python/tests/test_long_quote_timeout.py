"""A price request lasts as long as the market's quote timeout, which needs a network of its own."""

import shutil
from pathlib import Path

from support import Sandbox

WORKLOAD_FILES = {
    "instruments.csv": "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,"
    "issue_date,maturity_date,reference_price\nBOND,bond,USD,,0,0,ACT/360,2024-01-15,2090-01-15,100\n",
    "members.csv": "member_id,role\ndealer-1,dealer\nclient-1,client\n",
    "holdings.csv": "member_id,asset,amount\nclient-1,USD,1\n",
    "orders.csv": "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count\n"
    "O1,1,0,client-1,BOND,buy,100,,proven,1\n",
    "quotes.csv": "order_id,line,dealer_id,price,delay_ms\nO1,1,dealer-1,100,0\n",
    "scenario.toml": "settlement_date = 2027-01-29\nchallenge_window_ms = 20000\n"
    "response_window_ms = 30000\nquote_timeout_ms = 17000\n",
}


def test_return_the_prices_at_a_quote_timeout_above_the_call_timeout(tmp_path: Path) -> None:
    for name, content in WORKLOAD_FILES.items():
        (tmp_path / name).write_text(content)
    sandbox = Sandbox(tmp_path / "network")
    body = {"order_id": "P1", "lines": [{"instrument": "BOND", "side": "buy", "quantity": "1000"}]}
    try:
        options = ["--directory", sandbox.directory, "--workload", tmp_path, "--profile", "1x1x1"]
        sandbox.run_vireo("network", "up", *options)
        # The dealer counts as connected for 30 s, and never answers.
        sandbox.send_request("dealer-1", "GET", "/v1/events").raise_for_status()
        response = sandbox.send_request("client-1", "POST", "/v1/price-requests", json=body)
    finally:
        sandbox.run_vireo("network", "down", "--directory", sandbox.directory)
        shutil.rmtree(sandbox.directory)

    assert [quote["status"] for quote in response.raise_for_status().json()["quotes"]] == ["unanswered"]
