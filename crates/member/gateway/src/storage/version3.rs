//! Reads the entries of log version 3. The types here are frozen copies of those that have changed since.
//!
//! A log may hold entries of both versions, until the first checkpoint of the current one replaces them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::BorshDeserialize;
use vireo_crypto::PublicKey;
use vireo_market::InstrumentId;
use vireo_protocol::Nullifier;
use vireo_wallet::Wallet;

use super::version6::StoredHistory;
use crate::{
    api::{self, Failure, NewOrderV1},
    finished::{Finished, FinishedRow, Key},
    log::{self, Lifetime},
    trades::PendingTrades,
    watcher::Claim,
};

pub(super) const VERSION: u32 = 3;

#[derive(BorshDeserialize)]
pub(super) struct StoredOrder {
    client: PublicKey,
    order: NewOrderV1,
    attempt_count: u16,
    max_expiry_ms: u64,
}

/// Such an order has no deadline, and a later copy of its disk may have reported its failure as final. So it ends
/// with the attempts that it has already signed.
impl From<StoredOrder> for log::StoredOrder {
    fn from(StoredOrder { client, order, attempt_count, max_expiry_ms }: StoredOrder) -> Self {
        let lifetime =
            Lifetime { deadline_ms: max_expiry_ms, lease_end_ms: max_expiry_ms, wall_deadline_ms: 0 };
        Self { client, order: order.into(), attempt_count, lifetime, failure: None }
    }
}

#[derive(BorshDeserialize)]
pub(super) enum LogRecord {
    OrderAccepted(StoredOrder),
    AttemptSigned { nullifier: Nullifier, expiry_ms: u64 },
    Finished(Nullifier, Finished),
    ClaimsBacked(Vec<Nullifier>),
    ControlsSet(PublicKey, Controls),
    Restored,
}

impl From<LogRecord> for log::LogRecord {
    fn from(change: LogRecord) -> Self {
        match change {
            LogRecord::OrderAccepted(order) => Self::OrderAccepted(order.into()),
            LogRecord::AttemptSigned { nullifier, expiry_ms } => {
                Self::AttemptSigned { nullifier, lease_end_ms: expiry_ms }
            }
            LogRecord::Finished(nullifier, finished) => Self::Finished(nullifier, finished),
            LogRecord::ClaimsBacked(claims) => Self::ClaimsBacked(claims),
            LogRecord::ControlsSet(key, controls) => Self::ControlsSet(key, controls.into()),
            LogRecord::Restored => Self::Restored,
        }
    }
}

#[derive(BorshDeserialize)]
struct StoredAccount {
    key: PublicKey,
    _wallet: Wallet,
    pending_trades: Arc<PendingTrades>,
    controls: Controls,
}

/// The checkpoint lacks state that follows from the account's events, such as the amounts of its payments. So the wallet
/// starts empty, and the gateway applies every event again.
impl From<StoredAccount> for log::StoredAccount {
    fn from(StoredAccount { key, pending_trades, controls, .. }: StoredAccount) -> Self {
        let wallet = Wallet::new(key).into();
        Self { key, wallet, pending_trades, controls: controls.into(), entitlements: Default::default() }
    }
}

#[derive(BorshDeserialize)]
struct FailedOrder {
    client: PublicKey,
    order_id: String,
    nullifier: Nullifier,
    failure: Failure,
}

#[derive(BorshDeserialize)]
pub(super) struct Checkpoint {
    accounts: Vec<StoredAccount>,
    finished: Vec<(Key, FinishedRow)>,
    failures: Vec<FailedOrder>,
    orders: Vec<StoredOrder>,
    claims: Vec<(Nullifier, Claim)>,
}

impl From<Checkpoint> for log::Checkpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        let mut history = StoredHistory { finished: checkpoint.finished, ..Default::default() };
        for FailedOrder { client, order_id, nullifier, failure } in checkpoint.failures {
            let tag = history.last_failure_tags.entry(client).or_default();
            *tag += 1;
            history.failures.push((client, api::FailedOrder { order_id, nullifier, failure, tag: *tag }));
        }
        let accounts = checkpoint.accounts.into_iter().map(Into::into).collect();
        let state = log::CheckpointState {
            orders: checkpoint.orders.into_iter().map(Into::into).collect(),
            claims: checkpoint.claims,
            ..history.into_checkpoint_state()
        };
        Self { funds: log::CheckpointFunds { accounts }, state }
    }
}

/// Returns the pending claims that a converted `checkpoint` no longer watches, whose events are applied again.
pub(super) fn list_backed_claims(checkpoint: &log::Checkpoint) -> Vec<Nullifier> {
    let watched_claims = BTreeSet::from_iter(checkpoint.state.claims.iter().map(|(nullifier, _)| nullifier));
    let pending_claims = checkpoint.funds.accounts.iter().flat_map(|account| account.pending_trades.keys());
    pending_claims.filter(|nullifier| !watched_claims.contains(nullifier)).copied().collect()
}

#[derive(BorshDeserialize)]
pub(super) struct Controls {
    is_kill_switch_on: bool,
    quote_lifetime_ms: Option<u64>,
    max_client_reserved_percent: u8,
    is_restricted_to_instruments: bool,
    instruments: BTreeMap<InstrumentId, api::InstrumentLimits>,
}

impl From<Controls> for api::Controls {
    fn from(controls: Controls) -> Self {
        let limits = api::DealerLimits {
            quote_lifetime_ms: controls.quote_lifetime_ms,
            max_client_reserved_percent: controls.max_client_reserved_percent,
            is_restricted_to_instruments: controls.is_restricted_to_instruments,
            instruments: controls.instruments,
            ..Default::default()
        };
        Self { is_kill_switch_on: controls.is_kill_switch_on, limits }
    }
}
