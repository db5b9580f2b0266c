//! Challenges each claim on a hosted account that no certified decision backs.
//!
//! Match notices are kept unverified until a claim needs one, and are then verified together at an interval, so a
//! proven trade costs nothing here and a certificate is checked once for all its claims.
//!
//! A venue that does not answer may only be restarting, and a failed challenge costs a bond. So a decision is fetched
//! in every check, and its claim is challenged only when the remaining ledger time requires it.

mod counterparties;
mod decision_log;
mod defence;
mod missing_notices;
mod notices;

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use vireo_crypto::Digest;
use vireo_ledger_client::SubmissionOutcome;
use vireo_market::messages::{SealedNotice, ToVenue};
use vireo_protocol::{
    ChallengeBatch, DecisionCertificate, Event, INCLUSION_MARGIN_MS, Nullifier, Parameters, Signed,
    Submission, TradeReference, VenueId, check_count,
    limits::{DECISION_QUORUM, MAX_CHALLENGES_PER_BATCH},
};
use vireo_prover::is_notice_within_limits;
use vireo_runtime::Priority;

pub(crate) use self::decision_log::DECISION_LOG;
pub(crate) use self::missing_notices::UnsyncedTrade;
use self::{
    counterparties::{Backing, COUNTERPARTY_INDEX, find_counterparty_gateway},
    decision_log::DecisionLog,
    defence::OwnClaims,
    notices::{EarlyNotices, verify_notices},
};
pub(crate) use self::{defence::NoticeLookup, notices::Notice};
use crate::{
    accounts::{AccountIndex, BOND_ACCOUNT},
    api::{ApiError, ErrorCode, Reply},
    context::{CallResult, Caller, Completed, Completion, Context, create_argument_error},
    log::LogRecord,
    shares::Shares,
    venues::DecisionNode,
};

const MAX_CHECK_INTERVAL_MS: u64 = 500;
/// A short challenge window shortens the interval, so that it still has this many checks.
const MIN_CHECKS_PER_WINDOW: u64 = 20;
/// In the first half of its window, a claim is challenged only after this many fetches without result.
const MIN_FETCH_COUNT: u32 = 8;
/// The same in the second half.
const MIN_URGENT_FETCH_COUNT: u32 = 2;
/// Liars can make one correct leader's view end without a block. That takes ledger time only if `max_time_step_ms`
/// exceeds its default. See `journal/settlement-node.md`.
const SKIPPED_VIEW_MARGIN_MS: u64 = 1_000;
/// The other party's gateway is asked from this long before a challenge. Its notice lacks the client's quotes.
const COUNTERPARTY_LEAD_MS: u64 = 2_000;
const MAX_FETCHES_PER_CHECK: usize = 16_384;
const MAX_CLAIMS_PER_FETCH: usize = 1_024;
/// A challenge that is not on the ledger is repeated after this many checks.
const CHALLENGE_REPEAT_CHECKS: u32 = 4;
const CHALLENGE_LIFETIME_MS: u64 = 10_000;
/// Nodes never refuse the challenge of an unknown claim, so only its expiry shows that it has had no effect.
const TRIAL_LIFETIME_MS: u64 = 4_000;
const MAX_CHALLENGE_CALLS: usize = 256;

/// A pending, unchallenged claim that is not yet known to be backed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub trade_digest: Digest,
    pub venue: VenueId,
    pub challenge_deadline_ms: u64,
}

struct WatchedClaim {
    claim: Claim,
    /// `None` for a claim from a checkpoint.
    reference: Option<TradeReference>,
    /// At most one from each member. They are never evicted.
    notices: Vec<Notice>,
    /// The ledger time that remained of the window when a check first looked for its notices.
    initial_remaining_ms: Option<u64>,
    fetch_count: u32,
    /// A bit for each member that has answered that it signed no decision for the trade.
    denying_members: u8,
    /// The number of checks since the first challenge.
    challenge_age: u32,
}

fn is_well_formed(certificate: &DecisionCertificate, sealed: &SealedNotice) -> bool {
    certificate.signatures.len() == DECISION_QUORUM && is_notice_within_limits(sealed)
}

impl WatchedClaim {
    fn add_notice(&mut self, notice: Notice) {
        self.notices.retain(|earlier| earlier.sender_index != notice.sender_index);
        self.notices.push(notice);
    }

    /// The second half of a long window is kept as a reserve against an outage of this gateway.
    ///
    /// A gateway that was down finds claims late. A venue that is silent then, because it is down or overloaded, gets
    /// half of what remains. A quorum's denials end that wait, since they include a correct signer of any certificate.
    fn is_challenge_due(&self, ledger_time_ms: u64, fetch_count: u32, parameters: &Parameters) -> bool {
        let remaining_ms = self.claim.challenge_deadline_ms.saturating_sub(ledger_time_ms);
        if remaining_ms <= parameters.challenge_window_ms / 2 {
            let has_waited =
                self.initial_remaining_ms.is_some_and(|initial_ms| remaining_ms <= initial_ms / 2);
            let is_denied = self.denying_members.count_ones() as usize >= DECISION_QUORUM;
            (has_waited || is_denied) && fetch_count >= MIN_URGENT_FETCH_COUNT
        } else {
            let has_long_steps = parameters.max_time_step_ms > Parameters::default().max_time_step_ms;
            let margin_ms = INCLUSION_MARGIN_MS + if has_long_steps { SKIPPED_VIEW_MARGIN_MS } else { 0 };
            remaining_ms <= margin_ms && fetch_count >= MIN_FETCH_COUNT
        }
    }
}

#[derive(Default)]
pub(crate) struct Watcher {
    claims: BTreeMap<Nullifier, WatchedClaim>,
    /// Claims that the log shows as backed, whose events the gateway reads again while it catches up.
    backed_claims: HashSet<Nullifier>,
    /// The nullifier of each of `claims`, by venue and trade digest.
    claim_index: HashMap<(VenueId, Digest), Nullifier>,
    early_notices: EarlyNotices,
    /// The verified decisions of pending claims.
    backings: HashMap<Nullifier, Backing>,
    decision_log: DecisionLog,
    pub own_claims: OwnClaims,
    pub missing_notices: missing_notices::MissingNotices,
    /// `None` while a check is in progress, or while there is no claim.
    next_check_ms: Option<u64>,
    is_verifying: bool,
    /// False while streams are replayed, when a later event may have ended any of `claims`.
    is_caught_up: bool,
    /// Whether the streams have passed records that only the watcher has seen.
    pub is_reading_ahead: bool,
    /// The callers of manual challenges, by the digest of their submission.
    callers: BTreeMap<Digest, Vec<(Caller, AccountIndex)>>,
    caller_shares: Shares,
    trial_batches: BTreeMap<Digest, TrialBatch>,
}

/// A member's challenges, until a quorum has stored their short-lived first batch or it has expired.
struct TrialBatch {
    claims: Vec<Nullifier>,
    expiry_ms: u64,
    /// That of the bond account at the submission. Each challenge that applies adds an event.
    ///
    /// `None` if every claim is a hosted client's final trade, so that no challenge can apply.
    event_count: Option<u64>,
}

fn submit_challenges(context: &mut Context, claims: Vec<Nullifier>) -> Digest {
    let expiry_ms = context.estimate_ledger_time_ms() + CHALLENGE_LIFETIME_MS;
    submit_batch(context, claims, expiry_ms)
}

fn submit_batch(context: &mut Context, claims: Vec<Nullifier>, expiry_ms: u64) -> Digest {
    let keys = &context.accounts[BOND_ACCOUNT].keys;
    let body = ChallengeBatch { challenger: keys.get_account(), claims, expiry_ms };
    let signature = keys.signing_key.sign(&body.compute_digest(context.configuration.get_network_id()));
    context.submit(&Submission::Challenges(Signed { body, signature }))
}

impl Watcher {
    pub async fn open_decision_log(&mut self, session: &vireo_replication::Session) -> anyhow::Result<()> {
        self.decision_log = DecisionLog::open(session).await?;
        Ok(())
    }

    pub fn report_metrics(&self, report: &mut vireo_metrics::Report) {
        report.add_gauge(
            "vireo_gateway_unchecked_claims",
            "Claims not yet matched to a certified decision",
            self.claims.len(),
        );
    }

    /// Records that `sender` has signed no decision for any of `claims`.
    pub fn add_denials(&mut self, sender: DecisionNode, claims: &[Nullifier]) {
        for nullifier in claims {
            if let Some(watched) =
                self.claims.get_mut(nullifier).filter(|watched| watched.claim.venue == sender.venue)
            {
                watched.denying_members |= 1 << sender.index;
            }
        }
    }

    pub fn list_claims(&self) -> Vec<(Nullifier, Claim)> {
        self.claims.iter().map(|(nullifier, watched)| (*nullifier, watched.claim.clone())).collect()
    }

    pub fn restore_backed_claims(&mut self, claims: Vec<Nullifier>) {
        claims.iter().for_each(|nullifier| self.remove_claim(nullifier));
        self.backed_claims.extend(claims);
    }

    /// Requires that the wallets have applied the events of all restored claims.
    pub fn clear_restored_claims(&mut self) {
        self.backed_claims = HashSet::default();
    }

    pub fn resume_checks(&mut self) {
        self.is_caught_up = true;
    }

    pub fn suspend_checks(&mut self) {
        (self.is_caught_up, self.next_check_ms) = (false, None);
    }

    pub fn observe_event(&mut self, event: &Event) {
        match *event {
            Event::ClaimAccepted { ref effects, challenge_deadline_ms, .. } => {
                let (trade_digest, venue) = (effects.reference.trade_digest, effects.reference.venue);
                self.watch_claim(
                    effects.reference.nullifier,
                    Claim { trade_digest, venue, challenge_deadline_ms },
                );
                let watched = self.claims.entry(effects.reference.nullifier);
                watched.and_modify(|watched| watched.reference = Some(effects.reference));
            }
            Event::ClaimChallenged { reference, .. }
            | Event::ClaimDefended { reference, .. }
            | Event::ClaimSettled { reference, .. }
            | Event::ClaimRejected { reference, .. } => self.remove_claim(&reference.nullifier),
            _ => {}
        }
    }

    pub fn watch_claim(&mut self, nullifier: Nullifier, claim: Claim) {
        if !self.backed_claims.contains(&nullifier) {
            self.claim_index.insert((claim.venue, claim.trade_digest), nullifier);
            self.claims.entry(nullifier).or_insert_with(|| WatchedClaim {
                notices: self.early_notices.take_notices(claim.venue, &claim.trade_digest),
                claim,
                reference: None,
                initial_remaining_ms: None,
                fetch_count: 0,
                denying_members: 0,
                challenge_age: 0,
            });
        }
    }

    /// Stops watching a claim that is challenged or final.
    pub fn remove_claim(&mut self, nullifier: &Nullifier) {
        self.backings.remove(nullifier);
        if let Some(WatchedClaim { claim, notices, .. }) = self.claims.remove(nullifier) {
            notices.into_iter().for_each(|notice| self.own_claims.add_notice(nullifier, notice));
            self.claim_index.remove(&(claim.venue, claim.trade_digest));
        }
    }

    pub fn add_notice(
        &mut self,
        now_ms: u64,
        sender: DecisionNode,
        certificate: &Arc<DecisionCertificate>,
        sealed: SealedNotice,
    ) {
        if certificate.venue != sender.venue || !is_well_formed(certificate, &sealed) {
            return;
        }
        let notice = Notice { sender_index: sender.index, certificate: certificate.clone(), sealed };
        let nullifier = self.claim_index.get(&(sender.venue, notice.get_trade_digest()));
        match nullifier.and_then(|nullifier| self.claims.get_mut(nullifier)) {
            Some(watched) => watched.add_notice(notice),
            None => self.early_notices.insert_notice(now_ms, notice),
        }
    }

    /// Starts a check if one is due: the notices of the watched claims go to a worker thread.
    pub fn advance(&mut self, context: &mut Context) {
        if !self.is_caught_up || self.is_verifying {
            return;
        }
        let window_ms = context.configuration.parameters.challenge_window_ms;
        let check_ms = context.now_ms + (window_ms / MIN_CHECKS_PER_WINDOW).clamp(1, MAX_CHECK_INTERVAL_MS);
        self.next_check_ms = (!self.claims.is_empty()).then(|| self.next_check_ms.unwrap_or(check_ms));
        if self.next_check_ms.take_if(|due_ms| *due_ms <= context.now_ms).is_none() {
            return;
        }
        let (mut candidates, ledger_time_ms) = (Vec::new(), context.estimate_ledger_time_ms());
        for (&nullifier, WatchedClaim { claim, initial_remaining_ms, notices, .. }) in &mut self.claims {
            initial_remaining_ms.get_or_insert(claim.challenge_deadline_ms.saturating_sub(ledger_time_ms));
            candidates.extend(notices.drain(..).map(|notice| (nullifier, notice)));
        }
        self.is_verifying = true;
        let (configuration, mut rng) = (context.configuration.clone(), context.fork_rng());
        context.effects.spawn_job(Priority::Urgent, move || {
            Completion(Completed::Verified(verify_notices(&configuration, candidates, &mut rng)))
        });
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.next_check_ms
    }

    pub fn finish_search(&mut self, context: &mut Context, verified: Vec<(Nullifier, Notice)>) {
        self.own_claims.finish_search();
        self.record_backed_claims(context, verified);
    }

    fn record_backed_claims(&mut self, context: &mut Context, verified: Vec<(Nullifier, Notice)>) {
        let (mut backed_claims, mut deadline_ms) = (Vec::new(), 0);
        for (nullifier, notice) in verified {
            if let Some(&WatchedClaim { reference, ref claim, .. }) = self.claims.get(&nullifier) {
                deadline_ms = deadline_ms.max(claim.challenge_deadline_ms);
                backed_claims.push(nullifier);
                self.remove_claim(&nullifier);
                self.backings.insert(nullifier, Backing::new(reference, &notice));
            } else if self.own_claims.contains_claim(&nullifier) {
                self.backings.entry(nullifier).or_insert_with(|| Backing::new(None, &notice));
            }
            self.own_claims.add_notice(&nullifier, notice);
        }
        if !backed_claims.is_empty() {
            let dealer_claims = backed_claims.iter().filter(|claim| !self.own_claims.contains_claim(claim));
            let backings = dealer_claims.map(|claim| (*claim, &self.backings[claim])).collect();
            self.decision_log.append_backings(context.estimate_ledger_time_ms(), deadline_ms, backings);
            context.log.append_change(LogRecord::ClaimsBacked(backed_claims));
            context.log.request_sync();
        }
    }

    /// Ends a check: each claim that is still unbacked is fetched from its venue, and challenged if that is due.
    pub fn finish_check(&mut self, context: &mut Context, verified: Vec<(Nullifier, Notice)>) {
        self.is_verifying = false;
        let ledger_time_ms = context.estimate_ledger_time_ms();
        for (_, notice) in verified.iter().filter(|(nullifier, notice)| {
            notice.sender_index != COUNTERPARTY_INDEX && self.own_claims.contains_claim(nullifier)
        }) {
            context.auctions.record_claim_notice(ledger_time_ms, &notice.certificate, &notice.sealed);
        }
        self.record_backed_claims(context, verified);
        let mut unbacked: Vec<_> =
            self.claims.iter_mut().filter(|(_, watched)| watched.initial_remaining_ms.is_some()).collect();
        let mut challenges = Vec::new();
        for (nullifier, watched) in &mut unbacked {
            if watched.fetch_count > 0 {
                self.own_claims.request_search(nullifier);
            }
            if watched.is_challenge_due(
                ledger_time_ms,
                watched.fetch_count,
                &context.configuration.parameters,
            ) {
                challenges.extend(
                    watched.challenge_age.is_multiple_of(CHALLENGE_REPEAT_CHECKS).then_some(**nullifier),
                );
                watched.challenge_age += 1;
            }
        }
        // A challenge requires fetches, so the claims with the fewest have priority.
        unbacked.sort_by_key(|(_, watched)| watched.fetch_count);
        let (mut fetches, mut counterparty_fetches) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (&nullifier, watched) in unbacked.into_iter().take(MAX_FETCHES_PER_CHECK) {
            fetches.entry(watched.claim.venue).or_default().push((nullifier, watched.claim.trade_digest));
            watched.fetch_count += 1;
            let parameters = &context.configuration.parameters;
            if watched.is_challenge_due(
                ledger_time_ms + COUNTERPARTY_LEAD_MS,
                watched.fetch_count + 1,
                parameters,
            ) && let Some(gateway) = find_counterparty_gateway(context, &nullifier, watched.reference)
            {
                counterparty_fetches
                    .entry(gateway)
                    .or_default()
                    .push((nullifier, watched.claim.trade_digest));
            }
        }
        for (gateway, claims) in counterparty_fetches {
            for claims in claims.chunks(MAX_CLAIMS_PER_FETCH) {
                context.effects.outbox.send(gateway, &ToVenue::FetchDecisions { claims: claims.to_vec() });
            }
        }
        for (venue, claims) in fetches {
            for claims in claims.chunks(MAX_CLAIMS_PER_FETCH) {
                let members = context.configuration.venues[usize::from(venue)].decision_nodes;
                context
                    .effects
                    .outbox
                    .broadcast(members, &ToVenue::FetchDecisions { claims: claims.to_vec() });
            }
        }
        for claims in challenges.chunks(MAX_CHALLENGES_PER_BATCH) {
            tracing::warn!(claim_count = claims.len(), "challenging claims that no certified decision backs");
            submit_challenges(context, claims.to_vec());
        }
    }

    /// Challenges any claims for an operator, or for the member of `account`.
    pub fn challenge_claims(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        mut claims: Vec<Nullifier>,
    ) -> CallResult {
        check_count("claims", claims.len(), 1, MAX_CHALLENGES_PER_BATCH).map_err(create_argument_error)?;
        if self.callers.values().flatten().any(|(other, _)| *other == caller) {
            return Ok(None);
        }
        if !self.caller_shares.has_capacity(account, MAX_CHALLENGE_CALLS) {
            let message =
                format!("the caller has its share of challenges in progress, at most {MAX_CHALLENGE_CALLS}");
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        claims.sort_unstable();
        claims.dedup();
        self.caller_shares.add_item(account);
        let digest = if account == BOND_ACCOUNT {
            submit_challenges(context, claims)
        } else {
            let expiry_ms = context.estimate_ledger_time_ms() + TRIAL_LIFETIME_MS;
            let is_final = |claim| {
                context
                    .history
                    .get_finished(claim)
                    .is_some_and(|finished| finished.outcome.get_sequences().is_some())
            };
            let event_count = (!claims.iter().all(is_final))
                .then(|| context.accounts[BOND_ACCOUNT].get_wallet().get_event_count());
            context.ledger.require_bond_events(expiry_ms);
            let digest = submit_batch(context, claims.clone(), expiry_ms);
            self.trial_batches.entry(digest).or_insert(TrialBatch { claims, expiry_ms, event_count });
            digest
        };
        self.callers.entry(digest).or_default().push((caller, account));
        Ok(None)
    }

    /// Answers the members whose challenges no quorum has stored, once those can no longer apply.
    pub fn expire_trial_batches(&mut self, context: &mut Context, ledger_time_ms: u64) {
        let event_count = context.accounts[BOND_ACCOUNT].get_wallet().get_event_count();
        let expired: Vec<_> =
            self.trial_batches.extract_if(.., |_, batch| batch.expiry_ms <= ledger_time_ms).collect();
        for (digest, batch) in expired {
            let error = if batch.event_count.is_none_or(|count| count == event_count) {
                let message = "the challenges have expired without effect: none of the claims is pending, the \
                               gateway lacks the bond, or the ledger was busy or unreachable";
                ApiError::new(ErrorCode::NotFound, message)
            } else {
                ApiError::new(ErrorCode::Timeout, "no quorum stored the challenges")
            };
            self.reply_to_callers(context, &digest, Err(error));
        }
    }

    pub fn handle_submission(&mut self, context: &mut Context, digest: &Digest, outcome: SubmissionOutcome) {
        self.own_claims.handle_submission(context, digest, &outcome);
        if self.trial_batches.contains_key(digest) && !matches!(outcome, SubmissionOutcome::Stored) {
            return;
        }
        // The first batch may expire behind a backlog. A repeated challenge costs nothing.
        if let Some(batch) = self.trial_batches.remove(digest) {
            submit_challenges(context, batch.claims);
        }
        let result = match outcome {
            SubmissionOutcome::Stored => Ok(Reply::ChallengesStored),
            SubmissionOutcome::Invalid { reason } => {
                Err(ApiError::new(ErrorCode::Refused, reason.to_string()))
            }
            SubmissionOutcome::TimedOut => {
                Err(ApiError::new(ErrorCode::Unavailable, "no quorum stored the challenges"))
            }
        };
        self.reply_to_callers(context, digest, result);
    }

    fn reply_to_callers(&mut self, context: &mut Context, digest: &Digest, result: Result<Reply, ApiError>) {
        for (caller, account) in self.callers.remove(digest).into_iter().flatten() {
            self.caller_shares.remove_item(account);
            context.send_reply(caller, result.clone());
        }
    }
}
