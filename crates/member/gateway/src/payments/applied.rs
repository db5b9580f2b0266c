//! Reads what an applied payment meant from its event, for the member's event stream and for a repeated id.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_protocol::{BondChange, Event, Memo, Nullifier, PaymentEffects, PaymentKind, Receipt};
use vireo_prover::{PaymentTerms, Remittance};

use super::operation::Purpose;
use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, PaymentItem, PaymentPurpose, PaymentUpdate, Reply, find_sequence},
    context::Context,
    finished::{Fingerprint, Finished, Outcome},
    history::{History, Section},
};

/// A payment or a bond withdrawal that a hosted account has made.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentPayment {
    /// The position of its event in the sender's stream.
    pub sequence: u64,
    /// By how much the sender's notes fell. It stands in for a memo of release 0.1, which the sender cannot open.
    pub debit: Option<u64>,
}

impl History {
    fn get_payment(&self, nullifier: &Nullifier) -> Option<SentPayment> {
        self.get_row(Section::Payments, nullifier)
    }

    pub(super) fn insert_payment(&mut self, nullifier: &Nullifier, payment: SentPayment) {
        self.recent.insert_row(Section::Payments, nullifier, &payment);
    }
}

/// What a call asks for under an id.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct PaymentRequest {
    pub(super) account: AccountIndex,
    pub(super) purpose: Purpose,
    /// Empty for a pool split.
    pub(super) id: String,
    pub(super) reference: String,
    /// What release 0.1 stored for the same call.
    pub(super) released_fingerprint: Option<Fingerprint>,
}

fn is_split(effects: &PaymentEffects) -> bool {
    effects.payouts.iter().all(|payout| payout.owner == effects.sender)
}

/// Indexes a payment that its account has sent at `sequence` of its stream, and that was not a live pool split.
pub(super) fn index_payment(
    context: &mut Context,
    effects: &PaymentEffects,
    sequence: u64,
    debit: Option<u64>,
) {
    let payout = &effects.payouts[0];
    if is_split(effects) && payout.memo.0.len() == Memo::get_payout_length(payout.outputs.len()) {
        // A split without a remittance is almost always a pool's, and those are many, so it gets the shorter row.
        let outcome = Outcome::Recorded { first_sequence: sequence, final_sequence: sequence };
        context.history.insert_finished(&effects.nullifier, Finished { fingerprint: None, outcome }, None);
    } else {
        context.history.insert_payment(&effects.nullifier, SentPayment { sequence, debit });
    }
}

/// Returns the position in its sender's stream of the applied operation `nullifier`.
pub(super) fn find_applied_sequence(context: &Context, nullifier: &Nullifier) -> Option<u64> {
    match (context.history.get_payment(nullifier), context.history.get_finished(nullifier)) {
        (Some(payment), _) => Some(payment.sequence),
        (_, Some(Finished { outcome: Outcome::Recorded { final_sequence, .. }, .. })) => Some(final_sequence),
        _ => None,
    }
}

fn open_terms(
    context: &mut Context,
    account: AccountIndex,
    effects: &PaymentEffects,
    debit: Option<u64>,
) -> PaymentTerms {
    let mut terms =
        PaymentTerms::open(effects, &context.accounts[account].keys, &context.market, &mut context.rng);
    if let [item] = &mut terms.items[..]
        && effects.sender == context.accounts[account].keys.get_account()
    {
        item.amount =
            item.amount.or(debit).or_else(|| context.history.get_payment(&effects.nullifier)?.debit);
    }
    terms
}

/// Returns `None` for another event, and for a split, which changes no balance. `debit` is the [`SentPayment::debit`]
/// of an event that is not indexed yet.
pub(crate) fn create_payment_update(
    context: &mut Context,
    account: AccountIndex,
    receipt: &Receipt,
    debit: Option<u64>,
) -> Option<PaymentUpdate> {
    let Event::PaymentApplied(effects) = receipt.get_event() else { return None };
    let terms = (!is_split(effects)).then(|| open_terms(context, account, effects, debit))?;
    let (purpose, coupon) = match &terms.remittance {
        Some(Remittance::Decision { is_approved: true, .. }) => {
            (Some(PaymentPurpose::WithdrawalApproved), None)
        }
        Some(Remittance::Decision { .. }) => (Some(PaymentPurpose::WithdrawalRejected), None),
        Some(Remittance::RefundCoupon { .. }) => (Some(PaymentPurpose::Coupon), None),
        Some(Remittance::Coupon { distribution, .. }) => {
            (Some(PaymentPurpose::Coupon), Some(distribution.clone()))
        }
        _ => ((effects.kind == PaymentKind::Redemption).then_some(PaymentPurpose::Redemption), None),
    };
    let withdrawal = match terms.remittance {
        Some(Remittance::Decision { withdrawal, .. }) => Some(withdrawal),
        _ => None,
    };
    let reference = terms.get_reference().to_owned();
    let items = terms.items.into_iter().map(|item| PaymentItem {
        payment_id: item.id,
        asset: item.asset,
        amount: item.amount,
    });
    Some(PaymentUpdate {
        sequence: find_sequence(context.accounts[account].keys.get_account(), receipt)?,
        height: receipt.get_header().height,
        wall_time_ms: receipt.get_header().wall_time_ms,
        nullifier: effects.nullifier,
        kind: effects.kind,
        sender: effects.sender,
        payee: terms.payee,
        items: items.collect(),
        reference,
        purpose,
        coupon,
        withdrawal,
    })
}

/// Returns whether `note_amounts` are `amounts` and one more note, which is the change.
fn is_split_into(mut note_amounts: Vec<u64>, amounts: &[u64]) -> bool {
    let mut amounts = amounts.to_vec();
    let change = (note_amounts.iter().fold(0, |total: u64, amount| total.wrapping_add(*amount)))
        .wrapping_sub(amounts.iter().sum());
    amounts.push(change);
    amounts.sort_unstable();
    note_amounts.sort_unstable();
    amounts == note_amounts
}

impl PaymentRequest {
    pub(super) fn new(account: AccountIndex, purpose: Purpose, id: String) -> Self {
        Self { account, purpose, id, reference: String::new(), released_fingerprint: None }
    }

    pub(super) fn get_id_field(&self) -> &'static str {
        if matches!(self.purpose, Purpose::BondWithdrawal(_)) { "operation_id" } else { "payment_id" }
    }

    pub(super) fn create_conflict_error(&self) -> ApiError {
        let field = self.get_id_field();
        ApiError::new(ErrorCode::Conflict, format!("{field} {:?} is in use with other arguments", self.id))
    }

    /// Returns `receipt`, which has this request's nullifier, only if its event opens to this request's terms.
    pub fn create_reply(&self, context: &mut Context, receipt: Arc<Receipt>) -> Result<Reply, ApiError> {
        match self.compare_terms(context, receipt.get_event()) {
            Some(true) => Ok(Reply::Receipt(receipt)),
            Some(false) => Err(self.create_conflict_error()),
            None => Err(ApiError::new(
                ErrorCode::Conflict,
                format!(
                    "payment_id {:?} was applied at height {} with an amount that this gateway has not kept",
                    self.id,
                    receipt.get_header().height
                ),
            )),
        }
    }

    /// Returns `None` if only the amount could differ, and is unknown.
    fn compare_terms(&self, context: &mut Context, event: &Event) -> Option<bool> {
        match (&self.purpose, event) {
            (Purpose::BondWithdrawal(amount), Event::BondChanged { change, .. }) => {
                Some(*change == BondChange::Withdrawal(*amount))
            }
            (Purpose::Payment { kind, asset, payee, amounts }, Event::PaymentApplied(effects)) => {
                let terms = open_terms(context, self.account, effects, None);
                let [item] = &terms.items[..] else { return Some(false) };
                match item.amount {
                    _ if (effects.kind, terms.payee, item.asset) != (*kind, payee.account, *asset) => {
                        Some(false)
                    }
                    _ if terms.get_reference() != self.reference => Some(false),
                    _ if is_split(effects) => Some(is_split_into(terms.note_amounts, amounts)),
                    Some(amount) => Some(*amounts == [amount]),
                    None => Some(
                        context.history.get_finished(&effects.nullifier)?.fingerprint?
                            == self.released_fingerprint?,
                    ),
                }
            }
            _ => Some(false),
        }
    }
}
