//! Refuses a change of a control that reached the gateway's host before the change that is in force.
//!
//! Requests wait in socket buffers, in a front end and in a client's retries, so the order in which the core handles them
//! is not the order in which they were made. See `journal/request-order.md`.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_market::MemberId;
use vireo_protocol::Nullifier;

use super::request_history::RequestRecord;
use crate::api::{ApiError, Call, ErrorCode, Setting};

/// Past this many, an account's [`Change`]s are merged into that of [`Control::All`].
const MAX_CHANGES_PER_ACCOUNT: usize = 4_096;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Control {
    /// Every control that can be superseded.
    All,
    Whole(Setting),
    /// Any entry of a setting.
    AnyEntry(Setting),
    Counterparty(Setting, MemberId),
    HeldObligation(Nullifier),
    KillSwitchOn,
    User(String),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Change {
    call_digest: Digest,
    arrival_us: u64,
    applied_us: u64,
}

/// What one call changes, and the controls whose later change supersedes it.
pub(super) struct ControlWrite {
    /// A change does not supersede a repetition of itself.
    call_digest: Digest,
    changed: Vec<Control>,
    conflicting: Vec<Control>,
}

impl ControlWrite {
    pub fn from_call(call: &Call) -> Option<Self> {
        let compute_digest = || hash("vireo/control-write", call);
        let from_entries = |setting, entries: Vec<Control>| {
            let add_control = |control| [&entries[..], &[control]].concat();
            (add_control(Control::AnyEntry(setting)), add_control(Control::Whole(setting)))
        };
        let (changed, mut conflicting) = match call {
            // Nothing supersedes it, since it only reduces risk.
            Call::SetKillSwitch { is_on: true, .. } => {
                let changed = vec![Control::Whole(Setting::KillSwitch), Control::KillSwitchOn];
                return Some(Self { call_digest: compute_digest(), changed, conflicting: Vec::new() });
            }
            Call::SetKillSwitch { is_on: false, .. } => {
                (vec![Control::Whole(Setting::KillSwitch)], vec![Control::KillSwitchOn])
            }
            Call::UpdateCreditLimits { limits, .. } => {
                let entries =
                    limits.keys().map(|id| Control::Counterparty(Setting::CreditLimits, id.clone()));
                from_entries(Setting::CreditLimits, entries.collect())
            }
            Call::UpdateHolds { holds, .. } => {
                let entries = (holds.counterparties.iter())
                    .map(|id| Control::Counterparty(Setting::Holds, id.clone()))
                    .chain(holds.obligations.iter().copied().map(Control::HeldObligation));
                from_entries(Setting::Holds, entries.collect())
            }
            Call::ChangeUser { user_id, .. } => {
                (vec![Control::User(user_id.clone())], vec![Control::User(user_id.clone())])
            }
            call => {
                let (_, setting) = call.get_setting()?;
                (vec![Control::Whole(setting)], vec![Control::Whole(setting), Control::AnyEntry(setting)])
            }
        };
        conflicting.push(Control::All);
        Some(Self { call_digest: compute_digest(), changed, conflicting })
    }

    pub fn into_record(self, account: PublicKey, arrival_us: u64, applied_us: u64) -> RequestRecord {
        let change = Change { call_digest: self.call_digest, arrival_us, applied_us };
        RequestRecord::ControlsChanged(account, self.changed, change)
    }
}

pub(super) fn create_superseded_error() -> ApiError {
    let message = "a request that may be later has changed this control, so this one has no effect; read the control again";
    ApiError::new(ErrorCode::Conflict, message)
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ControlOrder {
    /// The latest change of each control, by account.
    changes: BTreeMap<PublicKey, BTreeMap<Control, Change>>,
    /// `changes` may lack any change before this time.
    pub lost_changes_end_us: u64,
}

impl ControlOrder {
    fn get_change(&self, account: &PublicKey, control: &Control) -> Option<&Change> {
        self.changes.get(account)?.get(control)
    }

    /// Returns the latest arrival of a call that has replaced `setting`.
    pub fn get_arrival_us(&self, account: &PublicKey, setting: Setting) -> Option<u64> {
        self.get_change(account, &Control::Whole(setting)).map(|change| change.arrival_us)
    }

    /// Returns whether `arrival_us` follows that of every call that has replaced `setting`.
    pub fn is_latest(&self, account: &PublicKey, setting: Setting, arrival_us: u64) -> bool {
        (self.get_change(account, &Control::Whole(setting)))
            .is_some_and(|change| change.arrival_us < arrival_us)
    }

    pub fn is_superseded(&self, account: &PublicKey, write: &ControlWrite, arrival_us: u64) -> bool {
        write.conflicting.iter().any(|control| {
            arrival_us < self.lost_changes_end_us
                || self.get_change(account, control).is_some_and(|change| {
                    // Turning the switch off must follow the effect of turning it on, and not only its request.
                    let min_time_us =
                        if *control == Control::KillSwitchOn { change.applied_us } else { change.arrival_us };
                    change.call_digest != write.call_digest && arrival_us < min_time_us
                })
        })
    }

    pub fn record_change(&mut self, account: PublicKey, controls: Vec<Control>, change: Change) {
        let changes = self.changes.entry(account).or_default();
        for control in controls {
            let arrival_us =
                changes.get(&control).map_or(0, |earlier| earlier.arrival_us).max(change.arrival_us);
            changes.insert(control, Change { arrival_us, ..change });
        }
        if changes.len() > MAX_CHANGES_PER_ACCOUNT {
            changes.retain(|control, _| matches!(control, Control::Whole(_)));
            changes.insert(Control::All, Change { arrival_us: change.applied_us, ..change });
        }
    }
}
