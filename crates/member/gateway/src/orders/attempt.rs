//! One signed attempt at an order, from its first send until every venue that it names has an outcome.

use std::collections::BTreeMap;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Order, Unmatched,
    messages::{
        MAX_EXTENSION_MS, NO_MATCH_DELAY_PERCENT, NO_MATCH_MARGIN_MS, OrderRefusal, SealedNotice, ToVenue,
    },
};
use vireo_protocol::limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM, VENUE_COMMITTEE_SIZE};
use vireo_prover::is_notice_within_limits;

use crate::{context::Context, venues::DecisionNode};

/// An order is escalated to all members if its coordinator has not opened it within this time, or within
/// [`OPEN_TIMEOUT_RATIO`] times the mean latency if that is longer.
const MIN_OPEN_TIMEOUT_MS: u64 = 150;
const OPEN_TIMEOUT_RATIO: u64 = 4;
/// An open auction is escalated after this share of the quote timeout, or after [`MATCH_TIMEOUT_RATIO`] times the
/// mean latency if that is longer. Each escalation makes seven members ask every dealer.
const ESCALATION_PERCENT: u64 = 40;
const MATCH_TIMEOUT_RATIO: u64 = 2;
/// A coordinator is probed this long before an escalation, or [`MATCH_TIMEOUT_RATIO`] round trips if that is longer.
const MIN_PROBE_LEAD_MS: u64 = 100;
/// The most that the mean latencies add to a timeout.
const MAX_ADAPTIVE_TIMEOUT_MS: u64 = 2_000;
const MIN_ESCALATION_INTERVAL_MS: u64 = 300;
/// How long after the quote timeout a venue without an outcome counts as unresponsive.
const OUTCOME_GRACE_MS: u64 = 2_000;
/// A no-match result that comes later than this after the quote timeout shows that the venue was disrupted.
const NO_MATCH_GRACE_MS: u64 = 500;
/// A match that is not on the ledger is escalated after this time, or after [`MATCH_TIMEOUT_RATIO`] times the mean
/// latency up to the limit, and then at up to the maximum interval. Each escalation sends a whole batch again.
const MIN_MATCH_INTERVAL_MS: u64 = 1_500;
const MAX_LEDGER_TIMEOUT_MS: u64 = 4_000;
const MAX_MATCH_INTERVAL_MS: u64 = 5_000;
const MAX_BUSY_DELAY_MS: u64 = 1_000;
/// Only this many attempts are repeated for a dealer's outage, since one member's report of it may be false.
const MAX_OUTAGE_RETRIES: u16 = 8;

/// How an attempt ends without a trade. Of the outcomes of two venues, the one with the lower rank counts.
#[derive(Clone)]
pub(super) enum AttemptOutcome {
    /// `was_disrupted` means that a fault at the venue may have kept quotes out of the auction.
    Unmatched {
        no_match_reason: Unmatched,
        was_disrupted: bool,
    },
    /// The winning quote of this dealer has expired on its way to the ledger.
    QuoteExpired(PublicKey),
    /// The venue gave no outcome, or the auction timed out during an outage of a dealer's gateway.
    Unresponsive,
    Busy(DecisionNode),
    Invalid,
}

impl AttemptOutcome {
    fn get_rank(&self) -> u8 {
        match self {
            Self::Unmatched { no_match_reason: Unmatched::Timeout, .. } => 1,
            Self::Unmatched { .. } => 0,
            Self::QuoteExpired(_) | Self::Unresponsive => 2,
            Self::Busy(_) => 3,
            Self::Invalid => 4,
        }
    }
}

/// A probe is an escalation to the coordinator alone. If it answers, the real one waits until a no-match result is overdue,
/// since the other members' requests would show the dealers that the order has not matched.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeState {
    Unsent,
    Sent,
    Answered,
}

/// The attempt at one venue.
struct Path {
    coordinator: DecisionNode,
    opened_ms: Option<u64>,
    probe: ProbeState,
    /// The age that the first escalation gave the auction.
    escalated_age_ms: Option<u32>,
    /// The latest no-match result of each member.
    no_match_reasons: [Option<Unmatched>; VENUE_COMMITTEE_SIZE],
    is_invalid_at: [bool; VENUE_COMMITTEE_SIZE],
    /// The winner whose quote each member has reported as expired, by member index.
    expired_winners: BTreeMap<usize, PublicKey>,
    outcome: Option<AttemptOutcome>,
}

pub(super) struct Attempt {
    pub digest: Digest,
    pub order: Order,
    paths: Vec<Path>,
    pub sent_ms: u64,
    /// When a member first reported a match, and which member.
    pub matched: Option<(u64, DecisionNode)>,
    /// The first notice of each member, which the event of the trade opens.
    pub notices: Vec<(DecisionNode, SealedNotice)>,
    /// Whether a member that runs the auction reported the match. Any other report postpones no escalation.
    is_match_credible: bool,
    has_dealer_outage: bool,
    /// When [`Attempt::handle_timer`] is due.
    pub due_ms: Option<u64>,
}

impl Attempt {
    pub fn new(digest: Digest, order: Order, coordinators: Vec<DecisionNode>, now_ms: u64) -> Self {
        let create_path = |coordinator| Path {
            coordinator,
            opened_ms: None,
            probe: ProbeState::Unsent,
            escalated_age_ms: None,
            no_match_reasons: Default::default(),
            is_invalid_at: Default::default(),
            expired_winners: BTreeMap::new(),
            outcome: None,
        };
        let paths = coordinators.into_iter().map(create_path).collect();
        Self {
            digest,
            order,
            paths,
            sent_ms: now_ms,
            matched: None,
            notices: Vec::new(),
            is_match_credible: false,
            has_dealer_outage: false,
            due_ms: None,
        }
    }

    pub fn send_order(&mut self, context: &mut Context) {
        let message = ToVenue::Order { order: self.order.clone(), age_ms: 0, is_escalated: false };
        let coordinators = self.paths.iter().map(|Path { coordinator, .. }| {
            context.configuration.venues[usize::from(coordinator.venue)].decision_nodes[coordinator.index]
        });
        context.effects.outbox.broadcast(coordinators, &message);
        self.sent_ms = context.now_ms;
        self.due_ms = Some(context.now_ms + compute_open_timeout_ms(context));
    }

    /// Returns the outcome once every path has one.
    pub fn get_outcome(&self) -> Option<AttemptOutcome> {
        let outcomes: Option<Vec<_>> = self.paths.iter().map(|path| path.outcome.as_ref()).collect();
        Some(match outcomes?.into_iter().min_by_key(|outcome| outcome.get_rank())? {
            AttemptOutcome::Unmatched { no_match_reason: Unmatched::Timeout, .. }
                if self.has_dealer_outage =>
            {
                AttemptOutcome::Unresponsive
            }
            outcome => outcome.clone(),
        })
    }

    pub fn handle_opened(&mut self, context: &mut Context, sender: DecisionNode) {
        let Some(path) = self.paths.iter_mut().find(|path| path.coordinator == sender) else { return };
        if path.opened_ms.is_none() {
            path.opened_ms = Some(context.now_ms);
            let latency_ms = MAX_ADAPTIVE_TIMEOUT_MS.min(context.now_ms - self.sent_ms);
            context.venues.record_opening(sender.venue, latency_ms);
        } else if path.probe == ProbeState::Sent && !path.is_escalated() {
            path.probe = ProbeState::Answered;
        }
    }

    pub fn handle_refusal(&mut self, context: &mut Context, sender: DecisionNode, refusal: &OrderRefusal) {
        let Some(path) = find_open_path(&mut self.paths, sender) else { return };
        let is_from_coordinator = sender == path.coordinator && !path.is_escalated();
        match refusal {
            OrderRefusal::Busy { retry_after_ms } if is_from_coordinator && path.opened_ms.is_none() => {
                let delay_ms = MAX_BUSY_DELAY_MS.min((*retry_after_ms).into());
                context.venues.record_busy(sender.venue, context.now_ms + delay_ms);
                path.outcome = Some(AttemptOutcome::Busy(sender));
            }
            OrderRefusal::Busy { .. } => {}
            OrderRefusal::DealerDisconnected => {
                self.has_dealer_outage = self.order.get_authorization().attempt < MAX_OUTAGE_RETRIES
            }
            &OrderRefusal::QuoteExpired { dealer } => {
                path.expired_winners.insert(sender.index, dealer);
                if path.expired_winners.values().filter(|winner| **winner == dealer).count()
                    >= DECISION_WEAK_QUORUM
                {
                    // A dealer sends every venue the same quote.
                    for path in &mut self.paths {
                        path.outcome = Some(AttemptOutcome::QuoteExpired(dealer));
                    }
                }
            }
            OrderRefusal::Invalid { reason } => {
                path.is_invalid_at[sender.index] = true;
                if path.is_invalid_at.iter().filter(|is_invalid| **is_invalid).count() >= DECISION_WEAK_QUORUM
                {
                    tracing::warn!(
                        venue = sender.venue,
                        "a venue refused an order as invalid: {:.200}",
                        reason.escape_debug().to_string()
                    );
                    path.outcome = Some(AttemptOutcome::Invalid);
                } else if is_from_coordinator {
                    path.escalate_order(context, &self.order, 0);
                }
            }
        }
    }

    pub fn handle_no_match(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        no_match_reason: Unmatched,
    ) {
        let Some(path) = find_open_path(&mut self.paths, sender) else { return };
        path.no_match_reasons[sender.index] = Some(no_match_reason.clone());
        if path.no_match_reasons.iter().flatten().filter(|other| **other == no_match_reason).count()
            >= DECISION_QUORUM
        {
            let grace_ms = if path.opened_ms.is_some() { NO_MATCH_GRACE_MS } else { 0 };
            let was_disrupted = context.now_ms >= self.sent_ms + context.market.quote_timeout_ms + grace_ms;
            path.outcome = Some(AttemptOutcome::Unmatched { no_match_reason, was_disrupted });
            context.venues.get_venue_health(sender.venue).record_success();
            if !path.is_escalated() {
                context.venues.get_node_health(path.coordinator).record_success();
            }
        }
    }

    /// Returns whether this is the first report of a match.
    pub fn handle_match(
        &mut self,
        context: &mut Context,
        sender: DecisionNode,
        notice: &SealedNotice,
    ) -> bool {
        if !self.order.get_authorization().venues.contains(&sender.venue) || !is_notice_within_limits(notice)
        {
            return false;
        }
        if self.notices.iter().all(|(member, _)| *member != sender) {
            self.notices.push((sender, notice.clone()));
        }
        let Some(path) = find_open_path(&mut self.paths, sender).filter(|_| self.matched.is_none()) else {
            return false;
        };
        let health = context.venues.get_node_health(path.coordinator);
        if sender == path.coordinator {
            health.record_success();
            let latency_ms = context.now_ms - path.opened_ms.unwrap_or(self.sent_ms);
            context.venues.match_latency.add_sample(MAX_ADAPTIVE_TIMEOUT_MS.min(latency_ms));
        } else if path.is_escalated() {
            health.record_failure(context.now_ms);
        }
        self.matched = Some((context.now_ms, sender));
        self.is_match_credible = sender == path.coordinator || path.is_escalated();
        if self.is_match_credible {
            self.due_ms = Some(context.now_ms + MIN_MATCH_INTERVAL_MS);
        }
        true
    }

    /// Escalates each path that is late, and gives up on one that has had no outcome for too long.
    ///
    /// The timeouts follow the latencies as they are now, so that a queue which delays every order escalates none.
    pub fn handle_timer(&mut self, context: &mut Context) {
        let (now_ms, age_ms) = (context.now_ms, context.now_ms - self.sent_ms);
        let ledger_timeout_ms =
            MAX_LEDGER_TIMEOUT_MS.min(MATCH_TIMEOUT_RATIO * context.venues.ledger_latency.get_mean_ms());
        if let Some((matched_ms, _)) = self.matched
            && self.is_match_credible
            && now_ms < matched_ms + ledger_timeout_ms
        {
            self.due_ms = Some(matched_ms + ledger_timeout_ms);
            return;
        }
        let open_end_ms = self.sent_ms + compute_open_timeout_ms(context);
        let adaptive_ms =
            MAX_ADAPTIVE_TIMEOUT_MS.min(MATCH_TIMEOUT_RATIO * context.venues.match_latency.get_mean_ms());
        let match_timeout_ms = adaptive_ms.max(context.market.quote_timeout_ms * ESCALATION_PERCENT / 100);
        let is_open = self.paths.iter().any(|path| path.opened_ms.is_some());
        let extension_ms = if is_open { MAX_EXTENSION_MS } else { adaptive_ms };
        let end_ms = self.sent_ms + context.market.quote_timeout_ms + OUTCOME_GRACE_MS + extension_ms;
        let no_match_timeout_ms =
            context.market.quote_timeout_ms * NO_MATCH_DELAY_PERCENT / 100 + NO_MATCH_MARGIN_MS;
        let max_postponement_ms = no_match_timeout_ms.saturating_sub(match_timeout_ms);
        let probe_lead_ms =
            MIN_PROBE_LEAD_MS.max(MATCH_TIMEOUT_RATIO * context.venues.open_latency.get_mean_ms());
        let mut due_ms = end_ms;
        for path in self.paths.iter_mut().filter(|path| path.outcome.is_none()) {
            let postponement_ms = if path.probe == ProbeState::Answered { max_postponement_ms } else { 0 };
            let escalation_ms = path
                .opened_ms
                .map_or(open_end_ms, |opened_ms| opened_ms + match_timeout_ms + postponement_ms);
            if self.matched.is_none() && now_ms >= end_ms {
                context.venues.get_venue_health(path.coordinator.venue).record_failure(now_ms);
                path.outcome = Some(AttemptOutcome::Unresponsive);
            } else if now_ms < escalation_ms {
                due_ms = due_ms.min(escalation_ms);
                if max_postponement_ms > 0 && path.can_probe() {
                    let probe_ms = escalation_ms.saturating_sub(probe_lead_ms);
                    if now_ms < probe_ms {
                        due_ms = due_ms.min(probe_ms);
                    } else {
                        path.probe_coordinator(context, &self.order);
                    }
                }
            } else {
                path.escalate_order(context, &self.order, postponement_ms);
                due_ms = due_ms.min(now_ms + MIN_ESCALATION_INTERVAL_MS.max(age_ms / 3).max(adaptive_ms));
            }
        }
        self.due_ms = Some(match self.matched {
            Some(_) => now_ms + (age_ms / 2).clamp(MIN_MATCH_INTERVAL_MS, MAX_MATCH_INTERVAL_MS),
            None => due_ms,
        });
    }
}

impl Path {
    fn is_escalated(&self) -> bool {
        self.escalated_age_ms.is_some()
    }

    fn can_probe(&self) -> bool {
        self.opened_ms.is_some() && self.probe == ProbeState::Unsent && !self.is_escalated()
    }

    fn probe_coordinator(&mut self, context: &mut Context, order: &Order) {
        self.probe = ProbeState::Sent;
        let members = context.configuration.venues[usize::from(self.coordinator.venue)].decision_nodes;
        let message = ToVenue::Order { order: order.clone(), age_ms: 0, is_escalated: true };
        context.effects.outbox.send(members[self.coordinator.index], &message);
    }

    /// A member closes the auction once the age is the quote timeout. So the age counts from `Opened`, before which
    /// no dealer was asked, and a repeat does not raise it: a backlog at the venue must not cut off quotes.
    fn escalate_order(&mut self, context: &mut Context, order: &Order, postponement_ms: u64) {
        if !self.is_escalated() && self.opened_ms.is_none() {
            context.venues.get_node_health(self.coordinator).record_failure(context.now_ms);
        }
        let open_time_ms = self.opened_ms.map_or(0, |opened_ms| context.now_ms - opened_ms);
        let max_age_ms = context.market.quote_timeout_ms * ESCALATION_PERCENT / 100 + postponement_ms;
        let age_ms =
            *self.escalated_age_ms.get_or_insert(open_time_ms.min(max_age_ms).try_into().unwrap_or(u32::MAX));
        let members = context.configuration.venues[usize::from(self.coordinator.venue)].decision_nodes;
        context
            .effects
            .outbox
            .broadcast(members, &ToVenue::Order { order: order.clone(), age_ms, is_escalated: true });
    }
}

fn compute_open_timeout_ms(context: &Context) -> u64 {
    let timeout_ms = OPEN_TIMEOUT_RATIO * context.venues.open_latency.get_mean_ms();
    timeout_ms.clamp(MIN_OPEN_TIMEOUT_MS, MAX_ADAPTIVE_TIMEOUT_MS)
}

fn find_open_path(paths: &mut [Path], sender: DecisionNode) -> Option<&mut Path> {
    paths.iter_mut().find(|path| path.coordinator.venue == sender.venue && path.outcome.is_none())
}
