//! Keeps signed batches defensible: obtains their certificates, answers challenges, recovers and prunes the log.
//!
//! A signer syncs a batch before its certificate exists, and the coordinator may fail before it sends that. So a
//! signer keeps asking the venue's other nodes for it. Signatures are deterministic, so five signers can also
//! assemble a certificate that none of them holds, which is why a certificate needs no sync of its own.

use std::{
    borrow::Cow,
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey, Secret, Signature};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate};
use vireo_market::messages::CertificateRequest;
use vireo_protocol::{
    DecisionCertificate, Stream,
    limits::VENUE_COMMITTEE_SIZE,
    rpc::{Cursor, LedgerResponse},
    wire::{Envelope, encode},
};
use vireo_prover::{DefenceBatch, DefenceResult, Defender};
use vireo_runtime::Priority;

use crate::{
    DecisionCore, StartError,
    batch::build_decision_tree,
    book::AuctionState,
    committee::{Committee, MemberIndex},
    log_entry::LogEntry,
    machine::{Completion, CompletionKind, Effects},
    note_reads::MIN_REQUEST_ID,
    peer::PeerMessage,
};

const FIRST_FETCH_DELAY_MS: u64 = 500;
const FETCH_INTERVAL_MS: u64 = 2_000;
/// A watcher that asks for a decision causes a fetch at once, but at most one for a batch in this time.
const MIN_FETCH_INTERVAL_MS: u64 = 100;
/// The least ledger time between two prunes of the log, each of which costs a sync.
const PRUNE_INTERVAL_MS: u64 = 5_000;

pub(crate) struct Disputes {
    ledger: LedgerClient,
    /// Whether the ledger has been read up to a header that a quorum has shown to be recent.
    pub is_complete: bool,
    defender: Defender,
    /// (local time at which to ask for the certificate, root)
    fetch_timers: BTreeSet<(u64, Digest)>,
    /// The next sequence of the dispute stream.
    next_sequence: u64,
    /// (ledger time, `next_sequence` at that time) for the last response period, oldest first.
    checkpoints: VecDeque<(u64, u64)>,
    /// The sequence from which a restart follows the dispute stream.
    logged_sequence: u64,
    /// The highest retention key of a batch in the log.
    max_retention_ms: u64,
    pruned_ms: u64,
}

impl Disputes {
    pub fn new(committee: &Committee, seed: &Secret) -> Self {
        let (configuration, own_key) = (&committee.configuration, committee.own_key);
        Self {
            ledger: LedgerClient::new(configuration.clone(), seed, ClientOptions::for_venue()),
            defender: Defender::new(configuration.clone(), committee.venue, &own_key, seed)
                .expect("a committee holds its member's key"),
            is_complete: false,
            fetch_timers: BTreeSet::new(),
            next_sequence: 0,
            checkpoints: VecDeque::new(),
            logged_sequence: 0,
            max_retention_ms: 0,
            pruned_ms: 0,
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

    pub fn append_entry(
        &mut self,
        entry: Vec<u8>,
        retention_ms: u64,
        on_synced: Option<Completion>,
        effects: &mut Effects,
    ) {
        self.max_retention_ms = self.max_retention_ms.max(retention_ms);
        effects.append_entry(entry, retention_ms, on_synced);
    }

    pub fn schedule_certificate_fetch(&mut self, now_ms: u64, root: Digest) {
        self.fetch_timers.insert((now_ms + FIRST_FETCH_DELAY_MS, root));
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let fetch_ms = self.fetch_timers.first().map(|(timer_ms, _)| *timer_ms);
        [fetch_ms, self.ledger.get_next_deadline_ms(), self.defender.get_next_deadline_ms()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Every dispute event up to `ledger_time_ms` must have been handled.
    fn prune_log(&mut self, ledger_time_ms: u64, response_period_ms: u64, effects: &mut Effects) {
        if self.checkpoints.back().map_or(self.logged_sequence, |(_, sequence)| *sequence)
            < self.next_sequence
        {
            // Events may have arrived from blocks after `ledger_time_ms`, but not after the latest header.
            self.checkpoints.push_back((self.get_ledger_time_ms(), self.next_sequence));
        }
        if ledger_time_ms < self.pruned_ms + PRUNE_INTERVAL_MS {
            return;
        }
        let previous_sequence = self.logged_sequence;
        while let Some(&(checkpoint_ms, sequence)) = self.checkpoints.front()
            && checkpoint_ms + response_period_ms < ledger_time_ms
        {
            self.checkpoints.pop_front();
            self.logged_sequence = sequence;
        }
        if self.pruned_ms <= self.max_retention_ms || self.logged_sequence != previous_sequence {
            effects.append_entry(
                encode(&LogEntry::DisputeCursor(self.logged_sequence)),
                ledger_time_ms,
                None,
            );
            effects.prune_log(ledger_time_ms);
            self.pruned_ms = ledger_time_ms;
        }
    }
}

impl DecisionCore {
    pub(crate) fn recover_log(
        &mut self,
        entries: impl IntoIterator<Item = Vec<u8>>,
    ) -> Result<(), StartError> {
        for (entry_index, entry) in entries.into_iter().enumerate() {
            match LogEntry::decode(&entry) {
                Ok(LogEntry::Batch { coordinator, trades })
                    if usize::from(coordinator) < VENUE_COMMITTEE_SIZE =>
                {
                    let root = build_decision_tree(&trades).get_root();
                    if self.store.get(&root).is_none() {
                        let batch = self.store.insert(root, coordinator, trades);
                        let retention_ms = batch.get_retention_ms(&self.committee.configuration.parameters);
                        self.disputes.max_retention_ms = self.disputes.max_retention_ms.max(retention_ms);
                        self.disputes.schedule_certificate_fetch(0, root);
                    }
                }
                Ok(LogEntry::Certificate(certificate)) => {
                    self.attach_certificate(0, Arc::new(certificate.into_owned()));
                }
                Ok(LogEntry::DropCopy { period, trades }) => {
                    self.drop_copy.add_trades(period, trades.into_owned())
                }
                Ok(LogEntry::DisputeCursor(sequence)) => self.disputes.logged_sequence = sequence,
                _ => return Err(StartError::InvalidLogEntry { entry_index }),
            }
        }
        let sequence = self.disputes.logged_sequence;
        self.disputes.next_sequence = sequence;
        self.disputes.ledger.subscribe(Cursor { stream: Stream::Disputes(self.committee.venue), sequence });
        self.disputes.ledger.subscribe_to_changes();
        Ok(())
    }

    /// Verifies and stores a certificate if this member has signed its batch and lacks it.
    pub(crate) fn handle_certificate(
        &mut self,
        now_ms: u64,
        certificate: DecisionCertificate,
        effects: &mut Effects,
    ) {
        if self.store.get(&certificate.root).is_some_and(|batch| batch.certificate.is_none())
            && self.committee.is_valid_certificate(&certificate, &mut self.rng)
        {
            self.store_certificate(now_ms, Arc::new(certificate), effects);
        }
    }

    pub(crate) fn store_certificate(
        &mut self,
        now_ms: u64,
        certificate: Arc<DecisionCertificate>,
        effects: &mut Effects,
    ) {
        if let Some(retention_ms) = self.attach_certificate(now_ms, certificate.clone()) {
            let entry = encode(&LogEntry::Certificate(Cow::Borrowed(&certificate)));
            self.disputes.append_entry(entry, retention_ms, None, effects);
        }
    }

    /// Concludes the orders of a valid certificate and arms the defender. Returns the batch's retention key,
    /// unless the batch is unknown or already certified.
    fn attach_certificate(&mut self, now_ms: u64, certificate: Arc<DecisionCertificate>) -> Option<u64> {
        let batch = self.store.set_certificate(now_ms, certificate.clone())?;
        if !batch.auctions.is_empty() {
            batch
                .trades
                .iter()
                .for_each(|trade| self.book.set_state(&trade.order_digest, AuctionState::Idle, None));
        }
        let leaves = batch.trades.iter().map(|trade| (&trade.decision, trade.witness.as_ref()));
        self.disputes
            .defender
            .insert_batch(now_ms, DefenceBatch::new(certificate, leaves, batch.get_expiry_ms()));
        Some(batch.get_retention_ms(&self.committee.configuration.parameters))
    }

    /// Asks the venue's other 13 nodes for the certificate of `root`, if this member lacks it.
    pub(crate) fn request_certificate(&mut self, now_ms: u64, root: Digest, effects: &mut Effects) {
        let Some(batch) = self.store.get_mut(&root).filter(|batch| batch.certificate.is_none()) else {
            return;
        };
        if batch.requested_ms.is_none_or(|requested_ms| now_ms >= requested_ms + MIN_FETCH_INTERVAL_MS) {
            batch.requested_ms = Some(now_ms);
            effects
                .outbox
                .broadcast(self.committee.list_peer_keys(), &PeerMessage::FetchCertificate { root });
            effects
                .outbox
                .broadcast(self.committee.get_venue().instruction_nodes, &CertificateRequest { root });
        }
    }

    pub(crate) fn handle_certificate_fetch(&self, sender: MemberIndex, root: Digest, effects: &mut Effects) {
        let Some(batch) = self.store.get(&root) else { return };
        let reply = match batch.certificate.as_deref() {
            Some(certificate) => {
                PeerMessage::Certificate { certificate: certificate.clone(), order_digests: Vec::new() }
            }
            None if batch.sync_waiters.is_none() => PeerMessage::RootSignature {
                root,
                revision: self.committee.get_revision(),
                signature: self.committee.sign_root(&root),
            },
            None => return,
        };
        effects.outbox.send(self.committee.get_key(sender), &reply);
    }

    pub(crate) fn handle_root_signature(
        &mut self,
        now_ms: u64,
        sender: MemberIndex,
        root: Digest,
        signature: Signature,
        effects: &mut Effects,
    ) {
        let Some(batch) = self.store.get_mut(&root) else { return };
        if batch.certificate.is_some()
            || batch.sync_waiters.is_some()
            || batch.signatures.contains_key(&sender)
            || !self.committee.is_valid_signature(sender, &root, &signature)
        {
            return;
        }
        batch.signatures.insert(sender, signature);
        batch.signatures.entry(self.committee.own_index).or_insert_with(|| self.committee.sign_root(&root));
        if let Some(certificate) = self.committee.create_certificate(root, &batch.signatures) {
            self.store_certificate(now_ms, Arc::new(certificate), effects);
        }
    }

    pub(crate) fn handle_ledger_message(&mut self, now_ms: u64, envelope: &Envelope, effects: &mut Effects) {
        match envelope.decode() {
            Ok(LedgerResponse::Read { request_id, result }) if request_id >= MIN_REQUEST_ID => {
                self.handle_note_result(now_ms, &envelope.peer, request_id, result, effects);
            }
            Ok(response) => {
                let updates = self.disputes.ledger.handle_response(now_ms, &envelope.peer, response);
                self.apply_ledger_updates(now_ms, updates, effects);
            }
            Err(_) => {}
        }
    }

    pub(crate) fn advance_disputes(&mut self, now_ms: u64, effects: &mut Effects) {
        while let Some(&(timer_ms, root)) = self.disputes.fetch_timers.first() {
            let is_missing = self.store.get(&root).is_some_and(|batch| batch.certificate.is_none());
            if is_missing && now_ms < timer_ms {
                break;
            }
            self.disputes.fetch_timers.pop_first();
            if is_missing {
                self.request_certificate(now_ms, root, effects);
                self.disputes.fetch_timers.insert((now_ms + FETCH_INTERVAL_MS, root));
            }
        }
        let updates = self.disputes.ledger.advance(now_ms, &mut effects.outbox);
        self.apply_ledger_updates(now_ms, updates, effects);
        for job in self.disputes.defender.advance(now_ms) {
            effects.spawn_job(Priority::Urgent, || Completion(CompletionKind::Defended(job.run())));
        }
    }

    fn apply_ledger_updates(&mut self, now_ms: u64, updates: Vec<LedgerUpdate>, effects: &mut Effects) {
        for update in updates {
            match update {
                LedgerUpdate::Configuration(configuration) => {
                    self.disputes.defender.set_configuration(configuration.clone());
                    self.set_configuration(now_ms, configuration, effects);
                }
                LedgerUpdate::Receipt { stream: Stream::Changes, .. } => {}
                LedgerUpdate::Receipt { sequence, receipt, .. } => {
                    self.disputes.next_sequence = sequence + 1;
                    self.disputes.defender.handle_receipt(now_ms, &receipt);
                }
                LedgerUpdate::Complete(header) => {
                    self.disputes.is_complete = true;
                    let response_period_ms =
                        self.committee.configuration.parameters.get_max_response_period_ms();
                    self.store.remove_expired(header.ledger_time_ms);
                    self.losses.remove_expired(header.ledger_time_ms);
                    self.disputes.defender.prune_witnesses(header.ledger_time_ms);
                    self.disputes.prune_log(header.ledger_time_ms, response_period_ms, effects);
                }
                LedgerUpdate::Submission { .. }
                | LedgerUpdate::Withheld { .. }
                | LedgerUpdate::Read { .. } => {}
            }
        }
        self.check_catch_up();
    }
}
