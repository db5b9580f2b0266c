//! The auctions that a member runs or watches, and the recent ones that had no trade.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use borsh::BorshSerialize;
use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Auction, Order, Response, Unmatched};
use vireo_protocol::Nullifier;

use crate::{
    batch::{BatchEntry, Part},
    committee::MemberSet,
    peer::DealerMask,
    quotas::MemoryShares,
};

/// Past this many encoded bytes the oldest auctions are forgotten early, idle ones first.
const MAX_BOOK_BYTES: usize = 56 << 20;

/// What this member still has to do for an auction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AuctionState {
    /// Nothing, until another message concerns the auction.
    Idle,
    /// Another member coordinates and lacks responses, for which this one waits too.
    Watching,
    /// It coordinates, and waits for responses.
    Collecting,
    /// It coordinates, and has closed the auction.
    Proposing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FundingState {
    Unchecked,
    Checking,
    /// This member has found the notes, or has signed the match.
    Confirmed,
    Missing(Nullifier),
    /// The order is refused when its auction closes.
    InvalidOrder,
}

/// This member's wait for the dealers that it has asked.
#[derive(Default)]
pub(crate) struct ResponseWait {
    pub asked_dealers: DealerMask,
    /// The dealers that it has told the other members to ask.
    pub watched_dealers: DealerMask,
    /// The end of the quote timeout.
    pub timeout_ms: u64,
    /// Under a long quote timeout, each earlier value of `asked_dealers` with its `timeout_ms`.
    pub earlier_timeouts_ms: Vec<(DealerMask, u64)>,
    /// `timeout_ms` with its extensions so far.
    pub deadline_ms: u64,
    /// Whether the deadline has passed without an extension, so that a response is late.
    pub has_ended: bool,
    /// Whether it has ended early, because each awaited gateway was silent or had used up its budget.
    pub was_denied_extension: bool,
    /// Whether the other members ask from the start, since the attempt has no time for their quote timeout after this one.
    pub is_watched_from_start: bool,
    /// When a coordinator has the other members ask the missing dealers, if a long quote timeout requires that before its end.
    pub watch_ms: Option<u64>,
    /// The end of the other members' quote timeout for `watched_dealers`.
    pub peer_timeout_ms: u64,
}

pub(crate) struct TrackedAuction {
    /// The order with the responses that arrived in time or that another member has shown.
    pub entry: BatchEntry,
    pub wait: ResponseWait,
    /// The earliest time at which the auction closes without a winner.
    pub no_match_ms: u64,
    /// When the last response arrived, if none is missing.
    pub completed_ms: Option<u64>,
    /// The no-match result that this member has sent to the client.
    pub no_match_reason: Option<Unmatched>,
    pub funding: FundingState,
    /// Once the client has announced a revocation, the time before which its notes are not confirmed.
    pub revocation_deadline_ms: Option<u64>,
    /// Whether the client may revoke its notes at any time, so that they are not confirmed while a response is awaited.
    pub may_be_revoked: bool,
    /// Whether the client's gateway has called the order overdue, so that some members are likely to be faulty.
    pub is_overdue: bool,
    /// The coordinators to which this member relays the responses that it watches for.
    pub relay_recipients: MemberSet,
    /// Dealers whose gateways have sent an invalid response, and get no second try.
    excluded_dealers: DealerMask,
    state: AuctionState,
    timer_ms: Option<u64>,
    expiry_ms: u64,
    byte_count: usize,
    /// What the auction adds to [`Book::get_shares`] until it is idle, by gateway.
    charges: Vec<(PublicKey, usize)>,
}

/// Returns 0 if `order` does not name `dealer`.
pub(crate) fn compute_dealer_mask(order: &Order, dealer: &PublicKey) -> DealerMask {
    order.terms.dealers.binary_search(dealer).map_or(0, |index| 1 << index)
}

impl TrackedAuction {
    pub fn get_order(&self) -> &Order {
        &self.entry.auction.order
    }

    pub fn get_state(&self) -> AuctionState {
        self.state
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns those of `dealers` that may still respond, each with its mask.
    pub fn list_awaited_dealers(
        &self,
        dealers: DealerMask,
    ) -> impl Iterator<Item = (DealerMask, &PublicKey)> {
        let dealers = dealers & !self.excluded_dealers;
        (self.get_order().terms.dealers.iter().enumerate())
            .map(|(index, dealer)| (1 << index, dealer))
            .filter(move |(mask, dealer)| dealers & mask != 0 && self.entry.find_response(dealer).is_err())
    }

    pub fn is_awaiting(&self, dealer: &PublicKey) -> bool {
        let mask = compute_dealer_mask(self.get_order(), dealer) & self.wait.asked_dealers;
        !self.wait.has_ended && self.list_awaited_dealers(mask).next().is_some()
    }

    /// Returns whether the client's notes must be checked again, although they are unspent at `now_ms`.
    pub fn is_awaiting_revocation(&self, now_ms: u64) -> bool {
        let is_open =
            self.state == AuctionState::Collecting && self.completed_ms.is_none() && !self.wait.has_ended;
        self.revocation_deadline_ms > Some(now_ms) || (self.may_be_revoked && is_open)
    }

    /// Returns when the auction closes, or would have closed, without a winner.
    ///
    /// Within the quote timeout this is one of two times, so it does not tell a decline from a quote that waited for notes.
    pub fn get_unmatched_close_ms(&self) -> u64 {
        match self.completed_ms {
            Some(completed_ms) if completed_ms <= self.no_match_ms => self.no_match_ms,
            Some(completed_ms) => completed_ms.max(self.wait.timeout_ms),
            None => self.no_match_ms.max(self.wait.deadline_ms).max(self.wait.peer_timeout_ms),
        }
    }

    /// Returns when the auction closes, or when its wait for responses is watched, extended or ends.
    pub fn get_due_ms(&self) -> u64 {
        match self.completed_ms {
            None if !self.wait.has_ended => self.wait.watch_ms.unwrap_or(self.wait.deadline_ms),
            Some(completed_ms)
                if self.funding == FundingState::Confirmed && self.entry.auction.has_winner() =>
            {
                completed_ms
            }
            _ => self.get_unmatched_close_ms(),
        }
    }
}

pub(crate) struct Book {
    auctions: HashMap<Digest, Box<TrackedAuction>>,
    /// Each auction with the time at which it is forgotten, oldest first. It also lists removed ones.
    expiries: VecDeque<(u64, Digest)>,
    timers: BTreeSet<(u64, Digest)>,
    retention_ms: u64,
    byte_count: usize,
    shares: MemoryShares,
}

pub(crate) fn count_bytes(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("a decoded value can be encoded")
}

impl Book {
    pub fn new(retention_ms: u64) -> Self {
        let (auctions, expiries, timers, shares) = Default::default();
        Self { auctions, expiries, timers, retention_ms, byte_count: 0, shares }
    }

    pub fn get_auction_count(&self) -> usize {
        self.auctions.len()
    }

    pub fn get(&self, order_digest: &Digest) -> Option<&TrackedAuction> {
        self.auctions.get(order_digest).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, order_digest: &Digest) -> Option<&mut TrackedAuction> {
        self.auctions.get_mut(order_digest).map(Box::as_mut)
    }

    pub fn get_state(&self, order_digest: &Digest) -> AuctionState {
        self.get(order_digest).map_or(AuctionState::Idle, TrackedAuction::get_state)
    }

    /// Returns the auctions that have a timer, in its order.
    pub fn list_waiting_auctions(&self) -> impl Iterator<Item = &TrackedAuction> {
        self.timers.iter().filter_map(|(_, order_digest)| self.get(order_digest))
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

    /// Adds an auction, unless the book has one for its order.
    pub fn insert(&mut self, now_ms: u64, entry: BatchEntry) -> &mut TrackedAuction {
        self.auctions.entry(entry.order_digest).or_insert_with(|| {
            let (expiry_ms, byte_count) =
                (now_ms.saturating_add(self.retention_ms), count_bytes(&entry.auction));
            self.expiries.push_back((expiry_ms, entry.order_digest));
            self.byte_count += byte_count;
            Box::new(TrackedAuction {
                entry,
                wait: ResponseWait::default(),
                no_match_ms: 0,
                completed_ms: None,
                no_match_reason: None,
                funding: FundingState::Unchecked,
                revocation_deadline_ms: None,
                may_be_revoked: false,
                is_overdue: false,
                relay_recipients: MemberSet::default(),
                excluded_dealers: 0,
                state: AuctionState::Idle,
                timer_ms: None,
                expiry_ms,
                byte_count,
                charges: Vec::new(),
            })
        })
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
        let Some(TrackedAuction { entry, excluded_dealers, .. }) = self.get_mut(order_digest) else { return };
        if let Ok(index) = entry.find_response(&dealer) {
            Arc::make_mut(&mut entry.auction).responses.remove(index);
            entry.unverified_parts.retain(|part| *part != Part::Response(dealer));
        }
        *excluded_dealers |= compute_dealer_mask(&entry.auction.order, &dealer);
    }

    /// Adds a verified auction, or merges it into the tracked one so that no part is verified again.
    pub fn merge_verified(&mut self, now_ms: u64, order_digest: Digest, auction: &Arc<Auction>) {
        let verified = BatchEntry { order_digest, auction: auction.clone(), unverified_parts: Vec::new() };
        let TrackedAuction { entry, funding, .. } = self.insert(now_ms, verified);
        if *funding == FundingState::InvalidOrder {
            *funding = FundingState::Unchecked;
        }
        if entry.auction == *auction {
            return entry.unverified_parts.clear();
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
        let previous_ms = std::mem::replace(&mut tracked.timer_ms, timer_ms);
        if previous_ms != timer_ms {
            previous_ms.map(|previous_ms| self.timers.remove(&(previous_ms, *order_digest)));
            self.timers.extend(timer_ms.map(|timer_ms| (timer_ms, *order_digest)));
        }
    }

    pub fn get_next_timer_ms(&self) -> Option<u64> {
        self.timers.first().map(|(timer_ms, _)| *timer_ms)
    }

    /// Cancels the first timer that is due, and returns its auction.
    pub fn pop_due_timer(&mut self, now_ms: u64) -> Option<&mut TrackedAuction> {
        let &(_, order_digest) = self.timers.first().filter(|(timer_ms, _)| *timer_ms <= now_ms)?;
        self.set_state(&order_digest, self.get_state(&order_digest), None);
        self.get_mut(&order_digest)
    }

    pub fn remove(&mut self, order_digest: &Digest) {
        self.set_state(order_digest, AuctionState::Idle, None);
        self.byte_count -= self.auctions.remove(order_digest).map_or(0, |tracked| tracked.byte_count);
    }

    pub fn remove_expired(&mut self, now_ms: u64) {
        let mut unvisited_count = self.expiries.len();
        while let Some(&(expiry_ms, order_digest)) = self.expiries.front()
            && (expiry_ms <= now_ms || self.byte_count > MAX_BOOK_BYTES)
        {
            self.expiries.pop_front();
            unvisited_count = unvisited_count.saturating_sub(1);
            let Some(tracked) = self.get(&order_digest).filter(|tracked| tracked.expiry_ms == expiry_ms)
            else {
                continue;
            };
            if expiry_ms > now_ms && unvisited_count > 0 && tracked.state != AuctionState::Idle {
                self.expiries.push_back((expiry_ms, order_digest));
            } else {
                self.remove(&order_digest);
            }
        }
    }
}
