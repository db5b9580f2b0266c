//! The issuer's core. It logs each issuance before signing it, and repeats it until the ledger has applied it.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use rand::{SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate};
use vireo_market::{Asset, Market, MemberId};
use vireo_market_sync::MarketCore;
use vireo_protocol::{
    AssetId, BondChange, BondOperation, Configuration, EncodedSubmission, Event, Nullifier,
    PaymentAuthorization, PaymentKind, Payout, Signed, Stream, Submission, check_count,
    compute_payment_nullifier,
    limits::MAX_OUTPUTS_PER_PAYMENT,
    rpc::Cursor,
    wire::{Channel, Envelope, Outbox, encode},
};
use vireo_prover::{AccountKeys, Funding, PaymentDraft, PayoutDraft, create_payment, open_payout_memo};
use vireo_runtime::{Core, Effects, Input, Priority};

use crate::{
    api::{
        Issuance, IssuerCall, IssuerError, IssuerReply, IssuerRequest, IssuerResponse, MAX_OPERATION_ID_BYTES,
    },
    book::{Book, Progress},
};

/// How long an attempt stays valid on ledger time. A new attempt follows once it has expired.
const ATTEMPT_LIFETIME_MS: u64 = 30_000;
const MAX_TOP_UP: u64 = 1 << 48;
const MAX_PENDING_OPERATIONS: usize = 16_384;
/// Attempts beyond this number wait, so that none expires in the queue for a worker thread.
const MAX_ATTEMPTS_IN_FLIGHT: usize = 256;

/// The discriminant is the format version: a changed layout takes a new one.
#[derive(BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum LogEntry {
    Issuance { operation_tag: Digest, issuance: Issuance } = 0,
}

pub enum Completion {
    Logged(Nullifier),
    Signed(EncodedSubmission),
}

/// An issuance that the ledger has not applied yet.
struct PendingOperation {
    operation_tag: Digest,
    /// The latest caller, with its request id.
    caller: Option<(PublicKey, u64)>,
}

pub struct IssuerCore {
    keys: Arc<AccountKeys>,
    configuration: Arc<Configuration>,
    market: Arc<Market>,
    operator: PublicKey,
    rng: ChaCha12Rng,
    ledger: LedgerClient,
    book: Book,
    pending_operations: BTreeMap<Nullifier, PendingOperation>,
    /// Logged operations that need an attempt.
    queue: Vec<Nullifier>,
    /// The expiry of each operation's current attempt.
    attempt_expiries_ms: BTreeMap<Nullifier, u64>,
    /// The height up to which the book is complete.
    complete_height: Option<u64>,
    /// The receipts that wait for the market, which names their assets.
    held_updates: Vec<LedgerUpdate>,
}

impl IssuerCore {
    pub fn new(
        secret: &Secret,
        configuration: Arc<Configuration>,
        market: Arc<Market>,
        operator: PublicKey,
        seed: &Secret,
        entries: impl IntoIterator<Item = Vec<u8>>,
    ) -> anyhow::Result<Self> {
        let keys = Arc::new(AccountKeys::from_seed(secret));
        let mut ledger = LedgerClient::new(configuration.clone(), seed, ClientOptions::for_gateway());
        ledger.subscribe(Cursor { stream: Stream::Account(keys.get_account()), sequence: 0 });
        ledger.subscribe_to_changes();
        let mut core = Self {
            keys,
            configuration,
            market,
            operator,
            rng: ChaCha12Rng::from_seed(*seed.expose_bytes()),
            ledger,
            book: Book::default(),
            pending_operations: BTreeMap::new(),
            queue: Vec::new(),
            attempt_expiries_ms: BTreeMap::new(),
            complete_height: None,
            held_updates: Vec::new(),
        };
        for entry in entries {
            let LogEntry::Issuance { operation_tag, issuance } =
                borsh::from_slice(&entry).context("the issuer's log has an entry of an unknown format")?;
            core.add_operation(operation_tag, issuance);
        }
        core.queue = core.book.list_pending().collect();
        Ok(core)
    }

    fn compute_nullifier(&self, operation_tag: Digest, issuance: &Issuance) -> Nullifier {
        let network_id = self.configuration.get_network_id();
        match *issuance {
            Issuance::Deposit { .. } => {
                compute_payment_nullifier(network_id, &self.keys.get_account(), &operation_tag)
            }
            Issuance::BondTopUp { account, amount } => {
                BondOperation { account, change: BondChange::TopUp(amount), operation_tag, expiry_ms: 0 }
                    .compute_nullifier(network_id)
            }
        }
    }

    fn add_operation(&mut self, operation_tag: Digest, issuance: Issuance) {
        let nullifier = self.compute_nullifier(operation_tag, &issuance);
        self.book.add_pending(nullifier, issuance);
        self.pending_operations.insert(nullifier, PendingOperation { operation_tag, caller: None });
    }

    /// Returns the id of `asset` if this issuer issues it.
    fn get_own_asset_id(&self, asset: &Asset) -> Result<AssetId, IssuerError> {
        let is_own = |id: &AssetId| {
            self.configuration.issuers.get(id.get_issuer_index()) == Some(&self.keys.get_account())
        };
        let asset_id = self.market.get_asset_id(asset).filter(is_own);
        asset_id.ok_or_else(|| IssuerError::Invalid(format!("asset {asset} is not listed under this issuer")))
    }

    fn create_payout(&self, member: &MemberId, notes: &[(Asset, u64)]) -> Result<PayoutDraft, IssuerError> {
        check_count("notes", notes.len(), 1, MAX_OUTPUTS_PER_PAYMENT)
            .map_err(|error| IssuerError::Invalid(error.to_string()))?;
        let payee = self
            .market
            .get_member(member)
            .ok_or_else(|| IssuerError::Invalid(format!("{member} is not a member")))?;
        let amounts = notes.iter().map(|(asset, amount)| Ok((self.get_own_asset_id(asset)?, *amount)));
        Ok(PayoutDraft { payee: payee.address, amounts: amounts.collect::<Result<_, _>>()? })
    }

    fn check_top_up(&self, amount: u64) -> Result<(), IssuerError> {
        if self.configuration.bond_issuer != self.keys.get_account() {
            return Err(IssuerError::Invalid("this issuer is not the genesis file's bond_issuer".to_owned()));
        }
        if !(1..=MAX_TOP_UP).contains(&amount) {
            return Err(IssuerError::Invalid(format!(
                "a top-up must be from 1 to {MAX_TOP_UP}, got {amount}"
            )));
        }
        Ok(())
    }

    /// Returns `None` if the reply follows once the ledger has applied the issuance.
    fn issue(
        &mut self,
        caller: (PublicKey, u64),
        operation_id: String,
        issuance: Issuance,
        effects: &mut Effects<Completion>,
    ) -> Result<Option<IssuerReply>, IssuerError> {
        check_count("operation_id bytes", operation_id.len(), 1, MAX_OPERATION_ID_BYTES)
            .map_err(|error| IssuerError::Invalid(error.to_string()))?;
        let operation_tag = self.keys.viewing_key.derive_payment_tag(&operation_id);
        let nullifier = self.compute_nullifier(operation_tag, &issuance);
        if self.book.is_conflict(&nullifier, &issuance) {
            return Err(IssuerError::Conflict(operation_id));
        }
        match self.book.get_progress(&nullifier) {
            Some(&Progress::Applied { height }) => return Ok(Some(IssuerReply::Issued { height })),
            Some(Progress::Pending(_)) => {}
            None if self.pending_operations.len() >= MAX_PENDING_OPERATIONS => return Err(IssuerError::Busy),
            None => {
                match &issuance {
                    Issuance::Deposit { member, notes } => drop(self.create_payout(member, notes)?),
                    Issuance::BondTopUp { amount, .. } => self.check_top_up(*amount)?,
                }
                self.book.check_supply(&issuance)?;
                let entry = encode(&LogEntry::Issuance { operation_tag, issuance: issuance.clone() });
                effects.append_entry(entry, u64::MAX, Some(Completion::Logged(nullifier)));
                self.add_operation(operation_tag, issuance);
            }
        }
        self.pending_operations.entry(nullifier).and_modify(|operation| operation.caller = Some(caller));
        Ok(None)
    }

    /// Returns the amounts of a payout to this issuer, if its memo opens every output.
    fn open_withdrawal(&self, payout: &Payout) -> Option<Vec<(Asset, u64)>> {
        let openings = open_payout_memo(&payout.memo, &self.keys.viewing_key)?;
        if payout.owner != self.keys.get_account() || openings.len() != payout.outputs.len() {
            return None;
        }
        (payout.outputs.iter().zip(openings))
            .map(|(output, opening)| {
                let asset =
                    self.market.get_asset(&output.asset).filter(|_| opening.commit() == output.commitment)?;
                Some((asset.clone(), opening.get_amount()?))
            })
            .collect()
    }

    fn countersign(
        &self,
        caller: &PublicKey,
        payment: &PaymentAuthorization,
    ) -> Result<IssuerReply, IssuerError> {
        if self.market.get_member_by_account(&payment.sender).is_none_or(|member| member.gateway != *caller) {
            return Err(IssuerError::Unauthorized);
        }
        let payout = payment.payouts.first().filter(|_| payment.kind == PaymentKind::Withdrawal);
        if payout.and_then(|payout| self.open_withdrawal(payout)).is_none() {
            return Err(IssuerError::Invalid(
                "the payment is not a withdrawal that this issuer can open".to_owned(),
            ));
        }
        Ok(IssuerReply::Countersigned(
            self.keys.signing_key.sign(&payment.compute_digest(self.configuration.get_network_id())),
        ))
    }

    fn handle_request(&mut self, envelope: &Envelope, effects: &mut Effects<Completion>) {
        let Ok(IssuerRequest { request_id, call }) = envelope.decode() else { return };
        let result = match (call, self.complete_height) {
            (IssuerCall::Countersign(payment), _) => self.countersign(&envelope.peer, &payment).map(Some),
            _ if envelope.peer != self.operator => Err(IssuerError::Unauthorized),
            (_, None) => Err(IssuerError::Busy),
            (IssuerCall::GetSupply, Some(height)) => {
                Ok(Some(IssuerReply::Supply { height, assets: self.book.list_supplies() }))
            }
            (IssuerCall::Issue { operation_id, issuance }, _) => {
                self.issue((envelope.peer, request_id), operation_id, issuance, effects)
            }
        };
        if let Some(result) = result.transpose() {
            effects.outbox.send(envelope.peer, &IssuerResponse { request_id, result });
        }
    }

    fn start_attempt(&mut self, now_ms: u64, nullifier: Nullifier, effects: &mut Effects<Completion>) {
        let (Some(Progress::Pending(issuance)), Some(operation)) =
            (self.book.get_progress(&nullifier), self.pending_operations.get(&nullifier))
        else {
            return;
        };
        let (operation_tag, expiry_ms) =
            (operation.operation_tag, self.ledger.estimate_ledger_time_ms(now_ms) + ATTEMPT_LIFETIME_MS);
        match issuance {
            &Issuance::BondTopUp { account, amount } => {
                let body =
                    BondOperation { account, change: BondChange::TopUp(amount), operation_tag, expiry_ms };
                let signature =
                    self.keys.signing_key.sign(&body.compute_digest(self.configuration.get_network_id()));
                let submission = EncodedSubmission::new(&Submission::Bond(Signed { body, signature }));
                self.ledger.submit(now_ms, submission, &mut effects.outbox);
            }
            Issuance::Deposit { member, notes } => {
                let payout = match self.create_payout(member, notes) {
                    Ok(payout) => payout,
                    Err(error) => return self.reply(&nullifier, Err(error), &mut effects.outbox),
                };
                let draft = PaymentDraft {
                    kind: PaymentKind::Deposit,
                    payment_tag: operation_tag,
                    funding: Funding::default(),
                    payouts: vec![payout],
                    expiry_ms,
                };
                let (keys, configuration, mut rng) =
                    (self.keys.clone(), self.configuration.clone(), ChaCha12Rng::from_rng(&mut self.rng));
                effects.spawn_job(Priority::Normal, move || {
                    let payment = create_payment(&keys, &configuration, draft, &mut rng)
                        .expect("a deposit's amounts are in range");
                    Completion::Signed(EncodedSubmission::new(&Submission::Payment(payment)))
                });
            }
        }
        self.attempt_expiries_ms.insert(nullifier, expiry_ms);
    }

    fn reply(&self, nullifier: &Nullifier, result: Result<IssuerReply, IssuerError>, outbox: &mut Outbox) {
        if let Some((caller, request_id)) =
            self.pending_operations.get(nullifier).and_then(|operation| operation.caller)
        {
            outbox.send(caller, &IssuerResponse { request_id, result });
        }
    }

    fn complete_operation(&mut self, nullifier: Nullifier, height: u64, outbox: &mut Outbox) {
        self.book.record_applied(nullifier, height);
        self.reply(&nullifier, Ok(IssuerReply::Issued { height }), outbox);
        self.pending_operations.remove(&nullifier);
        self.attempt_expiries_ms.remove(&nullifier);
    }

    fn handle_event(&mut self, event: &Event, height: u64, outbox: &mut Outbox) {
        match event {
            Event::PaymentApplied(payment) if payment.kind == PaymentKind::Withdrawal => {
                let amounts = payment.payouts.first().and_then(|payout| self.open_withdrawal(payout));
                for (asset, amount) in amounts.unwrap_or_default() {
                    self.book.record_withdrawal(asset, amount);
                }
            }
            Event::PaymentApplied(payment) if payment.sender == self.keys.get_account() => {
                self.complete_operation(payment.nullifier, height, outbox);
            }
            Event::BondChanged { nullifier, change: BondChange::TopUp(_), .. } => {
                self.complete_operation(*nullifier, height, outbox);
            }
            _ => {}
        }
    }

    /// After a start, the ledger may hold withdrawals of assets that only a missing market update lists.
    fn is_waiting_for_market(&self) -> bool {
        self.complete_height.is_none() && self.market.is_behind(self.ledger.get_configuration())
    }

    /// Nothing more is read meanwhile, which bounds `held_updates`.
    fn is_holding_receipts(&self) -> bool {
        self.is_waiting_for_market()
            && self
                .held_updates
                .iter()
                .any(|update| matches!(update, LedgerUpdate::Receipt { .. } | LedgerUpdate::Complete(_)))
    }

    fn handle_updates(&mut self, updates: Vec<LedgerUpdate>, outbox: &mut Outbox) {
        self.held_updates.extend(updates);
        if self.is_waiting_for_market() {
            return;
        }
        for update in std::mem::take(&mut self.held_updates) {
            match update {
                LedgerUpdate::Receipt { receipt, .. } => {
                    self.handle_event(receipt.get_event(), receipt.get_header().height, outbox)
                }
                LedgerUpdate::Complete(header) => {
                    self.complete_height = Some(header.height);
                    let expired = self
                        .attempt_expiries_ms
                        .extract_if(.., |_, expiry_ms| *expiry_ms <= header.ledger_time_ms);
                    self.queue.extend(expired.map(|(nullifier, _)| nullifier));
                }
                LedgerUpdate::Configuration(_)
                | LedgerUpdate::Submission { .. }
                | LedgerUpdate::Read { .. } => {}
            }
        }
    }
}

impl MarketCore for IssuerCore {
    fn get_configuration(&self) -> &Arc<Configuration> {
        self.ledger.get_configuration()
    }

    fn set_market(&mut self, _now_ms: u64, market: Arc<Market>, _effects: &mut Effects<Completion>) {
        self.market = market;
    }
}

impl Core for IssuerCore {
    type Completion = Completion;

    fn handle_input(&mut self, now_ms: u64, input: Input<Completion>, effects: &mut Effects<Completion>) {
        match input {
            Input::Message(envelope) if envelope.channel == Channel::LedgerResponse => {
                let updates = self.ledger.handle_message(now_ms, &envelope);
                self.handle_updates(updates, &mut effects.outbox);
            }
            Input::Message(envelope) => self.handle_request(&envelope, effects),
            Input::Connected(_) => {}
            Input::Disconnected(peer) => self.ledger.handle_disconnect(now_ms, &peer),
            Input::Completed(Completion::Logged(nullifier)) => self.queue.push(nullifier),
            Input::Completed(Completion::Signed(submission)) => {
                self.ledger.submit(now_ms, submission, &mut effects.outbox);
            }
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<Completion>) {
        if self.is_holding_receipts() {
            return;
        }
        let updates = self.ledger.advance(now_ms, &mut effects.outbox);
        self.handle_updates(updates, &mut effects.outbox);
        while self.is_ready()
            && self.attempt_expiries_ms.len() < MAX_ATTEMPTS_IN_FLIGHT
            && let Some(nullifier) = self.queue.pop()
        {
            self.start_attempt(now_ms, nullifier, effects);
        }
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.ledger.get_next_deadline_ms().filter(|_| !self.is_holding_receipts())
    }

    fn get_ledger_header(&self) -> Option<&vireo_protocol::Header> {
        self.ledger.get_header()
    }

    fn report_metrics(&self, _now_ms: u64, report: &mut vireo_metrics::Report) {
        let count = self.pending_operations.len();
        report.add_gauge("vireo_issuer_pending_operations", "Operations without a final receipt", count);
    }

    fn is_ready(&self) -> bool {
        self.complete_height.is_some()
    }
}
