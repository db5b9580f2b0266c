//! What a restarted gateway must know of its earlier answers, since a venue can repeat any open request.
//!
//! Each expiry here is a [`super::requests::compute_full_expiry_ms`].

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, PublicKey};

use crate::{accounts::AccountIndex, context::Context, storage::LogRecord};

/// Past this count, the request that expires last is dropped.
const MAX_UNQUOTED_REQUESTS: usize = 1 << 17;
/// How far the logged expiry leads that of the latest quoted order, so that most quotes log nothing.
const EXPIRY_LEAD_MS: u64 = 100;

/// (the order's expiry, order digest, dealer)
type UnquotedRequest = (u64, Digest, PublicKey);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum AnswerRecord {
    /// The request was declined or has missed its auction.
    Unquoted(UnquotedRequest),
    /// No quoted order expires after this time.
    MaxQuotedExpiry(u64),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AnswerLog {
    unquoted_requests: BTreeSet<UnquotedRequest>,
    pub(super) max_quoted_expiry_ms: u64,
}

impl AnswerLog {
    pub fn apply_record(&mut self, record: AnswerRecord) {
        match record {
            AnswerRecord::Unquoted(key) => _ = self.unquoted_requests.insert(key),
            AnswerRecord::MaxQuotedExpiry(expiry_ms) => self.max_quoted_expiry_ms = expiry_ms,
        }
    }

    pub fn get_max_unquoted_expiry_ms(&self) -> u64 {
        self.unquoted_requests.last().map_or(0, |(expiry_ms, ..)| *expiry_ms)
    }

    pub(super) fn remove_expired_requests(&mut self, ledger_time_ms: u64) {
        while self.unquoted_requests.first().is_some_and(|(expiry_ms, ..)| *expiry_ms <= ledger_time_ms) {
            self.unquoted_requests.pop_first();
        }
        while self.unquoted_requests.len() > MAX_UNQUOTED_REQUESTS {
            self.unquoted_requests.pop_last();
        }
    }
}

impl Context {
    fn log_answer(&mut self, record: AnswerRecord) {
        self.answers.apply_record(record);
        self.log.append_change(LogRecord::Answer(record));
    }

    pub(super) fn log_unquoted_request(&mut self, full_expiry_ms: u64, digest: Digest, dealer: AccountIndex) {
        if !self.is_request_unquoted(full_expiry_ms, digest, dealer) {
            let key = (full_expiry_ms, digest, self.accounts[dealer].keys.get_account());
            self.log_answer(AnswerRecord::Unquoted(key));
            self.log.request_sync();
        }
    }

    pub(super) fn is_request_unquoted(
        &self,
        full_expiry_ms: u64,
        digest: Digest,
        dealer: AccountIndex,
    ) -> bool {
        self.answers.unquoted_requests.contains(&(
            full_expiry_ms,
            digest,
            self.accounts[dealer].keys.get_account(),
        ))
    }

    pub(super) fn log_quoted_expiry(&mut self, full_expiry_ms: u64) {
        if full_expiry_ms > self.answers.max_quoted_expiry_ms {
            self.log_answer(AnswerRecord::MaxQuotedExpiry(full_expiry_ms.saturating_add(EXPIRY_LEAD_MS)));
        }
    }
}
