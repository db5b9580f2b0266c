//! Limits what one client can learn from a dealer, or cost it, without trading.

use std::collections::{BTreeSet, VecDeque, hash_map::Entry};

use foldhash::{HashMap, HashSet};
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_market::{
    Request, RequestLine,
    timing::{AWARD_WINDOW_MS, BOUNDARY_PERIOD_MS, EXPIRY_TOLERANCE_MS, UNFILLED_PERIOD_MS},
};
use vireo_protocol::{AssetId, Nullifier, Party, limits::DECISION_WEAK_QUORUM};
use vireo_runtime::{Budget, Budgets};

use crate::{accounts::AccountIndex, context::Context, refusals::RefusalHistory};

/// The requests of one client that are not admitted, and still get a decline of their own.
pub(super) const DECLINE_BUDGET: Budget = Budget { capacity: 2_000, period_ms: UNFILLED_PERIOD_MS };
/// How many different requests of one client may need about as much of an asset as the dealer holds, and neither trade nor
/// lose without an award.
const MAX_BOUNDARY_REQUESTS: usize = 4;
/// Past this count, the oldest nullifier that the ledger has refused as a duplicate is dropped.
const MAX_DUPLICATE_NULLIFIERS: usize = 1 << 16;
/// How many members of one venue may get no response for one client. A venue tolerates that many faulty ones.
const MAX_EXCLUDED_MEMBERS: usize = DECISION_WEAK_QUORUM - 1;

/// A hosted dealer and the account of a client.
pub(super) type Pair = (AccountIndex, PublicKey);

/// A request that counts as unfilled at its end, unless its pair has started another [`UnfilledState::generation`].
#[derive(Clone, Copy)]
pub(super) struct OpenRequest {
    pair: Pair,
    generation: u64,
}

#[derive(Clone, Copy, Default)]
struct UnfilledState {
    /// Counts the pair's matches and overruns of the budget. Each exempts the requests that are open.
    generation: u64,
    /// Until this local time a request counts on arrival, since requests that were open together have overrun the budget.
    metered_until_ms: u64,
}

#[derive(Default)]
pub(super) struct ClientLimits {
    unfilled_requests: Budgets<Pair>,
    /// The local time at which each shown request can get no further award.
    open_requests: VecDeque<(u64, OpenRequest)>,
    unfilled_states: HashMap<Pair, UnfilledState>,
    refusals: RefusalHistory<Pair>,
    logged_declines: Budgets<Pair>,
    /// The awards of each decision node whose fundings have led to no trade.
    failed_awards: RefusalHistory<(PublicKey, Pair)>,
    /// The clients with a failed award. Only they can have an excluded member.
    failed_award_clients: HashSet<Pair>,
    /// The clients whose latest certified trade has reached the ledger.
    trusted_clients: HashSet<Pair>,
    /// The ledger time at which each nullifier was first refused as a duplicate.
    duplicate_times: HashMap<Nullifier, u64>,
    /// The keys of `duplicate_times`, oldest first.
    duplicate_queue: VecDeque<Nullifier>,
    /// The number of each pair's boundary requests for an asset, by the digest of their lines.
    boundary_requests: HashMap<(Pair, AssetId), HashMap<Digest, usize>>,
    /// When each entry of `boundary_requests` is removed, oldest first.
    boundary_expiries: VecDeque<(u64, (Pair, AssetId))>,
}

fn get_unfilled_budget(context: &Context, dealer: AccountIndex) -> Budget {
    let capacity = context.accounts[dealer].controls.limits.max_client_unfilled_requests.into();
    Budget { capacity, period_ms: UNFILLED_PERIOD_MS }
}

fn compute_lines_digest(lines: &[RequestLine]) -> Digest {
    hash("vireo/request-lines", &lines)
}

impl ClientLimits {
    /// Returns whether the ledger keeps refusing the client's matches.
    pub fn is_excluded(&self, context: &Context, pair: Pair) -> bool {
        self.refusals.is_excluded(context.now_ms, &pair)
    }

    /// Returns whether the decision node `member` gets no response for this client.
    pub fn is_member_excluded(&self, now_ms: u64, member: PublicKey, pair: Pair) -> bool {
        self.failed_award_clients.contains(&pair) && self.failed_awards.is_excluded(now_ms, &(member, pair))
    }

    /// Returns whether other quotes may take the client's certified trades as settled.
    ///
    /// A client can void such a trade by spending its notes, and would thereby have cost other clients the best price.
    pub fn is_trusted(&self, pair: Pair) -> bool {
        self.trusted_clients.contains(&pair)
    }

    pub fn distrust_client(&mut self, pair: Pair) {
        self.trusted_clients.remove(&pair);
    }

    pub fn has_unfilled_budget(&self, context: &Context, pair: Pair) -> bool {
        self.unfilled_requests.has_token(context.now_ms, &pair, get_unfilled_budget(context, pair.0))
    }

    pub fn admit_logged_decline(&mut self, now_ms: u64, pair: Pair) -> bool {
        self.logged_declines.try_spend_tokens(now_ms, pair, DECLINE_BUDGET, 1)
    }

    /// Returns `None` if the admitted request has been counted already. Otherwise [`Self::end_request`] must follow.
    pub fn start_request(&mut self, context: &Context, pair: Pair) -> Option<OpenRequest> {
        let state = self.unfilled_states.get(&pair).copied().unwrap_or_default();
        if context.now_ms >= state.metered_until_ms {
            return Some(OpenRequest { pair, generation: state.generation });
        }
        self.try_spend_token(context, pair);
        None
    }

    /// An overrun leaves no debt, so it costs no later request that is within the budget's rate.
    pub fn end_request(&mut self, context: &Context, OpenRequest { pair, generation }: OpenRequest) {
        if generation == self.unfilled_states.get(&pair).map_or(0, |state| state.generation)
            && !self.try_spend_token(context, pair)
        {
            self.start_generation(pair, context.now_ms + UNFILLED_PERIOD_MS);
        }
    }

    /// The request of an auction ends at its award deadline. That time is fixed, so that the budget does not show whether
    /// or when the dealer declined it.
    pub fn record_open_request(&mut self, context: &Context, pair: Pair) {
        let end_ms = context.now_ms + context.market.quote_timeout_ms + AWARD_WINDOW_MS;
        if let Some(request) = self.start_request(context, pair) {
            self.open_requests.push_back((end_ms, request));
        }
    }

    pub fn count_ended_requests(&mut self, context: &Context) {
        while let Some((_, request)) =
            self.open_requests.pop_front_if(|(end_ms, _)| *end_ms <= context.now_ms)
        {
            self.end_request(context, request);
        }
    }

    fn try_spend_token(&mut self, context: &Context, pair: Pair) -> bool {
        self.unfilled_requests.try_spend_tokens(context.now_ms, pair, get_unfilled_budget(context, pair.0), 1)
    }

    fn start_generation(&mut self, pair: Pair, metered_until_ms: u64) {
        let state = self.unfilled_states.entry(pair).or_default();
        *state = UnfilledState { generation: state.generation + 1, metered_until_ms };
    }

    /// A match already restores the budget, so that a slow ledger does not exhaust it. One that fails is a refusal.
    pub fn record_match(&mut self, pair: Pair) {
        self.unfilled_requests.refill_bucket(&pair);
        self.start_generation(pair, 0);
    }

    /// `members` are the decision nodes that have awarded the quote.
    pub fn record_trade(
        &mut self,
        pair: Pair,
        members: &[PublicKey],
        lines: &[RequestLine],
        assets: impl Iterator<Item = AssetId>,
    ) {
        self.record_match(pair);
        self.refusals.record_trade(pair);
        self.trusted_clients.insert(pair);
        members.iter().for_each(|member| self.failed_awards.record_trade((*member, pair)));
        for key in assets.map(|asset| (pair, asset)) {
            if let Some(counts) = self.boundary_requests.get_mut(&key) {
                counts.remove(&compute_lines_digest(lines));
            }
        }
    }

    /// Records a quote that has ended without an award, and so was no free test of the holding.
    pub fn record_lost_quote(&mut self, pair: Pair, request: &Request) {
        let lines = request.authorization.body.lines.iter();
        let assets = BTreeSet::from_iter(lines.map(|line| line.assets.select_leg(Party::Dealer, (), ()).0));
        for asset in assets {
            if let Some(counts) = self.boundary_requests.get_mut(&(pair, asset))
                && let Entry::Occupied(mut count) = counts.entry(compute_lines_digest(&request.terms.lines))
            {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                }
            }
        }
    }

    /// Records a match that the client's notes or nullifier kept from trading.
    pub fn record_refusal(&mut self, now_ms: u64, pair: Pair) {
        self.distrust_client(pair);
        if let Some(exclusion_ms) = self.refusals.record_refusal(now_ms, pair) {
            tracing::warn!(client = %pair.1, exclusion_ms, "declining a client whose matches do not trade");
        }
    }

    /// Records a match that was refused because its order had traded. The attempt expires at `expiry_ms`.
    ///
    /// A second path or attempt of a correct client ends this way. So it counts only if `expiry_ms` shows that the
    /// client signed the attempt after an earlier such refusal.
    pub fn record_duplicate(&mut self, context: &Context, pair: Pair, nullifier: Nullifier, expiry_ms: u64) {
        if let Some(first_refusal_ms) = self.duplicate_times.get(&nullifier) {
            if expiry_ms > first_refusal_ms + context.get_attempt_lifetime_ms() + EXPIRY_TOLERANCE_MS {
                self.record_refusal(context.now_ms, pair);
            }
            return;
        }
        self.duplicate_times.insert(nullifier, context.estimate_ledger_time_ms());
        self.duplicate_queue.push_back(nullifier);
        if self.duplicate_queue.len() > MAX_DUPLICATE_NULLIFIERS {
            self.duplicate_queue.pop_front().map(|oldest| self.duplicate_times.remove(&oldest));
        }
    }

    /// Records an award of `member` that has held the dealer's notes, and has led to no trade.
    ///
    /// The client or the member may be the cause, so an exclusion covers only the two together. So may a failed venue, so all
    /// but [`MAX_EXCLUDED_MEMBERS`] of a venue still get responses, and an exclusion costs the client only time.
    pub fn record_failed_award(&mut self, context: &Context, member: PublicKey, pair: Pair) {
        self.distrust_client(pair);
        self.failed_award_clients.insert(pair);
        if let Some(exclusion_ms) = self.failed_awards.record_refusal(context.now_ms, (member, pair)) {
            tracing::warn!(%member, client = %pair.1, exclusion_ms, "ignoring a decision node whose awards do not trade");
            let venues = context.configuration.venues.iter();
            for venue in venues.filter(|venue| venue.decision_nodes.contains(&member)) {
                let keys = venue.decision_nodes.map(|member| (member, pair));
                self.failed_awards.retain_longest_exclusions(keys, MAX_EXCLUDED_MEMBERS);
            }
        }
    }

    /// Returns whether the client may be shown whether `holding` covers `amount` of `asset`.
    ///
    /// A client that spends its notes after a match learns that without trading. It may learn the holding's
    /// power of two. An amount of the same power is a boundary request, and reveals one more bit.
    pub fn admit_leg(
        &mut self,
        now_ms: u64,
        pair: Pair,
        lines: &[RequestLine],
        (asset, amount): (AssetId, u64),
        holding: u128,
    ) -> bool {
        if amount.checked_ilog2() != holding.checked_ilog2() {
            return true;
        }
        while let Some((_, key)) = self.boundary_expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= now_ms)
        {
            self.boundary_requests.remove(&key);
        }
        let entry = self.boundary_requests.entry((pair, asset));
        if matches!(entry, Entry::Vacant(_)) {
            self.boundary_expiries.push_back((now_ms + BOUNDARY_PERIOD_MS, *entry.key()));
        }
        let (counts, digest) = (entry.or_default(), compute_lines_digest(lines));
        let is_admitted = counts.contains_key(&digest) || counts.len() < MAX_BOUNDARY_REQUESTS;
        if is_admitted {
            *counts.entry(digest).or_default() += 1;
        }
        is_admitted
    }
}
