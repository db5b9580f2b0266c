//! Balances, payments, receipts and challenges.

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Serialize};
use strum::VariantNames;
use utoipa::{
    PartialSchema, ToSchema,
    openapi::{Object, RefOr, Schema, Type},
};
use vireo_crypto::PublicKey;
use vireo_gateway::api::{self, NewPayment, PaymentAction};
use vireo_market::{Asset, Market, MemberId, parse_amount};
use vireo_protocol::{
    Nullifier,
    rpc::{EventKind, PublicRecord},
    wire::encode,
};
use vireo_reports::{AssetFormat, format_time};

use super::Block;
use crate::error::{Error, Result};

#[derive(Serialize, ToSchema)]
pub(crate) struct Balance {
    /// A currency code, or a bond's instrument id.
    asset: String,
    /// Settled, and free to use.
    available: String,
    /// Settled, and held for an order, a quote or a payment.
    reserved: String,
    /// What pending claims deliver if they settle.
    incoming: String,
    /// What pending claims and tendered sets of obligations hold in escrow. It returns unless they settle.
    outgoing: String,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Balances {
    /// The balances omit no event up to this block.
    complete: Block,
    balances: Vec<Balance>,
    /// The number of notes that no balance includes, because their sender encrypted wrong amounts.
    unreadable_note_count: u32,
}

impl Balances {
    pub fn new(market: &Market, balances: api::Balances) -> Result<Self> {
        let create_balance = |balance: &api::AssetBalance| {
            let format = AssetFormat::from_asset(market, &balance.asset)?;
            let [available, reserved, incoming, outgoing] =
                [balance.available, balance.reserved, balance.incoming, balance.outgoing]
                    .map(|amount| format.format_amount(amount));
            Ok(Balance { asset: balance.asset.to_string(), available, reserved, incoming, outgoing })
        };
        Ok(Self {
            complete: balances.complete.into(),
            balances: balances.assets.iter().map(create_balance).collect::<Result<_>>()?,
            unreadable_note_count: balances.unreadable_note_count,
        })
    }
}

/// Returns the listed asset that `name` names, and `text` in its minor units.
pub(crate) fn parse_asset_amount(market: &Market, name: &Asset, text: &str) -> Result<(Asset, u64)> {
    let asset =
        market.resolve_asset(name).map_err(|error| Error::for_field("asset", format!("{name} {error}")))?;
    let minor_digits = market
        .get_minor_digits(&asset)
        .ok_or_else(|| Error::for_field("asset", format!("{asset} is not listed")))?;
    Ok((asset, parse_amount(text, minor_digits).map_err(|error| Error::for_field("amount", error))?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewTransfer {
    /// Unique among the member's transfers and withdrawals. One id gives at most one payment.
    #[schema(min_length = 1, max_length = 128, example = "transfer-1")]
    payment_id: String,
    #[schema(value_type = String, example = "client-2")]
    payee: MemberId,
    #[schema(value_type = String, example = "USD")]
    asset: Asset,
    #[schema(example = "250.00")]
    amount: String,
    /// Text for the payee.
    #[serde(default)]
    #[schema(max_length = 140)]
    reference: String,
}

impl NewTransfer {
    pub fn parse(self, market: &Market) -> Result<NewPayment> {
        let (asset, amount) = parse_asset_amount(market, &self.asset, &self.amount)?;
        let action = PaymentAction::Transfer { payee: self.payee, amount };
        Ok(NewPayment { payment_id: self.payment_id, asset, action, reference: self.reference })
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewWithdrawal {
    /// Unique among the member's transfers and withdrawals. One id gives at most one payment.
    #[schema(min_length = 1, max_length = 128, example = "withdrawal-1")]
    payment_id: String,
    #[schema(value_type = String, example = "USD")]
    asset: Asset,
    #[schema(example = "250.00")]
    amount: String,
    /// Tells the issuer the beneficiary, such as an account number.
    #[serde(default)]
    #[schema(max_length = 140)]
    reference: String,
}

impl NewWithdrawal {
    pub fn parse(self, market: &Market) -> Result<NewPayment> {
        let (asset, amount) = parse_asset_amount(market, &self.asset, &self.amount)?;
        let action = PaymentAction::Withdraw { amount };
        Ok(NewPayment { payment_id: self.payment_id, asset, action, reference: self.reference })
    }
}

#[derive(Serialize)]
pub(crate) struct ReceiptKind(EventKind);

impl PartialSchema for ReceiptKind {
    fn schema() -> RefOr<Schema> {
        Object::builder()
            .schema_type(Type::String)
            .enum_values(Some(EventKind::VARIANTS.iter().copied()))
            .into()
    }
}

impl ToSchema for ReceiptKind {}

/// Proof of one ledger event, signed by 11 of the 16 settlement nodes.
#[derive(Serialize, ToSchema)]
pub(crate) struct Receipt {
    /// The event's zero-based position among those of the member's account.
    #[schema(required)]
    sequence: Option<u64>,
    /// Pass it as `min_height` to read state that includes this event.
    height: u64,
    #[schema(format = DateTime)]
    time: String,
    kind: ReceiptKind,
    #[schema(value_type = Option<String>, required)]
    nullifier: Option<Nullifier>,
    /// The proof itself, in base64. `vireo receipt verify` checks a file that holds this whole object.
    receipt: String,
}

impl Receipt {
    pub fn new(account: PublicKey, receipt: &vireo_protocol::Receipt) -> Self {
        let PublicRecord { kind, nullifier, .. } = PublicRecord::new(0, receipt.get_event());
        let header = receipt.get_header();
        Self {
            sequence: api::find_sequence(account, receipt),
            height: header.height,
            time: format_time(header.wall_time_ms),
            kind: ReceiptKind(kind),
            nullifier,
            receipt: BASE64_STANDARD.encode(encode(receipt)),
        }
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Challenges {
    /// The nullifier of each claim, as 64 hexadecimal digits. The claims may be anyone's.
    #[schema(value_type = Vec<String>, min_items = 1, max_items = 4096)]
    pub claims: Vec<Nullifier>,
}
