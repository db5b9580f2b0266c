//! The quotes of an earlier process, whose outcomes the core still reports.

use std::collections::{HashMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::Digest;
use vireo_gateway::api::{OrderAlias, RequestedLine};

use super::quotes::MAX_OPEN_REQUESTS;

/// What a quote's outcome names.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentQuote {
    pub quote_id: String,
    pub order_alias: OrderAlias,
    pub lines: Vec<RequestedLine>,
}

/// The latest [`MAX_OPEN_REQUESTS`] of the log, by request id.
#[derive(Default)]
pub(super) struct RestoredQuotes {
    quotes: HashMap<Digest, Option<SentQuote>>,
    /// The keys of `quotes`, oldest first.
    request_ids: VecDeque<Digest>,
}

impl RestoredQuotes {
    pub fn set_quote(&mut self, request_id: Digest, quote: Option<SentQuote>) {
        if self.quotes.insert(request_id, quote).is_none() {
            self.request_ids.push_back(request_id);
        }
        if self.request_ids.len() > MAX_OPEN_REQUESTS {
            self.request_ids.pop_front().map(|oldest_id| self.quotes.remove(&oldest_id));
        }
    }

    pub fn find_quote(&self, request_id: &Digest) -> Option<&SentQuote> {
        self.quotes.get(request_id)?.as_ref()
    }

    pub fn remove_quote(&mut self, request_id: &Digest) {
        self.quotes.get_mut(request_id).map(Option::take);
    }
}
