//! Follows the ledger, answers the venue's challenges, and decides when the log is pruned of batches that can no longer have one.

use std::collections::VecDeque;

use vireo_crypto::{PublicKey, Secret};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate, VerifiedRead};
use vireo_protocol::{
    BondBalance, HeldHeader, StateKey, StateValue, Stream, VenueId, VenueStatus,
    rpc::{Cursor, LedgerResponse, Query},
    wire::encode,
};
use vireo_prover::{DefenceBatch, DefenceResult, Defender};
use vireo_runtime::Priority;

use crate::{
    committee::Committee,
    completion::{Completion, CompletionKind, Effects},
    log_entry::LogEntry,
};

/// The least ledger time between two prunes of the log, each of which costs a sync.
const PRUNE_INTERVAL_MS: u64 = 5_000;
/// The least time between two reads of the venue's bond and status.
const STATE_READ_INTERVAL_MS: u64 = 1_000;

pub(crate) struct Disputes {
    ledger: LedgerClient,
    /// When the ledger was first read up to a header that a quorum had shown to be recent.
    pub completed_ms: Option<u64>,
    /// Whether an earlier process of this member has followed the ledger.
    pub has_restarted: bool,
    defender: Defender,
    /// The next sequence of the dispute stream.
    next_sequence: u64,
    /// (ledger time, `next_sequence` at that time) for the last response period, oldest first.
    checkpoints: VecDeque<(u64, u64)>,
    /// The sequence from which a restart follows the dispute stream.
    logged_sequence: u64,
    /// The highest retention key of a batch in the log.
    max_retention_ms: u64,
    pruned_ms: u64,
    /// The result of the last [`Self::refresh_venue_state`].
    pub venue_state: Option<(BondBalance, VenueStatus)>,
    /// `None` while a read is outstanding.
    next_state_read_ms: Option<u64>,
}

impl Disputes {
    pub fn new(committee: &Committee, seed: &Secret) -> Self {
        let (configuration, own_key) = (&committee.configuration, committee.own_key);
        Self {
            ledger: LedgerClient::new(configuration.clone(), seed, ClientOptions::for_venue()),
            defender: Defender::new(configuration.clone(), committee.venue, &own_key, seed)
                .expect("a committee holds its member's key"),
            completed_ms: None,
            has_restarted: false,
            next_sequence: 0,
            checkpoints: VecDeque::new(),
            logged_sequence: 0,
            max_retention_ms: 0,
            pruned_ms: 0,
            venue_state: None,
            next_state_read_ms: Some(0),
        }
    }

    pub fn get_header(&self) -> Option<&vireo_protocol::Header> {
        self.ledger.get_header()
    }

    pub fn get_defender(&self) -> &Defender {
        &self.defender
    }

    /// Returns the latest certified ledger time, which is a lower bound on the real one.
    pub fn get_ledger_time_ms(&self) -> u64 {
        self.ledger.get_header().map_or(0, |header| header.ledger_time_ms)
    }

    pub fn estimate_ledger_time_ms(&self, now_ms: u64) -> u64 {
        self.ledger.estimate_ledger_time_ms(now_ms)
    }

    pub fn handle_disconnect(&mut self, now_ms: u64, peer: &PublicKey) {
        self.ledger.handle_disconnect(now_ms, peer);
    }

    pub fn submit_evidence(&mut self, now_ms: u64, result: DefenceResult, effects: &mut Effects) {
        if let Some(submission) = self.defender.complete_job(now_ms, result) {
            self.ledger.submit(now_ms, submission, &mut effects.outbox);
        }
    }

    /// Starts a read of [`Self::venue_state`], unless the last one is recent.
    pub fn refresh_venue_state(&mut self, now_ms: u64, committee: &Committee, effects: &mut Effects) {
        if self.next_state_read_ms.take_if(|read_ms| *read_ms <= now_ms).is_some() {
            let keys =
                vec![StateKey::Bond(committee.get_venue().bond_account), StateKey::Venue(committee.venue)];
            self.ledger.read(now_ms, Query::State { keys }, &mut effects.outbox);
        }
    }

    /// Must be called for each batch in the log.
    pub fn record_retention(&mut self, retention_ms: u64) {
        self.max_retention_ms = self.max_retention_ms.max(retention_ms);
    }

    pub fn insert_batch(&mut self, now_ms: u64, batch: DefenceBatch) {
        self.defender.insert_batch(now_ms, batch);
    }

    /// Follows only a ledger that has `header`.
    pub fn require_header(&mut self, header: HeldHeader) {
        self.ledger.require_header(header);
    }

    /// Subscribes to the changes, and to the venue's disputes from `sequence`.
    pub fn follow_ledger(&mut self, venue: VenueId, sequence: u64) {
        (self.logged_sequence, self.next_sequence) = (sequence, sequence);
        self.ledger.subscribe(Cursor { stream: Stream::Disputes(venue), sequence });
        self.ledger.subscribe_to_changes();
    }

    pub fn handle_response(
        &mut self,
        now_ms: u64,
        peer: &PublicKey,
        response: LedgerResponse,
    ) -> Vec<LedgerUpdate> {
        self.ledger.handle_response(now_ms, peer, response)
    }

    pub fn advance(&mut self, now_ms: u64, effects: &mut Effects) -> Vec<LedgerUpdate> {
        for job in self.defender.advance(now_ms) {
            effects.spawn_job(Priority::Urgent, || Completion(CompletionKind::Defended(job.run())));
        }
        self.ledger.advance(now_ms, &mut effects.outbox)
    }

    pub fn apply_update(&mut self, now_ms: u64, update: &LedgerUpdate) {
        match update {
            LedgerUpdate::Configuration(configuration) => {
                self.defender.set_configuration(configuration.clone())
            }
            LedgerUpdate::Receipt { stream: Stream::Changes, .. } => {}
            LedgerUpdate::Receipt { sequence, receipt, .. } => {
                self.next_sequence = sequence + 1;
                self.defender.handle_receipt(now_ms, receipt);
            }
            LedgerUpdate::Complete(header) => {
                self.completed_ms.get_or_insert(now_ms);
                self.defender.prune_witnesses(header.ledger_time_ms);
            }
            LedgerUpdate::Read { result, .. } => {
                self.next_state_read_ms = Some(now_ms + STATE_READ_INTERVAL_MS);
                if let Ok(VerifiedRead::State { values, .. }) = result {
                    let (bond, status) = self.venue_state.insert(Default::default());
                    for value in values.iter().flatten() {
                        match value {
                            StateValue::Bond(value) => *bond = *value,
                            StateValue::Venue(value) => *status = *value,
                            _ => {}
                        }
                    }
                }
            }
            LedgerUpdate::Submission { .. } | LedgerUpdate::Withheld { .. } => {}
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        [self.ledger.get_next_deadline_ms(), self.defender.get_next_deadline_ms()].into_iter().flatten().min()
    }

    /// Logs the cursor and returns `true` if a prune of the log is due. Every dispute event up to `ledger_time_ms` must
    /// have been handled.
    pub fn prepare_prune(
        &mut self,
        ledger_time_ms: u64,
        response_period_ms: u64,
        effects: &mut Effects,
    ) -> bool {
        if self.checkpoints.back().map_or(self.logged_sequence, |(_, sequence)| *sequence)
            < self.next_sequence
        {
            // Events may have arrived from blocks after `ledger_time_ms`, but not after the latest header.
            self.checkpoints.push_back((self.get_ledger_time_ms(), self.next_sequence));
        }
        if ledger_time_ms < self.pruned_ms + PRUNE_INTERVAL_MS {
            return false;
        }
        let previous_sequence = self.logged_sequence;
        while let Some(&(checkpoint_ms, sequence)) = self.checkpoints.front()
            && checkpoint_ms + response_period_ms < ledger_time_ms
        {
            self.checkpoints.pop_front();
            self.logged_sequence = sequence;
        }
        let is_due = self.pruned_ms <= self.max_retention_ms || self.logged_sequence != previous_sequence;
        if is_due {
            let header = self.ledger.get_held_header();
            effects.append_entry(
                encode(&LogEntry::DisputeCursor { sequence: self.logged_sequence, header }),
                ledger_time_ms,
                // The first cursor is synced, so that a member that has signed nothing also detects its restart.
                (self.pruned_ms == 0).then_some(Completion(CompletionKind::CursorSynced)),
            );
            self.pruned_ms = ledger_time_ms;
        }
        is_due
    }
}
