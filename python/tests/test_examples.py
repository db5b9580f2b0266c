"""The two examples trade with each other."""

import subprocess
import sys

from support import REPOSITORY, TIMEOUT_S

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
