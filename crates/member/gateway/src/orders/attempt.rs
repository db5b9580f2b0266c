//! What the venues have reported of one signed attempt at an order.
//!
//! An attempt is live from its first send until it expires, unless five members of each venue have signed a no-trade
//! result. A refusal proves nothing, since a member that has received the attempt can start its auction later.

use std::sync::Arc;

use vireo_crypto::Digest;
use vireo_market::{
    DealerMask, Order, Unmatched,
    messages::{OverdueReport, SealedNotice},
    timing::REPORT_INTERVAL_MS,
};
use vireo_protocol::{
    VenueId,
    limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM, VENUE_COMMITTEE_SIZE},
};

use super::history::Conditions;
use crate::venues::DecisionNode;

/// How an attempt ends without a trade. Of the outcomes of two venues, the one with the lower rank counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Unmatched(Unmatched),
    /// A response or the winning quote has expired before the attempt.
    Expired,
    /// The coordinator has waited for a dealer until the end.
    Incomplete,
    /// The venue has given no outcome.
    Unresponsive,
    Busy(DecisionNode),
    Invalid,
}

impl Outcome {
    fn get_rank(&self) -> u8 {
        match self {
            Self::Unmatched(Unmatched::NoTrade) => 0,
            Self::Unmatched(Unmatched::Timeout) => 1,
            Self::Unmatched(Unmatched::PathDeclined) => 2,
            Self::Expired => 3,
            Self::Incomplete => 4,
            Self::Unresponsive => 5,
            Self::Busy(_) => 6,
            Self::Invalid => 7,
        }
    }
}

/// The dealers that each member has named in one kind of report.
#[derive(Default)]
pub(super) struct Tally(Vec<(DecisionNode, DealerMask)>);

impl Tally {
    pub fn add_report(&mut self, sender: DecisionNode, dealers: DealerMask) {
        match self.0.iter_mut().find(|(member, _)| *member == sender) {
            Some((_, named_dealers)) => *named_dealers |= dealers,
            None => self.0.push((sender, dealers)),
        }
    }

    /// Returns the dealers that at least `member_count` members of one venue have named.
    pub fn find_dealers(&self, member_count: usize) -> DealerMask {
        let is_confirmed = |venue: VenueId, dealer: DealerMask| {
            self.0.iter().filter(|(member, dealers)| member.venue == venue && dealers & dealer != 0).count()
                >= member_count
        };
        let confirmed_dealers = self.0.iter().flat_map(|&(member, dealers)| {
            split_mask(dealers).filter(move |dealer| is_confirmed(member.venue, *dealer))
        });
        confirmed_dealers.fold(0, |mask, dealer| mask | dealer)
    }
}

/// Returns each set bit of `dealers`.
pub(super) fn split_mask(dealers: DealerMask) -> impl Iterator<Item = DealerMask> {
    (0..DealerMask::BITS - dealers.leading_zeros())
        .map(|index| 1 << index)
        .filter(move |bit| dealers & bit != 0)
}

/// The attempt at one venue.
pub(super) struct Path {
    pub venue: VenueId,
    /// The first no-trade result of each member.
    results: [Option<Unmatched>; VENUE_COMMITTEE_SIZE],
    is_invalid_at: [bool; VENUE_COMMITTEE_SIZE],
    pub outcome: Option<Outcome>,
    /// Whether the venue can certify no trade, since it has five results or has never received the attempt.
    pub is_closed: bool,
}

impl Path {
    /// Returns the most frequent result if this one is the fifth.
    pub fn add_result(&mut self, member: usize, result: Unmatched) -> Option<Unmatched> {
        self.results[member].get_or_insert(result);
        let results = self.results.iter().flatten();
        if self.is_closed || results.clone().count() < DECISION_QUORUM {
            return None;
        }
        self.is_closed = true;
        results.clone().max_by_key(|result| results.clone().filter(|other| other == result).count()).cloned()
    }

    pub fn has_result(&self, member: usize) -> bool {
        self.results[member].is_some()
    }

    /// Returns whether a correct member has now refused the attempt as invalid.
    pub fn add_invalid_refusal(&mut self, member: usize) -> bool {
        self.is_invalid_at[member] = true;
        self.is_invalid_at.iter().filter(|is_invalid| **is_invalid).count() >= DECISION_WEAK_QUORUM
    }
}

/// What the gateway has decided for an attempt before it is signed.
#[derive(Clone, Copy)]
pub(super) struct AttemptPlan {
    /// Whether its notes do not pay for it at the reference prices. That alone decides between `Failure::Unfunded` and
    /// the other failures.
    pub is_unfunded: bool,
    /// See `History::needs_early_probe`.
    pub needs_early_probe: bool,
    /// See `History::is_last_attempt`.
    pub is_last: bool,
    /// How long ago an earlier process has signed it. It is 0 for a new attempt.
    pub age_ms: u64,
}

/// The dealers of an attempt that members have reported, and what the gateway has done about them.
#[derive(Default)]
pub(super) struct DealerReports {
    /// The latest report of each coordinator, with the time of its arrival.
    pub latest_reports: Vec<(DecisionNode, OverdueReport, u64)>,
    pub first_report_ms: Option<u64>,
    pub overdue: Tally,
    pub unfunded_awards: Tally,
    pub expired_responses: Tally,
    /// The winning quotes that have expired, and the responses that have without a late rival.
    pub expiries: Tally,
    /// The overdue dealers that five members have reported, for this attempt or during it.
    pub confirmed_dealers: DealerMask,
    pub waived_dealers: DealerMask,
    /// Whether all members have been asked to coordinate the attempt.
    pub is_probed: bool,
}

impl DealerReports {
    /// Returns the dealers that some coordinator still waits for, and those of them that hold an award.
    pub fn find_awaited_dealers(&self, now_ms: u64) -> (DealerMask, DealerMask) {
        let reports =
            self.latest_reports.iter().filter(|(.., time_ms)| now_ms < time_ms + 2 * REPORT_INTERVAL_MS);
        reports.fold((0, 0), |(awaited, awarded), (_, report, _)| {
            (awaited | report.dealers, if report.is_awarded { awarded | report.dealers } else { awarded })
        })
    }
}

pub(super) struct Attempt {
    pub digest: Digest,
    /// The links to its venues send it only while this reference exists.
    pub order: Arc<Order>,
    pub plan: AttemptPlan,
    pub paths: Vec<Path>,
    pub sent_ms: u64,
    /// The end of its quote timeout, and its expiry, on the local clock.
    pub timeout_ms: u64,
    pub local_expiry_ms: u64,
    /// When a member first reported a match, and which member.
    pub matched: Option<(u64, DecisionNode)>,
    /// The first notice of each member, which the event of the trade opens.
    pub notices: Vec<(DecisionNode, SealedNotice)>,
    pub reports: DealerReports,
}

impl Attempt {
    pub fn new(conditions: &Conditions, digest: Digest, order: Order, plan: AttemptPlan) -> Self {
        let create_path = |&venue: &VenueId| Path {
            venue,
            results: Default::default(),
            is_invalid_at: Default::default(),
            outcome: None,
            is_closed: false,
        };
        let duration_ms = order.get_authorization().expiry_ms.saturating_sub(conditions.ledger_time_ms);
        Self {
            digest,
            paths: order.get_authorization().venues.iter().map(create_path).collect(),
            order: Arc::new(order),
            plan,
            sent_ms: conditions.now_ms,
            timeout_ms: conditions.now_ms + conditions.quote_timeout_ms.saturating_sub(plan.age_ms),
            local_expiry_ms: conditions.now_ms + duration_ms,
            matched: None,
            notices: Vec::new(),
            reports: DealerReports::default(),
        }
    }

    /// On ledger time.
    pub fn get_expiry_ms(&self) -> u64 {
        self.order.get_authorization().expiry_ms
    }

    pub fn is_live(&self) -> bool {
        self.paths.iter().any(|path| !path.is_closed)
    }

    pub fn get_path(&mut self, venue: VenueId) -> &mut Path {
        self.paths.iter_mut().find(|path| path.venue == venue).expect("the attempt names the venue")
    }

    /// Returns the venues that have given no outcome.
    pub fn list_open_venues(&self) -> Vec<VenueId> {
        self.paths.iter().filter(|path| path.outcome.is_none()).map(|path| path.venue).collect()
    }

    /// Returns the outcome once every path has one.
    pub fn find_outcome(&self) -> Option<Outcome> {
        let outcomes: Option<Vec<_>> = self.paths.iter().map(|path| path.outcome.as_ref()).collect();
        outcomes?.into_iter().min_by_key(|outcome| outcome.get_rank()).cloned()
    }
}
