//! The issuer's core. It repeats each accepted operation until the ledger has applied it.
//!
//! It stores nothing: a caller gets its reply only once the operation is final, and repeats the call until then. The
//! ledger may still apply what an earlier process has signed, so after a restart new operations wait until all such
//! attempts have expired. The book then holds every id and every amount against which they are checked.
//!
//! Another process may have run during a gap in this one's reads, so the wait repeats after one. An attempt's lifetime
//! counts from the block up to which the book is complete, so it has expired before such a process signs anything.
//!
//! An issuer without any operation on the ledger skips that wait. It signs no batch until its wait is over and the
//! ledger has an operation, so every process that could meet an earlier one's batch does wait.
//!
//! A node with a new key signs only once its book is complete at the change that introduced the key. The ledger executes
//! nothing under an earlier key after that change, so the book then holds every id that such a key has used.

use std::sync::Arc;

use rand::{SeedableRng, rngs::ChaCha12Rng};
use tokio::sync::watch;
use vireo_crypto::{PublicKey, Secret, Signature, SigningKey};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate};
use vireo_market::{Distribution, MAX_AMOUNT, Market};
use vireo_market_sync::MarketCore;
use vireo_protocol::{
    BondChange, Configuration, EncodedSubmission, Event, Header, Lineage, Nullifier, PaymentAuthorization,
    PaymentKind, Receipt, Stream, check_count,
    rpc::{Cursor, ReadCapability},
    wire::{Channel, Envelope},
};
use vireo_prover::{AccountKeys, PaymentTerms};
use vireo_runtime::{Core, Effects, Input, Priority};

use crate::{
    api::{
        CouponClaim, IssuerCall, IssuerError, IssuerReply, IssuerRequest, IssuerResponse,
        MAX_ANNOUNCEMENTS_PER_CALL, MAX_CLAIMS_PER_CALL, MAX_DEPOSITS_PER_CALL, NewDeposit, RefundClaim,
    },
    book::Book,
    operation::{Operation, sign_operations},
    pending::PendingOperations,
    refund_claims::RefundClaims,
    released_log::ReleasedLog,
    requests::{Admission, Caller, WaitingCalls},
    signer::{KeyStatus, Signer},
};

/// How long after the latest complete header an attempt stays valid. A new attempt follows once it has expired.
const ATTEMPT_LIFETIME_MS: u64 = 10_000;
/// A claim is dropped while this many operations are pending, and its gateway repeats it.
const MAX_OPERATIONS_FOR_CLAIMS: usize = 1 << 16;

type CallResult = Result<Option<IssuerReply>, IssuerError>;

pub struct IssuerCore {
    signer: Signer,
    operators: Vec<PublicKey>,
    rng: ChaCha12Rng,
    ledger: LedgerClient,
    book: Book,
    released_log: ReleasedLog,
    pending: PendingOperations,
    calls: WaitingCalls,
    /// The block up to which the book is complete.
    complete: Option<Header>,
    /// The ledger time by which the attempts of all earlier processes have expired.
    earlier_expiry_ms: u64,
    /// Whether the ledger held no operation of this issuer at the start.
    is_first_run: bool,
    /// The receipts that wait for the market, which has the keys of their payees.
    held_updates: Vec<LedgerUpdate>,
    /// The market's sequence, and the book's count of refunds and announcements, for which all refund coupons are accepted.
    refund_coupon_version: Option<(u64, usize)>,
    /// The refund coupons that other issuers pay.
    refund_claims: RefundClaims,
    /// It changes before the book has any movement of a new history.
    lineage: watch::Sender<Lineage>,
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
        let lineage = watch::Sender::new(Lineage::new(&configuration));
        let signer = Signer { keys, configuration, market };
        Ok(Self {
            released_log: ReleasedLog::decode(&signer, entries)?,
            signer,
            operators: vec![operator],
            rng: ChaCha12Rng::from_seed(*seed.expose_bytes()),
            ledger,
            book: Book::default(),
            pending: PendingOperations::default(),
            calls: WaitingCalls::default(),
            complete: None,
            earlier_expiry_ms: u64::MAX,
            is_first_run: false,
            held_updates: Vec::new(),
            refund_coupon_version: None,
            refund_claims: RefundClaims::default(),
            lineage,
        })
    }

    /// Signs with `node_key`, which a change has made or will make the issuer's. The account's first key only lets it read.
    pub fn with_node_key(mut self, node_key: SigningKey) -> Self {
        let Signer { keys, configuration, .. } = &mut self.signer;
        let (network_id, reader) = (configuration.get_network_id(), node_key.get_public_key());
        self.ledger.add_capability(ReadCapability::new(network_id, &keys.signing_key, &reader));
        *keys = Arc::new(AccountKeys {
            signing_key: node_key,
            viewing_key: keys.viewing_key.clone(),
            address: keys.address,
        });
        self
    }

    /// Keeps `lineage` current, for a front end.
    pub(crate) fn with_lineage(self, lineage: watch::Sender<Lineage>) -> Self {
        lineage.send_replace(self.lineage.borrow().clone());
        Self { lineage, ..self }
    }

    /// Also accepts the operator's calls from `key`.
    pub(crate) fn with_operator(mut self, key: PublicKey) -> Self {
        self.operators.push(key);
        self
    }

    /// Returns whether the node has the current key, and its book has all that earlier keys have done.
    fn is_active(&self) -> bool {
        let KeyStatus::Current(revision) = self.signer.get_key_status() else { return false };
        self.complete.is_some_and(|header| header.change_count >= revision)
    }

    fn have_earlier_attempts_expired(&self) -> bool {
        self.is_active()
            && self.complete.is_some_and(|header| header.ledger_time_ms >= self.earlier_expiry_ms)
    }

    /// A new network is funded without the wait. The ledger itself applies each of those ids once.
    fn can_sign(&self) -> bool {
        (self.is_first_run && self.is_active()) || self.have_earlier_attempts_expired()
    }

    fn get_admission(&self) -> Admission<'_> {
        Admission { signer: &self.signer, book: &self.book, pending: &self.pending }
    }

    fn submit_deposits(&mut self, caller: Caller, deposits: Vec<NewDeposit>, is_dry_run: bool) -> CallResult {
        check_count("deposits", deposits.len(), 1, MAX_DEPOSITS_PER_CALL)
            .map_err(|error| IssuerError::Invalid(error.to_string()))?;
        let create_operation = |deposit| Operation::from_deposit(&self.signer, deposit).map(Arc::new);
        let operations: Vec<_> = deposits.into_iter().map(create_operation).collect::<Result<_, _>>()?;
        if !is_dry_run {
            return self.submit_operations(caller, operations);
        }
        let new_operations = self.get_admission().select_new(&operations)?;
        self.get_admission().check_supply(&new_operations)?;
        let supplies = self.get_admission().list_supplies(&new_operations);
        Ok(Some(IssuerReply::Checked { new_count: new_operations.len() as u64, supplies }))
    }

    /// Accepts all of `operations` or none. The reply follows once the ledger has applied them.
    fn submit_operations(&mut self, caller: Caller, operations: Vec<Arc<Operation>>) -> CallResult {
        let admission = self.get_admission();
        let new_operations = admission.select_new(&operations)?;
        let is_near_limit = admission.check_supply(&new_operations)? > (MAX_AMOUNT / 2).into();
        let can_accept = if is_near_limit { self.have_earlier_attempts_expired() } else { self.can_sign() };
        if !can_accept && !new_operations.is_empty() {
            return Err(IssuerError::Busy);
        }
        self.calls.add_call(caller, operations)?;
        new_operations.into_iter().for_each(|operation| self.pending.add_operation(operation));
        Ok(None)
    }

    /// An approval is a deposit, which the ledger allows for a frozen member. A repeat returns its original height.
    fn submit_decision(
        &mut self,
        caller: Caller,
        withdrawal: Nullifier,
        is_approved: bool,
        reference: String,
    ) -> CallResult {
        let operation =
            Arc::new(Operation::from_decision(&self.signer, &self.book, withdrawal, is_approved, reference)?);
        if is_approved
            && self.signer.configuration.get_accounts().is_frozen(&operation.account)
            && !self.get_admission().select_new(std::slice::from_ref(&operation))?.is_empty()
        {
            // An earlier process may have signed this approval before the freeze.
            return Err(if self.can_sign() {
                IssuerError::MemberFrozen(withdrawal)
            } else {
                IssuerError::Busy
            });
        }
        self.submit_operations(caller, vec![operation])
    }

    fn countersign_payment(
        &mut self,
        caller: &PublicKey,
        payment: &PaymentAuthorization,
    ) -> Result<Signature, IssuerError> {
        let amounts = self.signer.open_withdrawal(caller, payment, &mut self.rng)?;
        if payment.kind == PaymentKind::Redemption {
            self.get_admission().check_redemption(payment, amounts[0])?;
        }
        Ok(self
            .signer
            .keys
            .signing_key
            .sign(&payment.compute_digest(self.signer.configuration.get_network_id())))
    }

    fn accept_claims(&mut self, caller: &PublicKey, claims: Vec<CouponClaim>) {
        let can_accept = self.can_sign() && self.pending.count_operations() < MAX_OPERATIONS_FOR_CLAIMS;
        for claim in claims.into_iter().take(if can_accept { MAX_CLAIMS_PER_CALL } else { 0 }) {
            let admission = Admission { signer: &self.signer, book: &self.book, pending: &self.pending };
            if let Some(coupon) = admission.create_coupon(caller, claim, &mut self.rng).map(Arc::new)
                && admission.check_supply(std::slice::from_ref(&coupon)).is_ok()
            {
                self.pending.add_operation(coupon);
            }
        }
    }

    fn accept_refund_coupons(&mut self) {
        let version = (self.signer.market.get_sequence(), self.book.count_refunds_and_announcements());
        if !self.can_sign() || self.refund_coupon_version.replace(version) == Some(version) {
            return;
        }
        let own_account = self.signer.keys.get_account();
        for (issuer, claim) in self.get_admission().list_refund_claims() {
            if issuer != own_account {
                self.refund_claims.add_claim(issuer, claim);
            } else if self.accept_refund_claim(&own_account, claim).is_err() {
                self.refund_coupon_version = None;
            }
        }
    }

    /// Fails if the coupon is due, but exceeds the limit of the supply.
    fn accept_refund_claim(&mut self, caller: &PublicKey, claim: RefundClaim) -> Result<(), IssuerError> {
        if let Some(coupon) = self.get_admission().create_refund_coupon(caller, claim).map(Arc::new) {
            self.get_admission().check_supply(std::slice::from_ref(&coupon))?;
            self.pending.add_operation(coupon);
        }
        Ok(())
    }

    /// Returns the claims that are closed. The caller repeats the others.
    fn accept_refund_claims(&mut self, caller: &PublicKey, claims: Vec<RefundClaim>) -> Vec<RefundClaim> {
        let mut closed_claims = Vec::new();
        let can_accept = self.can_sign() && self.pending.count_operations() < MAX_OPERATIONS_FOR_CLAIMS;
        for claim in claims.into_iter().take(if can_accept { MAX_CLAIMS_PER_CALL } else { 0 }) {
            if self.get_admission().is_refund_claim_closed(&claim) {
                closed_claims.push(claim);
            } else {
                _ = self.accept_refund_claim(caller, claim);
            }
        }
        closed_claims
    }

    fn execute_call(&mut self, caller: Caller, call: IssuerCall) -> CallResult {
        let is_operator = self.operators.contains(&caller.0);
        match self.signer.get_key_status() {
            KeyStatus::Current(_) => {}
            // One of the two lacks a change. Without a reply the caller repeats its call, at the key that is current by then.
            _ if !is_operator => return Ok(None),
            KeyStatus::Candidate => return Err(IssuerError::Busy),
            KeyStatus::Replaced => return Err(IssuerError::KeyReplaced),
        }
        let calling_issuer = self.signer.configuration.get_accounts().find_current_issuer(&caller.0);
        let reply = match (call, self.complete.filter(|_| self.is_active())) {
            (IssuerCall::Probe, _) => IssuerReply::Reachable,
            (IssuerCall::Countersign(payment), _) => {
                IssuerReply::Countersigned(self.countersign_payment(&caller.0, &payment)?)
            }
            (IssuerCall::ListAnnouncements { first_index }, _)
                if calling_issuer.is_some() || self.signer.market.get_gateways().contains(&caller.0) =>
            {
                let announcements = self
                    .book
                    .list_announcements()
                    .iter()
                    .skip(usize::try_from(first_index).unwrap_or(usize::MAX));
                let add_time = |name: &Distribution| (name.clone(), self.book.get_announcements()[name]);
                IssuerReply::Announcements(
                    announcements.take(MAX_ANNOUNCEMENTS_PER_CALL).map(add_time).collect(),
                )
            }
            (IssuerCall::ClaimRefundCoupons(claims), _) if let Some(issuer) = calling_issuer => {
                IssuerReply::RefundClaimsClosed(self.accept_refund_claims(&issuer, claims))
            }
            (IssuerCall::ListAnnouncements { .. } | IssuerCall::ClaimRefundCoupons(_), _) => {
                return Err(IssuerError::Unauthorized);
            }
            (IssuerCall::ClaimCoupons(claims), _) => {
                self.accept_claims(&caller.0, claims);
                return Ok(None);
            }
            _ if !is_operator => return Err(IssuerError::Unauthorized),
            (_, None) => return Err(IssuerError::Busy),
            (IssuerCall::GetSupply, Some(Header { height, .. })) => {
                let name_asset = |(id, supply)| Some((self.signer.market.get_asset(id)?.clone(), supply));
                IssuerReply::Supply {
                    height,
                    assets: self.book.list_supplies().filter_map(name_asset).collect(),
                }
            }
            (IssuerCall::ListMovements { first_index, max_count, filter }, _) => {
                let mut movements = self.book.list_movements(first_index, max_count, filter);
                for movement in &mut movements {
                    movement.is_member_frozen =
                        self.signer.configuration.get_accounts().is_frozen(&movement.account);
                }
                IssuerReply::Movements(movements)
            }
            _ if self.calls.is_waiting(&caller) => return Ok(None),
            (IssuerCall::Deposit { deposits, is_dry_run }, _) => {
                return self.submit_deposits(caller, deposits, is_dry_run);
            }
            (IssuerCall::DecideWithdrawal { withdrawal, is_approved, reference }, _) => {
                return self.submit_decision(caller, withdrawal, is_approved, reference);
            }
            (IssuerCall::Announce(distribution), _) => {
                return self
                    .submit_operations(caller, self.get_admission().create_announcements(distribution)?);
            }
            (IssuerCall::ListDistributions(id), _) => {
                IssuerReply::Distributions(self.get_admission().list_distributions(&id)?)
            }
            (IssuerCall::Issue { operation_id, issuance }, _) => {
                let operation = Operation::new(&self.signer, operation_id, &issuance)?;
                return self.submit_operations(caller, vec![operation.into()]);
            }
        };
        Ok(Some(reply))
    }

    fn handle_request(&mut self, envelope: &Envelope, effects: &mut Effects<EncodedSubmission>) {
        let Ok(IssuerRequest { request_id, call }) = envelope.decode() else { return };
        if let Some(result) = self.execute_call((envelope.peer, request_id), call).transpose() {
            effects.outbox.send(envelope.peer, &IssuerResponse { request_id, result });
        }
    }

    fn apply_receipt(&mut self, receipt: &Receipt) {
        let Self { signer, book, pending, rng, .. } = self;
        let (header, own_account) = (receipt.get_header(), signer.keys.get_account());
        match *receipt.get_event() {
            Event::PaymentApplied(ref payment) => {
                let mut terms = PaymentTerms::open(payment, &signer.keys, &signer.market, rng);
                if payment.kind.returns_to_issuer() && payment.payouts[0].owner == own_account {
                    book.record_withdrawal(signer, header, payment, &terms);
                } else if payment.kind == PaymentKind::Deposit && payment.sender == own_account {
                    self.released_log.complete_terms(signer, &payment.nullifier, &mut terms);
                    book.record_deposit(signer, header, payment, &terms)
                        .iter()
                        .for_each(|key| pending.remove_operation(key));
                }
            }
            Event::BondChanged { nullifier, account, change: BondChange::TopUp(amount), .. } => {
                book.record_top_up(nullifier, account, amount, header.height);
                pending.remove_operation(&nullifier);
            }
            _ => {}
        }
    }

    fn handle_complete(&mut self, header: Header) {
        if let Some(previous) = self.complete.replace(header) {
            if header.ledger_time_ms >= previous.ledger_time_ms + ATTEMPT_LIFETIME_MS {
                (self.earlier_expiry_ms, self.is_first_run) =
                    (header.ledger_time_ms + ATTEMPT_LIFETIME_MS, false);
            }
            return;
        }
        self.earlier_expiry_ms = header.ledger_time_ms + ATTEMPT_LIFETIME_MS;
        self.is_first_run = !self.book.has_operations();
        for operation in self.released_log.take_operations(&self.signer) {
            if self.book.find_operation(&operation.key).is_none() {
                self.pending.add_operation(operation.into());
            }
        }
    }

    /// After a start, the ledger may hold deposits to members that only a missing market update lists.
    fn is_waiting_for_market(&self) -> bool {
        self.complete.is_none()
            && (self.signer.market.is_behind(self.ledger.get_configuration())
                || self.signer.market.is_roll_due(self.ledger.get_header()))
    }

    /// Nothing more is read meanwhile, which bounds `held_updates`.
    fn is_holding_receipts(&self) -> bool {
        self.is_waiting_for_market()
            && self
                .held_updates
                .iter()
                .any(|update| matches!(update, LedgerUpdate::Receipt { .. } | LedgerUpdate::Complete(_)))
    }

    fn handle_updates(&mut self, updates: Vec<LedgerUpdate>) {
        self.signer.configuration = self.ledger.get_configuration().clone();
        if updates.iter().any(|update| matches!(update, LedgerUpdate::Configuration(_))) {
            self.lineage.send_replace(Lineage::new(&self.signer.configuration));
        }
        self.held_updates.extend(updates);
        if self.is_waiting_for_market() {
            return;
        }
        for update in std::mem::take(&mut self.held_updates) {
            match update {
                LedgerUpdate::Receipt { receipt, .. } => self.apply_receipt(&receipt),
                LedgerUpdate::Complete(header) => self.handle_complete(header),
                _ => {}
            }
        }
    }

    fn start_attempts(&mut self, effects: &mut Effects<EncodedSubmission>) {
        let (Some(complete), Some(latest)) = (self.complete, self.ledger.get_header()) else { return };
        self.pending.finish_attempts(complete.ledger_time_ms);
        let expiry_ms = complete.ledger_time_ms + ATTEMPT_LIFETIME_MS;
        if expiry_ms <= latest.ledger_time_ms {
            return;
        }
        let can_batch = self.have_earlier_attempts_expired()
            && self.book.has_operations()
            && self.signer.configuration.get_rules().allows_remittances();
        while self.can_sign()
            && let Some(operations) = self.pending.start_attempt(expiry_ms, can_batch)
        {
            let (signer, mut rng) = (self.signer.clone(), ChaCha12Rng::from_rng(&mut self.rng));
            effects.spawn_job(Priority::Normal, move || {
                EncodedSubmission::new(&sign_operations(&operations, &signer, expiry_ms, &mut rng))
            });
        }
    }
}

impl MarketCore for IssuerCore {
    fn get_configuration(&self) -> &Arc<Configuration> {
        self.ledger.get_configuration()
    }

    fn set_market(&mut self, _now_ms: u64, market: Arc<Market>, _effects: &mut Effects<EncodedSubmission>) {
        self.signer.market = market;
    }
}

impl Core for IssuerCore {
    /// A signed attempt.
    type Completion = EncodedSubmission;

    fn handle_input(
        &mut self,
        now_ms: u64,
        input: Input<EncodedSubmission>,
        effects: &mut Effects<EncodedSubmission>,
    ) {
        match input {
            Input::Message(envelope) if envelope.channel == Channel::LedgerResponse => {
                let updates = self.ledger.handle_message(now_ms, &envelope);
                self.handle_updates(updates);
            }
            Input::Message(envelope) if envelope.channel == Channel::IssuerResponse => {
                if let Ok(IssuerResponse { result: Ok(reply), .. }) = envelope.decode() {
                    self.refund_claims.handle_reply(&self.signer, envelope.peer, reply, &mut effects.outbox);
                }
            }
            Input::Message(envelope) => self.handle_request(&envelope, effects),
            Input::Connected(_) => {}
            Input::Disconnected(peer) => self.ledger.handle_disconnect(now_ms, &peer),
            Input::Completed(submission) => _ = self.ledger.submit(now_ms, submission, &mut effects.outbox),
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<EncodedSubmission>) {
        if self.is_holding_receipts() {
            return;
        }
        let updates = self.ledger.advance(now_ms, &mut effects.outbox);
        self.handle_updates(updates);
        self.calls.answer_calls(&self.book, &mut effects.outbox);
        self.accept_refund_coupons();
        self.refund_claims.poll_issuers(now_ms, &self.signer, &mut effects.outbox);
        self.start_attempts(effects);
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.ledger.get_next_deadline_ms().filter(|_| !self.is_holding_receipts())
    }

    fn get_ledger_header(&self) -> Option<&Header> {
        self.ledger.get_header()
    }

    fn report_metrics(&self, _now_ms: u64, report: &mut vireo_metrics::Report) {
        let count = self.pending.count_operations();
        report.add_gauge("vireo_issuer_pending_operations", "Operations without a final receipt", count);
        report.add_gauge(
            "vireo_issuer_unannounced_coupons",
            "Due coupons of corrected bonds that no announcement covers",
            self.get_admission().count_unannounced_coupons(),
        );
        report.add_gauge(
            "vireo_issuer_waiting",
            "1 while the node accepts no operation, after a start or a gap in its reads",
            usize::from(!self.can_sign()),
        );
    }

    fn is_ready(&self) -> bool {
        self.is_active()
    }
}
