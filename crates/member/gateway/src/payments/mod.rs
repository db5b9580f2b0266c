//! Operations that go straight to the ledger: splits, transfers, withdrawals and bond withdrawals.
//!
//! They are not logged, apart from the audit log. A caller gets its reply only with the final receipt and repeats the call until then, and
//! all attempts of an operation share its nullifier. The ledger's event, not the gateway's disk, says what an id meant.

mod applied;
mod claim_budget;
mod issuer_call;
mod note_requests;
mod operation;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use rand::RngExt;
use vireo_crypto::{Digest, PublicKey};
use vireo_issuer::api::{IssuerReply, IssuerResponse};
use vireo_protocol::{
    AssetId, Event, Nullifier, Payment, PaymentKind, Receipt, Refusal, Signed, Submission,
    compute_payment_nullifier,
};
use vireo_prover::PaymentError;
use vireo_wallet::{GroupId, SplitId};

pub(crate) use self::applied::{PaymentRequest, SentPayment, create_payment_update};
use self::{
    applied::{find_applied_sequence, index_payment},
    claim_budget::ClaimBudgets,
    issuer_call::PendingIssuerCall,
    operation::{
        ATTEMPT_LIFETIME_MS, Attempt, Operation, Purpose, compute_expiry_ms, create_payout, find_cash_asset,
        validate_payment,
    },
};
use crate::{
    accounts::{AccountIndex, BOND_ACCOUNT, Holder},
    api::{ApiError, AuditAction, ErrorCode, NewPayment, PaymentAction, Reply},
    context::{CallResult, Caller, Context, SyncAction, check_id, create_argument_error},
    distributions::{MarketClaim, is_market_claim_id},
    finished::Fingerprint,
    ids::check_new_id,
    reads::Reads,
    shares::Shares,
};

const MAX_OPERATIONS: usize = 4_096;
const MAX_CALLERS_PER_OPERATION: usize = 16;
const MAX_ATTEMPTS: u32 = 4;

#[derive(Default)]
pub(crate) struct Payments {
    operations: BTreeMap<Nullifier, Operation>,
    operation_shares: Shares,
    claim_budgets: ClaimBudgets,
    /// The ledger time by which the attempts of all earlier processes have expired.
    earlier_expiry_ms: Option<u64>,
    /// The latest [`MAX_OPERATIONS`] refused calls, so that a late copy of one does not start its payment again.
    refused_calls: VecDeque<(Caller, Nullifier, ApiError)>,
    /// Whether a block or a deferred request has arrived since [`Self::review_note_requests`].
    is_review_due: bool,
}

/// Returns the position in its account's stream of the applied payment `payment_id`.
pub(crate) fn find_payment_sequence(
    context: &Context,
    account: AccountIndex,
    payment_id: &str,
) -> Option<u64> {
    let (keys, network_id) = (&context.accounts[account].keys, context.configuration.get_network_id());
    let tag = keys.viewing_key.derive_payment_tag(payment_id);
    find_applied_sequence(context, &compute_payment_nullifier(network_id, &keys.get_account(), &tag))
}

impl Payments {
    /// `author` is the id of the user that makes the call.
    pub fn submit_payment(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        (account, author): (AccountIndex, String),
        payment: NewPayment,
    ) -> CallResult {
        check_id("payment_id", &payment.payment_id)?;
        if is_market_claim_id(&payment.payment_id) {
            let message =
                format!("payment_id {:?} is reserved for a coupon of a netted trade", payment.payment_id);
            return Err(create_argument_error(message));
        }
        let purpose = validate_payment(context, account, &payment)?;
        let released_fingerprint =
            Some(Fingerprint::new(&(&payment.payment_id, &payment.asset, &payment.action)));
        let is_split = matches!(payment.action, PaymentAction::Split { .. });
        let audit_entry = (!is_split).then(|| (author, AuditAction::Pay(payment.clone())));
        let request = PaymentRequest {
            account,
            purpose,
            id: payment.payment_id,
            reference: payment.reference,
            released_fingerprint,
        };
        self.submit_request(context, reads, caller, request, audit_entry)
    }

    pub fn withdraw_bond(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        operation_id: &str,
        amount: u64,
    ) -> CallResult {
        check_id("operation_id", operation_id)?;
        if amount == 0 {
            return Err(create_argument_error("amount must be positive"));
        }
        let request =
            PaymentRequest::new(BOND_ACCOUNT, Purpose::BondWithdrawal(amount), operation_id.to_owned());
        self.submit_request(context, reads, caller, request, None)
    }

    pub fn start_split(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        id: SplitId,
        asset: AssetId,
        inputs: &[GroupId],
        amounts: &[u64],
    ) {
        tracing::debug!(input_count = inputs.len(), output_count = amounts.len(), "splitting notes");
        context.metrics.split_count += 1;
        context.metrics.split_output_count += amounts.len() as u64;
        let request = PaymentRequest::new(account, Purpose::PoolSplit(id), String::new());
        let mut operation = Operation::new(request, Digest(context.rng.random()));
        let payout = create_payout(context.accounts[account].keys.address, asset, amounts);
        operation.prove_payment(context, PaymentKind::Transfer, inputs, vec![payout]);
        self.insert_operation(operation.compute_nullifier(context), operation);
    }

    /// Starts to redeem all that the account holds of the bond `asset`, and returns the operation's nullifier.
    ///
    /// The ledger spends each note once, so the operation needs no fixed nullifier.
    pub fn start_redemption(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        asset: AssetId,
        id: String,
    ) -> Option<Nullifier> {
        let face = u64::try_from(context.accounts[account].get_funds().allocator.get_total(&asset))
            .ok()
            .filter(|face| *face > 0)?;
        let (kind, payee) = (PaymentKind::Redemption, context.market.issuers[asset.get_issuer_index()]);
        let request =
            PaymentRequest::new(account, Purpose::Payment { kind, asset, payee, amounts: vec![face] }, id);
        let operation = Operation::new(request, Digest(context.rng.random()));
        let nullifier = operation.compute_nullifier(context);
        self.insert_operation(nullifier, operation);
        self.retry_operation(context, &nullifier);
        Some(nullifier)
    }

    /// Starts the transfer of the unpaid `claim`, unless it is in progress or cannot apply now. The caller repeats the call.
    pub fn start_market_claim(&mut self, context: &mut Context, account: AccountIndex, claim: MarketClaim) {
        let Some(buyer) = context.market.get_member_by_account(&claim.buyer) else { return };
        let (kind, asset, payee) = (PaymentKind::Transfer, claim.cash_asset, buyer.address);
        let purpose = Purpose::Payment { kind, asset, payee, amounts: vec![claim.amount] };
        let tag = context.accounts[account].keys.viewing_key.derive_payment_tag(&claim.payment_id);
        let reference = claim.format_reference();
        let request = PaymentRequest { reference, ..PaymentRequest::new(account, purpose, claim.payment_id) };
        let operation = Operation::new(request, tag);
        let nullifier = operation.compute_nullifier(context);
        if self.operation_shares.has_capacity(account, MAX_OPERATIONS / 2)
            && !self.has_operation(&nullifier)
            && operation.check_unfrozen(context).is_ok()
            && context.accounts[account].get_funds().allocator.get_total(&asset) >= claim.amount.into()
            && self.claim_budgets.try_start_claim(context.estimate_ledger_time_ms(), account)
        {
            self.insert_operation(nullifier, operation);
            self.retry_operation(context, &nullifier);
        }
    }

    pub fn has_operation(&self, nullifier: &Nullifier) -> bool {
        self.operations.contains_key(nullifier)
    }

    /// Starts the attempt of a payment that the allocator has funded with `inputs`.
    pub fn start_attempt(&mut self, context: &mut Context, nullifier: &Nullifier, inputs: &[GroupId]) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        let Purpose::Payment { kind, asset, payee, ref amounts } = operation.request.purpose else { return };
        let account = &context.accounts[operation.request.account];
        let input_total = account.create_funding(inputs).get_totals()[0].get_amount().unwrap_or(0);
        let change = input_total.saturating_sub(amounts.iter().sum());
        let payouts = if kind == PaymentKind::Redemption {
            let cash_asset =
                find_cash_asset(&context.market, &asset).expect("only a listed bond is redeemed");
            vec![
                create_payout(payee, asset, &[input_total]),
                create_payout(account.keys.address, cash_asset, &[input_total]),
            ]
        } else if payee == account.keys.address {
            vec![create_payout(payee, asset, &[amounts, &[change][..]].concat())]
        } else {
            vec![create_payout(payee, asset, amounts), create_payout(account.keys.address, asset, &[change])]
        };
        operation.prove_payment(context, kind, inputs, payouts);
    }

    pub fn handle_insufficient(&mut self, context: &mut Context, nullifier: &Nullifier) {
        let Some(PaymentRequest { account, purpose: Purpose::Payment { asset, amounts, .. }, .. }) =
            self.operations.get(nullifier).map(|operation| &operation.request)
        else {
            return;
        };
        let (code, message) = (ErrorCode::InsufficientFunds, "the settled holdings do not cover the payment");
        if context.accounts[*account].get_funds().allocator.get_total(asset)
            < amounts.iter().sum::<u64>().into()
        {
            // Any earlier attempt at the same terms spends notes that the wallet lacks.
            self.finish_operation(context, nullifier, Err(ApiError::new(code, message)));
        } else {
            self.refuse_operation(context, nullifier, code, message.to_owned());
        }
    }

    pub fn handle_proof(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        expiry_ms: u64,
        result: Result<Payment, PaymentError>,
    ) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        let is_current = |attempt: &&mut Attempt| attempt.expiry_ms == expiry_ms;
        let Some(attempt) = operation.attempt.as_mut().filter(is_current) else { return };
        let payment = match result {
            Ok(payment) => payment,
            Err(error) => {
                tracing::error!(%error, "a payment cannot be proved");
                return self.refuse_operation(context, nullifier, ErrorCode::Refused, error.to_string());
            }
        };
        attempt.digest = Some(payment.body.compute_digest(context.configuration.get_network_id()));
        if payment.body.kind.returns_to_issuer() {
            let issuer = payment.body.payouts[0].owner;
            operation.issuer_call = Some(PendingIssuerCall::start(context, issuer, Some(payment)));
        } else {
            context.submit(&Submission::Payment(payment));
        }
    }

    pub fn handle_issuer_response(
        &mut self,
        context: &mut Context,
        sender: &PublicKey,
        response: IssuerResponse,
    ) {
        let is_answered = |call: &mut PendingIssuerCall| {
            (call.request_id, call.issuer_key) == (response.request_id, *sender)
        };
        let call = (self.operations.iter_mut()).find_map(|(nullifier, operation)| {
            Some((*nullifier, operation.issuer_call.take_if(is_answered)?))
        });
        let Some((nullifier, call)) = call else { return };
        match (response.result, call.withdrawal) {
            (Ok(IssuerReply::Reachable), None) => self.request_notes(context, &nullifier),
            (Ok(IssuerReply::Countersigned(signature)), Some(payment)) => {
                let (issuer_signature, issuer_revision) = (Some(signature), call.issuer_revision);
                context.submit(&Submission::Payment(Payment {
                    issuer_signature,
                    issuer_revision,
                    ..payment
                }));
            }
            (result, _) => {
                let reason = result.map_or_else(|error| error.to_string(), |_| "unexpected reply".to_owned());
                let message = format!("the issuer refused the withdrawal: {reason}");
                self.refuse_operation(context, &nullifier, ErrorCode::Refused, message);
            }
        }
    }

    /// Handles the final receipt, at `sequence` in its stream, of an operation that a hosted account signed.
    pub fn handle_receipt(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        sequence: u64,
        receipt: &Arc<Receipt>,
        debit: Option<u64>,
    ) {
        let operation = self.operations.get(nullifier);
        match receipt.get_event() {
            _ if operation.is_some_and(Operation::is_pool_split) => {
                return self.finish_operation(context, nullifier, Ok(Reply::Receipt(receipt.clone())));
            }
            Event::PaymentApplied(effects) => index_payment(context, effects, sequence, debit),
            _ => context.history.insert_payment(nullifier, SentPayment { sequence, debit }),
        }
        if let Some(operation) = operation {
            let result = operation.request.create_reply(context, receipt.clone());
            self.finish_operation(context, nullifier, result);
        }
    }

    pub fn handle_refusal(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        digest: Digest,
        refusal: Refusal,
    ) {
        let attempt = self.operations.get(nullifier).and_then(|operation| operation.attempt.as_ref());
        if attempt.is_none_or(|attempt| attempt.digest != Some(digest)) {
            return;
        }
        let code = match refusal {
            // The next attempt finds the freeze, and names the frozen party.
            Refusal::InputSpent | Refusal::Expired | Refusal::AccountFrozen => {
                return self.retry_operation(context, nullifier);
            }
            // The next attempt starts when this one expires, by when part of the budget has returned.
            Refusal::PaymentBudgetExceeded if !self.operations[nullifier].is_pool_split() => {
                let account = self.operations[nullifier].request.account;
                return context.accounts.update_allocator(account).release(Holder::Payment(*nullifier));
            }
            Refusal::InsufficientBond => ErrorCode::InsufficientFunds,
            Refusal::DuplicateNullifier => ErrorCode::Conflict,
            _ => ErrorCode::Refused,
        };
        self.refuse_operation(context, nullifier, code, refusal.to_string());
    }

    /// Retries the operations whose attempts or issuer calls have expired, and sends the refusals that are now final.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        let earlier_expiry_ms = *self.earlier_expiry_ms.get_or_insert(ledger_time_ms + ATTEMPT_LIFETIME_MS);
        self.is_review_due = true;
        let (mut expired_operations, mut refusals) = (Vec::new(), Vec::new());
        for (&nullifier, operation @ Operation { attempt, issuer_call, refusal, .. }) in &self.operations {
            if attempt.as_ref().is_some_and(|attempt| attempt.expiry_ms <= ledger_time_ms)
                || issuer_call.as_ref().is_some_and(|call| call.deadline_ms <= context.now_ms)
                // It may wait for a split, which the ledger refuses.
                || (attempt.is_none() && refusal.is_none() && operation.check_unfrozen(context).is_err())
            {
                expired_operations.push(nullifier);
            } else if let Some(call) = issuer_call {
                call.send_request(context);
            } else if earlier_expiry_ms <= ledger_time_ms {
                refusals.extend(refusal.clone().map(|error| (nullifier, error)));
            }
        }
        expired_operations.iter().for_each(|nullifier| self.retry_operation(context, nullifier));
        refusals
            .into_iter()
            .for_each(|(nullifier, error)| self.finish_operation(context, &nullifier, Err(error)));
    }

    fn submit_request(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        request: PaymentRequest,
        audit_entry: Option<(String, AuditAction)>,
    ) -> CallResult {
        let account = request.account;
        let tag = context.accounts[account].keys.viewing_key.derive_payment_tag(&request.id);
        let mut operation = Operation::new(request, tag);
        let nullifier = operation.compute_nullifier(context);
        if let Some(original) = self.operations.get_mut(&nullifier) {
            if original.request != operation.request {
                // The original may yet be refused, so only the ledger can say which terms the id has.
                return Err(ApiError::new(ErrorCode::Unavailable, "a payment with this id is in progress"));
            }
            if original.callers.len() < MAX_CALLERS_PER_OPERATION {
                original.callers.insert(caller);
            }
        } else if let Some(sequence) = find_applied_sequence(context, &nullifier) {
            return reads.read_payment(
                context,
                caller,
                operation.request.account,
                sequence,
                operation.request,
            );
        } else if let Some((.., error)) =
            self.refused_calls.iter().find(|call| (call.0, call.1) == (caller, nullifier))
        {
            return Err(error.clone());
        } else if !self.operation_shares.has_capacity(operation.request.account, MAX_OPERATIONS) {
            return Err(ApiError::new(
                ErrorCode::Overloaded,
                format!("the member has its share of payments in progress, at most {MAX_OPERATIONS}"),
            ));
        } else {
            check_new_id(operation.request.get_id_field(), &operation.request.id)?;
            operation.callers.insert(caller);
            self.insert_operation(nullifier, operation);
            if let Some((author, action)) = audit_entry {
                context.append_audit_entry(account, author, action);
                context.log.run_after_sync(SyncAction::StartPayment(nullifier));
            } else {
                self.start_operation(context, &nullifier);
            }
        }
        Ok(None)
    }

    /// Starts the first attempt, unless an earlier process's has applied meanwhile.
    pub fn start_operation(&mut self, context: &mut Context, nullifier: &Nullifier) {
        if self.operations.get(nullifier).is_some_and(|operation| operation.attempt_count == 0) {
            self.retry_operation(context, nullifier);
        }
    }

    fn insert_operation(&mut self, nullifier: Nullifier, operation: Operation) {
        self.operation_shares.add_item(operation.request.account);
        self.operations.insert(nullifier, operation);
    }

    /// Starts the next attempt of an operation that has no live one.
    fn retry_operation(&mut self, context: &mut Context, nullifier: &Nullifier) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        let silent_issuer = operation.issuer_call.take();
        (operation.attempt, operation.note_request) = (None, None);
        operation.attempt_count += 1;
        context.accounts.update_allocator(operation.request.account).release(Holder::Payment(*nullifier));
        match operation.request.purpose {
            Purpose::PoolSplit(_) => {
                let error = ApiError::new(ErrorCode::Refused, "the ledger did not apply the split");
                self.finish_operation(context, nullifier, Err(error));
            }
            _ if let Err(ApiError { code, message, .. }) = operation.check_unfrozen(context) => {
                self.refuse_operation(context, nullifier, code, message);
            }
            _ if operation.attempt_count > MAX_ATTEMPTS => {
                let cause = if silent_issuer.is_some() {
                    "the issuer did not answer"
                } else {
                    "the ledger refused it"
                };
                let message = format!("nothing moved: {cause} in {MAX_ATTEMPTS} attempts");
                self.refuse_operation(context, nullifier, ErrorCode::Refused, message);
            }
            Purpose::Payment { kind, payee, .. } if kind.returns_to_issuer() => {
                operation.issuer_call = Some(PendingIssuerCall::start(context, payee.account, None));
            }
            Purpose::Payment { .. } => self.request_notes(context, nullifier),
            Purpose::BondWithdrawal(amount) => {
                let (keys, expiry_ms) = (&context.accounts[BOND_ACCOUNT].keys, compute_expiry_ms(context));
                let body = operation.create_bond_operation(keys.get_account(), amount, expiry_ms);
                let digest = body.compute_digest(context.configuration.get_network_id());
                operation.attempt = Some(Attempt { expiry_ms, digest: Some(digest) });
                context.submit(&Submission::Bond(Signed { body, signature: keys.signing_key.sign(&digest) }));
            }
        }
    }

    /// Reports that nothing moved, once an attempt that an earlier process signed for the same id cannot apply.
    fn refuse_operation(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        code: ErrorCode,
        message: String,
    ) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        let error = ApiError::new(code, message);
        if operation.is_pool_split() || have_earlier_attempts_expired(context, self.earlier_expiry_ms) {
            return self.finish_operation(context, nullifier, Err(error));
        }
        (operation.attempt, operation.note_request, operation.refusal) = (None, None, Some(error));
        context.accounts.update_allocator(operation.request.account).release(Holder::Payment(*nullifier));
    }

    fn finish_operation(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        result: Result<Reply, ApiError>,
    ) {
        let Some(operation) = self.operations.remove(nullifier) else { return };
        self.operation_shares.remove_item(operation.request.account);
        let allocator = context.accounts.update_allocator(operation.request.account);
        match operation.request.purpose {
            Purpose::PoolSplit(id) => allocator.cancel_split(id),
            _ => allocator.release(Holder::Payment(*nullifier)),
        }
        for caller in operation.callers {
            self.refused_calls.extend(result.clone().err().map(|error| (caller, *nullifier, error)));
            context.send_reply(caller, result.clone());
        }
        self.refused_calls.drain(..self.refused_calls.len().saturating_sub(MAX_OPERATIONS));
    }
}

fn have_earlier_attempts_expired(context: &Context, earlier_expiry_ms: Option<u64>) -> bool {
    context
        .complete
        .zip(earlier_expiry_ms)
        .is_some_and(|(complete, expiry_ms)| expiry_ms <= complete.ledger_time_ms)
}
