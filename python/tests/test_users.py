"""Users with scopes, and the audit log."""

import pytest

from vireo import ApiError, Client, OrderLine


@pytest.fixture
def connect_user(sandbox, client):
    """Returns a function that creates a user of client-1, and returns its client."""
    user_ids = []

    def create_client(user_id, scopes):
        user_ids.append(user_id)
        return Client(sandbox.get_gateway("client-1")["rest_urls"], client.create_user(user_id, scopes).token)

    yield create_client
    for user in client.list_users():
        if user.user_id in user_ids:
            client.delete_user(user.user_id)


def test_pay_only_with_the_scope_and_under_the_users_id(client, connect_user, order_id):
    with connect_user("treasury", ["read"]) as user:
        with pytest.raises(ApiError) as refusal:
            user.submit_transfer(order_id, "client-2", "USD", "1")
        client.set_scopes("treasury", ["read", "pay"])
        receipt = user.submit_transfer(order_id, "client-2", "USD", "1")

    assert refusal.value.code == "forbidden"
    *_, change, payment = client.iterate_audit_log()
    assert (change.user_id, change.action, change.target.scopes) == ("owner", "set_scopes", ["read", "pay"])
    assert (payment.user_id, payment.payment.receipt_sequence) == ("treasury", receipt.sequence)


def test_end_the_stream_of_a_deleted_user(client, connect_user):
    with connect_user("viewer", ["read"]) as user, user.stream_events() as events:
        client.delete_user("viewer")

        with pytest.raises(ApiError) as refusal:
            list(events)

    assert refusal.value.code == "unauthenticated"


def test_show_a_token_in_no_representation(client):
    user = client.create_user("logged", ["read"])
    client.delete_user("logged")

    assert user.token not in f"{user} {user!r}"


def test_decline_at_once_for_a_dealer_whose_only_reader_cannot_quote(sandbox, client, connect, order_id):
    dealer = connect("dealer-1")
    token = dealer.create_user("monitor", ["read"]).token
    line = OrderLine(instrument="EURUSD", side="buy", quantity="1000")

    def is_declined(attempt):
        client.submit_order(f"{order_id}-{attempt}", [line], dealers=["dealer-1"])
        return client.wait_for_order(f"{order_id}-{attempt}").reason == "no_trade"

    with Client(sandbox.get_gateway("dealer-1")["rest_urls"], token) as monitor, monitor.stream_events():
        # An earlier reader counts as connected for up to 30 s, which these orders outlast.
        assert any(map(is_declined, range(5)))
    dealer.delete_user("monitor")
