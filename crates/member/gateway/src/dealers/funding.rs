//! Reserves a dealer's notes for its awards. No other code of a dealer uses the allocator.
//!
//! One reservation serves the attempts at an order, since the ledger honours one at most. It ends with the last of their
//! quotes. A lying coordinator can award any quote, so notes are held for long only once the trade is certified,
//! and only while its venue settles trades. An order that has lost its notes gets exact ones, which no other award needs.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, RngExt};
use smallvec::SmallVec;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::timing::{
    AWARD_TIMEOUT_MS, HOLD_CHECK_INTERVAL_MS, PREEMPTION_DELAY_MS, STALLED_VENUE_MS, TIMELY_FUNDING_MS,
    UNCERTIFIED_HOLD_MS,
};
use vireo_protocol::{AssetId, VenueId, list_input_assets};
use vireo_wallet::{GroupId, Need};

use super::client_limits::Pair;
use crate::accounts::{AccountIndex, Accounts, Holder, ReservationId};

/// A dealer, and one of its assets.
pub(super) type Holding = (AccountIndex, AssetId);

/// What an award asks of its dealer.
pub(super) struct AwardTerms {
    pub order_digest: Digest,
    pub pair: Pair,
    /// The decision node that has sent the award.
    pub member: PublicKey,
    pub venue: VenueId,
    /// The amount of each asset that the dealer delivers.
    pub legs: Vec<(AssetId, u64)>,
    /// Whether the ledger has refused the dealer's trade of another attempt at the order.
    pub was_refused: bool,
    /// Whether a refusal would cost only time: the order outlasts this attempt, and accepts no earlier price.
    pub is_repeatable: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Time {
    local_ms: u64,
    /// The time up to which the gateway has read the ledger. It stops in a halt, and jumps after a lag.
    ledger_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hold {
    /// From `yield_ms` on, the dealer's own orders must yield their notes.
    Waiting {
        since_ms: u64,
        yield_ms: u64,
    },
    /// The funded quote has yet to leave. The award arrived at `awarded_ms`.
    Signing {
        awarded_ms: u64,
    },
    Uncertified {
        since_ms: u64,
        is_timely: bool,
    },
    /// Another member's award has taken the notes. A certificate may still arrive in time.
    Preempted {
        since_ms: u64,
        is_timely: bool,
    },
    /// No certificate has arrived in time, or the venue has stalled after it.
    Released,
    /// `has_blocked` is whether the notes have since kept another request from being quoted or funded.
    Certified {
        /// The time of the certificate, or of a later attempt's award.
        since: Time,
        has_blocked: bool,
    },
    /// An earlier process has funded the quote, and may have seen its certificate.
    Restored {
        since_ms: u64,
    },
}

struct Reservation {
    pair: Pair,
    /// The latest decision node to award one of the quotes.
    member: PublicKey,
    venue: VenueId,
    /// See [`AwardTerms::is_repeatable`]. Otherwise a certified trade keeps its notes until it expires.
    is_repeatable: bool,
    /// Whether three members have awarded it. While it waits, it then preempts the holds of `member` too.
    is_confirmed: bool,
    legs: Vec<(AssetId, u64)>,
    /// The order digests of the attempts that it serves.
    attempts: SmallVec<[Digest; 1]>,
    /// Empty while it waits.
    inputs: Vec<GroupId>,
    hold: Hold,
}

/// Why a quote needs its notes no longer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    Expiry,
    Other,
}

#[derive(PartialEq, Eq)]
pub(super) enum FundingAction {
    /// Signs a funded quote on `inputs` for each attempt, or a shortfall if `inputs` is empty.
    Sign { dealer: AccountIndex, attempts: SmallVec<[Digest; 1]>, inputs: Vec<GroupId> },
    /// The fundings of `attempts` hold their notes again, which a later funding may have held in between.
    LogRenewal { dealer: AccountIndex, attempts: SmallVec<[Digest; 1]> },
    /// A certified trade has not reached the ledger.
    Distrust(Pair),
    /// The member has made the dealer hold notes for the client without a trade.
    CountFailedMatch(PublicKey, Pair),
    /// The dealer's own orders must yield their notes of this asset to these awards.
    YieldNotes(Holding, Vec<Holder>),
}

#[derive(Default)]
pub(super) struct Reservations {
    reservations: BTreeMap<ReservationId, Reservation>,
    next_id: ReservationId,
    next_check_ms: u64,
    /// That of the current round.
    time: Time,
    /// The ledger time at which each venue has last settled a trade that had held notes.
    progress_times_ms: BTreeMap<VenueId, u64>,
    /// The holdings whose certified trades have caused a decline or a shortfall since the last check.
    exhausted_holdings: BTreeSet<Holding>,
    actions: Vec<FundingAction>,
}

fn list_needs(legs: &[(AssetId, u64)]) -> SmallVec<[Need; 1]> {
    legs.iter().map(|&(asset, amount)| Need::new(asset, amount)).collect()
}

/// Returns whether `held` has the assets of `legs`, and at least their amounts.
fn covers_legs(held: &[(AssetId, u64)], legs: &[(AssetId, u64)]) -> bool {
    held.len() == legs.len()
        && legs.iter().all(|(asset, amount)| held.iter().any(|leg| leg.0 == *asset && leg.1 >= *amount))
}

/// Returns the amount of `asset` that `dealer` may quote against: its settled total less its certified trades and its
/// payments in progress.
pub(super) fn get_quotable_total(accounts: &Accounts, dealer: AccountIndex, asset: &AssetId) -> u128 {
    let allocator = &accounts[dealer].get_funds().allocator;
    allocator.get_uncertified_total(asset).saturating_sub(allocator.get_debit_total(asset))
}

impl Reservation {
    fn list_holdings(&self) -> impl Iterator<Item = Holding> {
        self.legs.iter().map(|(asset, _)| (self.pair.0, *asset))
    }

    /// Returns whether its notes, or those that it waits for, can fund `legs` too.
    fn can_serve(&self, accounts: &Accounts, legs: &[(AssetId, u64)]) -> bool {
        match self.hold {
            Hold::Waiting { .. } => covers_legs(&self.legs, legs),
            Hold::Preempted { .. } | Hold::Released => false,
            _ => accounts[self.pair.0].get_funds().create_funding(&self.inputs).is_some_and(|funding| {
                let totals =
                    funding.get_totals().iter().map(|total| total.value.try_into().unwrap_or(u64::MAX));
                covers_legs(
                    &Vec::from_iter(list_input_assets(funding.get_inputs()).into_iter().zip(totals)),
                    legs,
                )
            }),
        }
    }

    fn restore_inputs(&self, accounts: &mut Accounts, id: ReservationId) -> bool {
        let allocator = accounts.update_allocator(self.pair.0);
        allocator.restore_reservation(Holder::Quote(id), &list_needs(&self.legs), &self.inputs)
    }

    /// Holds the released inputs again, if they are free.
    fn renew_inputs(
        &self,
        accounts: &mut Accounts,
        id: ReservationId,
        actions: &mut Vec<FundingAction>,
    ) -> bool {
        let is_renewed = self.restore_inputs(accounts, id);
        if is_renewed {
            actions.push(FundingAction::LogRenewal { dealer: self.pair.0, attempts: self.attempts.clone() });
        }
        is_renewed
    }
}

impl Reservations {
    pub fn take_actions(&mut self) -> Vec<FundingAction> {
        std::mem::take(&mut self.actions)
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        (!self.reservations.is_empty()).then_some(self.next_check_ms)
    }

    pub fn is_certified(&self, id: ReservationId) -> bool {
        self.reservations
            .get(&id)
            .is_some_and(|reservation| matches!(reservation.hold, Hold::Certified { .. }))
    }

    /// Returns whether the reservation `id` holds notes for a certified trade of at least `legs`.
    pub fn is_certified_for(&self, id: ReservationId, legs: &[(AssetId, u64)]) -> bool {
        self.is_certified(id) && covers_legs(&self.reservations[&id].legs, legs)
    }

    /// Returns whether `dealer` may quote for `legs`.
    pub fn check_holdings(
        &mut self,
        accounts: &Accounts,
        dealer: AccountIndex,
        legs: &[(AssetId, u64)],
    ) -> bool {
        // An authorization needs an input of each asset that it delivers, even for an amount of zero.
        let is_short = |(asset, amount): &&(AssetId, u64)| {
            get_quotable_total(accounts, dealer, asset) < (*amount).max(1).into()
        };
        let Some((asset, amount)) = legs.iter().find(is_short) else { return true };
        let allocator = &accounts[dealer].get_funds().allocator;
        if !self.reservations.is_empty()
            && allocator.get_total(asset) >= u128::from(*amount) + allocator.get_debit_total(asset)
        {
            self.exhausted_holdings.insert((dealer, *asset));
        }
        false
    }

    /// Starts to fund an award, on one of `related_ids` if that can serve it. Those are of other attempts at its order.
    pub fn reserve_notes(
        &mut self,
        accounts: &mut Accounts,
        now_ms: u64,
        award: AwardTerms,
        related_ids: SmallVec<[ReservationId; 1]>,
        rng: &mut impl Rng,
    ) -> ReservationId {
        let can_serve = |id: &ReservationId| {
            self.reservations.get(id).is_some_and(|related| related.can_serve(accounts, &award.legs))
        };
        if let Some(id) = related_ids.iter().copied().find(can_serve) {
            let reservation = self.reservations.get_mut(&id).expect("the reservation was just found");
            reservation.attempts.push(award.order_digest);
            (reservation.member, reservation.venue) = (award.member, award.venue);
            reservation.is_repeatable &= award.is_repeatable;
            if !reservation.inputs.is_empty() {
                let (attempts, inputs) = ([award.order_digest].into(), reservation.inputs.clone());
                self.actions.push(FundingAction::Sign { dealer: award.pair.0, attempts, inputs });
            }
            match &mut reservation.hold {
                Hold::Uncertified { .. } => reservation.hold = Hold::Signing { awarded_ms: now_ms },
                Hold::Certified { since, .. } => *since = self.time,
                _ => {}
            }
            return id;
        }
        // Two dealers that wait for each other's orders must not both yield.
        let yield_ms = now_ms + AWARD_TIMEOUT_MS + rng.random_range(0..AWARD_TIMEOUT_MS);
        let (dealer, needs) = (award.pair.0, list_needs(&award.legs));
        let has_lost_notes = award.was_refused
            || (related_ids.iter().filter_map(|id| self.reservations.get(id)))
                .any(|related| matches!(related.hold, Hold::Preempted { .. } | Hold::Released));
        let id = self.insert_reservation(award, Vec::new(), Hold::Waiting { since_ms: now_ms, yield_ms });
        let allocator = accounts.update_allocator(dealer);
        let result = match has_lost_notes {
            true => allocator.request_exact_notes(Holder::Quote(id), &needs),
            false => allocator.request_for_award(Holder::Quote(id), &needs),
        };
        if result.is_err() {
            self.handle_allocation(id, Vec::new());
        }
        id
    }

    /// Holds the `inputs` of a logged funding again, if they are unspent.
    pub fn restore_notes(
        &mut self,
        accounts: &mut Accounts,
        now_ms: u64,
        award: AwardTerms,
        inputs: Vec<GroupId>,
        related_ids: impl IntoIterator<Item = ReservationId>,
    ) -> ReservationId {
        for id in related_ids {
            if let Some(related) = self.reservations.get_mut(&id).filter(|related| related.inputs == inputs) {
                related.attempts.push(award.order_digest);
                return id;
            }
        }
        let id = self.insert_reservation(award, inputs, Hold::Released);
        let reservation = self.reservations.get_mut(&id).expect("the reservation was just inserted");
        if reservation.restore_inputs(accounts, id) {
            reservation.hold = Hold::Restored { since_ms: now_ms };
        }
        id
    }

    fn insert_reservation(&mut self, award: AwardTerms, inputs: Vec<GroupId>, hold: Hold) -> ReservationId {
        let AwardTerms { order_digest, pair, member, venue, legs, is_repeatable, .. } = award;
        self.next_id += 1;
        let attempts = [order_digest].into();
        self.reservations.insert(
            self.next_id,
            Reservation {
                pair,
                member,
                venue,
                is_repeatable,
                is_confirmed: false,
                legs,
                attempts,
                inputs,
                hold,
            },
        );
        self.next_id
    }

    /// Handles the allocator's answer. `inputs` is empty if the holding cannot cover the award.
    pub fn handle_allocation(&mut self, id: ReservationId, inputs: Vec<GroupId>) {
        let Some(reservation) = self.reservations.get_mut(&id) else { return };
        let Hold::Waiting { since_ms, .. } = reservation.hold else { return };
        let (dealer, attempts) = (reservation.pair.0, reservation.attempts.clone());
        if inputs.is_empty() {
            self.exhausted_holdings.extend(reservation.list_holdings());
            self.reservations.remove(&id);
        } else {
            reservation.hold = Hold::Signing { awarded_ms: since_ms };
            reservation.inputs = inputs.clone();
        }
        self.actions.push(FundingAction::Sign { dealer, attempts, inputs });
    }

    /// Starts the time in which the funded quote, which has just left, must be certified.
    pub fn record_departure(&mut self, now_ms: u64, id: ReservationId) {
        if let Some(reservation) = self.reservations.get_mut(&id)
            && let Hold::Signing { awarded_ms } = reservation.hold
        {
            let is_timely = now_ms <= awarded_ms + TIMELY_FUNDING_MS;
            reservation.hold = Hold::Uncertified { since_ms: now_ms, is_timely };
        }
    }

    /// Records that a correct member is among those that have awarded the quote.
    pub fn confirm_award(&mut self, id: ReservationId) {
        self.reservations.entry(id).and_modify(|reservation| reservation.is_confirmed = true);
    }

    /// Handles a further award of a funded quote. Returns whether it may be sent again, since no other holder has its notes.
    ///
    /// If they are spent, the ledger's refusal makes the client repeat the order at once. Silence would get the dealer waived.
    pub fn renew_hold(
        &mut self,
        accounts: &mut Accounts,
        now_ms: u64,
        id: ReservationId,
        (member, is_new_member): (PublicKey, bool),
    ) -> bool {
        let Some(reservation) = self.reservations.get_mut(&id) else { return false };
        let is_renewed = match reservation.hold {
            Hold::Uncertified { .. } => is_new_member,
            Hold::Preempted { .. } | Hold::Released
                if !reservation.renew_inputs(accounts, id, &mut self.actions) =>
            {
                return !accounts[reservation.pair.0].get_funds().are_on_ledger(&reservation.inputs);
            }
            Hold::Preempted { .. } | Hold::Released => true,
            Hold::Waiting { .. } | Hold::Signing { .. } | Hold::Certified { .. } | Hold::Restored { .. } => {
                false
            }
        };
        if is_renewed {
            reservation.member = member;
            reservation.hold = Hold::Uncertified { since_ms: now_ms, is_timely: true };
        }
        true
    }

    /// Holds the notes until the ledger decides. With `is_expected`, later quotes and awards take them as spent.
    pub fn record_certificate(&mut self, accounts: &mut Accounts, id: ReservationId, is_expected: bool) {
        let Some(reservation) = self.reservations.get_mut(&id) else { return };
        match reservation.hold {
            Hold::Waiting { .. } | Hold::Certified { .. } => return,
            Hold::Preempted { .. } if !reservation.renew_inputs(accounts, id, &mut self.actions) => {
                return reservation.hold = Hold::Released;
            }
            Hold::Released if !reservation.renew_inputs(accounts, id, &mut self.actions) => return,
            _ => reservation.hold = Hold::Certified { since: self.time, has_blocked: false },
        }
        if is_expected {
            accounts.update_allocator(reservation.pair.0).record_certificate(Holder::Quote(id));
        }
    }

    /// Ends the part of the attempt `order_digest` in a reservation, and the reservation with its last attempt.
    pub fn release_notes(
        &mut self,
        accounts: &mut Accounts,
        id: ReservationId,
        order_digest: Digest,
        ending: Ending,
    ) {
        let Some(reservation) = self.reservations.get_mut(&id) else { return };
        let (Reservation { pair, member, venue, hold, .. }, holder) = (&*reservation, Holder::Quote(id));
        let allocator = accounts.update_allocator(pair.0);
        match (ending, hold) {
            (Ending::Expiry, Hold::Certified { has_blocked: true, .. }) => {
                self.actions.push(FundingAction::CountFailedMatch(*member, *pair))
            }
            (Ending::Expiry, Hold::Certified { .. }) => self.actions.push(FundingAction::Distrust(*pair)),
            (Ending::Other, Hold::Certified { .. }) => {
                _ = self.progress_times_ms.insert(*venue, self.time.ledger_ms)
            }
            _ => {}
        }
        reservation.attempts.retain(|attempt| *attempt != order_digest);
        if reservation.attempts.is_empty() {
            allocator.release(holder);
            self.reservations.remove(&id);
        }
    }

    /// Frees the notes that lack a certificate for too long, and those that a waiting award may preempt.
    pub fn check_holds(&mut self, accounts: &mut Accounts, now_ms: u64, ledger_time_ms: u64) {
        self.time = Time { local_ms: now_ms, ledger_ms: ledger_time_ms };
        let Some(lateness_ms) = now_ms.checked_sub(self.next_check_ms) else { return };
        let previous_check_ms = self.next_check_ms.saturating_sub(HOLD_CHECK_INTERVAL_MS);
        self.next_check_ms = now_ms + HOLD_CHECK_INTERVAL_MS;
        // A gateway that has missed its timer has yet to read the reports that have arrived since its previous check.
        let now_ms = if lateness_ms > HOLD_CHECK_INTERVAL_MS { previous_check_ms } else { now_ms };
        let waiting_members = self.check_waiting_awards(now_ms);
        let waiting_venues = self.find_waiting_venues();
        let exhausted_holdings = std::mem::take(&mut self.exhausted_holdings);
        let mut preempted_sources = BTreeSet::new();
        for (&id, reservation) in &mut self.reservations {
            let source = (reservation.member, reservation.pair);
            let has_waiting_rival = || {
                let mut members =
                    reservation.list_holdings().filter_map(|holding| waiting_members.get(&holding));
                members.any(|members| members.iter().any(|member| *member != Some(source.0)))
            };
            let is_blocking =
                |holding| waiting_members.contains_key(&holding) || exhausted_holdings.contains(&holding);
            let is_venue_stalled = |since: Time| {
                let progress_ms = self.progress_times_ms.get(&reservation.venue).copied().unwrap_or(0);
                now_ms >= since.local_ms + STALLED_VENUE_MS
                    && ledger_time_ms >= since.ledger_ms.max(progress_ms) + STALLED_VENUE_MS
            };
            let is_awaited_elsewhere = |holding| {
                waiting_venues
                    .get(&holding)
                    .is_some_and(|venues| venues.iter().any(|venue| *venue != reservation.venue))
            };
            reservation.hold = match reservation.hold {
                Hold::Uncertified { since_ms, is_timely } | Hold::Preempted { since_ms, is_timely }
                    if now_ms >= since_ms + UNCERTIFIED_HOLD_MS =>
                {
                    self.actions
                        .extend(is_timely.then_some(FundingAction::CountFailedMatch(source.0, source.1)));
                    Hold::Released
                }
                Hold::Uncertified { since_ms, is_timely }
                    if now_ms >= since_ms + PREEMPTION_DELAY_MS && has_waiting_rival() =>
                {
                    preempted_sources.insert(source);
                    Hold::Preempted { since_ms, is_timely }
                }
                Hold::Restored { since_ms }
                    if now_ms >= since_ms + PREEMPTION_DELAY_MS && has_waiting_rival() =>
                {
                    Hold::Released
                }
                Hold::Certified { since, .. }
                    if reservation.is_repeatable
                        && is_venue_stalled(since)
                        && reservation.list_holdings().any(is_awaited_elsewhere) =>
                {
                    self.actions.push(FundingAction::Distrust(reservation.pair));
                    Hold::Released
                }
                Hold::Certified { since, has_blocked: false }
                    if reservation.list_holdings().any(is_blocking) =>
                {
                    reservation.hold = Hold::Certified { since, has_blocked: true };
                    continue;
                }
                _ => continue,
            };
            accounts.update_allocator(reservation.pair.0).release(Holder::Quote(id));
        }
        self.requeue_awards(accounts, &preempted_sources);
    }

    /// Returns the venues whose confirmed awards wait for each holding.
    fn find_waiting_venues(&self) -> BTreeMap<Holding, BTreeSet<VenueId>> {
        let mut venues = BTreeMap::<_, BTreeSet<_>>::new();
        for reservation in self.reservations.values() {
            if reservation.is_confirmed && matches!(reservation.hold, Hold::Waiting { .. }) {
                reservation
                    .list_holdings()
                    .for_each(|holding| _ = venues.entry(holding).or_default().insert(reservation.venue));
            }
        }
        venues
    }

    /// Returns the members whose awards have waited for each holding for longer than a split takes, with `None` for a
    /// confirmed award.
    fn check_waiting_awards(&mut self, now_ms: u64) -> BTreeMap<Holding, BTreeSet<Option<PublicKey>>> {
        let (mut waiting_members, mut starved_holdings) =
            (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (&id, reservation) in &mut self.reservations {
            let Hold::Waiting { since_ms, yield_ms } = reservation.hold else { continue };
            for holding in reservation.list_holdings().filter(|_| now_ms >= since_ms + TIMELY_FUNDING_MS) {
                waiting_members
                    .entry(holding)
                    .or_default()
                    .insert((!reservation.is_confirmed).then_some(reservation.member));
            }
            if now_ms >= yield_ms {
                for holding in reservation.list_holdings() {
                    starved_holdings.entry(holding).or_default().push(Holder::Quote(id));
                }
                reservation.hold = Hold::Waiting { since_ms, yield_ms: now_ms + AWARD_TIMEOUT_MS };
            }
        }
        self.actions.extend(
            starved_holdings
                .into_iter()
                .map(|(holding, holders)| FundingAction::YieldNotes(holding, holders)),
        );
        waiting_members
    }

    /// Moves the waiting awards of each (member, client) in `sources` to the end of their queues.
    ///
    /// Each of them would otherwise take the preempted notes in turn.
    fn requeue_awards(&mut self, accounts: &mut Accounts, sources: &BTreeSet<(PublicKey, Pair)>) {
        let mut insufficient_ids = Vec::new();
        for (&id, Reservation { pair, member, is_confirmed, legs, hold, .. }) in &self.reservations {
            if matches!(hold, Hold::Waiting { .. })
                && !is_confirmed
                && sources.contains(&(*member, *pair))
                && accounts
                    .update_allocator(pair.0)
                    .request_for_award(Holder::Quote(id), &list_needs(legs))
                    .is_err()
            {
                insufficient_ids.push(id);
            }
        }
        insufficient_ids.into_iter().for_each(|id| self.handle_allocation(id, Vec::new()));
    }
}
