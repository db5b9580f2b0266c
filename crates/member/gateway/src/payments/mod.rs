//! Operations that go straight to the ledger: splits, transfers, withdrawals and bond withdrawals.
//!
//! They are not logged. A caller gets its reply only with the final receipt and repeats the call until then, and
//! all attempts of an operation share its nullifier.

mod operation;

use std::{collections::BTreeMap, sync::Arc};

use rand::RngExt;
use vireo_crypto::{Digest, PublicKey};
use vireo_issuer::api::{IssuerCall, IssuerError, IssuerReply, IssuerRequest, IssuerResponse};
use vireo_ledger_client::SubmissionOutcome;
use vireo_protocol::{
    AssetId, Nullifier, Payment, PaymentAuthorization, PaymentKind, Receipt, Refusal, Signed, Submission,
};
use vireo_prover::PaymentError;
use vireo_wallet::{GroupId, Need};

use self::operation::{ATTEMPT_LIFETIME_MS, Attempt, Operation, Purpose, create_payout, validate_payment};
use crate::{
    accounts::{AccountIndex, BOND_ACCOUNT, Holder},
    api::{ApiError, ErrorCode, NewPayment, Reply},
    context::{CallResult, Caller, Context, check_id, create_argument_error},
    finished::{Fingerprint, Finished, Outcome},
    reads::Reads,
    storage::Change,
};

const MAX_OPERATIONS: usize = 4_096;
const MAX_CALLERS_PER_OPERATION: usize = 16;
const MAX_ATTEMPTS: u32 = 4;

#[derive(Default)]
pub(crate) struct Payments {
    operations: BTreeMap<Nullifier, Operation>,
    /// The pool splits that the settlement nodes are yet to store, by the digest of their submission.
    unstored_splits: BTreeMap<Digest, PaymentAuthorization>,
}

impl Payments {
    pub fn submit_payment(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        account: AccountIndex,
        payment: NewPayment,
    ) -> CallResult {
        check_id("payment_id", &payment.payment_id)?;
        let tag = context.accounts[account].keys.viewing_key.derive_payment_tag(&payment.payment_id);
        let purpose = validate_payment(context, account, &payment)?;
        let operation = Operation::new(account, tag, purpose, Some(Fingerprint::new(&payment)));
        self.submit_operation(context, reads, caller, operation, ("payment_id", &payment.payment_id))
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
        let tag = context.accounts[BOND_ACCOUNT].keys.viewing_key.derive_payment_tag(operation_id);
        let operation = Operation::new(
            BOND_ACCOUNT,
            tag,
            Purpose::BondWithdrawal(amount),
            Some(Fingerprint::new(&amount)),
        );
        self.submit_operation(context, reads, caller, operation, ("operation_id", operation_id))
    }

    pub fn start_split(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        asset: AssetId,
        inputs: &[GroupId],
        amounts: &[u64],
    ) {
        tracing::debug!(input_count = inputs.len(), output_count = amounts.len(), "splitting notes");
        let mut operation = Operation::new(
            account,
            Digest(context.rng.random()),
            Purpose::PoolSplit { asset, inputs: inputs.to_vec() },
            None,
        );
        let payout = create_payout(context.accounts[account].keys.address, asset, amounts);
        operation.prove_payment(context, PaymentKind::Transfer, inputs, vec![payout]);
        self.operations.insert(operation.compute_nullifier(context), operation);
    }

    /// Starts the attempt of a payment that the allocator has funded with `inputs`.
    pub fn start_attempt(&mut self, context: &mut Context, nullifier: &Nullifier, inputs: &[GroupId]) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        let Purpose::Payment { kind, asset, payee, ref amounts } = operation.purpose else { return };
        let account = &context.accounts[operation.account];
        let input_total = account.create_funding(inputs).get_totals()[0].get_amount().unwrap_or(0);
        let change = input_total.saturating_sub(amounts.iter().sum());
        let payouts = if payee == account.keys.address {
            vec![create_payout(payee, asset, &[amounts, &[change][..]].concat())]
        } else {
            vec![create_payout(payee, asset, amounts), create_payout(account.keys.address, asset, &[change])]
        };
        operation.prove_payment(context, kind, inputs, payouts);
    }

    pub fn handle_insufficient(&mut self, context: &mut Context, nullifier: &Nullifier) {
        let error =
            ApiError::new(ErrorCode::InsufficientFunds, "the settled holdings do not cover the payment");
        self.finish_operation(context, nullifier, Err(error));
    }

    pub fn handle_proof(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        expiry_ms: u64,
        result: Result<Payment, PaymentError>,
    ) {
        let attempt = self.operations.get_mut(nullifier).and_then(|operation| operation.attempt.as_mut());
        let Some(attempt) = attempt.filter(|attempt| attempt.expiry_ms == expiry_ms) else { return };
        match result {
            Ok(payment) => {
                attempt.digest = Some(payment.body.compute_digest(context.configuration.get_network_id()));
                if payment.body.kind == PaymentKind::Withdrawal {
                    attempt.unsigned_withdrawal = Some((context.rng.random(), payment));
                    request_countersignature(context, attempt);
                } else {
                    let body = payment.body.clone();
                    let digest = context.submit(&Submission::Payment(payment));
                    if matches!(self.operations[nullifier].purpose, Purpose::PoolSplit { .. }) {
                        self.unstored_splits.insert(digest, body);
                    }
                }
            }
            Err(error) => {
                tracing::error!(%error, "a payment cannot be proved");
                self.finish_operation(
                    context,
                    nullifier,
                    Err(ApiError::new(ErrorCode::Refused, error.to_string())),
                );
            }
        }
    }

    /// Makes the outputs of a stored split available, since the ledger will almost always execute it before
    /// anything that is signed from now on.
    pub fn handle_submission(&mut self, context: &mut Context, digest: &Digest, outcome: &SubmissionOutcome) {
        let Some(split) = self.unstored_splits.remove(digest) else { return };
        let nullifier = split.compute_nullifier(context.configuration.get_network_id());
        match (outcome, self.operations.get(&nullifier)) {
            (
                SubmissionOutcome::Stored,
                Some(Operation { account, purpose: Purpose::PoolSplit { inputs, .. }, .. }),
            ) => {
                let viewing_key = context.accounts[*account].keys.viewing_key.clone();
                context.accounts.update_funds(*account).add_split(
                    nullifier,
                    inputs,
                    &split.payouts[0],
                    &viewing_key,
                );
            }
            (SubmissionOutcome::Invalid { reason }, Some(_)) => {
                tracing::warn!("the ledger refused a split: {:.200}", reason.escape_debug().to_string());
            }
            _ => {}
        }
    }

    pub fn handle_issuer_response(
        &mut self,
        context: &mut Context,
        sender: &PublicKey,
        response: IssuerResponse,
    ) {
        let is_answered = |(request_id, payment): &mut (u64, Payment)| {
            *request_id == response.request_id && get_issuer(payment) == *sender
        };
        if matches!(response.result, Err(IssuerError::Busy))
            || !context.configuration.issuers.contains(sender)
        {
            return;
        }
        let withdrawal = self.operations.iter_mut().find_map(|(nullifier, operation)| {
            Some((*nullifier, operation.attempt.as_mut()?.unsigned_withdrawal.take_if(is_answered)?.1))
        });
        let Some((nullifier, payment)) = withdrawal else { return };
        match response.result {
            Ok(IssuerReply::Countersigned(signature)) => {
                context
                    .submit(&Submission::Payment(Payment { issuer_signature: Some(signature), ..payment }));
            }
            result => {
                let reason = result
                    .map_or_else(|error| error.to_string(), |_| "the reply is not a signature".to_owned());
                let error =
                    ApiError::new(ErrorCode::Refused, format!("the issuer refused the withdrawal: {reason}"));
                self.finish_operation(context, &nullifier, Err(error));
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
    ) {
        let outcome = Outcome::Recorded { first_sequence: sequence, final_sequence: sequence };
        match self.operations.get(nullifier).map(|operation| operation.fingerprint) {
            Some(None) => {}
            Some(fingerprint) => {
                context.finished.insert(nullifier, Finished { fingerprint, outcome });
                context.log.append_change(Change::Finished(*nullifier, Finished { fingerprint, outcome }));
            }
            None => context.finished.insert(nullifier, Finished { fingerprint: None, outcome }),
        }
        self.finish_operation(context, nullifier, Ok(Reply::Receipt(receipt.clone())));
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
            Refusal::InputSpent if self.wait_for_split(context, nullifier) => return,
            Refusal::InputSpent | Refusal::Expired => return self.retry_operation(context, nullifier),
            Refusal::InsufficientBond => ErrorCode::InsufficientFunds,
            Refusal::DuplicateNullifier => ErrorCode::Conflict,
            _ => ErrorCode::Refused,
        };
        self.finish_operation(context, nullifier, Err(ApiError::new(code, refusal.to_string())));
    }

    /// Retries the operations whose attempts have expired, and asks silent issuers again.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        let mut expired_operations = Vec::new();
        for (nullifier, operation) in &self.operations {
            match &operation.attempt {
                Some(attempt) if attempt.expiry_ms <= ledger_time_ms => expired_operations.push(*nullifier),
                Some(attempt) => request_countersignature(context, attempt),
                None => {}
            }
        }
        expired_operations.iter().for_each(|nullifier| self.retry_operation(context, nullifier));
    }

    fn submit_operation(
        &mut self,
        context: &mut Context,
        reads: &mut Reads,
        caller: Caller,
        mut operation: Operation,
        (field, id): (&str, &str),
    ) -> CallResult {
        let nullifier = operation.compute_nullifier(context);
        let check_duplicate =
            |original| operation.fingerprint.map_or(Ok(()), |own| own.check_duplicate(original, field, id));
        if let Some(original) = self.operations.get_mut(&nullifier) {
            check_duplicate(original.fingerprint)?;
            if original.callers.len() < MAX_CALLERS_PER_OPERATION {
                original.callers.insert(caller);
            }
        } else if let Some(Finished { fingerprint, outcome: Outcome::Recorded { final_sequence, .. } }) =
            context.finished.get(&nullifier)
        {
            check_duplicate(fingerprint)?;
            return reads.read_receipt(context, caller, operation.account, final_sequence);
        } else if self.operations.len() >= MAX_OPERATIONS {
            return Err(ApiError::new(
                ErrorCode::Overloaded,
                format!("{MAX_OPERATIONS} payments are in progress"),
            ));
        } else {
            operation.callers.insert(caller);
            self.operations.insert(nullifier, operation);
            self.retry_operation(context, &nullifier);
        }
        Ok(None)
    }

    /// Defers a refused payment until the split of its pool ends, and returns whether there is one. The ledger can
    /// order a stored split late, and every attempt at its outputs fails until then.
    fn wait_for_split(&mut self, context: &mut Context, nullifier: &Nullifier) -> bool {
        let Operation { account, purpose: Purpose::Payment { asset, .. }, .. } = self.operations[nullifier]
        else {
            return false;
        };
        let Some(split) = self.operations.values_mut().find(|other| {
            other.account == account
                && matches!(other.purpose, Purpose::PoolSplit { asset: split_asset, .. } if split_asset == asset)
        }) else {
            return false;
        };
        split.waiting_payments.push(*nullifier);
        context.accounts.update_allocator(account).release(Holder::Payment(*nullifier));
        self.operations.entry(*nullifier).and_modify(|payment| {
            payment.attempt = None;
            payment.attempt_count -= 1;
        });
        true
    }

    /// Starts the next attempt of an operation that has no live one.
    fn retry_operation(&mut self, context: &mut Context, nullifier: &Nullifier) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        operation.attempt = None;
        operation.attempt_count += 1;
        match operation.purpose {
            Purpose::Payment { asset, ref amounts, .. } if operation.attempt_count <= MAX_ATTEMPTS => {
                let needs = [Need::new(asset, amounts.iter().sum())];
                let allocator = context.accounts.update_allocator(operation.account);
                if allocator.request(context.now_ms, Holder::Payment(*nullifier), &needs).is_err() {
                    self.handle_insufficient(context, nullifier);
                }
            }
            Purpose::BondWithdrawal(amount) if operation.attempt_count <= MAX_ATTEMPTS => {
                let (keys, expiry_ms) = (
                    &context.accounts[BOND_ACCOUNT].keys,
                    context.estimate_ledger_time_ms() + ATTEMPT_LIFETIME_MS,
                );
                let body = operation.create_bond_operation(keys.get_account(), amount, expiry_ms);
                let digest = body.compute_digest(context.configuration.get_network_id());
                operation.attempt =
                    Some(Attempt { expiry_ms, digest: Some(digest), unsigned_withdrawal: None });
                context.submit(&Submission::Bond(Signed { body, signature: keys.signing_key.sign(&digest) }));
            }
            _ => {
                let error = ApiError::new(
                    ErrorCode::Refused,
                    format!("the ledger applied none of {MAX_ATTEMPTS} attempts"),
                );
                self.finish_operation(context, nullifier, Err(error));
            }
        }
    }

    fn finish_operation(
        &mut self,
        context: &mut Context,
        nullifier: &Nullifier,
        result: Result<Reply, ApiError>,
    ) {
        let Some(operation) = self.operations.remove(nullifier) else { return };
        let funds = context.accounts.update_funds(operation.account);
        match operation.purpose {
            Purpose::PoolSplit { asset, .. } => funds.finish_split(nullifier, asset),
            _ => funds.allocator.release(Holder::Payment(*nullifier)),
        }
        operation.callers.into_iter().for_each(|caller| context.send_reply(caller, result.clone()));
        operation.waiting_payments.iter().for_each(|payment| self.retry_operation(context, payment));
    }
}

/// Returns the issuer of a withdrawal, which is its first payee.
fn get_issuer(withdrawal: &Payment) -> PublicKey {
    withdrawal.body.payouts[0].owner
}

fn request_countersignature(context: &mut Context, attempt: &Attempt) {
    if let Some((request_id, payment)) = &attempt.unsigned_withdrawal {
        let request =
            IssuerRequest { request_id: *request_id, call: IssuerCall::Countersign(payment.body.clone()) };
        context.effects.outbox.send(get_issuer(payment), &request);
    }
}
