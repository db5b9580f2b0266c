"""The two examples trade with each other."""

import subprocess
import sys
import threading

from support import BOND, REPOSITORY, TIMEOUT_S

from vireo import Receipt

EXAMPLES = REPOSITORY / "python/examples"


def test_buy_from_the_example_dealer(sandbox, tmp_path):
    dealer_command = [sys.executable, EXAMPLES / "dealer.py", sandbox.directory]
    client_command = [sys.executable, EXAMPLES / "buy_side.py", sandbox.directory, "example"]
    with subprocess.Popen(dealer_command, stdout=subprocess.PIPE, text=True) as dealer:
        try:
            assert dealer.stdout.readline().startswith("quoting")

            output = subprocess.check_output(client_command, cwd=tmp_path, text=True, timeout=TIMEOUT_S)

            assert "bought 1000000.00 from dealer-1 at 99-162 (99.5078125)" in output
            receipt = Receipt.model_validate_json((tmp_path / "receipt.json").read_text())
            assert f"trade {receipt.nullifier[:8]}: settled\n" in dealer.stdout
        finally:
            dealer.kill()


def test_fill_every_line_of_a_long_order_file(sandbox, connect, tmp_path):
    order_ids, path = [f"list-{index}" for index in range(500)], tmp_path / "orders.csv"
    rows = [f"{order_id},{BOND},buy,100000,99-24,dealer-1,proven\n" for order_id in order_ids]
    path.write_text("order_id,instrument_id,side,quantity,limit_price,dealers,mode\n" + "".join(rows))
    dealer_command = [sys.executable, EXAMPLES / "dealer.py", sandbox.directory]
    with subprocess.Popen(dealer_command, stdout=subprocess.PIPE, text=True) as dealer:
        try:
            assert dealer.stdout.readline().startswith("quoting")
            threading.Thread(target=dealer.stdout.read).start()

            sandbox.run_vireo(
                "order", "submit-file", path, "--network", sandbox.directory, "--member", "client-3"
            )
        finally:
            dealer.kill()

    client = connect("client-3")
    assert [client.get_order(order_id).status for order_id in order_ids] == ["settled"] * 500
