//! The ledger events of a member's account, which can be listed again after any restart.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, impl_redacted_debug};
use vireo_protocol::{AssetId, Event, Nullifier, PaymentKind, Receipt, Stream};

use super::{OrderAlias, TradeStage, TradeStatus};

/// Returns the position of the event of `receipt` in the stream of `account`, if it concerns that account.
pub fn find_sequence(account: PublicKey, receipt: &Receipt) -> Option<u64> {
    let mut positions = receipt.proved.record.list_positions();
    positions.find(|(stream, _)| *stream == Stream::Account(account)).map(|(_, sequence)| sequence)
}

/// Returns the `order_alias` of the request, if `receipt` starts a trade whose dealer is `account`.
pub fn find_order_alias(account: PublicKey, receipt: &Receipt) -> Option<OrderAlias> {
    let (Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. }) =
        receipt.get_event()
    else {
        return None;
    };
    OrderAlias::from_trade(effects).filter(|_| effects.reference.dealer == account)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TradeChange {
    /// The ledger accepted the claim, settled the proven trade, or booked the netted one.
    Started(TradeStatus),
    /// The claim of an earlier [`TradeChange::Started`] moved to `stage`.
    Advanced { nullifier: Nullifier, stage: TradeStage },
}

/// One ledger event of one of a member's trades.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TradeUpdate {
    /// The event's position in the account's stream, which also holds other events.
    pub sequence: u64,
    pub height: u64,
    /// The Unix time of the event's block.
    pub wall_time_ms: u64,
    /// `None` for a dealer, and for an order that the gateway no longer has.
    pub order_id: Option<String>,
    /// See [`find_order_alias`].
    pub order_alias: Option<OrderAlias>,
    pub change: TradeChange,
}

/// Every trade event of an account from the call's `first_sequence` up to `next_sequence`, in order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TradeUpdates {
    pub updates: Vec<TradeUpdate>,
    /// The payments among the same events.
    pub payments: Vec<PaymentUpdate>,
    /// The steps of netted trades after their booking, among the same events.
    pub obligations: Vec<super::ObligationUpdate>,
    pub next_sequence: u64,
    /// The number of the account's events that the gateway has applied. Later ones arrive in its event stream.
    pub event_count: u64,
}

impl TradeUpdate {
    /// Returns the update that a polled event reports with `receipt` and `status`.
    pub fn from_status(
        account: PublicKey,
        receipt: &Receipt,
        order_id: Option<String>,
        status: TradeStatus,
    ) -> Option<Self> {
        let change = match receipt.get_event() {
            Event::TradeSettled(_) | Event::TradeBooked(_) | Event::ClaimAccepted { .. } => {
                TradeChange::Started(status)
            }
            _ => TradeChange::Advanced { nullifier: status.nullifier, stage: status.stage },
        };
        let (sequence, header) = (find_sequence(account, receipt)?, receipt.get_header());
        Some(Self {
            sequence,
            height: header.height,
            wall_time_ms: header.wall_time_ms,
            order_id,
            order_alias: find_order_alias(account, receipt),
            change,
        })
    }
}

/// A deposit, transfer or withdrawal that a member sent or received.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentUpdate {
    pub sequence: u64,
    pub height: u64,
    pub wall_time_ms: u64,
    pub nullifier: Nullifier,
    pub kind: PaymentKind,
    pub sender: PublicKey,
    pub payee: PublicKey,
    /// What the member paid or received. Only a deposit has more than one, unless other software signed the payment.
    pub items: Vec<PaymentItem>,
    pub reference: String,
    pub purpose: Option<PaymentPurpose>,
    /// The coupon that a deposit pays.
    pub coupon: Option<vireo_market::Distribution>,
    /// The nullifier of the withdrawal that a deposit approves or rejects.
    pub withdrawal: Option<Nullifier>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PaymentPurpose {
    /// A deposit of zero.
    WithdrawalApproved,
    /// The deposit that refunds the withdrawal.
    WithdrawalRejected,
    Coupon,
    /// The item is the bond, and the member has received the same amount of its currency.
    Redemption,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentItem {
    /// The sender's id. `None` if the payment was signed under rules 1.
    pub payment_id: Option<String>,
    pub asset: AssetId,
    /// `None` if the member's keys do not open the payment.
    pub amount: Option<u64>,
}

impl_redacted_debug!(PaymentItem);
