//! Checks the promises against a model that knows every secret and shares no rule with the ledger.

mod claims;
mod credit;
mod exemptions;
mod exposure;
mod funding;
mod notes;
mod operations;
mod outcomes;
mod privacy;
mod windows;

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey};
use vireo_ledger_rules::{ExecutedBlock, Ledger, MemoryStorage};
use vireo_market::{
    DealerMask, Order, QuoteFunding, Waiver,
    messages::{ToMember, ToVenue},
};
use vireo_protocol::{
    CertifiedHeader, Event, Header, Receipt, Refusal, Stream,
    limits::SETTLEMENT_QUORUM,
    wire::{Channel, Envelope},
};
use vireo_prover::CertifiedBatch;
use vireo_settlement::{Block, MAX_CLOCK_SKEW_MS};

use self::{
    claims::Claims, credit::Credit, exemptions::SentAttempt, exposure::Exposure, funding::Fundings,
    notes::Notes, privacy::Scanner,
};
use crate::{
    Counter, Plan,
    directory::{DIRECTORY, LYING_DEALER, get_member, get_name},
    report::{CheckResult, Recorder, require},
    workload::{Operation, Workload},
};

pub type SharedOracle = Rc<RefCell<Oracle>>;

pub struct Oracle {
    plan: Rc<Plan>,
    workload: Rc<Workload>,
    recorder: Recorder,
    scanner: Scanner,
    notes: Notes,
    claims: Claims,
    /// Every consensus block that a node has logged.
    proposed_blocks: BTreeMap<Digest, Arc<Block>>,
    /// The blocks that consensus has finalized, by height.
    finalized_digests: BTreeMap<u64, Digest>,
    /// The highest height whose certificate any node has logged.
    certified_height: u64,
    /// The value of `certified_height` when each height was finalized.
    certified_heights_at_finalization: BTreeMap<u64, u64>,
    /// The first execution of each height.
    blocks: Vec<Arc<ExecutedBlock>>,
    /// For each account, the height of each event of its stream and its holdings after that event.
    account_histories: BTreeMap<PublicKey, Vec<(u64, notes::Holdings)>>,
    /// The final state that each order's client was told, by order id.
    pub outcomes: BTreeMap<String, vireo_gateway::api::OrderState>,
    /// The terms on which each deposit or payment was reported as applied, by id.
    pub applied_operations: BTreeMap<String, Operation>,
    pub exposure: Exposure,
    /// The nodes that have been wiped or rolled back so far.
    nodes_with_lost_disks: BTreeSet<PublicKey>,
    /// The trades that a corrupt quorum or venue has made up.
    pub forged_trades: BTreeSet<Digest>,
    /// The trades of every certified batch that a decision node has sent, whether or not it arrived.
    certified_trades: BTreeSet<Digest>,
    /// The time from which the plan and the workload count.
    pub trading_start_ms: u64,
    /// When the ledger accepted each order's trade, by order id.
    acceptance_times_ms: BTreeMap<String, u64>,
    /// Oldest first, by order id.
    attempts: BTreeMap<String, Vec<SentAttempt>>,
    /// The dealers that a client has waived, by order digest.
    waived_dealers: BTreeMap<Digest, DealerMask>,
    fundings: Fundings,
    credit: Credit,
}

impl Oracle {
    pub fn new(plan: Rc<Plan>, workload: Rc<Workload>, recorder: Recorder) -> Self {
        Self {
            scanner: Scanner::new(&workload),
            notes: Notes::default(),
            claims: Claims::new(),
            proposed_blocks: BTreeMap::new(),
            finalized_digests: BTreeMap::new(),
            certified_height: 0,
            certified_heights_at_finalization: BTreeMap::new(),
            blocks: Vec::new(),
            account_histories: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            applied_operations: BTreeMap::new(),
            exposure: Exposure::default(),
            nodes_with_lost_disks: BTreeSet::new(),
            forged_trades: BTreeSet::new(),
            certified_trades: BTreeSet::new(),
            trading_start_ms: 0,
            acceptance_times_ms: BTreeMap::new(),
            attempts: BTreeMap::new(),
            waived_dealers: BTreeMap::new(),
            fundings: Fundings::default(),
            credit: Credit::default(),
            plan,
            workload,
            recorder,
        }
    }

    pub fn get_blocks(&self) -> &[Arc<ExecutedBlock>] {
        &self.blocks
    }

    pub fn get_header(&self) -> Header {
        self.blocks.last().map(|block| block.header).unwrap_or_default()
    }

    pub fn has_open_claims(&self) -> bool {
        self.claims.has_open_claims()
    }

    pub fn has_open_sets(&self) -> bool {
        self.notes.count_open_sets() > 0
    }

    /// Returns whether a due obligation is open, unless its dealer is `ignored_dealer`.
    pub fn has_due_obligations(&self, ignored_dealer: Option<&str>) -> bool {
        self.notes.list_unsettled_dealers().any(|dealer| Some(get_name(&dealer)) != ignored_dealer)
    }

    pub fn has_lost_disk(&self, member: &str) -> bool {
        self.nodes_with_lost_disks.contains(&get_member(member).gateway)
    }

    /// Checks that the ledger has contradicted no final answer since it was given.
    pub fn check_final_answers(&self) -> CheckResult {
        self.check_failed_orders()?;
        self.check_ended_quotes()?;
        self.check_operation_counts()
    }

    /// Learns the plaintext of orders and quotes, and which trades are certified.
    pub fn record_message(&mut self, envelope: &Envelope) -> CheckResult {
        match envelope.channel {
            Channel::ToVenue => match envelope.decode() {
                Ok(ToVenue::Orders { orders, .. }) => {
                    orders.into_iter().try_for_each(|order| self.record_order(order))?
                }
                Ok(ToVenue::Poll { overdue_orders, .. }) => {
                    for (order, waiver) in overdue_orders {
                        self.record_order(order)?;
                        waiver.into_iter().for_each(|waiver| self.record_waiver(waiver));
                    }
                }
                Ok(ToVenue::Waivers(waivers)) => {
                    waivers.into_iter().for_each(|waiver| self.record_waiver(waiver))
                }
                Ok(ToVenue::Responses(responses)) => {
                    for (order_digest, response) in responses {
                        let quoting_dealer = response.as_quote().map(|_| get_name(response.get_dealer()));
                        if self.notes.record_response(order_digest, response)
                            && let Some(dealer) = quoting_dealer
                        {
                            self.check_new_quote(dealer)?;
                        }
                    }
                }
                Ok(ToVenue::Fundings(fundings)) => {
                    for (order_digest, dealer, funding) in fundings {
                        match funding {
                            QuoteFunding::Funded(funded)
                                if self.notes.record_funding(order_digest, &funded) =>
                            {
                                self.check_new_funding(&order_digest, &funded)?
                            }
                            QuoteFunding::Funded(_) => {}
                            QuoteFunding::Shortfall(_) if get_name(&dealer) == LYING_DEALER => {}
                            QuoteFunding::Shortfall(_) => {
                                self.recorder.increment_counter(Counter::Shortfalls)
                            }
                        }
                    }
                }
                _ => {}
            },
            Channel::ToInstruction => {
                if let Ok(CertifiedBatch { manifest, .. }) = envelope.decode() {
                    self.certified_trades.extend(manifest.trades.iter().map(|trade| trade.trade_digest));
                }
            }
            // Signers can also complete a certificate among themselves, and serve it to a watcher.
            Channel::ToMember => {
                if let Ok(ToMember::Matched { certificate, notices }) = envelope.decode() {
                    let decisions = notices.iter().map(|notice| &notice.decision);
                    let certified =
                        decisions.filter(|proved| proved.compute_root() == Some(certificate.root));
                    self.certified_trades.extend(certified.map(|proved| proved.decision.trade_digest));
                    for notice in &notices {
                        let order_id = self.notes.get_attempt_order_id(&notice.order_digest);
                        self.fundings
                            .winners
                            .extend(notice.winner.map(|winner| (order_id.to_owned(), winner)));
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn record_order(&mut self, order: Arc<Order>) -> CheckResult {
        let (order_id, venues) =
            (order.request.terms.reference.clone(), order.get_authorization().venues.clone());
        let min_expiry_ms = order.terms.min_quote_expiry_ms;
        let Some(digest) = self.notes.record_order(Arc::unwrap_or_clone(order)) else { return Ok(()) };
        self.recorder.append_log(format_args!(
            "{order_id}: attempt {digest:.8} at venues {venues:?}, min_quote_expiry_ms {min_expiry_ms}"
        ));
        let sent_ms = self.recorder.get_time_ms().saturating_sub(self.trading_start_ms);
        self.attempts.entry(order_id.clone()).or_default().push(SentAttempt { digest, sent_ms, venues });
        self.check_new_attempt(&order_id)
    }

    fn record_waiver(&mut self, Waiver { order_digest, dealers, .. }: Waiver) {
        let waived_dealers = self.waived_dealers.entry(order_digest).or_default();
        if dealers & !*waived_dealers != 0 {
            *waived_dealers |= dealers;
            self.recorder.increment_counter(Counter::Waivers);
            self.recorder.append_log(format_args!("attempt {order_digest:.8} waives dealers {dealers:#x}"));
        }
    }

    /// Records a message, and scans what goes to settlement nodes for plaintext.
    pub fn check_message(&mut self, sender: &PublicKey, envelope: &Envelope) -> CheckResult {
        self.record_message(envelope)?;
        if let Ok(ToMember::Wins(wins)) = envelope.decode()
            && !self.plan.lying_nodes.contains(get_name(sender))
        {
            let find_order = |(digest, winner)| (self.notes.get_attempt_order_id(&digest).to_owned(), winner);
            self.fundings.winners.extend(wins.into_iter().map(find_order));
        }
        if matches!(envelope.decode(), Ok(ToVenue::Orders { orders, .. }) if !orders.is_empty()) {
            let is_found = self.scanner.find_plaintext(&envelope.payload).is_some();
            require!(P8, is_found, "the scanner finds nothing in an order to a decision node");
            self.recorder.increment_counter(Counter::PlaintextAtVenues);
        }
        if let Ok(vireo_runtime::RegisterRequest::Put(value)) = envelope.decode()
            && DIRECTORY.configuration.settlement_nodes.contains(&envelope.peer)
        {
            let byte_count = value.ciphertext.len();
            require!(P8, byte_count.is_power_of_two(), "a register of {byte_count} bytes is not padded");
        }
        match envelope.channel {
            // Settlement nodes learn nothing except through these, so the scan covers what they store and relay.
            Channel::LedgerRequest | Channel::Register => {
                let offset = self.scanner.find_plaintext(&envelope.payload);
                require!(
                    P8,
                    offset.is_none(),
                    "a request of {} has plaintext at offset {offset:?}",
                    get_name(sender)
                );
            }
            Channel::SettlementPeer | Channel::LedgerResponse => {}
            channel => {
                let is_to_settlement = DIRECTORY.configuration.settlement_nodes.contains(&envelope.peer);
                require!(
                    P8,
                    !is_to_settlement,
                    "{} sent a {channel:?} to a settlement node",
                    get_name(sender)
                );
            }
        }
        Ok(())
    }

    pub fn record_block(&mut self, digest: Digest, block: &Arc<Block>) {
        self.proposed_blocks.entry(digest).or_insert_with(|| block.clone());
    }

    pub fn record_finalization(&mut self, mut digest: Digest) {
        while let Some(block) = self.proposed_blocks.get(&digest)
            && self.finalized_digests.insert(block.height, digest) != Some(digest)
        {
            self.certified_heights_at_finalization.insert(block.height, self.certified_height);
            digest = block.parent;
        }
    }

    /// Checks a block that a node has just executed or applied. `ledger` is that node's.
    pub fn check_execution(
        &mut self,
        block: &Arc<ExecutedBlock>,
        ledger: &Ledger<MemoryStorage>,
    ) -> CheckResult {
        let Header { height, ledger_time_ms, block_digest, .. } = block.header;
        if let Some(first_block) = self.blocks.get(height as usize - 1) {
            require!(
                P6,
                first_block.header == block.header,
                "two nodes have different headers at height {height}"
            );
            return Ok(());
        }
        let previous_time_ms = self.get_header().ledger_time_ms;
        self.blocks.push(block.clone());
        self.recorder.increment_counter(Counter::Blocks);
        let is_finalized = self.finalized_digests.get(&height) == Some(&block_digest);
        require!(P7, is_finalized, "the block executed at height {height} is not the finalized one");
        let certified_height = self.proposed_blocks[&block_digest].certified_height;
        require!(
            P4,
            certified_height <= self.certified_heights_at_finalization[&height],
            "the block at height {height} was finalized before its certified_height {certified_height} had a certificate"
        );
        self.claims.windows.record_certified_height(&block.header, certified_height);
        let max_step_ms = DIRECTORY.configuration.parameters.max_time_step_ms;
        // The first block takes a full step, and the two voters' clocks that bound the rest each have an offset.
        let max_time_ms = (self.recorder.get_time_ms() + max_step_ms + 3 * MAX_CLOCK_SKEW_MS)
            .min(previous_time_ms + max_step_ms);
        require!(
            P4,
            (previous_time_ms..=max_time_ms).contains(&ledger_time_ms),
            "ledger_time_ms {ledger_time_ms} at height {height} is outside {previous_time_ms}..={max_time_ms}"
        );
        for record in &block.records {
            self.check_event(&block.header, &record.event)?;
            for stream in record.event.list_streams() {
                if let Stream::Account(account) = stream {
                    self.account_histories
                        .entry(account)
                        .or_default()
                        .push((height, self.notes.sum_holdings(&account)));
                }
            }
        }
        self.claims.check_state(&block.header, &ledger.get_state().tree)?;
        self.notes.check_unspent(height, &ledger.get_storage().notes)
    }

    fn check_event(&mut self, header: &Header, event: &Event) -> CheckResult {
        if let Event::InstructionRefused { reference, .. } = event {
            self.fundings.decided_orders.insert(self.notes.get_order_id(&reference.nullifier).to_owned());
        }
        let (counter, reference) = match event {
            Event::PaymentApplied(effects) => {
                let (kind, sender) = (effects.kind, get_name(&effects.sender));
                self.recorder.append_log(format_args!("block {}: {kind:?} of {sender}", header.height));
                self.recorder.increment_counter(Counter::Payments);
                return self.notes.apply_payment(header.height, effects);
            }
            Event::TradeSettled(effects) => {
                self.notes.apply_trade(header, effects, false)?;
                self.check_requested_terms(header, &effects.reference.nullifier)?;
                self.notes.release_escrow(&effects.reference, false)?;
                (Counter::ProvenTrades, &effects.reference)
            }
            Event::TradeBooked(effects) => {
                self.notes.book_trade(header, effects)?;
                self.check_requested_terms(header, &effects.reference.nullifier)?;
                self.check_booking(&effects.reference)?;
                (Counter::BookedTrades, &effects.reference)
            }
            Event::ClaimAccepted { effects, .. } => {
                self.notes.apply_trade(header, effects, true)?;
                self.check_requested_terms(header, &effects.reference.nullifier)?;
                (Counter::Claims, &effects.reference)
            }
            Event::SetTendered(_)
            | Event::SetSettled(_)
            | Event::SetCancelled(_)
            | Event::SetReleased { .. }
            | Event::NettingApplied(_) => {
                if let Some(set) = event.find_set() {
                    let (name, tenderer, counterparty) =
                        (<&str>::from(event), get_name(&set.tenderer), get_name(&set.counterparty));
                    self.recorder.append_log(format_args!(
                        "block {}: {name} from {tenderer} to {counterparty}",
                        header.height
                    ));
                }
                self.recorder.add_count(Counter::SettledSets, matches!(event, Event::SetSettled(_)).into());
                self.recorder
                    .add_count(Counter::ReleasedSets, matches!(event, Event::SetReleased { .. }).into());
                return self.notes.apply_netting_event(event);
            }
            Event::ClaimChallenged { reference, .. } => (Counter::Challenges, reference),
            Event::ClaimDefended { reference, .. } => (Counter::DefendedClaims, reference),
            Event::ClaimRejected { reference, .. } => {
                self.notes.release_escrow(reference, true)?;
                (Counter::RejectedClaims, reference)
            }
            Event::ClaimSettled { reference, .. } => {
                self.notes.release_escrow(reference, false)?;
                return self.check_dispute(header, event);
            }
            Event::InstructionRefused { refusal: Refusal::DuplicateNullifier, reference, .. } => {
                (Counter::DuplicateNullifierRefusals, reference)
            }
            Event::InstructionRefused {
                refusal: Refusal::InputSpent | Refusal::DealerInputSpent,
                reference,
                ..
            } => (Counter::SpentInputRefusals, reference),
            Event::InstructionRefused { refusal, reference, .. } => {
                let order_id = self.notes.get_order_id(&reference.nullifier);
                self.recorder.append_log(format_args!("block {}: {refusal:?} {order_id}", header.height));
                return Ok(());
            }
            _ => return Ok(()),
        };
        if matches!(counter, Counter::ProvenTrades | Counter::Claims | Counter::BookedTrades) {
            let order_id = self.notes.get_order_id(&reference.nullifier).to_owned();
            self.fundings.winners.insert((order_id.clone(), reference.dealer));
            self.fundings.decided_orders.insert(order_id.clone());
            self.acceptance_times_ms.insert(order_id, self.recorder.get_time_ms());
        }
        self.recorder.increment_counter(counter);
        self.recorder.append_log(format_args!(
            "block {} at ledger_time_ms {}: {counter:?} {} (trade {:.8}, venue {}, {})",
            header.height,
            header.ledger_time_ms,
            self.notes.get_order_id(&reference.nullifier),
            reference.trade_digest,
            reference.venue,
            get_name(&reference.dealer),
        ));
        self.check_failed_orders()?;
        self.check_dispute(header, event)
    }

    /// Checks a certificate that a node is about to log, or that a client holds.
    pub fn check_certificate(&mut self, certificate: &CertifiedHeader) -> CheckResult {
        let (configuration, height) = (&DIRECTORY.configuration, certificate.header.height);
        let is_executed =
            self.blocks.get(height as usize - 1).is_some_and(|block| block.header == certificate.header);
        require!(P1, is_executed, "the certified header at height {height} is not the executed one");
        let digest = certificate.header.compute_digest(configuration.get_network_id());
        let signers: BTreeSet<_> = (certificate.signatures.iter())
            .filter(|(index, signature)| {
                configuration.settlement_nodes[usize::from(*index)].verify(&digest, signature).is_ok()
            })
            .map(|(index, _)| index)
            .collect();
        require!(P1, signers.len() >= SETTLEMENT_QUORUM, "height {height} has only the signers {signers:?}");
        self.certified_height = self.certified_height.max(height);
        Ok(())
    }

    pub fn check_receipt(&mut self, receipt: &Receipt) -> CheckResult {
        self.recorder.increment_counter(Counter::ReceiptChecks);
        self.check_certificate(&receipt.certificate)?;
        let header = receipt.get_header();
        let is_included = receipt.proved.check_inclusion(header).is_ok()
            && self.blocks[header.height as usize - 1]
                .records
                .get(receipt.proved.path.index as usize)
                .is_some_and(|record| record.compute_digest() == receipt.proved.record.compute_digest());
        require!(P1, is_included, "the record of a receipt is not in block {}", header.height);
        Ok(())
    }
}
