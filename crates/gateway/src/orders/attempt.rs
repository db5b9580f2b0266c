//! One signed attempt at an order, from its first send until every venue that it names has an outcome.

use vireo_crypto::Digest;
use vireo_market::{
    Order, Unmatched,
    messages::{OrderRefusal, ToVenue},
};
use vireo_protocol::limits::{DECISION_QUORUM, VENUE_COMMITTEE_SIZE};

use crate::{context::Context, venues::DecisionNode};

/// The share of the quote timeout after which an auction without an outcome is escalated to all members.
const ESCALATION_PERCENT: u64 = 45;
const MIN_ESCALATION_INTERVAL_MS: u64 = 300;
/// How long after the quote timeout a venue without an outcome counts as unresponsive.
const OUTCOME_GRACE_MS: u64 = 2_000;
/// A verdict that comes later than this after the quote timeout shows that the venue was disrupted.
const VERDICT_GRACE_MS: u64 = 500;
/// A match that is not on the ledger is escalated after this time, and then at up to the maximum interval.
const MIN_MATCH_INTERVAL_MS: u64 = 1_500;
const MAX_MATCH_INTERVAL_MS: u64 = 5_000;
const MAX_BUSY_DELAY_MS: u64 = 1_000;
/// This many members include a correct one.
const CORRECT_MEMBER_COUNT: usize = VENUE_COMMITTEE_SIZE - DECISION_QUORUM + 1;

/// How an attempt ends without a match. Of the outcomes of two venues, the one with the lower rank counts.
#[derive(Clone)]
pub(super) enum AttemptOutcome {
    /// `was_disrupted` means that a fault at the venue may have kept quotes out of the auction.
    Unmatched {
        verdict: Unmatched,
        was_disrupted: bool,
    },
    Unresponsive,
    Busy(DecisionNode),
    Invalid,
}

impl AttemptOutcome {
    fn get_rank(&self) -> u8 {
        match self {
            Self::Unmatched { verdict: Unmatched::Underfunded { .. }, .. } => 0,
            Self::Unmatched { verdict: Unmatched::NoTrade, .. } => 1,
            Self::Unresponsive => 2,
            Self::Busy(_) => 3,
            Self::Invalid => 4,
        }
    }
}

/// The attempt at one venue.
struct Path {
    coordinator: DecisionNode,
    is_opened: bool,
    is_escalated: bool,
    /// The latest verdict of each member.
    verdicts: [Option<Unmatched>; VENUE_COMMITTEE_SIZE],
    is_invalid_at: [bool; VENUE_COMMITTEE_SIZE],
    outcome: Option<AttemptOutcome>,
}

pub(super) struct Attempt {
    pub digest: Digest,
    pub order: Order,
    paths: Vec<Path>,
    sent_ms: u64,
    /// When a member first reported a match, and which member.
    pub matched: Option<(u64, DecisionNode)>,
    /// When [`Attempt::handle_timer`] is due.
    pub due_ms: Option<u64>,
}

impl Attempt {
    pub fn new(digest: Digest, order: Order, coordinators: Vec<DecisionNode>) -> Self {
        let create_path = |coordinator| Path {
            coordinator,
            is_opened: false,
            is_escalated: false,
            verdicts: Default::default(),
            is_invalid_at: Default::default(),
            outcome: None,
        };
        let paths = coordinators.into_iter().map(create_path).collect();
        Self { digest, order, paths, sent_ms: 0, matched: None, due_ms: None }
    }

    pub fn send_order(&mut self, context: &mut Context) {
        let message = ToVenue::Order { order: self.order.clone(), age_ms: 0, is_escalated: false };
        let coordinators = self.paths.iter().map(|Path { coordinator, .. }| {
            context.genesis.venues[usize::from(coordinator.venue)].decision_nodes[coordinator.index]
        });
        context.effects.outbox.broadcast(coordinators, &message);
        self.sent_ms = context.now_ms;
        self.due_ms =
            Some(context.now_ms + context.venues.get_open_timeout_ms(get_escalation_age_ms(context)));
    }

    /// Returns the outcome once every path has one.
    pub fn get_outcome(&self) -> Option<AttemptOutcome> {
        let outcomes: Option<Vec<_>> = self.paths.iter().map(|path| path.outcome.as_ref()).collect();
        outcomes?.into_iter().min_by_key(|outcome| outcome.get_rank()).cloned()
    }

    pub fn handle_opened(&mut self, context: &mut Context, sender: DecisionNode) {
        if let Some(path) = self.paths.iter_mut().find(|path| path.coordinator == sender && !path.is_opened) {
            path.is_opened = true;
            context
                .venues
                .record_open_latency((context.now_ms - self.sent_ms).min(context.market.quote_timeout_ms));
        }
    }

    pub fn handle_refusal(&mut self, context: &mut Context, sender: DecisionNode, refusal: &OrderRefusal) {
        let Some(path) = find_open_path(&mut self.paths, sender) else { return };
        let is_from_coordinator = sender == path.coordinator && !path.is_escalated;
        match refusal {
            OrderRefusal::Busy { retry_after_ms } if is_from_coordinator && !path.is_opened => {
                let delay_ms = MAX_BUSY_DELAY_MS.min((*retry_after_ms).into());
                context.venues.record_busy(sender.venue, context.now_ms + delay_ms);
                path.outcome = Some(AttemptOutcome::Busy(sender));
            }
            OrderRefusal::Busy { .. } => {}
            OrderRefusal::Invalid { reason } => {
                path.is_invalid_at[sender.index] = true;
                if path.is_invalid_at.iter().filter(|is_invalid| **is_invalid).count() >= CORRECT_MEMBER_COUNT
                {
                    tracing::warn!(
                        venue = sender.venue,
                        "a venue refused an order as invalid: {:.200}",
                        reason.escape_debug().to_string()
                    );
                    path.outcome = Some(AttemptOutcome::Invalid);
                } else if is_from_coordinator {
                    path.escalate_order(context, &self.order, self.sent_ms);
                }
            }
        }
    }

    pub fn handle_verdict(&mut self, context: &mut Context, sender: DecisionNode, verdict: Unmatched) {
        let Some(path) = find_open_path(&mut self.paths, sender) else { return };
        path.verdicts[sender.index] = Some(verdict.clone());
        if path.verdicts.iter().flatten().filter(|other| **other == verdict).count() >= DECISION_QUORUM {
            let grace_ms = if path.is_opened { VERDICT_GRACE_MS } else { 0 };
            let was_disrupted = context.now_ms >= self.sent_ms + context.market.quote_timeout_ms + grace_ms;
            path.outcome = Some(AttemptOutcome::Unmatched { verdict, was_disrupted });
            context.venues.get_venue_health(sender.venue).record_success();
            if !path.is_escalated {
                context.venues.get_node_health(path.coordinator).record_success();
            }
        }
    }

    /// Returns whether this is the first report of a match.
    pub fn handle_match(&mut self, context: &mut Context, sender: DecisionNode) -> bool {
        let Some(path) = find_open_path(&mut self.paths, sender).filter(|_| self.matched.is_none()) else {
            return false;
        };
        let health = context.venues.get_node_health(path.coordinator);
        if sender == path.coordinator {
            health.record_success();
        } else if path.is_escalated {
            health.record_failure(context.now_ms);
        }
        self.matched = Some((context.now_ms, sender));
        // The report is unverified. Unless it is from a member that runs the auction, escalation goes on as before.
        if sender == path.coordinator || path.is_escalated {
            self.due_ms = Some(context.now_ms + MIN_MATCH_INTERVAL_MS);
        }
        true
    }

    /// Escalates each path that is late, and gives up on one that has had no outcome for too long.
    pub fn handle_timer(&mut self, context: &mut Context) {
        let (now_ms, escalation_age_ms) = (context.now_ms, get_escalation_age_ms(context));
        let (age_ms, max_age_ms) =
            (now_ms - self.sent_ms, context.market.quote_timeout_ms + OUTCOME_GRACE_MS);
        let mut due_age_ms = max_age_ms;
        for path in self.paths.iter_mut().filter(|path| path.outcome.is_none()) {
            if self.matched.is_none() && age_ms >= max_age_ms {
                context.venues.get_venue_health(path.coordinator.venue).record_failure(now_ms);
                path.outcome = Some(AttemptOutcome::Unresponsive);
            } else if path.is_opened && age_ms < escalation_age_ms {
                due_age_ms = due_age_ms.min(escalation_age_ms);
            } else {
                path.escalate_order(context, &self.order, self.sent_ms);
                due_age_ms = due_age_ms.min(age_ms + MIN_ESCALATION_INTERVAL_MS.max(age_ms / 4));
            }
        }
        self.due_ms = Some(match self.matched {
            Some(_) => now_ms + (age_ms / 2).clamp(MIN_MATCH_INTERVAL_MS, MAX_MATCH_INTERVAL_MS),
            None => self.sent_ms + due_age_ms,
        });
    }
}

impl Path {
    fn escalate_order(&mut self, context: &mut Context, order: &Order, sent_ms: u64) {
        if !std::mem::replace(&mut self.is_escalated, true) && !self.is_opened {
            context.venues.get_node_health(self.coordinator).record_failure(context.now_ms);
        }
        let age_ms = u32::try_from(context.now_ms - sent_ms).unwrap_or(u32::MAX);
        let members = context.genesis.venues[usize::from(self.coordinator.venue)].decision_nodes;
        context
            .effects
            .outbox
            .broadcast(members, &ToVenue::Order { order: order.clone(), age_ms, is_escalated: true });
    }
}

fn find_open_path(paths: &mut [Path], sender: DecisionNode) -> Option<&mut Path> {
    paths.iter_mut().find(|path| path.coordinator.venue == sender.venue && path.outcome.is_none())
}

fn get_escalation_age_ms(context: &Context) -> u64 {
    context.market.quote_timeout_ms * ESCALATION_PERCENT / 100
}
