//! Builds deposits, splits, transfers and withdrawals.

use std::collections::BTreeMap;

use rand::{CryptoRng, seq::SliceRandom};
use vireo_crypto::{Blinding, Digest, Opening, ProofError, Relation, commit_all, prove};
use vireo_market::Address;
use vireo_protocol::{
    AssetId, Configuration, Output, Payment, PaymentAuthorization, PaymentKind, Payout,
    compute_payment_nullifier, list_input_assets,
};

use crate::{AccountKeys, Funding, Remittance, memo::seal_payout_memo};

/// The notes that one payee receives.
#[derive(Clone)]
pub struct PayoutDraft {
    pub payee: Address,
    pub amounts: Vec<(AssetId, u64)>,
}

/// Unless it is a deposit, its payouts must total its funding for each asset, so they include the change. The
/// second payout of a redemption is minted, and has the amount of the first.
#[derive(Clone)]
pub struct PaymentDraft {
    pub kind: PaymentKind,
    pub payment_tag: Digest,
    pub funding: Funding,
    pub payouts: Vec<PayoutDraft>,
    pub expiry_ms: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum PaymentError {
    #[error("the payouts of asset {0} do not total its inputs")]
    Unbalanced(AssetId),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

/// Returns an opening for each output, such that outputs and inputs of each asset are equal as commitments.
fn create_output_openings(
    draft: &PaymentDraft,
    rng: &mut impl CryptoRng,
) -> Result<Vec<Opening>, PaymentError> {
    let is_redemption = draft.kind == PaymentKind::Redemption;
    let payouts = if is_redemption { &draft.payouts[..1] } else { &draft.payouts };
    let amounts: Vec<_> = payouts.iter().flat_map(|payout| &payout.amounts).collect();
    let mut openings: Vec<_> =
        amounts.iter().map(|(_, amount)| Opening::new(*amount, Blinding::generate(rng))).collect();
    if draft.kind == PaymentKind::Deposit {
        return Ok(openings);
    }
    let input_assets = list_input_assets(draft.funding.get_inputs());
    let mut residues: BTreeMap<_, _> =
        input_assets.into_iter().zip(draft.funding.get_totals().iter().copied()).collect();
    for ((asset, _), opening) in amounts.iter().zip(&openings) {
        *residues.get_mut(asset).ok_or(PaymentError::Unbalanced(*asset))? -= *opening;
    }
    for (asset, residue) in residues {
        let last_index = amounts.iter().rposition(|(output_asset, _)| *output_asset == asset);
        openings[last_index.filter(|_| residue.value == 0).ok_or(PaymentError::Unbalanced(asset))?] +=
            residue;
    }
    if is_redemption {
        // The issuer cannot open the proceeds, so equal commitments show it that they are at par.
        openings.extend_from_within(..);
    }
    Ok(openings)
}

/// Like [`create_payment_with_remittance`], without a remittance.
pub fn create_payment(
    keys: &AccountKeys,
    configuration: &Configuration,
    draft: PaymentDraft,
    rng: &mut impl CryptoRng,
) -> Result<Payment, PaymentError> {
    create_payment_with_remittance(keys, configuration, draft, None, rng)
}

/// Returns the signed and proved payment. A withdrawal still needs its issuer's signature.
///
/// The outputs of each payout are shuffled, so that an index reveals neither the change nor the rank of an amount.
/// `remittance` goes into the first payout's memo, unless the ledger's rules have no room for one. A withdrawal then gets
/// an output of zero instead: see [`crate::PaymentTerms::takes_decision`].
pub fn create_payment_with_remittance(
    keys: &AccountKeys,
    configuration: &Configuration,
    mut draft: PaymentDraft,
    remittance: Option<Remittance>,
    rng: &mut impl CryptoRng,
) -> Result<Payment, PaymentError> {
    if draft.kind == PaymentKind::Withdrawal
        && remittance.is_some()
        && !configuration.get_rules().allows_remittances()
        && let Some(PayoutDraft { amounts, .. }) = draft.payouts.first_mut()
    {
        amounts.extend(amounts.first().map(|&(asset, _)| (asset, 0)));
    }
    draft.payouts.iter_mut().for_each(|payout| payout.amounts.shuffle(rng));
    let openings = create_output_openings(&draft, rng)?;
    let nullifier =
        compute_payment_nullifier(configuration.get_network_id(), &keys.get_account(), &draft.payment_tag);
    let mut remittance = remittance.filter(|_| configuration.get_rules().allows_remittances());
    let mut remaining_openings = openings.iter().zip(commit_all(&openings));
    let mut payouts = Vec::with_capacity(draft.payouts.len());
    for PayoutDraft { payee, amounts } in &draft.payouts {
        let (outputs, memo_entries): (Vec<_>, Vec<_>) = (amounts.iter().zip(&mut remaining_openings))
            .map(|(&(asset, amount), (opening, commitment))| {
                (Output { asset, commitment }, (amount, opening.blinding))
            })
            .unzip();
        let memo = seal_payout_memo(
            &keys.viewing_key,
            &nullifier,
            &payee.encryption_key,
            &outputs,
            &memo_entries,
            remittance.take(),
        );
        payouts.push(Payout { owner: payee.account, outputs, memo });
    }
    let body = PaymentAuthorization {
        kind: draft.kind,
        sender: keys.get_account(),
        payment_tag: draft.payment_tag,
        inputs: draft.funding.get_inputs().to_vec(),
        payouts,
        expiry_ms: draft.expiry_ms,
    };
    let digest = body.compute_digest(configuration.get_network_id());
    let relation = Relation { values: openings, products: Vec::new() };
    let proof = prove(configuration.parameters.proof_scheme, &digest, &relation, rng)?;
    Ok(Payment {
        body,
        signature: keys.signing_key.sign(&digest),
        issuer_signature: None,
        proof,
        rules_revision: configuration.get_rules_revision(),
        issuer_revision: 0,
    })
}
