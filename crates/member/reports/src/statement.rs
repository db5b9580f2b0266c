//! What an account held, traded and moved between two ledger heights. Amounts are in minor units.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, impl_redacted_debug};
use vireo_market::{Date, Market, compute_principal, convert_price_to_rate, find_pair_id, invert_side};
use vireo_protocol::{AssetId, Header, LineAssets, Mode, Nullifier, Party, Side, VenueId};
use vireo_prover::LineAmounts;

use crate::Obligation;

/// The block in which something happened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockTime {
    pub height: u64,
    /// The certified Unix time.
    pub wall_time_ms: u64,
}

impl From<&Header> for BlockTime {
    fn from(header: &Header) -> Self {
        Self { height: header.height, wall_time_ms: header.wall_time_ms }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pricing {
    pub price: u64,
    pub principal: u64,
    pub accrued: i64,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TradeLine {
    /// Its side is the client's.
    pub assets: LineAssets,
    pub quantity: u64,
    /// Principal plus accrued interest.
    pub cash: u64,
    pub settlement_date: Date,
    /// `None` unless the memo's price explains `cash` by the instrument's terms. Commitments on the ledger cover
    /// `quantity`, `cash` and `settlement_date`, but not that price.
    pub pricing: Option<Pricing>,
}

impl TradeLine {
    pub fn new(market: &Market, assets: LineAssets, amounts: &LineAmounts) -> Self {
        Self::from_amounts(market, assets, amounts, false)
    }

    /// Like [`Self::new`], also for a netted trade.
    pub fn from_amounts(market: &Market, assets: LineAssets, amounts: &LineAmounts, is_netted: bool) -> Self {
        let find_accrued = if is_netted { Market::find_booked_accrued } else { Market::find_traded_accrued };
        let LineAmounts { quantity, price, cash, settlement_date } = *amounts;
        let compute_pricing = || {
            let instrument = market.get_instrument_by_assets(&assets)?;
            let principal = compute_principal(quantity, price).ok()?;
            let accrued = find_accrued(market, instrument, quantity, settlement_date, principal, cash)?;
            Some(Pricing { price, principal, accrued })
        };
        Self { assets, quantity, cash, settlement_date, pricing: compute_pricing() }
    }

    /// Returns the line of a terms instrument as the same exchange in its pair, and any other line unchanged.
    pub fn convert_to_listed(&self, market: &Market) -> Self {
        let pair_id =
            market.get_instrument_by_assets(&self.assets).and_then(|instrument| find_pair_id(&instrument.id));
        let Some(assets) = pair_id.and_then(|id| market.get_line_assets(&id, invert_side(self.assets.side)))
        else {
            return *self;
        };
        let pricing = (self.pricing).map(|pricing| Pricing {
            price: convert_price_to_rate(pricing.price),
            principal: self.quantity,
            ..pricing
        });
        Self { assets, quantity: self.cash, cash: self.quantity, pricing, ..*self }
    }

    /// Returns whether `party` buys or sells the traded asset.
    pub fn get_side(&self, party: Party) -> Side {
        match (self.assets.side, party) {
            (Side::Buy, Party::Client) | (Side::Sell, Party::Dealer) => Side::Buy,
            (Side::Sell, Party::Client) | (Side::Buy, Party::Dealer) => Side::Sell,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TradeState {
    Pending,
    Challenged,
    Defended,
    Settled(BlockTime),
    Rejected(BlockTime),
    /// A netted trade whose obligation is open.
    Booked,
    Cancelled(BlockTime),
}

impl TradeState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Pending => "pending",
            Self::Challenged => "challenged",
            Self::Defended => "defended",
            Self::Settled(_) => "settled",
            Self::Rejected(_) => "rejected",
            Self::Booked => "booked",
            Self::Cancelled(_) => "cancelled",
        }
    }

    pub fn get_final_block(self) -> Option<BlockTime> {
        match self {
            Self::Settled(block) | Self::Rejected(block) | Self::Cancelled(block) => Some(block),
            Self::Pending | Self::Challenged | Self::Defended | Self::Booked => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trade {
    pub nullifier: Nullifier,
    /// The side of the statement's account.
    pub party: Party,
    pub counterparty: PublicKey,
    pub venue: VenueId,
    pub mode: Mode,
    /// A checkpoint holds only claims as trades, which are never netted.
    #[borsh(skip)]
    pub is_netted: bool,
    /// The block that accepted the claim, or settled or booked the proven trade.
    pub accepted: BlockTime,
    pub state: TradeState,
    /// Empty if the memo does not open the trade's commitments, which only a false claim causes.
    pub lines: Vec<TradeLine>,
}

pub(crate) fn list_line_assets(lines: &[TradeLine]) -> impl Iterator<Item = AssetId> {
    lines.iter().flat_map(|line| [line.assets.traded_asset, line.assets.cash_asset])
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MovementKind {
    /// A leg of a settled bond trade.
    BondTrade,
    /// A leg of a settled FX trade.
    FxTrade,
    Deposit,
    Transfer,
    Withdrawal,
    Coupon,
    /// The bonds that a redemption returns to their issuer.
    Redemption,
    /// The cash of a redemption.
    Principal,
    /// The funding of a false claim that settled with a memo that opens none of its notes.
    Unreadable,
}

impl MovementKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::BondTrade => "bond_trade",
            Self::FxTrade => "fx_trade",
            Self::Deposit => "deposit",
            Self::Transfer => "transfer",
            Self::Withdrawal => "withdrawal",
            Self::Coupon => "coupon",
            Self::Redemption => "redemption",
            Self::Principal => "principal",
            Self::Unreadable => "unreadable",
        }
    }
}

/// A final change of one holding.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Movement {
    pub kind: MovementKind,
    pub block: BlockTime,
    /// Of the order or the payment.
    pub nullifier: Nullifier,
    /// Counted from 1. `None` for a payment.
    pub line_number: Option<u16>,
    /// Counted from 1 among the cash movements without a line, if one payment or trade has several.
    pub entry_number: Option<u16>,
    /// Of a trade's line. A payment has value from its block on.
    pub settlement_date: Option<Date>,
    pub counterparty: PublicKey,
    pub asset: AssetId,
    /// Positive for a credit to the account, and never zero.
    pub amount: i128,
}

/// What the sender of a payment wrote for its payee.
#[derive(Clone, PartialEq, Eq)]
pub struct PaymentLabels {
    /// `None` for a payment that was signed under rules 1.
    pub payment_id: Option<String>,
    pub reference: String,
}

/// `opening + credits - debits` equals `closing`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Holding {
    pub opening: u128,
    pub credits: u128,
    pub debits: u128,
    /// Includes `outgoing`, since an escrowed leg belongs to its payer until the claim or the netting set settles.
    pub closing: u128,
    /// What pending claims and the account's tendered sets hold in escrow at the closing height.
    pub outgoing: u128,
    /// What those claims and sets deliver if they settle.
    pub incoming: u128,
}

impl Holding {
    /// Returns the total of the account's unspent notes.
    pub fn get_spendable(&self) -> u128 {
        self.closing - self.outgoing
    }
}

/// Covers the blocks after `opening`, up to and including `closing`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    pub account: PublicKey,
    /// Has height 0 if the statement starts at genesis.
    pub opening: BlockTime,
    pub closing: BlockTime,
    pub holdings: BTreeMap<AssetId, Holding>,
    /// The trades that became final or were booked in the period, or are pending claims at its end, in order of acceptance.
    pub trades: Vec<Trade>,
    /// The obligations that ended in the period or are open at its end, in order of booking.
    pub obligations: Vec<Obligation>,
    /// In ledger order. The movements of one trade or payment are adjacent.
    pub movements: Vec<Movement>,
    /// Of each cash movement of a payment, by its `nullifier` and `entry_number`.
    pub payment_labels: BTreeMap<(Nullifier, Option<u16>), PaymentLabels>,
    /// The number of notes that no holding includes, because their memos do not open them.
    pub unreadable_note_count: u64,
}

impl Statement {
    /// Returns the nullifiers of the account's own orders among `trades` and `obligations`.
    pub fn list_order_nullifiers(&self) -> Vec<Nullifier> {
        // Each netted trade also has an obligation.
        let trades =
            self.trades.iter().filter(|trade| !trade.is_netted).map(|trade| (trade.party, trade.nullifier));
        let obligations = self.obligations.iter().map(|obligation| (obligation.party, obligation.nullifier));
        trades
            .chain(obligations)
            .filter(|(party, _)| *party == Party::Client)
            .map(|(_, nullifier)| nullifier)
            .collect()
    }
}

impl_redacted_debug!(Pricing);
impl_redacted_debug!(TradeLine);
impl_redacted_debug!(Movement);
impl_redacted_debug!(Holding);
impl_redacted_debug!(PaymentLabels);
