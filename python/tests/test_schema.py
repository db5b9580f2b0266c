"""Requests that are generated from the OpenAPI document, valid and invalid."""

import subprocess
import sys
from pathlib import Path
from typing import get_args

import httpx
import pytest
from support import settle_order

from vireo import models

CHECKS = "not_a_server_error,status_code_conformance,content_type_conformance,response_schema_conformance"
MODELS = [
    *(models.Balance, models.Balances, models.Block, models.BondTerms, models.Controls, models.DealerQuote),
    *(models.Instrument, models.InstrumentLimits, models.Limits, models.Member, models.Order, models.Price),
    *(
        models.CurrencyValue,
        models.DealerPrice,
        models.PriceRequest,
        models.Quote,
        models.Receipt,
        models.RequestLine,
        models.Status,
        models.PaymentItem,
        models.Trade,
        models.TradeLine,
        models.TradeReport,
        models.Disclosure,
        models.Statement,
        models.AssetFunding,
        models.CancellationProposal,
        models.CreditLimit,
        models.Exposure,
        models.Funding,
        models.Holds,
        models.Obligation,
        models.ObligationLine,
        models.ObligationReceipt,
        models.AuditedPayment,
        models.AuditEntry,
        models.CreatedUser,
        models.User,
    ),
]


@pytest.fixture(scope="module")
def schemas(sandbox):
    return httpx.get(f"{sandbox.get_gateway('client-1')['rest_url']}/openapi.json").json()["components"][
        "schemas"
    ]


def list_fields(schemas, schema):
    if "$ref" in schema:
        return list_fields(schemas, schemas[schema["$ref"].rpartition("/")[2]])
    return set(schema.get("properties", {})).union(
        *(list_fields(schemas, part) for part in schema.get("allOf", []))
    )


@pytest.mark.parametrize("model", MODELS)
def test_give_each_python_model_the_fields_of_its_schema(schemas, model):
    assert set(model.model_fields) == list_fields(schemas, schemas[model.__name__])


def test_find_no_server_error(sandbox, connect, tmp_path):
    member, gateway = connect("client-4"), sandbox.get_gateway("client-4")
    settle_order(member, "schema")
    command = [
        *(
            Path(sys.executable).with_name("schemathesis"),
            "--config-file",
            Path(__file__).with_name("schemathesis.toml"),
        ),
        *("run", f"{gateway['rest_url']}/openapi.json", "--checks", CHECKS),
        *("--header", f"Authorization: Bearer {gateway['token']}"),
    ]

    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

    assert result.returncode == 0, result.stdout + result.stderr
    assert "Tested: 46" in result.stdout
    # A request that had restricted the run's own token would have left the later ones untested.
    (owner,) = (user for user in member.list_users() if user.user_id == "owner")
    assert set(owner.scopes) == set(get_args(models.Scope))


@pytest.mark.parametrize(
    "name",
    [
        *("DeclineReason", "Mode", "ObligationStatus", "ObligationStep", "OrderStatus", "PaymentPurpose"),
        *("PendingReason", "QuoteStatus", "Reason", "Scope", "AuditAction"),
    ],
)
def test_give_each_python_literal_the_values_of_its_schema(schemas, name):
    assert set(get_args(getattr(models, name))) == set(schemas[name]["enum"])
