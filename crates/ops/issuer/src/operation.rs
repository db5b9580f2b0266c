//! One validated issuance, and the submission that attempts it.

use std::collections::BTreeMap;

use rand::CryptoRng;
use vireo_crypto::{Digest, PublicKey};
use vireo_protocol::{
    AssetId, BondChange, BondOperation, Nullifier, PaymentKind, Signed, Submission, check_count,
    limits::MAX_OUTPUTS_PER_PAYMENT,
};
use vireo_prover::{Funding, PaymentDraft, PayoutDraft, Remittance, create_payment_with_remittance};

use crate::{
    api::{Issuance, IssuerError, MAX_OPERATION_ID_BYTES},
    book::TermsDigest,
    signer::Signer,
};

const MAX_TOP_UP: u64 = 1 << 48;

#[derive(Clone)]
pub(crate) enum Action {
    Deposit(PayoutDraft),
    TopUp(u64),
}

#[derive(Clone)]
pub(crate) struct Operation {
    /// `None` for an issuance in the log of release 0.1.
    pub id: Option<String>,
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
        check_count("operation_id bytes", id.len(), 1, MAX_OPERATION_ID_BYTES)
            .map_err(create_invalid_error)?;
        Self::from_issuance(signer, signer.keys.viewing_key.derive_payment_tag(&id), Some(id), issuance)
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
                let payee = (signer.market.get_member(member).map(|member| member.address))
                    .ok_or_else(|| create_invalid_error(format!("{member} is not a member")))?;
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
        Ok(Self { id, tag, key, account, totals, action })
    }

    pub fn compute_terms(&self) -> TermsDigest {
        match self.action {
            Action::TopUp(amount) => TermsDigest::for_top_up(&self.account, amount),
            Action::Deposit(_) => TermsDigest::for_deposit(&self.account, &self.totals),
        }
    }

    pub fn create_conflict_error(&self) -> IssuerError {
        IssuerError::Conflict(self.id.clone().unwrap_or_default())
    }

    pub fn sign_attempt(&self, signer: &Signer, expiry_ms: u64, rng: &mut impl CryptoRng) -> Submission {
        match &self.action {
            &Action::TopUp(amount) => {
                let (account, change) = (self.account, BondChange::TopUp(amount));
                let body = BondOperation { account, change, operation_tag: self.tag, expiry_ms };
                let digest = body.compute_digest(signer.configuration.get_network_id());
                Submission::Bond(Signed { body, signature: signer.keys.signing_key.sign(&digest) })
            }
            Action::Deposit(payout) => {
                let remittance =
                    self.id.clone().map(|id| Remittance::Payment { id, reference: String::new() });
                sign_deposit(signer, self.tag, payout.clone(), remittance, expiry_ms, rng)
            }
        }
    }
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
    Submission::Payment(payment.expect("a deposit's amounts are in range"))
}
