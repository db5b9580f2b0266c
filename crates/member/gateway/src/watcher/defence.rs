//! Defends a hosted client's challenged claim if its venue does not, so that a venue cannot cancel a trade by default.
//!
//! Only a client's notice opens the rivals' scores, so a dealer's gateway cannot do this.

use std::collections::{BTreeSet, HashMap};

use rand::rngs::ChaCha12Rng;
use vireo_market::{Market, RankedLine};
use vireo_protocol::{
    Configuration, Nullifier, TradeEffects,
    limits::{MAX_PROVED_VALUES, MAX_QUOTES_PER_ORDER},
};
use vireo_prover::{
    CertifiedDecision, Defence, NoticeKey, RankingWitness, create_evidence_batch, open_notice,
};
use vireo_runtime::Priority;

use super::notices::{Notice, verify_notices};
use crate::{
    api::{TradeLine, TradeStatus},
    context::{Completed, Completion, Context},
};

const MAX_CLAIMS_PER_JOB: usize = MAX_PROVED_VALUES / MAX_QUOTES_PER_ORDER;

struct OwnClaim {
    key: NoticeKey,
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
                let opened = open_notice(&sealed, &self.key)?;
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
    /// (ledger time at which half of the response window has passed, claim)
    challenges: BTreeSet<(u64, Nullifier)>,
}

impl OwnClaims {
    pub fn insert_claim(&mut self, market: &Market, effects: &TradeEffects, status: &TradeStatus) {
        let create_line = |line: &TradeLine| {
            let assets = market.get_line_assets(&line.instrument, line.side)?;
            Some(RankedLine { assets, quantity: line.quantity, accrued: line.accrued })
        };
        let (key, lines) =
            (NoticeKey::from_effects(effects), status.lines.iter().filter_map(create_line).collect());
        self.claims.insert(status.nullifier, OwnClaim { key, lines, notices: Vec::new() });
    }

    pub(super) fn add_notice(&mut self, nullifier: &Nullifier, notice: Notice) {
        if let Some(claim) = self.claims.get_mut(nullifier) {
            claim.notices.push(notice);
        }
    }

    pub fn schedule_defence(&mut self, context: &Context, nullifier: Nullifier, response_deadline_ms: u64) {
        if self.claims.contains_key(&nullifier) {
            let reserve_ms = context.configuration.parameters.response_window_ms / 2;
            self.challenges.insert((response_deadline_ms.saturating_sub(reserve_ms), nullifier));
        }
    }

    pub fn remove_claim(&mut self, nullifier: &Nullifier) {
        self.claims.remove(nullifier);
    }

    /// Every event up to `ledger_time_ms` must have been applied.
    pub fn defend_due_claims(&mut self, context: &mut Context, ledger_time_ms: u64) {
        let later = self.challenges.split_off(&(ledger_time_ms + 1, Nullifier([0; 32])));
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
