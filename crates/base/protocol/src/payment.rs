//! Movements of notes that need no venue: deposits, splits, transfers and withdrawals.

use borsh::{BorshDeserialize, BorshSerialize};
use vireo_crypto::{Digest, Proof, PublicKey, Signature, hash};

use crate::{InputNote, IssuerKeyId, Memo, NetworkId, Note, Nullifier, Output};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentKind {
    /// The sender is the issuer of every output's asset. There are no inputs.
    Deposit,
    /// Inputs equal outputs for each asset. A split is a transfer whose only payee is the sender.
    Transfer,
    /// A transfer whose first payout goes to its assets' issuer, who countersigns, and creates no notes.
    Withdrawal,
    /// A withdrawal whose second and last payout is one new note for the sender, which the same issuer creates.
    Redemption,
}

impl PaymentKind {
    /// Returns whether the first payout goes to its assets' issuer, who countersigns.
    pub fn returns_to_issuer(self) -> bool {
        matches!(self, Self::Withdrawal | Self::Redemption)
    }
}

/// The outputs of a payment that go to one account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Payout {
    pub owner: PublicKey,
    pub outputs: Vec<Output>,
    pub memo: Memo,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentAuthorization {
    pub kind: PaymentKind,
    pub sender: PublicKey,
    /// A keyed hash of the sender's payment id, equal for all attempts.
    pub payment_tag: Digest,
    pub inputs: Vec<InputNote>,
    pub payouts: Vec<Payout>,
    pub expiry_ms: u64,
}

impl PaymentAuthorization {
    /// Returns the digest that the sender and a withdrawal's issuer sign. It is also the proof context.
    pub fn compute_digest(&self, network_id: &NetworkId) -> Digest {
        hash("vireo/payment", &(network_id, self))
    }

    pub fn compute_nullifier(&self, network_id: &NetworkId) -> Nullifier {
        compute_payment_nullifier(network_id, &self.sender, &self.payment_tag)
    }
}

pub fn compute_payment_nullifier(
    network_id: &NetworkId,
    sender: &PublicKey,
    payment_tag: &Digest,
) -> Nullifier {
    Nullifier(hash("vireo/payment-nullifier", &(network_id, sender, payment_tag)).0)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    pub body: PaymentAuthorization,
    pub signature: Signature,
    /// Present exactly for a withdrawal or a redemption.
    pub issuer_signature: Option<Signature>,
    /// The range of every output, in order.
    pub proof: Proof,
    /// Names the [`crate::Rules`] of `proof`. Only the encoding of a [`crate::Submission`] holds it.
    #[borsh(skip)]
    pub rules_revision: crate::Revision,
    /// Names the issuer's key that signs a deposit or gives `issuer_signature`. It is encoded like `rules_revision`.
    #[borsh(skip)]
    pub issuer_revision: crate::Revision,
}

impl Payment {
    /// Returns `None` for a transfer, which no issuer signs.
    pub fn find_issuer_key_id(&self) -> Option<IssuerKeyId> {
        let account = match self.body.kind {
            PaymentKind::Transfer => return None,
            PaymentKind::Deposit => self.body.sender,
            PaymentKind::Withdrawal | PaymentKind::Redemption => self.body.payouts.first()?.owner,
        };
        Some(IssuerKeyId { account, revision: self.issuer_revision })
    }
}

/// What an applied payment did to the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct PaymentEffects {
    pub kind: PaymentKind,
    pub nullifier: Nullifier,
    /// The signed digest of the attempt that applied. It is consumed too, so a replay has no effect.
    pub digest: Digest,
    pub sender: PublicKey,
    pub spent_notes: Vec<Nullifier>,
    pub payouts: Vec<Payout>,
}

impl PaymentEffects {
    /// Returns each payout that creates notes, with those notes.
    pub fn list_payout_notes(&self) -> impl Iterator<Item = (&Payout, Vec<Note>)> {
        let mut output_indexes = 0..;
        let payouts = self.payouts.iter().skip(usize::from(self.kind.returns_to_issuer()));
        payouts.map(move |payout| {
            let outputs = payout.outputs.iter().zip(&mut output_indexes);
            (
                payout,
                outputs
                    .map(|(output, index)| output.create_note(payout.owner, self.nullifier, index))
                    .collect(),
            )
        })
    }
}
