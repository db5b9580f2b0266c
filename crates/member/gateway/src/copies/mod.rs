//! Keeps encrypted copies of the members' controls, users, credit limits and final failures at the settlement nodes, so that they outlast
//! the gateway's disk. The gateway reads them before it catches up. See `journal/bug-state-lost-with-the-disk.md`.

mod client;
mod controls;
mod credit;
mod failures;
mod filter;
mod settings_register;
mod unverified;
mod users;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{PublicKey, Secret};

pub(crate) use self::client::WriteId;
use self::{
    client::{RegisterClient, compute_page_version},
    controls::ControlCopies,
    credit::CreditCopies,
    failures::FailureCopies,
    users::UserCopies,
};
pub(crate) use self::{
    failures::{EXCLUSIVE_DURATION_MS, FinalFailure},
    filter::find_filter_position,
    unverified::SettingVersion,
};
use crate::{api::Setting, log::LogRecord};

const CONTROLS_INDEX: u16 = 0;
/// The registers after that of the controls are a ring of this many pages of failures.
const PAGE_COUNT: u16 = 1_024;
/// The next registers hold deltas: the failures that the latest page has gained since it was written whole.
const FIRST_DELTA_INDEX: u16 = CONTROLS_INDEX + 1 + PAGE_COUNT;
const DELTA_COUNT: usize = (CREDIT_INDEX - FIRST_DELTA_INDEX) as usize;
const CREDIT_INDEX: u16 = vireo_runtime::REGISTER_COUNT - 1;

/// How much of the copies a disk reflects.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct CopyProgress {
    controls_version: u64,
    uncopied_settings: Vec<(PublicKey, Setting)>,
    /// It is 0, so that a start reads every page, until every failure of the disk has a copy, and if the disk lacks
    /// overwritten pages.
    failures_version: u64,
    /// Stored by log version 5, and never read.
    reserved: bool,
}

pub(crate) struct Copies {
    pub client: RegisterClient,
    pub controls: ControlCopies,
    pub credit: CreditCopies,
    pub failures: FailureCopies,
    pub users: UserCopies,
}

impl Copies {
    /// `secret` is the same at every start, and `nonce` is not.
    pub fn new(secret: Secret, nonce: u64) -> Self {
        let (controls, credit, failures, users) = Default::default();
        Self { client: RegisterClient::new(secret, nonce), controls, credit, failures, users }
    }

    /// Returns whether the gateway has its members' latest controls and users, and all their final failures.
    pub fn is_restored(&self) -> bool {
        self.failures.is_restored
    }

    pub fn create_log_record(&self) -> LogRecord {
        LogRecord::Copied(CopyProgress {
            controls_version: self.controls.register.version,
            uncopied_settings: self.controls.uncopied_settings.keys().copied().collect(),
            failures_version: if self.failures.is_backfilling || self.failures.lacks_overwritten_pages {
                0
            } else {
                self.failures.applied_version
            },
            reserved: false,
        })
    }

    /// Applies a [`LogRecord::Copied`].
    pub fn restore_progress(&mut self, progress: CopyProgress) {
        self.controls.register.version = progress.controls_version;
        self.controls.uncopied_settings =
            progress.uncopied_settings.into_iter().map(|setting| (setting, 0)).collect();
        self.failures.applied_version = progress.failures_version;
        self.client.min_page_version = compute_page_version(progress.failures_version);
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let deadlines_ms = [
            self.controls.register.get_next_deadline_ms(),
            self.credit.register.get_next_deadline_ms(),
            self.failures.get_next_deadline_ms(),
        ];
        deadlines_ms.into_iter().flatten().chain([self.client.get_next_deadline_ms()]).min()
    }
}
