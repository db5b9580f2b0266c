//! What a payment was for, as its sender and its payee read it from the ledger with their keys alone.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use vireo_crypto::{OpeningBatch, PublicKey, impl_redacted_debug};
use vireo_market::{Distribution, Market};
use vireo_protocol::{AssetId, Nullifier, PaymentEffects, PaymentKind, Payout};

use crate::{
    AccountKeys, ViewingKey,
    memo::{PayoutMemo, open_received_memo, open_sent_memo},
};

/// The length of unstructured remittance information in ISO 20022.
pub const MAX_PAYMENT_REFERENCE_BYTES: usize = 140;

/// The ids of a payment, which the memo of its first payout holds. The encoding is on the ledger, so variants are
/// only appended.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Remittance {
    Payment {
        id: String,
        /// Free text for the payee, such as the beneficiary of a withdrawal.
        reference: String,
    },
    /// The id, asset and amount of each deposit of a batch.
    Deposits(Vec<(String, AssetId, u64)>),
    /// A deposit with which an issuer answers `withdrawal`. It refunds the amount unless `is_approved`.
    Decision { withdrawal: Nullifier, is_approved: bool, id: String, reference: String },
    /// An issuer's deposit of zero to itself, from which on it pays the distribution.
    Announcement(Distribution),
    /// The deposit of a coupon on the holding `face`.
    Coupon { distribution: Distribution, record_time_ms: u64, face: u64, id: String },
    /// Like [`Self::Announcement`], and the issuer also pays each [`Self::RefundCoupon`]. Under that variant it may have paid those
    /// outside the ledger.
    AnnouncementWithRefunds(Distribution),
    /// The deposit of a coupon on the `face` of a withdrawal that was pending at the record time, and was then rejected.
    RefundCoupon { distribution: Distribution, record_time_ms: u64, face: u64, id: String },
}

impl Remittance {
    /// Returns the id and the reference of the whole payment.
    pub fn get_labels(&self) -> Option<(&str, &str)> {
        match self {
            Self::Payment { id, reference } | Self::Decision { id, reference, .. } => Some((id, reference)),
            Self::Coupon { id, .. } | Self::RefundCoupon { id, .. } => Some((id, "")),
            Self::Deposits(_) | Self::Announcement(_) | Self::AnnouncementWithRefunds(_) => None,
        }
    }
}

/// Returns the reason if `reference` cannot be that of a payment.
pub fn check_payment_reference(reference: &str) -> Result<(), String> {
    if reference.len() > MAX_PAYMENT_REFERENCE_BYTES || reference.contains(char::is_control) {
        return Err(format!(
            "reference must have at most {MAX_PAYMENT_REFERENCE_BYTES} bytes and no control character"
        ));
    }
    Ok(())
}

impl_redacted_debug!(Remittance);

/// One asset that a payment moved under one id.
#[derive(Clone, PartialEq, Eq)]
pub struct TermsItem {
    /// `None` if the payment has no remittance.
    pub id: Option<String>,
    pub asset: AssetId,
    /// `None` if the reader's keys do not open the commitments.
    pub amount: Option<u64>,
}

/// A payment without its change, from the side of its sender or of one payee.
#[derive(Clone, PartialEq, Eq)]
pub struct PaymentTerms {
    pub payee: PublicKey,
    pub items: Vec<TermsItem>,
    /// The amount of each output, or nothing if the amounts are unknown.
    pub note_amounts: Vec<u64>,
    pub remittance: Option<Remittance>,
}

/// Returns the payouts that `account` made to others or received from the sender, or those of its split.
fn select_payouts(effects: &PaymentEffects, account: PublicKey) -> Vec<&Payout> {
    let is_selected = |payout: &&Payout| (payout.owner == account) != (effects.sender == account);
    let mut payouts: Vec<_> = effects.payouts.iter().filter(is_selected).collect();
    if effects.kind.returns_to_issuer() && effects.payouts[0].owner == account {
        payouts.truncate(1);
    }
    if payouts.is_empty() { effects.payouts.iter().collect() } else { payouts }
}

fn opens_commitments(memo: &PayoutMemo, payout: &Payout, rng: &mut impl CryptoRng) -> bool {
    let mut batch = OpeningBatch::new();
    for (output, opening) in payout.outputs.iter().zip(&memo.openings) {
        batch.add(&output.commitment, opening);
    }
    memo.openings.len() == payout.outputs.len() && batch.verify(rng).is_ok()
}

/// Returns the total of each asset, or `None` if one exceeds `u64::MAX`.
pub fn sum_by_asset<A: Ord>(amounts: impl IntoIterator<Item = (A, u64)>) -> Option<BTreeMap<A, u64>> {
    let mut totals = BTreeMap::<A, u64>::new();
    for (asset, amount) in amounts {
        let total = totals.entry(asset).or_default();
        *total = total.checked_add(amount)?;
    }
    Some(totals)
}

impl PaymentTerms {
    /// Opens a payment in the stream of the account of `keys`. Another sender's amounts are checked against
    /// their commitments.
    pub fn open(
        effects: &PaymentEffects,
        keys: &AccountKeys,
        market: &Market,
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self::open_with_viewing_key(effects, keys.get_account(), &keys.viewing_key, market, rng)
    }

    pub fn open_with_viewing_key(
        effects: &PaymentEffects,
        account: PublicKey,
        viewing_key: &ViewingKey,
        market: &Market,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let payouts = select_payouts(effects, account);
        let open_payout = |payout: &&Payout| {
            let memo = if payout.owner == account {
                open_received_memo(&payout.memo, viewing_key)?
            } else {
                let member = market.get_member_by_account(&payout.owner).map(|member| &member.address);
                let payee =
                    member.or_else(|| market.issuers.iter().find(|issuer| issuer.account == payout.owner))?;
                open_sent_memo(payout, &effects.nullifier, viewing_key, &payee.encryption_key)?
            };
            let is_valid = effects.sender == account || opens_commitments(&memo, payout, rng);
            let amounts: Option<Vec<_>> = memo.openings.iter().map(|opening| opening.get_amount()).collect();
            Some((amounts.filter(|_| is_valid)?, memo.remittance))
        };
        let (amounts, remittances): (Vec<_>, Vec<_>) =
            payouts.iter().map(open_payout).collect::<Option<_>>().unwrap_or_default();
        let (note_amounts, remittance) = (amounts.concat(), remittances.into_iter().next().flatten());
        // Any member can write a memo, but only an issuer can sign a deposit.
        let remittance = remittance.filter(|remittance| {
            effects.kind == PaymentKind::Deposit || matches!(remittance, Remittance::Payment { .. })
        });
        let assets = payouts.iter().flat_map(|payout| &payout.outputs).map(|output| output.asset);
        let totals = sum_by_asset(assets.clone().zip(note_amounts.iter().copied())).unwrap_or_default();
        let list_totals = |id: Option<&str>| {
            let amounts: BTreeMap<_, _> = assets.map(|asset| (asset, totals.get(&asset).copied())).collect();
            amounts
                .into_iter()
                .map(|(asset, amount)| TermsItem { id: id.map(str::to_owned), asset, amount })
                .collect()
        };
        let items = match &remittance {
            Some(Remittance::Deposits(deposits))
                if sum_by_asset(deposits.iter().map(|(_, asset, amount)| (*asset, *amount)))
                    .is_some_and(|stated_totals| stated_totals == totals) =>
            {
                let create_item =
                    |(id, asset, amount)| TermsItem { id: Some(id), asset, amount: Some(amount) };
                deposits.iter().cloned().map(create_item).collect()
            }
            // The decision of a withdrawal that has no id has an empty one.
            remittance => list_totals(
                remittance.as_ref().and_then(Remittance::get_labels).unzip().0.filter(|id| !id.is_empty()),
            ),
        };
        Self { payee: payouts[0].owner, items, note_amounts, remittance }
    }

    /// Returns whether the issuer must decide this withdrawal. One of release 0.1 was paid out without a decision, and has
    /// neither a remittance nor an output of zero.
    pub fn takes_decision(&self) -> bool {
        self.remittance.is_some() || self.note_amounts.contains(&0)
    }

    pub fn get_reference(&self) -> &str {
        self.remittance.as_ref().and_then(Remittance::get_labels).unwrap_or_default().1
    }
}
