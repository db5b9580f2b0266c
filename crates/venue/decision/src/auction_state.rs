//! One auction at its coordinator, as a state machine without I/O.
//!
//! ```text
//! Collecting ──complete, notes confirmed──▶ Awarded ──funded──▶ Proposing
//! Awarded ──shortfall or waiver──▶ Collecting ──no winner, at a fixed time──▶ Proposing
//! Collecting, Awarded ──out of time──▶ Ended
//! ```
//!
//! An input only records what has arrived. [`TrackedAuction::advance`] then makes every transition that is due.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Auction, CompleteAuction, DealerMask, Order, Quote, QuoteFunding, Response, Waiver,
    messages::{OrderRefusal, OverdueReport},
    timing::{
        AWARD_MARGIN_MS, AWARD_TIMEOUT_MS, MAX_WAIT_MS, MIN_SETTLEMENT_MS, NO_MATCH_DELAY_PERCENT,
        REPORT_DELAY_MS, REPORT_INTERVAL_MS, WAIVER_MARGIN_MS,
    },
};
use vireo_protocol::Nullifier;

/// The least wait for a deadline in ledger time, which stops during a halt.
const MIN_LEDGER_WAIT_MS: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AuctionState {
    /// It waits for responses, for the check of the client's notes, or for the time of a no-trade result.
    Collecting,
    Awarded {
        dealer: PublicKey,
        timeout_ms: u64,
    },
    /// The auction no longer changes. With a `missing_note` it has no trade, whatever its quotes.
    Proposing {
        missing_note: Option<Nullifier>,
    },
    /// This member has signed the auction as one without a trade, and proposes nothing else for the attempt.
    Unmatched {
        missing_note: Option<Nullifier>,
    },
    /// It was refused, certified or abandoned. Its responses remain as evidence of an equivocation.
    Ended,
}

/// What is known of the client's input notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NoteStatus {
    Unchecked,
    Checking,
    Confirmed,
    Missing(Nullifier),
    /// The order is refused when its auction closes.
    InvalidOrder,
}

/// The clocks that a transition reads.
#[derive(Clone, Copy)]
pub(crate) struct Time {
    pub now_ms: u64,
    pub ledger_time_ms: u64,
    /// The ledger's wall time.
    pub wall_time_ms: u64,
    /// The time until the attempt's expiry or date bound.
    pub remaining_ms: u64,
}

/// What the coordinator must do after a transition.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    CheckNotes,
    Award(PublicKey),
    /// It also repeats the requests or the award.
    Report(OverdueReport),
    Propose,
    Refuse(OrderRefusal),
}

/// The result of [`TrackedAuction::advance`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Step {
    Act(Action),
    /// Nothing is due before this time, or before the next input.
    Wait(Option<u64>),
}

pub(crate) struct TrackedAuction {
    pub order_digest: Digest,
    auction: Arc<Auction>,
    state: AuctionState,
    pub notes: NoteStatus,
    pub is_order_verified: bool,
    /// Whether the client's gateway has called the order overdue, so that another member may propose it too.
    pub is_overdue: bool,
    /// Whether the client may be revoking its notes, so that only a check of the complete auction counts.
    may_be_revoked: bool,
    /// It replaces the responses once no award stands.
    cancellation: Option<Waiver>,
    /// Dealers that have sent an invalid response or have been passed over, and get no second try.
    excluded_dealers: DealerMask,
    /// The earliest time at which the auction closes without a winner.
    no_match_ms: u64,
    /// The end of the quote timeout.
    timeout_ms: u64,
    completed_ms: Option<u64>,
    next_report_ms: u64,
}

impl TrackedAuction {
    /// `auction` has no responses, or those of an earlier run at this member.
    pub fn open(order_digest: Digest, auction: Arc<Auction>, now_ms: u64, quote_timeout_ms: u64) -> Self {
        Self {
            order_digest,
            auction,
            state: AuctionState::Collecting,
            notes: NoteStatus::Unchecked,
            is_order_verified: false,
            is_overdue: false,
            may_be_revoked: false,
            cancellation: None,
            excluded_dealers: 0,
            no_match_ms: now_ms + quote_timeout_ms * NO_MATCH_DELAY_PERCENT / 100,
            timeout_ms: now_ms + quote_timeout_ms,
            completed_ms: None,
            next_report_ms: now_ms + quote_timeout_ms,
        }
    }

    /// Returns an auction that this member has signed, in `state`.
    pub fn from_signed(order_digest: Digest, auction: Arc<Auction>, state: AuctionState) -> Self {
        Self { state, is_order_verified: true, ..Self::open(order_digest, auction, 0, 0) }
    }

    pub fn get_auction(&self) -> &Arc<Auction> {
        &self.auction
    }

    pub fn get_order(&self) -> &Order {
        &self.auction.order
    }

    pub fn get_state(&self) -> AuctionState {
        self.state
    }

    pub fn get_no_match_ms(&self) -> u64 {
        self.no_match_ms
    }

    /// Returns whether this member coordinates the auction.
    pub fn is_active(&self) -> bool {
        !matches!(self.state, AuctionState::Unmatched { .. } | AuctionState::Ended)
    }

    /// Returns the dealers whose responses would still be taken, and are needed.
    pub fn get_awaited_dealers(&self) -> DealerMask {
        let is_collecting = self.state == AuctionState::Collecting && self.cancellation.is_none();
        if is_collecting { self.auction.get_missing_dealers() & !self.excluded_dealers } else { 0 }
    }

    pub fn find_response(&self, dealer: &PublicKey) -> Option<&Response> {
        self.auction.find_response(dealer)
    }

    /// `dealer` must have had an award.
    pub fn get_quote(&self, dealer: &PublicKey) -> &Quote {
        self.find_response(dealer).and_then(Response::as_quote).expect("only a quote is awarded")
    }

    /// Keeps the first response of each dealer. A waived dealer's counts until another quote is awarded.
    pub fn add_response(&mut self, response: Response) {
        let mask = self.get_order().terms.get_dealer_mask(response.get_dealer()) & !self.excluded_dealers;
        if let (AuctionState::Collecting, Err(index)) = (self.state, self.find_index(response.get_dealer()))
            && mask != 0
            && (self.auction.get_missing_dealers() & mask != 0 || !self.has_funded_quote())
        {
            Arc::make_mut(&mut self.auction).responses.insert(index, response);
        }
    }

    pub fn is_awarded_to(&self, dealer: &PublicKey) -> bool {
        matches!(self.state, AuctionState::Awarded { dealer: awarded, .. } if awarded == *dealer)
    }

    /// Ignores a funding that does not answer the open award.
    pub fn add_funding(&mut self, dealer: &PublicKey, funding: QuoteFunding) {
        if self.is_awarded_to(dealer) {
            let is_funded = matches!(funding, QuoteFunding::Funded(_));
            self.set_funding(dealer, Some(funding));
            self.state = AuctionState::Collecting;
            self.cancellation = self.cancellation.filter(|_| !is_funded);
        }
    }

    /// Returns whether `dealers` would waive more than the auction's waiver does.
    pub fn is_waiver_new(&self, dealers: DealerMask) -> bool {
        let waived = self.cancellation.or(self.auction.waiver).map_or(0, |waiver| waiver.dealers);
        matches!(self.state, AuctionState::Collecting | AuctionState::Awarded { .. })
            && dealers != waived
            && dealers & waived == waived
    }

    pub fn add_waiver(&mut self, waiver: Waiver) {
        match self.is_waiver_new(waiver.dealers) {
            true if waiver.is_cancellation() => self.cancellation = Some(waiver),
            true => Arc::make_mut(&mut self.auction).waiver = Some(waiver),
            false => {}
        }
    }

    /// Removes the response of `dealer` and takes no other, so that only a waiver can complete the auction.
    pub fn exclude_dealer(&mut self, dealer: &PublicKey) {
        self.excluded_dealers |= self.get_order().terms.get_dealer_mask(dealer);
        if let Ok(index) = self.find_index(dealer) {
            Arc::make_mut(&mut self.auction).responses.remove(index);
            if self.is_active() {
                (self.state, self.completed_ms) = (AuctionState::Collecting, None);
            }
        }
    }

    /// Discards the funding of a closed auction, so that its award is open again and already overdue.
    pub fn reject_funding(&mut self, dealer: &PublicKey, now_ms: u64) {
        if matches!(self.state, AuctionState::Proposing { .. }) {
            self.set_funding(dealer, None);
            (self.state, self.next_report_ms) =
                (AuctionState::Awarded { dealer: *dealer, timeout_ms: now_ms }, now_ms);
        }
    }

    /// Discards what is known of the client's notes, since the client may be about to spend them.
    pub fn expect_revocation(&mut self) {
        self.may_be_revoked = true;
        if self.notes == NoteStatus::Confirmed {
            self.notes = NoteStatus::Unchecked;
        }
    }

    /// Records that a settlement node has all the client's notes.
    pub fn confirm_notes(&mut self) {
        let is_premature = self.may_be_revoked && self.completed_ms.is_none();
        self.notes = if is_premature { NoteStatus::Unchecked } else { NoteStatus::Confirmed };
    }

    pub fn end(&mut self) {
        if self.is_active() {
            self.state = AuctionState::Ended;
        }
    }

    /// Makes the next transition that is due. The caller repeats it until the result is [`Step::Wait`].
    pub fn advance(&mut self, time: Time, is_silent: impl Fn(&PublicKey) -> bool) -> Step {
        match self.state {
            AuctionState::Collecting => self.advance_collecting(time, is_silent),
            AuctionState::Awarded { timeout_ms, .. } if time.now_ms < timeout_ms => {
                Step::Wait(Some(timeout_ms))
            }
            AuctionState::Awarded { dealer, .. } => self.advance_overdue_award(time, dealer, is_silent),
            AuctionState::Proposing { .. } | AuctionState::Unmatched { .. } | AuctionState::Ended => {
                Step::Wait(None)
            }
        }
    }

    fn advance_collecting(&mut self, time: Time, is_silent: impl Fn(&PublicKey) -> bool) -> Step {
        if let Some(waiver) = self.cancellation.take() {
            let auction = Arc::make_mut(&mut self.auction);
            (auction.responses, auction.waiver) = (Vec::new(), Some(waiver));
            return self.propose(None);
        }
        let end_ms = self.get_end_ms(time);
        let Some(complete) = CompleteAuction::new(&self.auction) else {
            return if end_ms <= time.now_ms {
                self.refuse(OrderRefusal::Incomplete)
            } else if self.notes == NoteStatus::Unchecked
                && !self.may_be_revoked
                && self.auction.has_eligible_quote()
            {
                self.check_notes()
            } else {
                self.report_missing_dealers(time, is_silent)
                    .unwrap_or(Step::Wait(Some(end_ms.min(self.next_report_ms))))
            };
        };
        let (is_funded, best_quote) = (complete.has_winner(), complete.find_best_quote());
        let best_quote = best_quote
            .map(|quote| (quote.dealer, is_too_old(quote.award_deadline_ms, quote.max_wall_time_ms, time)));
        let completed_ms = *self.completed_ms.get_or_insert(time.now_ms);
        match (best_quote, self.notes) {
            _ if is_funded => self.propose(None),
            _ if end_ms <= time.now_ms => self.refuse(OrderRefusal::Incomplete),
            (Some((_, false)), NoteStatus::Unchecked) => self.check_notes(),
            (Some((_, false)), NoteStatus::Checking) => Step::Wait(Some(end_ms)),
            (Some((dealer, false)), NoteStatus::Confirmed) => {
                let timeout_ms = time.now_ms + AWARD_TIMEOUT_MS;
                (self.state, self.next_report_ms) =
                    (AuctionState::Awarded { dealer, timeout_ms }, timeout_ms);
                Step::Act(Action::Award(dealer))
            }
            _ => {
                // Within the quote timeout this is one of two times, so it does not show when the dealers answered.
                let close_ms =
                    if completed_ms <= self.no_match_ms { self.no_match_ms } else { self.timeout_ms };
                match (self.get_expired_dealers(time), self.notes) {
                    _ if time.now_ms < close_ms => Step::Wait(Some(close_ms.min(end_ms))),
                    (0, NoteStatus::Missing(note_id)) if best_quote.is_some() => self.propose(Some(note_id)),
                    (0, _) => self.propose(None),
                    (dealers, _) => self.refuse(OrderRefusal::ResponseExpired { dealers }),
                }
            }
        }
    }

    fn advance_overdue_award(
        &mut self,
        time: Time,
        dealer: PublicKey,
        is_silent: impl Fn(&PublicKey) -> bool,
    ) -> Step {
        let (dealers, end_ms) = (self.get_order().terms.get_dealer_mask(&dealer), self.get_end_ms(time));
        if self.cancellation.or(self.auction.waiver).is_some_and(|waiver| waiver.dealers & dealers != 0) {
            self.exclude_dealer(&dealer);
            return self.advance_collecting(time, is_silent);
        }
        let quote = self.get_quote(&dealer);
        let lifetime_ms = quote.expiry_ms.saturating_sub(time.ledger_time_ms);
        if self.next_report_ms <= time.now_ms {
            self.next_report_ms = time.now_ms + REPORT_INTERVAL_MS;
            Step::Act(Action::Report(OverdueReport {
                order_digest: self.order_digest,
                dealers,
                is_awarded: true,
            }))
        } else if end_ms <= time.now_ms {
            self.refuse(OrderRefusal::Incomplete)
        } else if lifetime_ms == 0 {
            self.refuse(OrderRefusal::QuoteExpired { dealer })
        } else {
            Step::Wait(Some(
                end_ms.min(self.next_report_ms).min(compute_ledger_deadline_ms(time, lifetime_ms)),
            ))
        }
    }

    /// Reports the silent dealers from the end of the quote timeout, and the others [`REPORT_DELAY_MS`] later.
    fn report_missing_dealers(&mut self, time: Time, is_silent: impl Fn(&PublicKey) -> bool) -> Option<Step> {
        if time.now_ms < self.next_report_ms {
            return None;
        }
        let (mut dealers, overdue_ms) =
            (self.auction.get_missing_dealers(), self.timeout_ms + REPORT_DELAY_MS);
        self.next_report_ms = time.now_ms + REPORT_INTERVAL_MS;
        if time.now_ms < overdue_ms {
            let terms = &self.auction.order.terms;
            let silent_dealers = terms.list_dealers(dealers).filter(|dealer| is_silent(dealer));
            dealers = silent_dealers.map(|dealer| terms.get_dealer_mask(dealer)).sum();
            self.next_report_ms = overdue_ms;
        }
        let report = OverdueReport { order_digest: self.order_digest, dealers, is_awarded: false };
        (dealers != 0).then_some(Step::Act(Action::Report(report)))
    }

    /// Returns the time from which the auction gets no award and no no-trade result.
    fn get_end_ms(&self, time: Time) -> u64 {
        let spare_ms = time.remaining_ms.saturating_sub(MIN_SETTLEMENT_MS);
        (self.timeout_ms + MAX_WAIT_MS + WAIVER_MARGIN_MS).min(compute_ledger_deadline_ms(time, spare_ms))
    }

    /// Returns the dealers whose quotes or declines were firm, and are now too old to award.
    fn get_expired_dealers(&self, time: Time) -> DealerMask {
        let order = self.get_order();
        let is_expired = |response: &&Response| {
            let max_wall_time_ms = response.as_quote().and_then(|quote| quote.max_wall_time_ms);
            let deadline_ms =
                response.get_award_deadline_ms().filter(|deadline_ms| order.is_firm(*deadline_ms));
            response.get_funding().is_none()
                && deadline_ms.is_some_and(|deadline_ms| is_too_old(deadline_ms, max_wall_time_ms, time))
        };
        (self.auction.responses.iter().filter(is_expired))
            .map(|response| order.terms.get_dealer_mask(response.get_dealer()))
            .sum()
    }

    fn check_notes(&mut self) -> Step {
        self.notes = NoteStatus::Checking;
        Step::Act(Action::CheckNotes)
    }

    fn propose(&mut self, missing_note: Option<Nullifier>) -> Step {
        self.state = AuctionState::Proposing { missing_note };
        Step::Act(Action::Propose)
    }

    fn refuse(&mut self, refusal: OrderRefusal) -> Step {
        self.state = AuctionState::Ended;
        Step::Act(Action::Refuse(refusal))
    }

    fn has_funded_quote(&self) -> bool {
        self.auction
            .responses
            .iter()
            .any(|response| matches!(response.get_funding(), Some(QuoteFunding::Funded(_))))
    }

    fn find_index(&self, dealer: &PublicKey) -> Result<usize, usize> {
        self.auction.responses.binary_search_by(|response| response.get_dealer().cmp(dealer))
    }

    fn set_funding(&mut self, dealer: &PublicKey, funding: Option<QuoteFunding>) {
        if let Ok(index) = self.find_index(dealer)
            && let Response::Quote(_, stored) = &mut Arc::make_mut(&mut self.auction).responses[index]
        {
            *stored = funding;
        }
    }
}

fn is_too_old(award_deadline_ms: u64, max_wall_time_ms: Option<u64>, time: Time) -> bool {
    award_deadline_ms < time.ledger_time_ms.saturating_add(AWARD_MARGIN_MS)
        || max_wall_time_ms
            .is_some_and(|bound_ms| bound_ms < time.wall_time_ms.saturating_add(AWARD_MARGIN_MS))
}

/// Returns the member's time at which `wait_ms` of ledger time will have passed.
fn compute_ledger_deadline_ms(time: Time, wait_ms: u64) -> u64 {
    time.now_ms.saturating_add(if wait_ms == 0 { 0 } else { wait_ms.max(MIN_LEDGER_WAIT_MS) })
}
