//! The requests whose attempts have not expired, each with one hosted dealer's answer.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, hash_map::Entry},
    ops::{Index, IndexMut},
    sync::Arc,
};

use foldhash::HashMap;
use smallvec::SmallVec;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Quote, Request};
use vireo_protocol::{AssetId, OrderAuthorization, Party, VenueId};

use super::{
    client_limits::Pair,
    credit::CreditHold,
    digest_index::DigestIndex,
    quote_state::{QuoteAction, QuoteEvent, Stage},
    win_reports::WinReports,
};
use crate::{
    accounts::{AccountIndex, ReservationId},
    api::{OrderAlias, QuoteState},
    context::Caller,
    quote_records::{Answer, AnswerRecord, FundingRecord, QuoteKey, RequestId},
};

/// The bounds that a request's arrival sets on its quote.
#[derive(Clone, Copy)]
pub(super) struct QuoteTimes {
    /// `None` if an earlier process has received the request.
    pub received_ms: Option<u64>,
    /// On ledger time.
    pub max_expiry_ms: u64,
    /// On ledger time.
    pub award_deadline_ms: u64,
    /// On the local clock, which also runs while the ledger is halted.
    pub local_award_deadline_ms: u64,
}

pub(super) struct OpenQuote {
    stage: Stage,
    pub request: Arc<Request>,
    pub request_id: RequestId,
    pub order_alias: OrderAlias,
    pub times: QuoteTimes,
    /// The decision nodes that have asked, each of which gets the same response.
    pub requesters: SmallVec<[(PublicKey, VenueId); 1]>,
    /// The decision nodes that have awarded the quote, each of which gets the same funding.
    pub awarders: SmallVec<[PublicKey; 1]>,
    /// The answer whose response is being signed.
    pub unsigned_answer: Option<Answer>,
    /// The calls that get their reply once the response is synced.
    pub callers: SmallVec<[Caller; 1]>,
    pub answered: Option<Arc<AnswerRecord>>,
    pub funded: Option<Arc<FundingRecord>>,
    /// The position of its latest funding record in the log. Of two fundings with one note, the later one holds it.
    pub funding_sequence: u64,
    pub reservation: Option<ReservationId>,
    /// In place of `reservation`, for a netted request.
    pub credit: Option<Box<CreditHold>>,
    pub reports: Option<Box<WinReports>>,
}

impl OpenQuote {
    pub fn new(request: Arc<Request>, order_alias: OrderAlias, times: QuoteTimes) -> Self {
        Self {
            stage: Stage::Shown,
            request,
            request_id: RequestId::Hidden,
            order_alias,
            times,
            requesters: SmallVec::new(),
            awarders: SmallVec::new(),
            unsigned_answer: None,
            callers: SmallVec::new(),
            answered: None,
            funded: None,
            funding_sequence: 0,
            reservation: None,
            credit: None,
            reports: None,
        }
    }

    pub fn get_stage(&self) -> Stage {
        self.stage
    }

    pub fn apply_event(&mut self, event: QuoteEvent) -> QuoteAction {
        let (stage, action) = self.stage.apply_event(event);
        self.stage = stage;
        action
    }

    pub fn get_order(&self) -> &OrderAuthorization {
        &self.request.authorization.body
    }

    pub fn get_pair(&self, dealer: AccountIndex) -> Pair {
        (dealer, self.get_order().client)
    }

    pub fn get_answer(&self) -> Option<&Answer> {
        self.answered.as_ref().map(|record| &record.answer).or(self.unsigned_answer.as_ref())
    }

    pub fn get_quote(&self) -> Option<&Quote> {
        self.answered.as_ref()?.response.as_quote()
    }

    /// Returns whether the answer is a quote that can still trade on the dealer's notes.
    pub fn can_spend_notes(&self) -> bool {
        use Stage::*;
        matches!(self.stage, Responding | Quoted | Reserving | Funding | Funded)
            && !self.get_order().is_netted
            && self.get_answer().is_some_and(|answer| answer.state == QuoteState::Sent)
    }

    /// Returns how much of each asset the dealer delivers at `prices`, or `None` if the cash is out of range.
    pub fn compute_legs(&self, prices: &[u64]) -> Option<Vec<(AssetId, u64)>> {
        Some(self.request.sum_legs(Party::Dealer, &self.request.compute_cash(prices)?))
    }
}

#[derive(Default)]
pub(super) struct OpenQuotes {
    /// They are boxed, since a rehash copies every value at once.
    quotes: HashMap<QuoteKey, Box<OpenQuote>>,
    /// The attempts at each order. An alias belongs to one dealer.
    attempts: DigestIndex<OrderAlias>,
    /// The ledger times at which a quote reaches its award deadline, its expiry or that of its attempt.
    due_times: BinaryHeap<Reverse<(u64, QuoteKey)>>,
    request_id_salt: [u8; 16],
    /// The order digest of each `request_id` that an earlier process has shown.
    restored_ids: HashMap<(Digest, AccountIndex), Digest>,
}

impl OpenQuotes {
    pub fn new(request_id_salt: [u8; 16]) -> Self {
        Self { request_id_salt, ..Self::default() }
    }

    /// Maps an order digest to its `request_id` in this process, and back. Their first 16 bytes are equal.
    ///
    /// A request whose answer no log holds is thus shown again as a new request, and contradicts nothing.
    pub fn convert_request_id(&self, mut digest: Digest) -> Digest {
        digest.0[16..].iter_mut().zip(self.request_id_salt).for_each(|(byte, salt)| *byte ^= salt);
        digest
    }

    /// Returns the open request that `dealer` knows as `request_id`.
    pub fn find_key(&self, dealer: AccountIndex, request_id: Digest) -> Option<QuoteKey> {
        let restored_digest = self.restored_ids.get(&(request_id, dealer)).copied();
        let key = (restored_digest.unwrap_or_else(|| self.convert_request_id(request_id)), dealer);
        (self.get(&key)?.request_id == RequestId::Shown(request_id)).then_some(key)
    }

    pub fn len(&self) -> usize {
        self.quotes.len()
    }

    pub fn get(&self, key: &QuoteKey) -> Option<&OpenQuote> {
        self.quotes.get(key).map(|quote| &**quote)
    }

    pub fn get_mut(&mut self, key: &QuoteKey) -> Option<&mut OpenQuote> {
        self.quotes.get_mut(key).map(|quote| &mut **quote)
    }

    /// Returns the keys of the selected quotes in ascending order.
    pub fn list_keys(&self, is_selected: impl Fn(&QuoteKey, &OpenQuote) -> bool) -> Vec<QuoteKey> {
        let selected = self.quotes.iter().filter(|(key, quote)| is_selected(key, quote));
        let mut keys = Vec::from_iter(selected.map(|(key, _)| *key));
        keys.sort_unstable();
        keys
    }

    /// Returns the open attempts at the order that `dealer` knows as `order_alias`.
    pub fn list_attempts(&self, dealer: AccountIndex, order_alias: OrderAlias) -> SmallVec<[QuoteKey; 1]> {
        let keys = self.attempts.list_digests(order_alias).into_iter().map(|digest| (digest, dealer));
        keys.filter(|key| self.quotes.contains_key(key)).collect()
    }

    /// Adds `quote` until its attempt expires, in place of any other with `key`.
    pub fn insert(&mut self, key: QuoteKey, quote: OpenQuote) -> &mut OpenQuote {
        self.attempts.insert(quote.order_alias, key.0);
        self.due_times.push(Reverse((quote.get_order().expiry_ms, key)));
        if let RequestId::Shown(request_id) = quote.request_id {
            self.restored_ids.insert((request_id, key.1), key.0);
        }
        self.quotes.entry(key).insert_entry(Box::new(quote)).into_mut()
    }

    /// Makes `key` due at the award deadline and the expiry of its quote, if it has one.
    pub fn schedule_outcome(&mut self, key: QuoteKey) {
        let open = &self.quotes[&key];
        let times_ms =
            open.get_quote().into_iter().flat_map(|quote| [quote.award_deadline_ms, quote.expiry_ms]);
        let times_ms = times_ms.filter(|time_ms| *time_ms < open.get_order().expiry_ms);
        self.due_times.extend(times_ms.map(|time_ms| Reverse((time_ms, key))));
    }

    pub fn pop_due_key(&mut self, ledger_time_ms: u64) -> Option<QuoteKey> {
        self.due_times.peek().filter(|Reverse((due_ms, _))| *due_ms <= ledger_time_ms)?;
        self.due_times.pop().map(|Reverse((_, key))| key)
    }

    pub fn remove(&mut self, key: QuoteKey) -> Option<Box<OpenQuote>> {
        let Entry::Occupied(entry) = self.quotes.entry(key) else { return None };
        let quote = entry.remove();
        self.attempts.remove(quote.order_alias, key.0);
        if let (RequestId::Shown(request_id), None) = (quote.request_id, quote.times.received_ms) {
            self.restored_ids.remove(&(request_id, key.1));
        }
        Some(quote)
    }
}

impl Index<&QuoteKey> for OpenQuotes {
    type Output = OpenQuote;

    fn index(&self, key: &QuoteKey) -> &OpenQuote {
        &self.quotes[key]
    }
}

impl IndexMut<&QuoteKey> for OpenQuotes {
    fn index_mut(&mut self, key: &QuoteKey) -> &mut OpenQuote {
        self.get_mut(key).expect("key names an open request")
    }
}
