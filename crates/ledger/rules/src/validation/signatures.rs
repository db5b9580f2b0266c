//! Who must sign what. Every function requires a submission that passed [`super::check_shape`].

use vireo_crypto::{Digest, SignatureBatch};
use vireo_protocol::{
    Configuration, InstructionSummary, QuorumError, Submission, compute_batch_digest,
    compute_evidence_context, compute_order_digests, compute_quote_digests, compute_summaries,
};

use super::{ValidationError, shape::find_issuer_key};

/// The digests that both signature verification and derivation need.
pub(super) struct Digests {
    /// What the submitter signs. Evidence is unsigned, and has its proof context here.
    pub submission: Digest,
    /// One for each instruction.
    pub summaries: Vec<InstructionSummary>,
}

impl Digests {
    pub fn compute(configuration: &Configuration, submission: &Submission) -> Self {
        let network_id = configuration.get_network_id();
        let mut summaries = Vec::new();
        let submission = match submission {
            Submission::Instructions(batch) => {
                summaries = compute_summaries(&batch.instructions);
                compute_batch_digest(network_id, batch.venue, batch.revisions, &summaries)
            }
            Submission::Evidence(batch) => compute_evidence_context(network_id, &batch.evidence),
            Submission::Payment(payment) => payment.body.compute_digest(network_id),
            Submission::Netting(netting) => netting.body.compute_digest(network_id),
            Submission::Challenges(batch) => batch.body.compute_digest(network_id),
            Submission::Bond(operation) => operation.body.compute_digest(network_id),
            Submission::Change(signed) => signed.change.compute_digest(),
            Submission::StagedChange(staged) => staged.signed.change.compute_digest(),
        };
        Self { submission, summaries }
    }
}

/// Queues every signature that `submission` needs in `signatures`.
pub(super) fn add_signatures(
    configuration: &Configuration,
    submission: &Submission,
    digests: &Digests,
    signatures: &mut SignatureBatch,
) -> Result<(), ValidationError> {
    let digest = &digests.submission;
    match submission {
        Submission::Instructions(batch) => {
            let [_, key_set] = batch.revisions.list_key_sets(batch.venue);
            let venue = configuration.get_key_set(&key_set).ok_or(QuorumError::UnknownKeySet(key_set))?;
            signatures.add(&venue.instruction_key, digest, &batch.signature);
            let trades = || batch.instructions.iter().map(|instruction| &instruction.trade);
            let orders: Vec<_> = trades().map(|trade| &trade.order.body).collect();
            let order_digests = compute_order_digests(configuration.get_network_id(), &orders);
            let quote_digests =
                compute_quote_digests(order_digests.iter().zip(trades().map(|trade| &trade.quote.body)));
            let mut hints = batch.hints.signatures.iter().copied();
            for ((trade, order_digest), quote_digest) in trades().zip(&order_digests).zip(&quote_digests) {
                signatures.add_with_hint(
                    &trade.order.body.client,
                    order_digest,
                    &trade.order.signature,
                    hints.next(),
                );
                signatures.add_with_hint(
                    &trade.quote.body.dealer,
                    quote_digest,
                    &trade.quote.signature,
                    hints.next(),
                );
            }
            for certificate in &batch.certificates {
                certificate.add_signatures(configuration, signatures)?;
            }
        }
        Submission::Evidence(batch) => {
            for certificate in &batch.certificates {
                certificate.add_signatures(configuration, signatures)?;
            }
        }
        Submission::Payment(payment) => {
            let (sender, issuer_key) = (payment.body.sender, find_issuer_key(configuration, submission)?);
            match issuer_key.zip(payment.issuer_signature.as_ref()) {
                Some((issuer_key, issuer_signature)) => {
                    signatures.add(&sender, digest, &payment.signature);
                    signatures.add(&issuer_key, digest, issuer_signature);
                }
                None => signatures.add(&issuer_key.unwrap_or(sender), digest, &payment.signature),
            }
        }
        Submission::Netting(netting) => signatures.add(&netting.body.account, digest, &netting.signature),
        Submission::Challenges(batch) => signatures.add(&batch.body.challenger, digest, &batch.signature),
        Submission::Bond(operation) => {
            let signer = find_issuer_key(configuration, submission)?.unwrap_or(operation.body.account);
            signatures.add(&signer, digest, &operation.signature);
        }
        Submission::Change(signed) => configuration.check_signed_change(signed)?,
        Submission::StagedChange(staged) => configuration.check_signed_change(&staged.signed)?,
    }
    Ok(())
}
