//! Reads the checkpoints of log versions 4 to 6, which hold the whole history, and turns that history into rows.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use vireo_crypto::PublicKey;
use vireo_protocol::Nullifier;

use crate::{
    api::FailedOrder,
    failures::{FailureTags, insert_failure_row},
    finished::{Fingerprint, Finished, FinishedRow, Key, Outcome, insert_finished_row},
    history::{RecentRows, Section},
    log::{self, AttemptInputs, StoredAccount, StoredOrder},
    payments::SentPayment,
    quote_records::{LegacyAnswerLog, QuoteRecord},
    watcher::{Claim, NoticeLookup},
};

pub(super) const VERSION: u32 = 6;
/// From this value on, the first number of an old trade encodes a failure, and the second is its fingerprint.
const FIRST_FAILURE_CODE: u64 = u64::MAX - u8::MAX as u64;

#[derive(Default, BorshDeserialize)]
pub(super) struct StoredHistory {
    pub payments: BTreeMap<Nullifier, SentPayment>,
    pub finished: Vec<(Key, FinishedRow)>,
    /// The sequences of the entries that `finished` has dropped, oldest first.
    pub old_trades: Vec<(Key, (u64, u64))>,
    pub failures: Vec<(PublicKey, FailedOrder)>,
    pub last_failure_tags: FailureTags,
}

fn unpack_old_trade((first_sequence, final_sequence): (u64, u64)) -> Finished {
    let code = first_sequence.checked_sub(FIRST_FAILURE_CODE);
    match code.and_then(|code| borsh::from_slice(&[code as u8]).ok()) {
        Some(failure) => Finished {
            fingerprint: (final_sequence != 0).then(|| Fingerprint::from_bytes(final_sequence.to_le_bytes())),
            outcome: Outcome::Failed(failure),
        },
        None => Finished { fingerprint: None, outcome: Outcome::Recorded { first_sequence, final_sequence } },
    }
}

impl StoredHistory {
    /// Returns a checkpoint that has only this history.
    pub fn into_checkpoint_state(self) -> log::CheckpointState {
        let mut rows = RecentRows::default();
        let old_rows =
            self.old_trades.into_iter().map(|(key, packed)| (key, (unpack_old_trade(packed), None)));
        old_rows.chain(self.finished).for_each(|(key, row)| insert_finished_row(&mut rows, key, &row));
        for (nullifier, payment) in &self.payments {
            rows.insert_row(Section::Payments, nullifier, payment);
        }
        self.failures.iter().for_each(|(client, order)| insert_failure_row(&mut rows, client, order));
        log::CheckpointState { rows, failure_tags: self.last_failure_tags, ..Default::default() }
    }
}

#[derive(BorshDeserialize)]
pub(super) struct Checkpoint {
    accounts: Vec<StoredAccount>,
    history: StoredHistory,
    orders: Vec<StoredOrder>,
    claims: Vec<(Nullifier, Claim)>,
    own_claims: Vec<(Nullifier, NoticeLookup)>,
    attempt_inputs: Vec<AttemptInputs>,
    /// Version 4 ends before it.
    _answers: LegacyAnswerLog,
    /// Version 5 ends before it.
    quotes: Vec<QuoteRecord>,
}

impl From<Checkpoint> for log::Checkpoint {
    fn from(checkpoint: Checkpoint) -> Self {
        let Checkpoint { accounts, history, orders, claims, own_claims, attempt_inputs, quotes, .. } =
            checkpoint;
        let state = log::CheckpointState {
            orders,
            claims,
            own_claims,
            attempt_inputs,
            quotes,
            ..history.into_checkpoint_state()
        };
        Self { funds: log::CheckpointFunds { accounts }, state }
    }
}
