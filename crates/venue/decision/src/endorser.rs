//! Signs an accepted batch once it is on disk, and obtains its certificate.
//!
//! A signer syncs a batch before its certificate exists, and the coordinator may fail before it sends that. So a
//! signer keeps asking the venue's other nodes for it. Signatures are deterministic, so five signers can also
//! assemble a certificate that none of them holds, which is why a certificate needs no sync of its own.

use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

use vireo_crypto::{Digest, Signature};
use vireo_market::messages::CertificateRequest;
use vireo_protocol::{DecisionCertificate, limits::VENUE_COMMITTEE_SIZE, wire::encode};
use vireo_prover::DefenceBatch;

use crate::{
    auctioneer::Auctioneer,
    batch::{VerifiedAuction, VerifiedBatch, build_decision_tree},
    committee::{Committee, MemberIndex, StartError},
    completion::{Completion, CompletionKind, ProposalId},
    context::Context,
    drop_copy::{DropCopy, PERIOD_MS},
    log_entry::LogEntry,
    missed_notices::MissedNotices,
    no_trades::{NoTrade, NoTrades},
    notices::{report_covers, report_no_trades},
    peer::PeerMessage,
    store::Store,
    wins::WinReports,
};

const FIRST_FETCH_DELAY_MS: u64 = 500;
const FETCH_INTERVAL_MS: u64 = 2_000;
/// A watcher that asks for a decision causes a fetch at once, but at most one for a batch in this time.
const MIN_FETCH_INTERVAL_MS: u64 = 100;

pub(crate) struct Endorser {
    store: Store,
    no_trades: NoTrades,
    wins: WinReports,
    pub drop_copy: DropCopy,
    pub missed_notices: MissedNotices,
    /// (local time at which to ask for the certificate, root)
    fetch_timers: BTreeSet<(u64, Digest)>,
    /// The signatures for this member's own proposals, by batch id.
    own_endorsements: Vec<(u64, Signature)>,
}

impl Endorser {
    /// Recovers the batches in `entries`, which are those of the member's log, oldest first.
    pub fn recover(
        context: &mut Context,
        entries: impl IntoIterator<Item = Vec<u8>>,
    ) -> Result<Self, StartError> {
        let parameters = context.committee.configuration.parameters.clone();
        let (no_trades, wins, drop_copy, missed_notices, fetch_timers, own_endorsements) = Default::default();
        let mut endorser = Self {
            store: Store::new(parameters.clone()),
            no_trades,
            wins,
            drop_copy,
            missed_notices,
            fetch_timers,
            own_endorsements,
        };
        let (mut dispute_sequence, mut entries) = (0, entries.into_iter().peekable());
        context.disputes.has_restarted = entries.peek().is_some();
        for (entry_index, entry) in entries.enumerate() {
            match LogEntry::decode(&entry) {
                Ok(LogEntry::Batch { coordinator, trades, seal })
                    if usize::from(coordinator) < VENUE_COMMITTEE_SIZE =>
                {
                    let root = build_decision_tree(&trades, seal).get_root();
                    if endorser.store.get(&root).is_none() {
                        let batch = endorser.store.insert(root, coordinator, &trades, seal);
                        context.disputes.record_retention(batch.get_retention_ms(&parameters));
                        endorser.fetch_timers.insert((FIRST_FETCH_DELAY_MS, root));
                    }
                }
                Ok(LogEntry::Certificate(certificate)) => {
                    _ = endorser.attach_certificate(context, Arc::new(certificate.into_owned()))
                }
                Ok(LogEntry::DropCopy { period, trades }) => {
                    endorser.drop_copy.add_trades(period, trades.into_owned())
                }
                Ok(LogEntry::Losses(_)) => {}
                Ok(LogEntry::NoTrades(results)) => {
                    for result in results.iter() {
                        context.disputes.record_retention(result.expiry_ms);
                        endorser.no_trades.insert(result);
                        endorser.no_trades.mark_synced(result);
                    }
                }
                Ok(LogEntry::MissedNotices { gateway, is_snapshot, notices }) => {
                    endorser.missed_notices.insert_notices(gateway, is_snapshot, notices.into_owned())
                }
                Ok(LogEntry::ExpiryCursor(time_ms)) => endorser.missed_notices.recovered_cursor_ms = time_ms,
                Ok(LogEntry::DisputeSequence(sequence)) => dispute_sequence = sequence,
                Ok(LogEntry::DisputeCursor { sequence, header }) => {
                    dispute_sequence = sequence;
                    header.into_iter().for_each(|header| context.disputes.require_header(header));
                }
                _ => return Err(StartError::InvalidLogEntry { entry_index }),
            }
        }
        context.disputes.follow_ledger(context.committee.venue, dispute_sequence);
        Ok(endorser)
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    pub fn get_no_trades(&self) -> &NoTrades {
        &self.no_trades
    }

    /// Returns `false` if this member has signed the opposite kind of result for the attempt, or cannot keep this one.
    pub fn can_sign(&self, committee: &Committee, verified: &VerifiedAuction) -> bool {
        let has_no_trade = self.no_trades.contains(&verified.order_digest);
        let has_capacity = |gateway| self.no_trades.has_capacity(&gateway);
        match verified.outcome {
            Ok(_) => !has_no_trade,
            Err(_) if self.store.list_trades(verified.order_digest).next().is_some() => false,
            Err(_) => {
                has_no_trade
                    || committee.find_client_gateway(&verified.auction.order).is_some_and(has_capacity)
            }
        }
    }

    pub fn take_own_endorsements(&mut self) -> Vec<(u64, Signature)> {
        std::mem::take(&mut self.own_endorsements)
    }

    /// Logs the results of an acceptable batch, and signs its root as soon as its trades are on disk.
    pub fn endorse_batch(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        id @ (coordinator, _): ProposalId,
        batch: VerifiedBatch,
    ) {
        let VerifiedBatch { auctions, trades, trade_terms, sealed, root, .. } = batch;
        for dealer in auctions.iter().flat_map(|verified| &verified.shortfall_dealers) {
            if let Some(gateway) = context.committee.find_gateway(dealer) {
                self.wins.record_shortfall(context.now_ms, gateway);
            }
        }
        self.log_no_trades(context, auctioneer, &auctions);
        if !trades.is_empty() && self.store.get(&root).is_none() {
            let (trades, seal) = (Arc::<[_]>::from(trades), Some(sealed.seal));
            let entry = encode(&LogEntry::Batch { coordinator, trades: trades.clone(), seal });
            self.missed_notices.logged_byte_count += entry.len();
            let signed = self.store.insert(root, coordinator, &trades, seal);
            signed.sync_waiters = Some(BTreeSet::new());
            let retention_ms = signed.get_retention_ms(&context.committee.configuration.parameters);
            if !trade_terms.is_empty() {
                let period = context.disputes.get_ledger_time_ms() / PERIOD_MS;
                let terms_entry = encode(&LogEntry::DropCopy { period, trades: (&trade_terms).into() });
                context.effects.append_entry(terms_entry, retention_ms, None);
                self.drop_copy.add_trades(period, trade_terms);
            }
            context.disputes.record_retention(retention_ms);
            context.effects.append_entry(
                entry,
                retention_ms,
                Some(Completion(CompletionKind::Synced { root })),
            );
            self.fetch_timers.insert((context.now_ms + FIRST_FETCH_DELAY_MS, root));
        }
        report_covers(context, &self.store, &auctions);
        let matched_auctions =
            auctions.into_iter().filter(|verified| verified.outcome.is_ok()).map(|verified| verified.auction);
        let expiry_ms = context.now_ms + context.committee.get_auction_retention_ms();
        self.store.keep_auctions(root, matched_auctions.collect(), sealed, expiry_ms);
        match self.store.get_mut(&root).and_then(|signed| signed.sync_waiters.as_mut()) {
            Some(waiters) => drop(waiters.insert(id)),
            None => self.send_endorsement(context, id, &root),
        }
    }

    /// A result that is already on disk is not sent again, since that would show a client when a later auction closed.
    fn log_no_trades(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        auctions: &[VerifiedAuction],
    ) {
        let mut results = Vec::new();
        for verified @ VerifiedAuction { order_digest, auction, .. } in auctions {
            if let (Err(reason), Some(gateway)) =
                (&verified.outcome, context.committee.find_client_gateway(&auction.order))
            {
                let expiry_ms = auction.order.get_authorization().expiry_ms;
                let result =
                    NoTrade { order_digest: *order_digest, expiry_ms, gateway, reason: reason.clone() };
                results.extend(self.no_trades.insert(&result).then_some(result));
                auctioneer.record_no_trade(context.now_ms, verified);
            }
        }
        if let Some(retention_ms) = results.iter().map(|result| result.expiry_ms).max() {
            let entry = encode(&LogEntry::NoTrades(Cow::Borrowed(&results)));
            context.disputes.record_retention(retention_ms);
            context.effects.append_entry(
                entry,
                retention_ms,
                Some(Completion(CompletionKind::NoTradesSynced(results))),
            );
        }
    }

    pub fn handle_synced_no_trades(&mut self, context: &mut Context, results: Vec<NoTrade>) {
        results.iter().for_each(|result| self.no_trades.mark_synced(result));
        report_no_trades(context, results);
    }

    pub fn handle_synced_batch(&mut self, context: &mut Context, root: Digest) {
        for id in self.store.get_mut(&root).and_then(|signed| signed.sync_waiters.take()).unwrap_or_default()
        {
            self.send_endorsement(context, id, &root);
        }
    }

    fn send_endorsement(
        &mut self,
        context: &mut Context,
        (coordinator, batch_id): ProposalId,
        root: &Digest,
    ) {
        let (signature, revision) = (context.committee.sign_root(root), context.committee.get_revision());
        if coordinator == context.committee.own_index {
            self.own_endorsements.push((batch_id, signature));
        } else {
            context.send_to_member(coordinator, &PeerMessage::Endorsement { batch_id, revision, signature });
        }
    }

    /// Verifies and stores a certificate if this member has signed its batch and lacks it.
    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        certificate: DecisionCertificate,
    ) {
        if self.store.is_uncertified(&certificate.root)
            && context.committee.is_valid_certificate(&certificate, &mut context.rng)
        {
            self.store_certificate(context, auctioneer, certificate);
        }
    }

    /// Logs a valid certificate, and concludes the auctions of its batch.
    pub fn store_certificate(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        certificate: DecisionCertificate,
    ) {
        let certificate = Arc::new(certificate);
        if let Some(retention_ms) = self.attach_certificate(context, certificate.clone()) {
            // Without it, a member that is down until the batch expires keeps no notice for an absent gateway.
            let batch = self.store.get(&certificate.root);
            let is_synced = batch.is_some_and(|batch| self.missed_notices.has_absent_gateway(context, batch));
            context.effects.append_entry(
                encode(&LogEntry::Certificate(Cow::Borrowed(&certificate))),
                retention_ms,
                is_synced.then_some(Completion(CompletionKind::CertificateSynced)),
            );
            for trade in self.store.get(&certificate.root).iter().flat_map(|batch| batch.trades.list_trades())
            {
                if let Some(winner) = trade.get_winner()
                    && let Some(gateway) = context.committee.find_gateway(&winner)
                {
                    self.wins.push_win(context.now_ms, gateway, (trade.order_digest, winner));
                }
            }
        }
        if let Some(batch) = self.store.get(&certificate.root).filter(|batch| batch.sealed.is_some()) {
            batch.trades.list_headers().for_each(|trade| auctioneer.remove_auction(&trade.order_digest));
            if batch.coordinator != context.committee.own_index {
                context.delivery.schedule_offer(context.now_ms, &certificate);
            }
        }
    }

    /// Arms the defender. Returns the batch's retention key, unless the batch is unknown or already certified.
    fn attach_certificate(
        &mut self,
        context: &mut Context,
        certificate: Arc<DecisionCertificate>,
    ) -> Option<u64> {
        let batch = self.store.set_certificate(context.now_ms, certificate.clone())?;
        self.missed_notices.request_probes(context, batch);
        let defences = match &batch.sealed {
            Some(sealed) => DefenceBatch::from_manifest(certificate, &sealed.manifest, sealed.seal),
            None => {
                let trades = Vec::from_iter(batch.trades.list_trades());
                let leaves = trades.iter().map(|trade| (&trade.decision, trade.witness.as_ref()));
                DefenceBatch::new(certificate, leaves, batch.seal, batch.get_expiry_ms())
            }
        };
        context.disputes.insert_batch(context.now_ms, defences);
        Some(batch.get_retention_ms(&context.committee.configuration.parameters))
    }

    /// Asks the venue's other 13 nodes for the certificate of `root`, if this member lacks it.
    pub fn request_certificate(&mut self, context: &mut Context, root: Digest) {
        let Some(batch) = self.store.get_mut(&root).filter(|batch| batch.certificate.is_none()) else {
            return;
        };
        if batch
            .requested_ms
            .is_none_or(|requested_ms| context.now_ms >= requested_ms + MIN_FETCH_INTERVAL_MS)
        {
            batch.requested_ms = Some(context.now_ms);
            context.send_to_peers(&PeerMessage::FetchCertificate { root });
            context
                .effects
                .outbox
                .broadcast(context.committee.get_venue().instruction_nodes, &CertificateRequest { root });
        }
    }

    pub fn handle_certificate_fetch(&self, context: &mut Context, sender: MemberIndex, root: Digest) {
        let Some(batch) = self.store.get(&root) else { return };
        let reply = match batch.certificate.as_deref() {
            Some(certificate) => PeerMessage::Certificate(certificate.clone()),
            None if batch.sync_waiters.is_none() => PeerMessage::RootSignature {
                root,
                revision: context.committee.get_revision(),
                signature: context.committee.sign_root(&root),
            },
            None => return,
        };
        context.send_to_member(sender, &reply);
    }

    /// Returns the certificate if `signature` completes one.
    pub fn add_root_signature(
        &mut self,
        context: &Context,
        sender: MemberIndex,
        root: Digest,
        signature: Signature,
    ) -> Option<DecisionCertificate> {
        let (committee, batch) = (&context.committee, self.store.get_mut(&root)?);
        if batch.certificate.is_some()
            || batch.sync_waiters.is_some()
            || batch.signatures.contains_key(&sender)
            || !committee.is_valid_signature(sender, &root, &signature)
        {
            return None;
        }
        batch.signatures.insert(sender, signature);
        batch.signatures.entry(committee.own_index).or_insert_with(|| committee.sign_root(&root));
        committee.create_certificate(root, &batch.signatures)
    }

    /// Forgets the signatures for an earlier revision of the committee.
    pub fn clear_signatures(&mut self) {
        self.store.clear_signatures();
        self.own_endorsements.clear();
    }

    pub fn remove_expired(&mut self, context: &mut Context, ledger_time_ms: u64) {
        self.store.remove_expired(ledger_time_ms, |batch, expiry_ms| {
            // A recovered log can hold a whole segment of batches that expired long ago.
            if expiry_ms >= self.missed_notices.recovered_cursor_ms {
                self.missed_notices.add_batch(context, ledger_time_ms, batch);
            }
        });
        self.missed_notices.send_due_probes(context);
        self.no_trades.remove_expired(ledger_time_ms);
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.store.remove_old_auctions(context.now_ms);
        self.wins.send_due_reports(context.now_ms, &mut context.effects.outbox);
        while let Some(&(timer_ms, root)) = self.fetch_timers.first() {
            let is_missing = self.store.is_uncertified(&root);
            if is_missing && context.now_ms < timer_ms {
                break;
            }
            self.fetch_timers.pop_first();
            if is_missing {
                self.request_certificate(context, root);
                self.fetch_timers.insert((context.now_ms + FETCH_INTERVAL_MS, root));
            }
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        let fetch_ms = self.fetch_timers.first().map(|(timer_ms, _)| *timer_ms);
        fetch_ms.into_iter().chain(self.wins.get_next_deadline_ms()).min()
    }
}
