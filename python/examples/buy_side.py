"""Buys a bond on a sandbox and saves the receipt: python buy_side.py NETWORK_DIRECTORY ORDER_ID"""

import sys
from pathlib import Path

from vireo import Client, OrderLine

BOND = "ZZ0000000016"


def main() -> None:
    directory, order_id = sys.argv[1:]
    with Client.from_network(directory, "client-1") as client:
        # Running this again with the same order_id reports the same trade, and never makes a second.
        line = OrderLine(instrument=BOND, side="buy", quantity=1_000_000, limit_price="99-24")
        client.submit_order(order_id, [line], dealers=["auto-dealer-1", "auto-dealer-2", "dealer-1"])
        order = client.wait_for_order(order_id)
        if order.status != "settled" or order.trade is None or order.receipt is None:
            sys.exit(f"{order.status}: {order.reason}")

        fill = order.trade.lines[0]
        print(f"bought {fill.quantity} from {order.trade.counterparty} at {fill.price_32nds} ({fill.price})")
        print(f"principal {fill.principal} + accrued {fill.accrued} = {fill.net} {fill.currency}")
        print(f"holding {client.get_balances().get_balance(BOND).settled}")
        Path("receipt.json").write_text(order.receipt.model_dump_json())


if __name__ == "__main__":
    main()
