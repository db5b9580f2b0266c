//! Opens a member's past trade on a front end's thread.

use std::sync::Arc;

use vireo_market::Market;
use vireo_protocol::{Event, Receipt, TradeEffects};
use vireo_wallet::open_account_events;

use super::Identity;
use crate::{
    api::TradeStatus,
    trades::{create_trade_status, update_trade_status},
};

pub struct TradeReceipts {
    /// The position of `first` in the account's stream.
    pub sequence: u64,
    pub first: Arc<Receipt>,
    /// May be `first`.
    pub latest: Arc<Receipt>,
}

impl TradeReceipts {
    /// Returns `None` unless `receipt` starts a trade.
    pub fn new(sequence: u64, receipt: &Arc<Receipt>) -> Option<Self> {
        matches!(
            receipt.get_event(),
            Event::TradeSettled(_) | Event::TradeBooked(_) | Event::ClaimAccepted { .. }
        )
        .then(|| Self { sequence, first: receipt.clone(), latest: receipt.clone() })
    }

    pub fn get_effects(&self) -> &TradeEffects {
        let (Event::TradeSettled(effects)
        | Event::TradeBooked(effects)
        | Event::ClaimAccepted { effects, .. }) = self.first.get_event()
        else {
            unreachable!("the first receipt starts a trade")
        };
        effects
    }

    /// Returns the receipt that has settled or rejected a claim.
    pub fn get_claim_outcome(&self) -> Option<&Arc<Receipt>> {
        matches!(self.latest.get_event(), Event::ClaimSettled { .. } | Event::ClaimRejected { .. })
            .then_some(&self.latest)
    }

    /// Decrypts the memo, and verifies it against the commitments.
    pub fn open_status(&self, market: &Market, identity: &Identity) -> Option<TradeStatus> {
        let Identity { account, viewing_key, .. } = identity;
        let opened = open_account_events(*account, viewing_key, [self.first.get_event()], &mut rand::rng());
        let mut status = create_trade_status(market, *account, &self.first, &opened[0])?;
        if !Arc::ptr_eq(&self.first, &self.latest) {
            update_trade_status(&mut status, &self.latest);
        }
        Some(status)
    }
}
