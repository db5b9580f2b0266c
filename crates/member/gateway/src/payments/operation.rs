//! One operation: what it pays, and how an attempt at it is built.

use std::collections::BTreeSet;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Address, Asset, MAX_AMOUNT, Market};
use vireo_protocol::{
    AssetId, BondChange, BondOperation, Nullifier, PaymentKind, check_count, compute_payment_nullifier,
    limits::MAX_OUTPUTS_PER_PAYMENT,
};
use vireo_prover::{
    PaymentDraft, PayoutDraft, Remittance, check_payment_reference, create_payment_with_remittance,
};
use vireo_runtime::Priority;
use vireo_wallet::{GroupId, SplitId};

use super::{applied::PaymentRequest, issuer_call::PendingIssuerCall, note_requests::NoteRequest};
use crate::{
    accounts::AccountIndex,
    api::{ApiError, NewPayment, PaymentAction},
    context::{Caller, Completed, Completion, Context, create_argument_error},
};

/// How long after the latest certified header an attempt stays valid.
pub(super) const ATTEMPT_LIFETIME_MS: u64 = 10_000;

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Purpose {
    /// A member's payment of `amounts` to `payee`. The change is added to each attempt.
    Payment {
        kind: PaymentKind,
        asset: AssetId,
        payee: Address,
        amounts: Vec<u64>,
    },
    /// A split that the allocator has asked for. It has one attempt.
    PoolSplit(SplitId),
    BondWithdrawal(u64),
}

pub(super) struct Attempt {
    pub expiry_ms: u64,
    /// The signed digest, once the attempt is proved.
    pub digest: Option<Digest>,
}

pub(super) fn compute_expiry_ms(context: &Context) -> u64 {
    context.ledger.get_header().map_or(0, |header| header.ledger_time_ms) + ATTEMPT_LIFETIME_MS
}

pub(super) struct Operation {
    pub request: PaymentRequest,
    pub tag: Digest,
    pub callers: BTreeSet<Caller>,
    pub attempt_count: u32,
    /// `None` while the operation waits for its issuer's probe or for notes.
    pub attempt: Option<Attempt>,
    pub issuer_call: Option<PendingIssuerCall>,
    pub note_request: Option<NoteRequest>,
    /// The reply once no attempt of an earlier process can apply.
    pub refusal: Option<ApiError>,
}

impl Operation {
    pub fn new(request: PaymentRequest, tag: Digest) -> Self {
        let (callers, attempt, issuer_call, note_request, refusal) = Default::default();
        Self { request, tag, callers, attempt_count: 0, attempt, issuer_call, note_request, refusal }
    }

    pub fn is_pool_split(&self) -> bool {
        matches!(self.request.purpose, Purpose::PoolSplit(_))
    }

    /// Fails for a member's payment that the ledger would refuse because of a freeze.
    pub fn check_unfrozen(&self, context: &Context) -> Result<(), ApiError> {
        let Purpose::Payment { kind, payee, .. } = self.request.purpose else { return Ok(()) };
        let sender = context.accounts[self.request.account].keys.get_account();
        context.check_unfrozen(
            self.request.account,
            if kind.returns_to_issuer() { &sender } else { &payee.account },
        )
    }

    pub fn compute_nullifier(&self, context: &Context) -> Nullifier {
        let (network_id, account) = (
            context.configuration.get_network_id(),
            context.accounts[self.request.account].keys.get_account(),
        );
        match self.request.purpose {
            Purpose::BondWithdrawal(amount) => {
                self.create_bond_operation(account, amount, 0).compute_nullifier(network_id)
            }
            _ => compute_payment_nullifier(network_id, &account, &self.tag),
        }
    }

    pub fn create_bond_operation(&self, account: PublicKey, amount: u64, expiry_ms: u64) -> BondOperation {
        BondOperation {
            account,
            change: BondChange::Withdrawal(amount),
            operation_tag: self.tag,
            expiry_ms,
            issuer_revision: 0,
        }
    }

    /// Starts an attempt by proving, on a worker thread, the payment of `inputs` as `payouts`.
    pub fn prove_payment(
        &mut self,
        context: &mut Context,
        kind: PaymentKind,
        inputs: &[GroupId],
        payouts: Vec<PayoutDraft>,
    ) {
        let (nullifier, expiry_ms) = (self.compute_nullifier(context), compute_expiry_ms(context));
        self.attempt = Some(Attempt { expiry_ms, digest: None });
        let account = &context.accounts[self.request.account];
        let draft = PaymentDraft {
            kind,
            payment_tag: self.tag,
            funding: account.create_funding(inputs),
            payouts,
            expiry_ms,
        };
        let (keys, configuration, mut rng) =
            (account.keys.clone(), context.configuration.clone(), context.fork_rng());
        let is_split = self.is_pool_split();
        let remittance = (!is_split).then(|| Remittance::Payment {
            id: self.request.id.clone(),
            reference: self.request.reference.clone(),
        });
        // Orders and awards wait for the notes of a split.
        context.effects.spawn_job(if is_split { Priority::Urgent } else { Priority::Normal }, move || {
            Completion(Completed::Proved {
                nullifier,
                expiry_ms,
                result: create_payment_with_remittance(&keys, &configuration, draft, remittance, &mut rng),
            })
        });
    }
}

pub(super) fn create_payout(payee: Address, asset: AssetId, amounts: &[u64]) -> PayoutDraft {
    PayoutDraft { payee, amounts: amounts.iter().map(|amount| (asset, *amount)).collect() }
}

pub(super) fn find_cash_asset(market: &Market, bond: &AssetId) -> Option<AssetId> {
    let Asset::Bond(id) = market.get_asset(bond)? else { return None };
    market.get_asset_id(&market.get_instrument(id)?.get_cash_asset())
}

pub(super) fn validate_payment(
    context: &Context,
    account: AccountIndex,
    payment: &NewPayment,
) -> Result<Purpose, ApiError> {
    check_payment_reference(&payment.reference).map_err(create_argument_error)?;
    if !payment.reference.is_empty() && !context.configuration.get_rules().allows_remittances() {
        return Err(create_argument_error("a reference requires that the network has adopted rules 2"));
    }
    let (market, own_address) = (&context.market, context.accounts[account].keys.address);
    let asset = (market.get_asset_id(&payment.asset))
        .ok_or_else(|| create_argument_error(format!("asset {} is not listed", payment.asset)))?;
    let (kind, payee, amounts) = match &payment.action {
        PaymentAction::Split { amounts } => (PaymentKind::Transfer, own_address, amounts.clone()),
        PaymentAction::Transfer { payee, amount } => {
            let member = (market.get_member(payee).filter(|member| member.address != own_address))
                .ok_or_else(|| create_argument_error(format!("payee {payee} is not another member")))?;
            (PaymentKind::Transfer, member.address, vec![*amount])
        }
        PaymentAction::Withdraw { amount } => {
            (PaymentKind::Withdrawal, market.issuers[asset.get_issuer_index()], vec![*amount])
        }
    };
    check_count("amounts", amounts.len(), 1, MAX_OUTPUTS_PER_PAYMENT - 1).map_err(create_argument_error)?;
    if amounts.contains(&0) || amounts.iter().copied().map(u128::from).sum::<u128>() > MAX_AMOUNT.into() {
        return Err(create_argument_error(format!(
            "each amount must be positive, and their total at most {MAX_AMOUNT}"
        )));
    }
    Ok(Purpose::Payment { kind, asset, payee, amounts })
}
