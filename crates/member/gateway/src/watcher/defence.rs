//! Defends a hosted client's challenged claim if its venue does not, so that a venue cannot cancel a trade by default.
//!
//! Only a client's notice opens the rivals' scores, so a dealer's gateway cannot do this.
//!
//! The notices that an earlier process received are only in the auction archive, which is read once a claim needs one.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use rand::rngs::ChaCha12Rng;
use vireo_crypto::Digest;
use vireo_ledger_client::SubmissionOutcome;
use vireo_market::RankedLine;
use vireo_protocol::{
    Configuration, EvidenceBatch, Nullifier, Party, Submission, TradeEffects,
    limits::{MAX_PROVED_VALUES, MAX_QUOTES_PER_ORDER},
};
use vireo_prover::{
    CertifiedDecision, Defence, NoticeKey, RankingWitness, create_evidence_batch, open_notice,
};
use vireo_runtime::Priority;

use super::notices::{Notice, verify_notices};
use crate::{
    api::{TradeLine, TradeStage, TradeStatus},
    auctions::scan_recent_notices,
    context::{Completed, Completion, Context},
};

const MAX_CLAIMS_PER_JOB: usize = MAX_PROVED_VALUES / MAX_QUOTES_PER_ORDER;
/// How far a process's estimate of ledger time can differ from the headers.
const LEDGER_TIME_TOLERANCE_MS: u64 = 3_000;

/// Finds and opens a claim's notices.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct NoticeLookup {
    trade_digest: Digest,
    key: NoticeKey,
}

impl NoticeLookup {
    pub fn from_effects(effects: &TradeEffects) -> Self {
        Self { trade_digest: effects.reference.trade_digest, key: NoticeKey::from_effects(effects) }
    }
}

struct OwnClaim {
    lookup: NoticeLookup,
    lines: Vec<RankedLine>,
    /// Not necessarily verified, since a challenge can precede the watcher's check.
    notices: Vec<Notice>,
}

impl OwnClaim {
    fn open_defence(
        self,
        configuration: &Configuration,
        claim: Nullifier,
        rng: &mut ChaCha12Rng,
    ) -> Option<Defence> {
        let candidates = self.notices.into_iter().map(|notice| (claim, notice)).collect();
        verify_notices(configuration, candidates, rng).into_iter().find_map(
            |(_, Notice { certificate, sealed, .. })| {
                let opened = open_notice(&sealed, &self.lookup.key)?;
                let witness = RankingWitness::open(
                    &opened.decision.decision,
                    &self.lines,
                    &opened.currency_values,
                    &opened.quotes,
                    &opened.padding_salt,
                )?;
                let decision = CertifiedDecision { proved: opened.decision, certificate };
                witness.is_winner_best().then_some(Defence { claim, decision, witness })
            },
        )
    }
}

/// The open claims of hosted clients. The ledger's cap on evidence weight bounds their number.
#[derive(Default)]
pub(crate) struct OwnClaims {
    claims: HashMap<Nullifier, OwnClaim>,
    /// (response deadline, claim)
    challenges: BTreeSet<(u64, Nullifier)>,
    /// The evidence that no quorum has stored, by its digest, with a ledger time by which its windows have ended.
    unstored_defences: HashMap<Digest, (Submission, u64)>,
    /// The ledger time at which the gateway caught up.
    start_time_ms: Option<u64>,
    /// The claims that may have matched before this process started and that no search of the archive has covered,
    /// each with the earliest ledger time of its match.
    unsearched_claims: HashMap<Nullifier, u64>,
    is_search_requested: bool,
    is_searching: bool,
}

impl OwnClaims {
    pub fn insert_claim(&mut self, context: &Context, lookup: NoticeLookup, status: &TradeStatus) {
        let create_line = |line: &TradeLine| {
            let assets = context.market.get_line_assets(&line.instrument, line.side)?;
            Some(RankedLine { assets, quantity: line.quantity, accrued: line.accrued })
        };
        let lines = status.lines.iter().filter_map(create_line).collect();
        self.claims.insert(status.nullifier, OwnClaim { lookup, lines, notices: Vec::new() });
        let max_age_ms = context.get_attempt_lifetime_ms() + LEDGER_TIME_TOLERANCE_MS;
        let min_match_time_ms = status.accepted.ledger_time_ms.saturating_sub(max_age_ms);
        if self.start_time_ms.is_none_or(|start_time_ms| min_match_time_ms <= start_time_ms) {
            self.unsearched_claims.insert(status.nullifier, min_match_time_ms);
        }
        if let TradeStage::Challenged { response_deadline_ledger_ms } = status.stage {
            self.schedule_defence(status.nullifier, response_deadline_ledger_ms);
        }
    }

    pub fn list_lookups(&self) -> Vec<(Nullifier, NoticeLookup)> {
        let mut lookups: Vec<_> =
            self.claims.iter().map(|(nullifier, claim)| (*nullifier, claim.lookup.clone())).collect();
        lookups.sort_unstable_by_key(|(nullifier, _)| *nullifier);
        lookups
    }

    /// The accounts' pending trades must be restored first.
    pub fn restore_claims(&mut self, context: &Context, lookups: Vec<(Nullifier, NoticeLookup)>) {
        let mut lookups: HashMap<_, _> = lookups.into_iter().collect();
        let trades = context.accounts.iter().flat_map(|account| account.pending_trades.values());
        for trade in trades.filter(|trade| trade.status.party == Party::Client) {
            if let Some(lookup) = lookups.remove(&trade.status.nullifier) {
                self.insert_claim(context, lookup, &trade.status);
            }
        }
    }

    pub(super) fn contains_claim(&self, nullifier: &Nullifier) -> bool {
        self.claims.contains_key(nullifier)
    }

    pub(super) fn add_notice(&mut self, nullifier: &Nullifier, notice: Notice) {
        if let Some(claim) = self.claims.get_mut(nullifier) {
            claim.notices.push(notice);
        }
    }

    pub fn schedule_defence(&mut self, nullifier: Nullifier, response_deadline_ms: u64) {
        if self.claims.contains_key(&nullifier) {
            self.challenges.insert((response_deadline_ms, nullifier));
            self.request_search(&nullifier);
        }
    }

    pub fn remove_claim(&mut self, nullifier: &Nullifier) {
        self.claims.remove(nullifier);
        self.unsearched_claims.remove(nullifier);
    }

    pub(super) fn request_search(&mut self, nullifier: &Nullifier) {
        self.is_search_requested |= self.unsearched_claims.contains_key(nullifier);
    }

    pub(super) fn finish_search(&mut self) {
        self.is_searching = false;
    }

    /// Searches the archive for the notices of all `unsearched_claims` in one pass.
    fn start_search(&mut self, context: &mut Context) {
        let unsearched_claims = std::mem::take(&mut self.unsearched_claims);
        let Some(&min_time_ms) = unsearched_claims.values().min() else { return };
        let Some(directory) = context.auctions.directory.clone() else { return };
        let (nullifiers, keys): (HashMap<_, _>, HashMap<_, _>) = (unsearched_claims.into_keys())
            .filter_map(|nullifier| {
                let NoticeLookup { trade_digest, key } = self.claims.get(&nullifier)?.lookup.clone();
                Some(((trade_digest, nullifier), (trade_digest, key)))
            })
            .unzip();
        let (configuration, mut rng) = (context.configuration.clone(), context.fork_rng());
        self.is_searching = true;
        context.effects.spawn_job(Priority::Urgent, move || {
            let mut candidates = Vec::new();
            let result = scan_recent_notices(&directory, min_time_ms, &keys, |certificate, sealed| {
                // The archive omits the sender, which only an unverified notice needs.
                let notice = Notice { sender_index: 0, certificate: certificate.clone(), sealed };
                candidates
                    .extend(nullifiers.get(&notice.get_trade_digest()).map(|&nullifier| (nullifier, notice)));
            });
            if let Err(error) = result {
                tracing::error!(
                    error = &error as &dyn std::error::Error,
                    "cannot read the notices of open claims from the auction archive"
                );
            }
            Completion(Completed::ArchiveSearched(verify_notices(&configuration, candidates, &mut rng)))
        });
    }

    pub fn submit_defence(&mut self, context: &mut Context, batch: EvidenceBatch) {
        let deadline_ms =
            context.estimate_ledger_time_ms() + context.configuration.parameters.response_window_ms;
        let submission = Submission::Evidence(batch);
        self.unstored_defences.insert(context.submit(&submission), (submission, deadline_ms));
    }

    /// Repeats a defence whose delivery has timed out in real time, which also passes while the ledger is halted.
    pub(super) fn handle_submission(
        &mut self,
        context: &mut Context,
        digest: &Digest,
        outcome: &SubmissionOutcome,
    ) {
        if let Some((submission, deadline_ms)) = self.unstored_defences.remove(digest)
            && *outcome == SubmissionOutcome::TimedOut
            && context.estimate_ledger_time_ms() < deadline_ms
        {
            self.unstored_defences.insert(context.submit(&submission), (submission, deadline_ms));
        }
    }

    /// Defends the claims that are unanswered after half of their response window.
    ///
    /// Every event up to `ledger_time_ms` must have been applied.
    pub fn defend_due_claims(&mut self, context: &mut Context, ledger_time_ms: u64) {
        if !self.is_searching && std::mem::take(&mut self.is_search_requested) {
            self.start_search(context);
        }
        self.start_time_ms.get_or_insert(ledger_time_ms);
        if self.is_searching {
            return;
        }
        let reserve_ms = context.configuration.parameters.response_window_ms / 2;
        let later = self.challenges.split_off(&(ledger_time_ms + reserve_ms + 1, Nullifier([0; 32])));
        let due = std::mem::replace(&mut self.challenges, later).into_iter();
        let mut claims = due.filter_map(|(_, nullifier)| self.claims.remove_entry(&nullifier)).peekable();
        while claims.peek().is_some() {
            let claims: Vec<_> = claims.by_ref().take(MAX_CLAIMS_PER_JOB).collect();
            let (configuration, mut rng) = (context.configuration.clone(), context.fork_rng());
            context.effects.spawn_job(Priority::Urgent, move || {
                let defences: Vec<_> = claims
                    .into_iter()
                    .filter_map(|(nullifier, claim)| claim.open_defence(&configuration, nullifier, &mut rng))
                    .collect();
                let batch = (!defences.is_empty())
                    .then(|| create_evidence_batch(&configuration, &defences, &mut rng));
                Completion(Completed::Defended(batch.and_then(Result::ok)))
            });
        }
    }
}
