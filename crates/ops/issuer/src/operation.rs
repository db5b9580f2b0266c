//! One validated issuance, and the submission that attempts it.

use std::{collections::BTreeMap, sync::Arc};

use rand::{CryptoRng, RngExt};
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Address, Asset, Member, MemberId, MemberRole};
use vireo_protocol::{
    AssetId, BondChange, BondOperation, Nullifier, Payment, PaymentKind, Signed, Submission, check_count,
    limits::MAX_OUTPUTS_PER_PAYMENT,
};
use vireo_prover::{
    Funding, PaymentDraft, PayoutDraft, Remittance, check_payment_reference, create_payment_with_remittance,
};
use vireo_wallet::split_deposit;

use crate::{
    api::{Issuance, IssuerError, MAX_OPERATION_ID_BYTES, Movement, NewDeposit},
    book::{Book, TermsDigest},
    signer::Signer,
};

const MAX_TOP_UP: u64 = 1 << 48;

#[derive(Clone)]
pub(crate) struct Credit {
    pub payee: Address,
    pub role: MemberRole,
    pub asset: Asset,
    pub asset_id: AssetId,
    pub amount: u64,
}

#[derive(Clone)]
pub(crate) enum Action {
    Deposit(PayoutDraft),
    /// A deposit of one asset that may join a batch.
    Credit(Credit),
    TopUp(u64),
}

#[derive(Clone)]
pub(crate) struct Operation {
    /// `None` for an issuance in the log of release 0.1.
    pub remittance: Option<Remittance>,
    pub tag: Digest,
    /// The nullifier that `tag` gives.
    pub key: Nullifier,
    /// The member's account, or the bond account.
    pub account: PublicKey,
    /// What it adds to the supply of each asset.
    pub totals: BTreeMap<AssetId, u64>,
    pub action: Action,
}

fn create_invalid_error(reason: impl ToString) -> IssuerError {
    IssuerError::Invalid(reason.to_string())
}

impl Operation {
    pub fn new(signer: &Signer, id: String, issuance: &Issuance) -> Result<Self, IssuerError> {
        Self::from_issuance(signer, derive_tag(signer, &id)?, Some(id), issuance)
    }

    pub fn from_deposit(signer: &Signer, deposit: NewDeposit) -> Result<Self, IssuerError> {
        let NewDeposit { deposit_id: id, member, asset, amount } = deposit;
        let (tag, asset_id) = (derive_tag(signer, &id)?, signer.get_own_asset_id(&asset)?);
        let &Member { address: payee, role, .. } = find_member(signer, &member)?;
        if amount == 0 {
            return Err(create_invalid_error(format!("the amount of deposit {id:?} must be positive")));
        }
        Ok(Self {
            remittance: Some(Remittance::Payment { id, reference: String::new() }),
            tag,
            key: signer.compute_deposit_nullifier(&tag),
            account: payee.account,
            totals: [(asset_id, amount)].into(),
            action: Action::Credit(Credit { payee, role, asset, asset_id, amount }),
        })
    }

    /// Returns a deposit whose `tag` follows from its purpose, so that the ledger applies at most one for it.
    pub fn from_payout(signer: &Signer, tag: Digest, payout: PayoutDraft, remittance: Remittance) -> Self {
        Self {
            remittance: Some(remittance),
            tag,
            key: signer.compute_deposit_nullifier(&tag),
            account: payout.payee.account,
            totals: payout.amounts.iter().copied().collect(),
            action: Action::Deposit(payout),
        }
    }

    /// An approval is a deposit of zero with the nullifier of the refund, so the ledger records only one of the two.
    /// Without a remittance it would mean nothing to the member, so under rules 1 it goes to the issuer itself.
    pub fn from_decision(
        signer: &Signer,
        book: &Book,
        withdrawal: Nullifier,
        is_approved: bool,
        reference: String,
    ) -> Result<Self, IssuerError> {
        check_payment_reference(&reference).map_err(IssuerError::Invalid)?;
        let movements =
            book.find_withdrawal(&withdrawal).ok_or(IssuerError::UnknownWithdrawal(withdrawal))?;
        let has_remittance = signer.configuration.get_rules().allows_remittances();
        if !has_remittance && !reference.is_empty() {
            return Err(create_invalid_error("a reference requires that the network has adopted rules 2"));
        }
        let member = signer.market.get_member_by_account(&movements[0].account).ok_or(IssuerError::Busy)?;
        let payee = if is_approved && !has_remittance { signer.keys.address } else { member.address };
        let get_refund =
            |movement: &Movement| (movement.asset, movement.amount.filter(|_| !is_approved).unwrap_or(0));
        let payout = PayoutDraft { payee, amounts: movements.iter().map(get_refund).collect() };
        let id = movements[0].id.clone().unwrap_or_default();
        let tag = signer.derive_decision_tag(&withdrawal);
        Ok(Self::from_payout(
            signer,
            tag,
            payout,
            Remittance::Decision { withdrawal, is_approved, id, reference },
        ))
    }

    pub fn from_issuance(
        signer: &Signer,
        tag: Digest,
        id: Option<String>,
        issuance: &Issuance,
    ) -> Result<Self, IssuerError> {
        let mut totals = BTreeMap::<_, u64>::new();
        let (key, account, action) = match issuance {
            Issuance::Deposit { member, notes } => {
                check_count("notes", notes.len(), 1, MAX_OUTPUTS_PER_PAYMENT)
                    .map_err(create_invalid_error)?;
                let payee = find_member(signer, member)?.address;
                let mut amounts = Vec::new();
                for (asset, amount) in notes {
                    let asset_id = signer.get_own_asset_id(asset)?;
                    let total = totals.entry(asset_id).or_default();
                    *total = total
                        .checked_add(*amount)
                        .ok_or_else(|| IssuerError::SupplyExceeded(asset.clone()))?;
                    amounts.push((asset_id, *amount));
                }
                (
                    signer.compute_deposit_nullifier(&tag),
                    payee.account,
                    Action::Deposit(PayoutDraft { payee, amounts }),
                )
            }
            &Issuance::BondTopUp { account, amount } => {
                if signer.configuration.bond_issuer != signer.keys.get_account() {
                    return Err(create_invalid_error("this issuer is not the genesis file's bond_issuer"));
                }
                if !(1..=MAX_TOP_UP).contains(&amount) {
                    return Err(create_invalid_error(format!(
                        "a top-up must be from 1 to {MAX_TOP_UP}, got {amount}"
                    )));
                }
                (signer.compute_top_up_nullifier(account, tag), account, Action::TopUp(amount))
            }
        };
        let remittance = id.map(|id| Remittance::Payment { id, reference: String::new() });
        Ok(Self { remittance, tag, key, account, totals, action })
    }

    pub fn compute_terms(&self) -> TermsDigest {
        match self.action {
            Action::TopUp(amount) => TermsDigest::for_top_up(&self.account, amount),
            Action::Deposit(_) | Action::Credit(_) => TermsDigest::for_deposit(&self.account, &self.totals),
        }
    }

    pub fn create_conflict_error(&self) -> IssuerError {
        match self.remittance {
            Some(Remittance::Decision { withdrawal, .. }) => IssuerError::AlreadyDecided(withdrawal),
            _ => IssuerError::Conflict(self.get_id().to_owned()),
        }
    }

    pub fn get_id(&self) -> &str {
        self.remittance.as_ref().and_then(Remittance::get_labels).unwrap_or_default().0
    }

    pub fn count_notes(&self) -> usize {
        match &self.action {
            Action::Deposit(payout) => payout.amounts.len(),
            Action::Credit(credit) => split_deposit(credit.role, &credit.asset, 0).len(),
            Action::TopUp(_) => 0,
        }
    }

    fn sign_attempt(&self, signer: &Signer, expiry_ms: u64, rng: &mut impl CryptoRng) -> Submission {
        match &self.action {
            &Action::TopUp(amount) => {
                let (account, change) = (self.account, BondChange::TopUp(amount));
                let issuer_revision = signer.get_key_revision();
                let body =
                    BondOperation { account, change, operation_tag: self.tag, expiry_ms, issuer_revision };
                let digest = body.compute_digest(signer.configuration.get_network_id());
                Submission::Bond(Signed { body, signature: signer.keys.signing_key.sign(&digest) })
            }
            Action::Deposit(payout) => {
                sign_deposit(signer, self.tag, payout.clone(), self.remittance.clone(), expiry_ms, rng)
            }
            Action::Credit(credit) => sign_deposit(
                signer,
                self.tag,
                merge_credits(&[credit]),
                self.remittance.clone(),
                expiry_ms,
                rng,
            ),
        }
    }
}

fn derive_tag(signer: &Signer, id: &str) -> Result<Digest, IssuerError> {
    check_count("bytes of an id", id.len(), 1, MAX_OPERATION_ID_BYTES).map_err(create_invalid_error)?;
    if id.contains(char::is_control) || id.contains(vireo_identity::is_invisible) {
        return Err(create_invalid_error(format!("id {id:?} must have no invisible or control character")));
    }
    Ok(signer.keys.viewing_key.derive_payment_tag(id))
}

fn find_member<'a>(signer: &'a Signer, id: &MemberId) -> Result<&'a Member, IssuerError> {
    signer.market.get_member(id).ok_or_else(|| create_invalid_error(format!("{id} is not a member")))
}

/// Returns the notes of each asset's total. All `credits` have one payee.
fn merge_credits(credits: &[&Credit]) -> PayoutDraft {
    let mut totals = BTreeMap::<_, u64>::new();
    for credit in credits {
        *totals.entry((credit.asset_id, &credit.asset)).or_default() += credit.amount;
    }
    let amounts = totals.into_iter().flat_map(|((asset_id, asset), total)| {
        split_deposit(credits[0].role, asset, total).into_iter().map(move |amount| (asset_id, amount))
    });
    PayoutDraft { payee: credits[0].payee, amounts: amounts.collect() }
}

/// Signs one operation, or a batch of credits to one member.
///
/// A batch has a random nullifier, so only the issuer keeps its ids from applying twice: see [`crate::node`].
pub(crate) fn sign_operations(
    operations: &[Arc<Operation>],
    signer: &Signer,
    expiry_ms: u64,
    rng: &mut impl CryptoRng,
) -> Submission {
    if let [operation] = operations {
        return operation.sign_attempt(signer, expiry_ms, rng);
    }
    let (credits, deposits): (Vec<_>, _) = (operations.iter())
        .map(|operation| {
            let Action::Credit(credit) = &operation.action else {
                unreachable!("a batch holds only credits")
            };
            (credit, (operation.get_id().to_owned(), credit.asset_id, credit.amount))
        })
        .unzip();
    sign_deposit(
        signer,
        Digest(rng.random()),
        merge_credits(&credits),
        Some(Remittance::Deposits(deposits)),
        expiry_ms,
        rng,
    )
}

fn sign_deposit(
    signer: &Signer,
    payment_tag: Digest,
    payout: PayoutDraft,
    remittance: Option<Remittance>,
    expiry_ms: u64,
    rng: &mut impl CryptoRng,
) -> Submission {
    let (kind, funding, payouts) = (PaymentKind::Deposit, Funding::default(), vec![payout]);
    let draft = PaymentDraft { kind, payment_tag, funding, payouts, expiry_ms };
    let payment = create_payment_with_remittance(&signer.keys, &signer.configuration, draft, remittance, rng);
    let payment = payment.expect("a deposit's amounts are in range");
    Submission::Payment(Payment { issuer_revision: signer.get_key_revision(), ..payment })
}
