//! The recent auctions that a member knows of, each with its responses, its local deadline and its next timer.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::Arc,
};

use borsh::BorshSerialize;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Auction, Response, Unmatched, messages::NO_MATCH_DELAY_PERCENT};

use crate::{
    batch::{BatchEntry, Part},
    funding::FundingState,
    quotas::MemoryShares,
    takeover::Watch,
};

/// How long after the quote timeout an auction is kept. A member that has forgotten one asks its dealers again.
const RETENTION_MS: u64 = 7_000;
/// Past this many encoded bytes the oldest auctions are forgotten early, idle ones first.
const MAX_BOOK_BYTES: usize = 56 << 20;

/// What this member still has to do for an auction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AuctionState {
    /// Nothing, until another message concerns the auction.
    Idle,
    /// Another member coordinates, and this one takes over if no certificate comes.
    Watching,
    /// It has asked for existing certificates, and takes over next.
    QueryingCertificates,
    /// It coordinates, and waits for responses.
    Collecting,
    /// It coordinates, and has closed the auction.
    Proposing,
}

pub(crate) struct TrackedAuction {
    /// The order with the responses that arrived before `deadline_ms` or that another member has shown.
    pub entry: BatchEntry,
    pub deadline_ms: u64,
    /// The time beyond which no extension moves `deadline_ms`. `None` until the first extension.
    pub max_deadline_ms: Option<u64>,
    /// The earliest time at which the auction closes without a winner. No message moves it.
    no_match_ms: u64,
    /// Whether every dealer had answered by `no_match_ms`.
    is_complete_in_time: bool,
    /// When this member reports the auction's lost and late quotes, as set by its latest proposal.
    pub report_ms: u64,
    /// When this member last sent the request to the dealers.
    pub asked_ms: Option<u64>,
    /// The no-match result that this member has sent to the client.
    pub no_match_reason: Option<Unmatched>,
    pub funding: FundingState,
    pub watch: Watch,
    /// Whether this member is or was the coordinator.
    pub is_coordinated: bool,
    /// Dealers whose gateways have sent an invalid response, and get no second try.
    excluded_dealers: Vec<PublicKey>,
    state: AuctionState,
    timer_ms: Option<u64>,
    byte_count: usize,
    /// What the auction adds to [`Book::get_shares`] until it is idle, by gateway.
    charges: Vec<(PublicKey, usize)>,
}

impl TrackedAuction {
    pub fn get_state(&self) -> AuctionState {
        self.state
    }

    pub fn get_timer_ms(&self) -> Option<u64> {
        self.timer_ms
    }

    pub fn get_no_match_ms(&self) -> u64 {
        self.no_match_ms
    }

    fn has_funded_winner(&self) -> bool {
        self.funding == FundingState::Confirmed && self.entry.auction.has_winner()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn is_awaiting(&self, dealer: &PublicKey) -> bool {
        self.entry.find_response(dealer).is_err() && !self.excluded_dealers.contains(dealer)
    }

    pub fn is_complete(&self) -> bool {
        self.entry.auction.is_complete()
    }

    /// Returns the time from which a response is late. A client can bring `deadline_ms` forward, but must not thereby
    /// tell a quote that waits for notes from a decline.
    pub fn get_response_deadline_ms(&self) -> u64 {
        let is_extended = self.deadline_ms < self.no_match_ms && !self.has_funded_winner();
        if is_extended { self.no_match_ms } else { self.deadline_ms }
    }

    pub fn record_response_time(&mut self, now_ms: u64) {
        self.is_complete_in_time |= self.is_complete() && now_ms <= self.no_match_ms;
        if self.is_complete() && self.max_deadline_ms.is_some() {
            self.deadline_ms = self.deadline_ms.min(now_ms);
        }
    }

    /// A later match must not close early either, or only an auction without a winner would be escalated.
    fn can_close_early(&self) -> bool {
        self.is_complete_in_time && self.is_complete()
    }

    /// Returns when the auction closes, or would have closed, without a winner.
    pub fn get_unmatched_close_ms(&self) -> u64 {
        if self.can_close_early() { self.no_match_ms } else { self.no_match_ms.max(self.deadline_ms) }
    }

    /// Returns when the auction closes, if that is before its response deadline. Without a winner the time does not
    /// depend on when the responses arrived.
    pub fn find_early_close_ms(&self, now_ms: u64) -> Option<u64> {
        if !self.can_close_early() {
            None
        } else if self.has_funded_winner() {
            Some(now_ms)
        } else {
            (now_ms <= self.no_match_ms).then_some(self.no_match_ms)
        }
    }
}

pub(crate) struct Book {
    auctions: HashMap<Digest, TrackedAuction>,
    /// Each auction with the time at which it is forgotten, oldest first.
    expiries: VecDeque<(u64, Digest)>,
    timers: BTreeSet<(u64, Digest)>,
    retention_ms: u64,
    no_match_delay_ms: u64,
    byte_count: usize,
    shares: MemoryShares,
}

pub(crate) fn count_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("a decoded value can be encoded")
}

impl Book {
    pub fn new(quote_timeout_ms: u64) -> Self {
        Self {
            auctions: HashMap::new(),
            expiries: VecDeque::new(),
            timers: BTreeSet::new(),
            retention_ms: quote_timeout_ms.saturating_add(RETENTION_MS),
            byte_count: 0,
            no_match_delay_ms: quote_timeout_ms * NO_MATCH_DELAY_PERCENT / 100,
            shares: MemoryShares::default(),
        }
    }

    pub fn get_retention_ms(&self) -> u64 {
        self.retention_ms
    }

    pub fn get_auction_count(&self) -> usize {
        self.auctions.len()
    }

    pub fn get(&self, order_digest: &Digest) -> Option<&TrackedAuction> {
        self.auctions.get(order_digest)
    }

    pub fn get_mut(&mut self, order_digest: &Digest) -> Option<&mut TrackedAuction> {
        self.auctions.get_mut(order_digest)
    }

    pub fn get_state(&self, order_digest: &Digest) -> AuctionState {
        self.get(order_digest).map_or(AuctionState::Idle, TrackedAuction::get_state)
    }

    pub fn get_shares(&self) -> &MemoryShares {
        &self.shares
    }

    /// Counts `byte_count` against `gateway` until the auction becomes idle or is forgotten.
    pub fn charge_gateway(&mut self, order_digest: &Digest, gateway: PublicKey, byte_count: usize) {
        if let Some(tracked) = self.auctions.get_mut(order_digest) {
            tracked.charges.push((gateway, byte_count));
            self.shares.add_bytes(gateway, byte_count);
        }
    }

    /// Adds an auction that is not in the book.
    pub fn insert(&mut self, now_ms: u64, entry: BatchEntry, deadline_ms: u64) {
        let (order_digest, byte_count) = (entry.order_digest, count_bytes(&entry.auction));
        let tracked = TrackedAuction {
            entry,
            deadline_ms,
            max_deadline_ms: None,
            no_match_ms: now_ms.saturating_add(self.no_match_delay_ms),
            is_complete_in_time: false,
            report_ms: 0,
            charges: Vec::new(),
            asked_ms: None,
            no_match_reason: None,
            funding: FundingState::Unchecked,
            watch: Watch::default(),
            is_coordinated: false,
            excluded_dealers: Vec::new(),
            state: AuctionState::Idle,
            timer_ms: None,
            byte_count,
        };
        self.auctions.insert(order_digest, tracked);
        self.expiries.push_back((now_ms.saturating_add(self.retention_ms), order_digest));
        self.byte_count += byte_count;
    }

    /// Stores `response`, unless the auction holds a verified one of the same dealer.
    pub fn insert_response(&mut self, order_digest: &Digest, response: Response, is_verified: bool) {
        let Some(tracked) = self.auctions.get_mut(order_digest) else { return };
        let (entry, part) = (&mut tracked.entry, Part::Response(*response.get_dealer()));
        match entry.find_response(response.get_dealer()) {
            Ok(_) if !entry.unverified_parts.contains(&part) => return,
            Ok(index) => Arc::make_mut(&mut entry.auction).responses[index] = response,
            Err(index) => {
                let byte_count = count_bytes(&response);
                tracked.byte_count += byte_count;
                self.byte_count += byte_count;
                Arc::make_mut(&mut entry.auction).responses.insert(index, response);
            }
        }
        entry.unverified_parts.retain(|unverified| *unverified != part);
        entry.unverified_parts.extend((!is_verified).then_some(part));
    }

    /// Removes the response of `dealer`, who has sent an invalid one, and ignores any further one from its gateway.
    pub fn exclude_dealer(&mut self, order_digest: &Digest, dealer: PublicKey) {
        let Some(TrackedAuction { entry, excluded_dealers, .. }) = self.auctions.get_mut(order_digest) else {
            return;
        };
        if let Ok(index) = entry.find_response(&dealer) {
            Arc::make_mut(&mut entry.auction).responses.remove(index);
            entry.unverified_parts.retain(|part| *part != Part::Response(dealer));
        }
        excluded_dealers.push(dealer);
    }

    /// Adds a verified auction, or merges it into the tracked one so that no part is verified again.
    pub fn merge_verified(
        &mut self,
        now_ms: u64,
        order_digest: Digest,
        auction: &Arc<Auction>,
        deadline_ms: u64,
    ) {
        let verified = BatchEntry { order_digest, auction: auction.clone(), unverified_parts: Vec::new() };
        let Some(TrackedAuction { entry, funding, .. }) = self.auctions.get_mut(&order_digest) else {
            return self.insert(now_ms, verified, deadline_ms);
        };
        if *funding == FundingState::InvalidOrder {
            *funding = FundingState::Unchecked;
        }
        if entry.auction == *auction {
            *entry = verified;
            return;
        }
        if entry.unverified_parts.contains(&Part::Order) {
            entry.unverified_parts.retain(|part| *part != Part::Order);
            Arc::make_mut(&mut entry.auction).order = auction.order.clone();
        }
        for response in &auction.responses {
            self.insert_response(&order_digest, response.clone(), true);
        }
    }

    /// Replaces the auction's state and its one timer.
    pub fn set_state(&mut self, order_digest: &Digest, state: AuctionState, timer_ms: Option<u64>) {
        let Some(tracked) = self.auctions.get_mut(order_digest) else { return };
        tracked.state = state;
        if state == AuctionState::Idle {
            tracked
                .charges
                .drain(..)
                .for_each(|(gateway, byte_count)| self.shares.remove_bytes(gateway, byte_count));
        }
        if let Some(previous_ms) = std::mem::replace(&mut tracked.timer_ms, timer_ms) {
            self.timers.remove(&(previous_ms, *order_digest));
        }
        self.timers.extend(timer_ms.map(|timer_ms| (timer_ms, *order_digest)));
    }

    pub fn get_next_timer_ms(&self) -> Option<u64> {
        self.timers.first().map(|(timer_ms, _)| *timer_ms)
    }

    /// Cancels the first timer that is due, and returns its auction.
    pub fn pop_due_timer(&mut self, now_ms: u64) -> Option<(Digest, AuctionState)> {
        let &(_, order_digest) = self.timers.first().filter(|(timer_ms, _)| *timer_ms <= now_ms)?;
        let state = self.get_state(&order_digest);
        self.set_state(&order_digest, state, None);
        Some((order_digest, state))
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        let mut unvisited_count = self.expiries.len();
        while let Some(&(expiry_ms, order_digest)) = self.expiries.front()
            && (expiry_ms <= now_ms || self.byte_count > MAX_BOOK_BYTES)
        {
            self.expiries.pop_front();
            unvisited_count = unvisited_count.saturating_sub(1);
            if expiry_ms > now_ms
                && unvisited_count > 0
                && self.get_state(&order_digest) != AuctionState::Idle
            {
                self.expiries.push_back((expiry_ms, order_digest));
                continue;
            }
            self.set_state(&order_digest, AuctionState::Idle, None);
            self.byte_count -= self.auctions.remove(&order_digest).map_or(0, |tracked| tracked.byte_count);
        }
    }
}
