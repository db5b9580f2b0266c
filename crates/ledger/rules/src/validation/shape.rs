//! The checks that need neither a hash nor a curve operation.

use vireo_crypto::PublicKey;
use vireo_protocol::{
    Backing, BondChange, Configuration, DecisionCertificate, EvidenceBatch, InstructionBatch, KeySet, Memo,
    Payment, PaymentKind, Payout, QuorumError, Rules, Submission, check_count, check_evidence_weight,
    check_inputs,
    limits::{
        DECISION_QUORUM, MAX_CHALLENGES_PER_BATCH, MAX_DEPOSIT_REMITTANCE_BLOCKS, MAX_EVIDENCE_PER_BATCH,
        MAX_INSTRUCTIONS_PER_BATCH, MAX_OPERATORS, MAX_OUTPUTS_PER_PAYMENT, MAX_PROVED_VALUES,
        MAX_SUBMISSION_BYTES,
    },
};

use super::ValidationError;

/// Checks every limit and structural rule. It is cheap enough to run before queueing `submission`.
pub fn check_shape(configuration: &Configuration, submission: &Submission) -> Result<(), ValidationError> {
    let byte_count = borsh::object_length(submission).unwrap_or(usize::MAX);
    check_count("bytes of a submission", byte_count, 0, MAX_SUBMISSION_BYTES)?;
    let (required_count, change_count) =
        (submission.get_required_change_count(), configuration.get_change_count());
    if required_count > change_count {
        return Err(ValidationError::UnknownChange { required_count, change_count });
    }
    let rules = find_rules(configuration, submission)?;
    match submission {
        Submission::Change(signed) => {
            Ok(check_count("operator signatures", signed.signatures.len(), 0, MAX_OPERATORS)?)
        }
        Submission::StagedChange(staged) => {
            Ok(check_count("operator signatures", staged.signed.signatures.len(), 0, MAX_OPERATORS)?)
        }
        Submission::Instructions(batch) => check_instructions(configuration, rules, batch),
        Submission::Evidence(batch) => check_evidence(configuration, rules, batch),
        Submission::Payment(payment) => {
            check_payment(configuration, rules, payment)?;
            find_issuer_key(configuration, submission).map(drop)
        }
        Submission::Netting(netting) => super::netting::check_netting(rules, &netting.body, byte_count),
        Submission::Challenges(batch) => {
            Ok(check_count("challenges", batch.body.claims.len(), 1, MAX_CHALLENGES_PER_BATCH)?)
        }
        Submission::Bond(operation) => match operation.body.change {
            BondChange::TopUp(0) | BondChange::Withdrawal(0) => Err(ValidationError::ZeroBondAmount),
            _ => find_issuer_key(configuration, submission).map(drop),
        },
    }
}

/// Returns the issuer's key that `submission` names, or `None` if no issuer signs it.
///
/// Validity must not depend on later changes, so only execution refuses a superseded key.
pub(super) fn find_issuer_key(
    configuration: &Configuration,
    submission: &Submission,
) -> Result<Option<PublicKey>, ValidationError> {
    let id = match submission {
        Submission::Payment(payment) => payment.find_issuer_key_id(),
        Submission::Bond(operation) => operation.body.find_issuer_key_id(configuration.bond_issuer),
        _ => None,
    };
    match (id, submission.get_issuer_revision()) {
        (None, 0) => Ok(None),
        (id, revision) => (id.and_then(|id| configuration.get_accounts().find_issuer_key(&id)).map(Some))
            .ok_or(ValidationError::UnknownIssuerKey(revision)),
    }
}

pub(super) fn find_rules(
    configuration: &Configuration,
    submission: &Submission,
) -> Result<Rules, ValidationError> {
    let revision = submission.get_rules_revision();
    configuration.find_rules(revision).ok_or(ValidationError::UnknownRules(revision))
}

fn check_instructions(
    configuration: &Configuration,
    rules: Rules,
    batch: &InstructionBatch,
) -> Result<(), ValidationError> {
    batch
        .revisions
        .list_key_sets(batch.venue)
        .into_iter()
        .try_for_each(|key_set| check_key_set(configuration, key_set))?;
    check_count("instructions", batch.instructions.len(), 1, MAX_INSTRUCTIONS_PER_BATCH)?;
    let mut value_count = 0;
    for (index, instruction) in batch.instructions.iter().enumerate() {
        instruction.trade.check_shape(batch.venue)?;
        instruction.trade.order.body.check_input_binding(rules)?;
        instruction.trade.order.body.check_date_bound(rules)?;
        instruction.trade.order.body.check_netting(rules)?;
        instruction.trade.quote.body.check_wall_time_bound(rules)?;
        value_count += instruction.trade.count_proved_values();
        match &instruction.backing {
            Backing::Claim { .. } if !instruction.trade.order.body.is_claim_allowed => {
                return Err(ValidationError::ClaimNotAllowed { index });
            }
            Backing::Claim { evidence_weight } => check_evidence_weight(*evidence_weight, rules)?,
            Backing::Evidence(proved) => {
                proved.decision.check_shape(rules)?;
                value_count += proved.decision.rivals.len();
            }
        }
        check_count("proved values", value_count, 0, MAX_PROVED_VALUES)?;
    }
    if let Some(foreign) = batch.certificates.iter().find(|certificate| certificate.venue != batch.venue) {
        return Err(ValidationError::ForeignCertificate { expected: batch.venue, actual: foreign.venue });
    }
    let min_revision = batch.revisions.decision;
    if let Some(older) = batch.certificates.iter().find(|certificate| certificate.revision < min_revision) {
        return Err(ValidationError::OlderCertificate { min_revision, actual: older.revision });
    }
    check_certificates(configuration, &batch.certificates, batch.instructions.len())
}

fn check_key_set(configuration: &Configuration, key_set: KeySet) -> Result<(), QuorumError> {
    configuration.get_key_set(&key_set).map(drop).ok_or(QuorumError::UnknownKeySet(key_set))
}

fn check_evidence(
    configuration: &Configuration,
    rules: Rules,
    batch: &EvidenceBatch,
) -> Result<(), ValidationError> {
    check_count("evidence items", batch.evidence.len(), 1, MAX_EVIDENCE_PER_BATCH)?;
    let mut value_count = 0;
    for evidence in &batch.evidence {
        evidence.decision.decision.check_shape(rules)?;
        value_count += evidence.decision.decision.rivals.len();
    }
    check_count("proved values", value_count, 0, MAX_PROVED_VALUES)?;
    check_certificates(configuration, &batch.certificates, batch.evidence.len())
}

fn check_certificates(
    configuration: &Configuration,
    certificates: &[DecisionCertificate],
    max_count: usize,
) -> Result<(), ValidationError> {
    check_count("certificates", certificates.len(), 0, max_count)?;
    for certificate in certificates {
        check_key_set(configuration, certificate.get_key_set())?;
        check_count(
            "certificate signatures",
            certificate.signatures.len(),
            DECISION_QUORUM,
            DECISION_QUORUM,
        )?;
    }
    Ok(())
}

fn check_payment(
    configuration: &Configuration,
    rules: Rules,
    payment: &Payment,
) -> Result<(), ValidationError> {
    let body = &payment.body;
    let output_count = body.payouts.iter().map(|payout| payout.outputs.len()).sum();
    check_count("outputs", output_count, 1, MAX_OUTPUTS_PER_PAYMENT)?;
    let mut max_block_count = match body.kind {
        _ if !rules.allows_remittances() => 0,
        PaymentKind::Deposit => MAX_DEPOSIT_REMITTANCE_BLOCKS,
        PaymentKind::Transfer | PaymentKind::Withdrawal | PaymentKind::Redemption => 1,
    };
    for payout in &body.payouts {
        check_count("outputs of a payout", payout.outputs.len(), 1, MAX_OUTPUTS_PER_PAYMENT)?;
        let base_length = Memo::get_payout_length(payout.outputs.len());
        let block_count = (payout.memo.0.len().saturating_sub(base_length) / Memo::REMITTANCE_BLOCK_BYTES)
            .min(std::mem::take(&mut max_block_count));
        let memo_length = base_length + block_count * Memo::REMITTANCE_BLOCK_BYTES;
        check_count("bytes of a payout's memo", payout.memo.0.len(), memo_length, memo_length)?;
    }
    if payment.issuer_signature.is_some() != body.kind.returns_to_issuer() {
        return Err(ValidationError::IssuerSignatureMismatch);
    }
    match body.kind {
        PaymentKind::Deposit => {
            check_count("input notes of a deposit", body.inputs.len(), 0, 0)?;
            body.payouts.iter().try_for_each(|payout| check_issuer(configuration, &body.sender, payout))
        }
        PaymentKind::Transfer => Ok(check_inputs(&body.inputs)?),
        PaymentKind::Redemption => {
            let has_proceeds = matches!(&body.payouts[..], [_, proceeds] if proceeds.owner == body.sender && proceeds.outputs.len() == 1);
            if !rules.allows_redemptions() || !has_proceeds {
                return Err(ValidationError::InvalidRedemption);
            }
            check_inputs(&body.inputs)?;
            body.payouts
                .iter()
                .try_for_each(|payout| check_issuer(configuration, &body.payouts[0].owner, payout))
        }
        PaymentKind::Withdrawal => {
            check_inputs(&body.inputs)?;
            check_issuer(configuration, &body.payouts[0].owner, &body.payouts[0])
        }
    }
}

/// Checks that `account` is the issuer of every asset of `payout`.
fn check_issuer(
    configuration: &Configuration,
    account: &PublicKey,
    payout: &Payout,
) -> Result<(), ValidationError> {
    let mut assets = payout.outputs.iter().map(|output| output.asset);
    match assets.find(|asset| configuration.issuers.get(asset.get_issuer_index()) != Some(account)) {
        Some(asset) => Err(ValidationError::WrongIssuer(asset)),
        None => Ok(()),
    }
}
