//! One signed attempt at an order, from its first send until every venue that it names has an outcome.

use std::{collections::BTreeMap, sync::Arc};

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Order, Unmatched,
    messages::{MAX_EXTENSION_MS, OrderRefusal, RepeatCause, SealedNotice, ToVenue},
};
use vireo_protocol::{
    VenueId,
    limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM, VENUE_COMMITTEE_SIZE},
};
use vireo_prover::is_notice_within_limits;

use crate::{context::Context, venues::DecisionNode};

/// A venue counts as busy if the order has waited this long for credit, or for a leader that answers.
const CREDIT_TIMEOUT_MS: u64 = 500;
/// How long after the quote timeout a venue without an outcome counts as unresponsive. While five of its
/// members answer, it also has [`MAX_EXTENSION_MS`].
const OUTCOME_GRACE_MS: u64 = 2_000;
/// A result that comes later than this after the quote timeout shows that the auction was extended or disrupted.
const CLOSE_GRACE_MS: u64 = 500;
/// The longest time after which a match that is not on the ledger is overdue.
const MAX_LEDGER_TIMEOUT_MS: u64 = 4_000;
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
            Self::Unmatched { no_match_reason: Unmatched::NoTrade, .. } => 0,
            Self::Unmatched { no_match_reason: Unmatched::Timeout, .. } => 1,
            Self::Unmatched { no_match_reason: Unmatched::PathDeclined, .. } => 2,
            Self::QuoteExpired(_) | Self::Unresponsive => 3,
            Self::Busy(_) => 4,
            Self::Invalid => 5,
        }
    }
}

/// The attempt at one venue.
struct Path {
    venue: VenueId,
    /// The latest no-match result of each member.
    no_match_reasons: [Option<Unmatched>; VENUE_COMMITTEE_SIZE],
    is_invalid_at: [bool; VENUE_COMMITTEE_SIZE],
    /// The winner whose quote each member has reported as expired, by member index.
    expired_winners: BTreeMap<usize, PublicKey>,
    outcome: Option<AttemptOutcome>,
    /// Whether the path has ended before the attempt was sent.
    is_unsent: bool,
}

pub(super) struct Attempt {
    pub digest: Digest,
    /// The links to its venues send it until the attempt is dropped.
    pub order: Arc<Order>,
    pub repeat_cause: Option<RepeatCause>,
    paths: Vec<Path>,
    pub sent_ms: u64,
    /// When a member first reported a match, and which member.
    pub matched: Option<(u64, DecisionNode)>,
    /// The first notice of each member, which the event of the trade opens.
    pub notices: Vec<(DecisionNode, SealedNotice)>,
    has_dealer_outage: bool,
    /// When [`Attempt::handle_timer`] is due.
    pub due_ms: Option<u64>,
}

impl Attempt {
    pub fn new(
        digest: Digest,
        order: Order,
        repeat_cause: Option<RepeatCause>,
        coordinators: Vec<DecisionNode>,
        now_ms: u64,
    ) -> Self {
        let create_path = |coordinator: DecisionNode| Path {
            venue: coordinator.venue,
            no_match_reasons: Default::default(),
            is_invalid_at: Default::default(),
            expired_winners: BTreeMap::new(),
            outcome: None,
            is_unsent: false,
        };
        let paths = coordinators.into_iter().map(create_path).collect();
        Self {
            digest,
            order: Arc::new(order),
            repeat_cause,
            paths,
            sent_ms: now_ms,
            matched: None,
            notices: Vec::new(),
            has_dealer_outage: false,
            due_ms: None,
        }
    }

    pub fn send_order(&mut self, context: &mut Context) {
        for path in &self.paths {
            if let Some(cause) = self.repeat_cause {
                let members = context.configuration.venues[usize::from(path.venue)].decision_nodes;
                context
                    .effects
                    .outbox
                    .broadcast(members, &ToVenue::Repeating { order_digest: self.digest, cause });
            }
            context.venues.get_link(path.venue).submit_order(self.digest, &self.order);
        }
        self.sent_ms = context.now_ms;
        self.due_ms = Some(context.now_ms + CREDIT_TIMEOUT_MS);
    }

    /// Returns whether a venue has given no outcome, so that it may still start the auction.
    pub fn has_unresponsive_path(&self) -> bool {
        self.paths.iter().any(Path::is_unresponsive)
    }

    /// Returns whether a venue can still trade the attempt. The signers of [`Unmatched::NoTrade`] sign no later trade,
    /// unless a note was missing, so that result counts only if `were_inputs_on_ledger`.
    pub fn can_trade(&self, were_inputs_on_ledger: bool) -> bool {
        let is_closed = |path: &Path| match path.outcome {
            Some(AttemptOutcome::Unmatched { no_match_reason: Unmatched::NoTrade, .. }) => {
                were_inputs_on_ledger
            }
            _ => path.is_unsent,
        };
        !self.paths.iter().all(is_closed)
    }

    /// Returns the venues that have not ended the attempt.
    pub fn list_unanswered_venues(&self) -> impl Iterator<Item = VenueId> {
        let is_unanswered = |path: &&Path| path.outcome.is_none() || path.is_unresponsive();
        self.paths.iter().filter(is_unanswered).map(|path| path.venue)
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

    pub fn handle_refusal(&mut self, context: &mut Context, sender: DecisionNode, refusal: &OrderRefusal) {
        let Some(path) = find_open_path(&mut self.paths, sender) else { return };
        let is_from_coordinator =
            context.venues.get_link(sender.venue).get_coordinator(&self.digest) == Some(sender.index);
        match refusal {
            OrderRefusal::Busy { retry_after_ms } if is_from_coordinator => {
                let delay_ms = MAX_BUSY_DELAY_MS.min((*retry_after_ms).into());
                context.venues.record_busy(sender.venue, context.now_ms + delay_ms);
                path.set_outcome(context, &self.digest, AttemptOutcome::Busy(sender));
            }
            OrderRefusal::Busy { .. } | OrderRefusal::Closed => {}
            OrderRefusal::DealerDisconnected => {
                self.has_dealer_outage = self.order.get_authorization().attempt < MAX_OUTAGE_RETRIES
            }
            &OrderRefusal::QuoteExpired { dealer } => {
                path.expired_winners.insert(sender.index, dealer);
                if path.expired_winners.values().filter(|winner| **winner == dealer).count()
                    >= DECISION_WEAK_QUORUM
                {
                    // After a match in time, no dealer has extended the auction, but its coordinator may have
                    // withheld the batch. Its suspension outlasts the next attempt, so two such members cannot alternate.
                    let suspension_ms = context.get_attempt_lifetime_ms();
                    let max_match_ms = self.sent_ms + context.market.quote_timeout_ms + CLOSE_GRACE_MS;
                    let link = context.venues.get_link(sender.venue);
                    if self.matched.is_some_and(|(matched_ms, _)| matched_ms < max_match_ms)
                        && let Some(coordinator) = link.get_coordinator(&self.digest)
                    {
                        link.suspend_member_for(context.now_ms, coordinator, suspension_ms);
                    }
                    // A dealer sends every venue the same quote.
                    for path in &mut self.paths {
                        path.set_outcome(context, &self.digest, AttemptOutcome::QuoteExpired(dealer));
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
                    path.set_outcome(context, &self.digest, AttemptOutcome::Invalid);
                } else if is_from_coordinator {
                    context.venues.get_link(sender.venue).mark_overdue(context.now_ms, &self.digest);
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
            let was_disrupted =
                context.now_ms >= self.sent_ms + context.market.quote_timeout_ms + CLOSE_GRACE_MS;
            let link = context.venues.get_link(sender.venue);
            if let Some(coordinator) = link.get_coordinator(&self.digest)
                && was_disrupted
                && path.no_match_reasons[coordinator].is_none()
            {
                link.suspend_member(context.now_ms, coordinator);
            }
            path.set_outcome(
                context,
                &self.digest,
                AttemptOutcome::Unmatched { no_match_reason, was_disrupted },
            );
            context.venues.get_venue_health(sender.venue).record_success();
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
        let timeout_ms = context.venues.ledger_latency.get_upper_bound_ms().min(MAX_LEDGER_TIMEOUT_MS);
        let Some(root) = notice.decision.compute_root() else { return false };
        context.venues.get_link(sender.venue).record_match(
            context.now_ms,
            sender.index,
            &self.digest,
            root,
            timeout_ms,
        );
        let is_first_report = self.matched.is_none() && find_open_path(&mut self.paths, sender).is_some();
        if is_first_report {
            self.matched = Some((context.now_ms, sender));
        }
        is_first_report
    }

    /// Gives up on each path that has had no credit or no outcome for too long. A match lasts until the attempt expires.
    pub fn handle_timer(&mut self, context: &mut Context) {
        let (now_ms, end_ms) =
            (context.now_ms, self.sent_ms + context.market.quote_timeout_ms + OUTCOME_GRACE_MS);
        let is_unmatched = self.matched.is_none();
        self.due_ms =
            [end_ms, end_ms + MAX_EXTENSION_MS].into_iter().find(|due_ms| is_unmatched && now_ms < *due_ms);
        for path in self.paths.iter_mut().filter(|path| is_unmatched && path.outcome.is_none()) {
            let (venue, link) = (path.venue, context.venues.get_link(path.venue));
            if link.is_unsent(&self.digest) {
                path.is_unsent = true;
                let leader = DecisionNode { venue, index: link.get_leader() };
                context.venues.record_busy(venue, now_ms + CREDIT_TIMEOUT_MS);
                path.set_outcome(context, &self.digest, AttemptOutcome::Busy(leader));
            } else if self.due_ms.is_none()
                || (now_ms >= end_ms && !link.has_quorum(now_ms - OUTCOME_GRACE_MS))
            {
                context.venues.get_venue_health(venue).record_failure(now_ms);
                path.set_outcome(context, &self.digest, AttemptOutcome::Unresponsive);
            }
        }
    }
}

impl Path {
    fn is_unresponsive(&self) -> bool {
        matches!(self.outcome, Some(AttemptOutcome::Unresponsive))
    }

    fn set_outcome(&mut self, context: &mut Context, order_digest: &Digest, outcome: AttemptOutcome) {
        context.venues.get_link(self.venue).remove_order(order_digest);
        self.outcome = Some(outcome);
    }
}

fn find_open_path(paths: &mut [Path], sender: DecisionNode) -> Option<&mut Path> {
    paths.iter_mut().find(|path| path.venue == sender.venue && path.outcome.is_none())
}
