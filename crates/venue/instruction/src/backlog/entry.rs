//! The state of one certified batch.

use std::sync::Arc;

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Configuration, InstructionSummary, Revision,
    limits::{DECISION_QUORUM, VENUE_COMMITTEE_SIZE},
};
use vireo_prover::{BatchBody, CertifiedBatch, SealedTrade};

use crate::{
    VerifiedBatch,
    capacity::ClaimLoad,
    messages::{BatchKey, ProposalPart},
    term::{Term, Time},
};

/// Each signer of a certificate is asked twice.
const MAX_FETCH_COUNT: usize = 2 * DECISION_QUORUM;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum TradeStage {
    #[default]
    Waiting,
    Proposed {
        is_claim: bool,
    },
    /// The ledger has executed the trade, or it has expired.
    Finished,
}

#[derive(Clone, Copy, Default)]
pub struct TradeState {
    pub stage: TradeStage,
    /// The ledger has refused the trade as a claim, so it must go proven.
    pub is_throttled: bool,
}

pub struct Entry {
    pub batch: Arc<VerifiedBatch>,
    /// It matches the manifest.
    pub body: Option<Arc<BatchBody>>,
    pub states: Vec<TradeState>,
    pub arrival: Time,
    /// The term whose leader has last proposed trades of this batch.
    pub proposal_term: Option<Term>,
    /// The peers that have reported the batch as closed.
    pub(super) is_closed_at: [bool; VENUE_COMMITTEE_SIZE],
    /// The certified ledger time at its arrival.
    certified_arrival_ms: u64,
    sender: PublicKey,
    fetch_count: usize,
    next_fetch_ms: u64,
}

impl Entry {
    pub(super) fn new(
        batch: VerifiedBatch,
        sender: PublicKey,
        arrival: Time,
        certified_time_ms: u64,
    ) -> Self {
        Self {
            states: vec![TradeState::default(); batch.get_manifest().trades.len()],
            batch: Arc::new(batch),
            body: None,
            arrival,
            proposal_term: None,
            is_closed_at: Default::default(),
            certified_arrival_ms: certified_time_ms,
            sender,
            fetch_count: 0,
            next_fetch_ms: 0,
        }
    }

    pub fn get_key(&self) -> BatchKey {
        self.batch.get_certificate().into()
    }

    pub fn get_trades(&self) -> &[SealedTrade] {
        &self.batch.get_manifest().trades
    }

    /// Returns the time from which the leader of `term` answers for this batch.
    pub fn get_start_time(&self, term: Term) -> Time {
        self.arrival.max(term.started)
    }

    pub fn create_message(&self, includes_body: bool) -> CertifiedBatch {
        CertifiedBatch {
            certificate: self.batch.get_certificate().clone(),
            manifest: self.batch.get_manifest().clone(),
            body: self.body.clone().filter(|_| includes_body),
        }
    }

    /// Returns whether the batch has a trade that no leader has proposed.
    pub fn is_waiting(&self) -> bool {
        self.states.iter().any(|state| state.stage == TradeStage::Waiting)
    }

    pub fn is_proposed_in(&self, term_number: u64) -> bool {
        self.proposal_term.is_some_and(|term| term.number == term_number)
    }

    /// Such a batch is not forwarded, or members would return it to each other after dropping it.
    pub fn is_awaiting_body(&self) -> bool {
        self.body.is_none() && self.fetch_count > 0
    }

    pub(super) fn is_fetch_due(&self, now_ms: u64) -> bool {
        self.body.is_none() && now_ms >= self.next_fetch_ms
    }

    /// Returns the decision node to ask for the body: first the sender, then each signer in turn, and finally `None`.
    pub(super) fn select_body_source(
        &mut self,
        now_ms: u64,
        timeout_ms: u64,
        configuration: &Configuration,
    ) -> Option<PublicKey> {
        if self.fetch_count == MAX_FETCH_COUNT {
            return None;
        }
        let certificate = self.batch.get_certificate();
        let nodes = configuration.get_key_set(&certificate.get_key_set())?.decision_nodes;
        let mut signers: Vec<_> =
            certificate.signatures.iter().map(|(index, _)| nodes[usize::from(*index)]).collect();
        signers.sort_by_key(|signer| *signer != self.sender);
        let source = signers[self.fetch_count % signers.len()];
        self.fetch_count += 1;
        self.next_fetch_ms = now_ms + timeout_ms * self.fetch_count as u64;
        Some(source)
    }

    pub(super) fn add_body(&mut self, body: &Arc<BatchBody>) {
        if self.body.is_none()
            && self.is_open()
            && body.compute_digest() == self.batch.get_manifest().body_digest
        {
            self.body = Some(body.clone());
        }
    }

    /// Returns the size of the body, whether or not this member holds it, and of the manifest.
    pub(super) fn count_bytes(&self) -> usize {
        let body_byte_count: usize = self.get_trades().iter().map(|trade| trade.byte_count as usize).sum();
        body_byte_count + self.batch.get_manifest().scores.len() + size_of_val(self.get_trades())
    }

    pub(super) fn is_open(&self) -> bool {
        self.states.iter().any(|state| state.stage != TradeStage::Finished)
    }

    pub(super) fn sum_proposed_claims(&self) -> ClaimLoad {
        let mut load = ClaimLoad::default();
        for (state, trade) in self.states.iter().zip(self.get_trades()) {
            if state.stage == (TradeStage::Proposed { is_claim: true }) {
                load.add_claim(trade.evidence_weight);
            }
        }
        load
    }

    /// Returns the time against which expiries are checked. A halt stops ledger time, and must not extend a price's life.
    pub(super) fn compute_time_ms(&self, now_ms: u64, certified_time_ms: u64) -> u64 {
        certified_time_ms.max(self.certified_arrival_ms + now_ms.saturating_sub(self.arrival.now_ms))
    }

    /// Moves each unfinished trade that `is_selected` accepts to `stage`.
    pub(super) fn set_stages(&mut self, stage: TradeStage, is_selected: impl Fn(&SealedTrade) -> bool) {
        for (state, trade) in self.states.iter_mut().zip(&self.batch.get_manifest().trades) {
            if state.stage != TradeStage::Finished && is_selected(trade) {
                state.stage = stage;
            }
        }
    }

    /// Returns the state of the trade at `index` if that is the trade of `summary` and is unfinished.
    pub(super) fn find_open_state(
        &mut self,
        &(index, summary): &(u16, InstructionSummary),
    ) -> Option<&mut TradeState> {
        self.get_trades()
            .get(usize::from(index))
            .filter(|trade| trade.trade_digest == summary.trade_digest)?;
        Some(&mut self.states[usize::from(index)]).filter(|state| state.stage != TradeStage::Finished)
    }

    /// Returns whether this batch has a decision for each instruction of `part`. For a claim, this member then holds
    /// a witness that fits its weight, so that at least one correct member can defend whatever the quorum signs.
    ///
    /// The ledger checks only that `min_revision` of the decision committee is valid, so no older one counts.
    pub fn covers_part(&self, part: &ProposalPart, min_revision: Revision) -> bool {
        self.batch.get_certificate().revision >= min_revision
            && part.instructions.iter().all(|(index, summary)| {
                self.get_trades().get(usize::from(*index)).is_some_and(|trade| {
                    trade.trade_digest == summary.trade_digest
                        && (summary.claim_weight)
                            .is_none_or(|weight| trade.is_claim_allowed && trade.evidence_weight == weight)
                })
            })
    }
}
