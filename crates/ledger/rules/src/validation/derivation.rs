//! Derives a submission's effects, and the statement that its proof must show, from its commitments.

use std::collections::BTreeMap;

use vireo_crypto::{
    Commitment, DecodingHint, Digest, Point, Proof, ProofScheme, Relation, decompress_all,
    decompress_with_hints,
};
use vireo_protocol::{
    AssetId, Backing, Configuration, DecisionCertificate, DecodedValues, EvidenceBatch, InputNote,
    InstructionBatch, KeySet, LineLegs, LineValues, Memo, Note, Nullifier, Output, PartyEffects, Payment,
    PaymentEffects, PaymentKind, Ranking, Rules, Submission, Trade, TradeEffects, TradeReference,
    append_ranking, compute_batch_context, compute_decision_roots, compute_note_ids,
    compute_order_nullifiers, compute_score, decompress_trades, list_input_assets,
};

use super::{
    Action, Digests, ValidationError, VerifiedBatch, VerifiedEvidence, VerifiedInstruction, netting,
};

/// A proof with what it must show.
pub(super) struct Statement<'a> {
    pub scheme: ProofScheme,
    pub context: Digest,
    pub relation: Relation<Point>,
    pub proof: &'a Proof,
    pub proof_hints: &'a [DecodingHint],
}

/// Derives the action of `submission`, which must have passed [`super::check_shape`].
pub(super) fn derive_action<'a>(
    configuration: &Configuration,
    submission: &'a Submission,
    digests: &Digests,
) -> Result<(Action, Option<Statement<'a>>), ValidationError> {
    let (digest, rules) = (digests.submission, super::shape::find_rules(configuration, submission)?);
    let mut relation = Relation::default();
    let (action, context, proof) = match submission {
        Submission::Instructions(batch) => {
            let verified = derive_instructions(configuration, batch, digests)?;
            append_instructions(rules, &mut relation, batch)?;
            (
                Action::Instructions(verified),
                compute_batch_context(&digest, &batch.instructions),
                &batch.proof,
            )
        }
        Submission::Evidence(batch) => {
            (Action::Evidence(derive_evidence(batch, &mut relation)?), digest, &batch.proof)
        }
        Submission::Payment(payment) => {
            let effects = derive_payment(configuration, payment, digest, &mut relation)?;
            let (expiry_ms, issuer_key_id) = (payment.body.expiry_ms, payment.find_issuer_key_id());
            (Action::Payment { effects, expiry_ms, issuer_key_id }, digest, &payment.proof)
        }
        Submission::Netting(netting) => {
            let verified = netting::derive_netting(configuration, &netting.body, digest)?;
            relation.values = netting::derive_proved_values(&netting.body)?;
            (Action::Netting(verified), digest, &netting.proof)
        }
        Submission::Challenges(batch) => return Ok((Action::Challenges(batch.body.clone()), None)),
        Submission::Bond(operation) => {
            let issuer_key_id = operation.body.find_issuer_key_id(configuration.bond_issuer);
            return Ok((Action::Bond { operation: operation.body, digest, issuer_key_id }, None));
        }
        Submission::Change(signed) => return Ok((Action::Change(signed.clone()), None)),
        Submission::StagedChange(staged) => {
            return Ok((Action::Change(Box::new(staged.signed.clone())), None));
        }
    };
    let proof_hints = match submission {
        Submission::Instructions(batch) => &batch.hints.proof[..],
        _ => &[],
    };
    Ok((action, Some(Statement { scheme: rules.proof_scheme, context, relation, proof, proof_hints })))
}

/// Appends the relation of `batch`, and checks that its listed change is inputs minus legs.
fn append_instructions(
    rules: Rules,
    relation: &mut Relation<Point>,
    batch: &InstructionBatch,
) -> Result<(), ValidationError> {
    let trades = batch.instructions.iter().map(|instruction| &instruction.trade);
    let values = decompress_trades(trades, DecodedValues::All, &batch.hints.trades)?;
    let decisions = batch.instructions.iter().map(|instruction| match &instruction.backing {
        Backing::Evidence(proved) => Some(&proved.decision),
        Backing::Claim { .. } => None,
    });
    let rivals: Vec<_> = decisions.clone().flatten().flat_map(|decision| &decision.rivals).copied().collect();
    let mut rivals = decompress_all(&rivals)?.into_iter();
    let mut change = Vec::with_capacity(2 * values.len());
    relation.values.reserve(7 * values.len() + rivals.len() + 1);
    for (values, decision) in values.iter().zip(decisions) {
        values.append_to(rules, relation);
        change.extend(values.list_change());
        if let Some(decision) = decision {
            let (winner, rivals) =
                (compute_score(&values.lines).1, rivals.by_ref().take(decision.rivals.len()));
            append_ranking(relation, decision.ranking.side, winner, rivals);
        }
    }
    let is_listed =
        decompress_with_hints(&batch.change, &batch.hints.change).is_ok_and(|listed| listed == change);
    if is_listed { Ok(()) } else { Err(ValidationError::ChangeMismatch) }
}

/// Derives the effects of `batch`, taking its listed change on trust.
pub(super) fn derive_instructions(
    configuration: &Configuration,
    batch: &InstructionBatch,
    digests: &Digests,
) -> Result<VerifiedBatch, ValidationError> {
    let mut certificates = CertificateUsage::new(&batch.certificates);
    let mut instructions = Vec::with_capacity(batch.instructions.len());
    let mut change = batch.change.iter();
    let trades = || batch.instructions.iter().map(|instruction| &instruction.trade);
    let order_tags = trades().map(|trade| (&trade.order.body.client, &trade.order.body.order_tag));
    let nullifiers = compute_order_nullifiers(configuration.get_network_id(), order_tags);
    let mut input_ids = compute_note_ids(trades().flat_map(list_input_notes)).into_iter();
    for (index, (instruction, summary)) in batch.instructions.iter().zip(&digests.summaries).enumerate() {
        let trade = &instruction.trade;
        let ranking = derive_ranking(trade)?;
        if let Backing::Evidence(proved) = &instruction.backing {
            if (proved.decision.trade_digest, proved.decision.ranking) != (summary.trade_digest, ranking) {
                return Err(ValidationError::DecisionMismatch { index });
            }
            certificates.find_key_set(proved.compute_root(), index)?;
        }
        let reference = TradeReference {
            nullifier: nullifiers[index],
            trade_digest: summary.trade_digest,
            client: trade.order.body.client,
            dealer: trade.quote.body.dealer,
            venue: batch.venue,
        };
        instructions.push(VerifiedInstruction {
            effects: derive_trade_effects(reference, trade, &mut input_ids, &mut change).into(),
            ranking,
            claim_weight: summary.claim_weight,
            is_netted: trade.order.body.is_netted,
            order_expiry_ms: trade.order.body.expiry_ms,
            date_bound: trade.order.body.date_bound,
            quote_expiry_ms: trade.quote.body.expiry_ms,
            quote_max_wall_time_ms: trade.quote.body.max_wall_time_ms,
        });
    }
    certificates.check_all_used()?;
    Ok(VerifiedBatch {
        venue: batch.venue,
        revisions: batch.revisions,
        digest: digests.submission,
        instructions,
    })
}

fn derive_ranking(trade: &Trade) -> Result<Ranking, ValidationError> {
    // The score of a single line is its price, whose encoding is at hand.
    if let ([line], &[price]) = (&trade.order.body.lines[..], &trade.quote.body.prices[..]) {
        return Ok(Ranking { side: line.assets.side, winner: price });
    }
    // That of a package depends only on its cash.
    let lines = trade.order.body.lines.iter().zip(decompress_all(&trade.cash)?).map(|(line, cash)| {
        let [quantity, accrued, limit, price] = [Point::default(); 4];
        LineValues { assets: line.assets, quantity, accrued, limit, price, cash }
    });
    let (side, score) = compute_score(&Vec::from_iter(lines));
    Ok(Ranking { side, winner: score.compress() })
}

fn list_input_notes(trade: &Trade) -> impl Iterator<Item = Note> {
    let (order, quote) = (&trade.order.body, &trade.quote.body);
    let client_notes = order.inputs.iter().map(|&body| Note { owner: order.client, body });
    client_notes.chain(quote.inputs.iter().map(|&body| Note { owner: quote.dealer, body }))
}

/// Takes the trade's items from the front of `input_ids` and of `change`.
fn derive_trade_effects<'a>(
    reference: TradeReference,
    trade: &Trade,
    input_ids: &mut impl Iterator<Item = Nullifier>,
    change: &mut impl Iterator<Item = &'a Commitment>,
) -> TradeEffects {
    let mut derive_party = |inputs: &[InputNote], memo: &Memo| {
        let change = list_input_assets(inputs).into_iter().zip(&mut *change);
        let change = change.map(|(asset, &commitment)| Output { asset, commitment }).collect();
        PartyEffects::new(input_ids.take(inputs.len()).collect(), change, memo.clone())
    };
    let (order, quote) = (&trade.order.body, &trade.quote.body);
    let lines = order.lines.iter().zip(&trade.cash);
    TradeEffects {
        reference,
        attempt: order.attempt,
        lines: lines
            .map(|(line, &cash)| LineLegs { assets: line.assets, quantity: line.quantity, cash })
            .collect(),
        client: derive_party(&order.inputs, &trade.client_memo),
        dealer: derive_party(&quote.inputs, &trade.dealer_memo),
    }
}

fn derive_evidence(
    batch: &EvidenceBatch,
    relation: &mut Relation<Point>,
) -> Result<Vec<VerifiedEvidence>, ValidationError> {
    let mut certificates = CertificateUsage::new(&batch.certificates);
    let mut items = Vec::with_capacity(batch.evidence.len());
    let decisions = batch.evidence.iter().map(|evidence| &evidence.decision.decision);
    let scores =
        decisions.flat_map(|decision| [&decision.ranking.winner].into_iter().chain(&decision.rivals));
    let mut scores = decompress_all(&Vec::from_iter(scores.copied()))?.into_iter();
    let roots = compute_decision_roots(batch.evidence.iter().map(|evidence| &evidence.decision));
    for (index, (evidence, root)) in batch.evidence.iter().zip(roots).enumerate() {
        let key_set = certificates.find_key_set(root, index)?;
        let decision = &evidence.decision.decision;
        let winner = scores.next().expect("each decision has a winner");
        append_ranking(relation, decision.ranking.side, winner, scores.by_ref().take(decision.rivals.len()));
        items.push(VerifiedEvidence {
            claim: evidence.claim,
            key_set,
            trade_digest: decision.trade_digest,
            ranking: decision.ranking,
            weight: decision.get_evidence_weight(),
        });
    }
    certificates.check_all_used()?;
    Ok(items)
}

fn derive_payment(
    configuration: &Configuration,
    payment: &Payment,
    digest: Digest,
    relation: &mut Relation<Point>,
) -> Result<PaymentEffects, ValidationError> {
    let body = &payment.body;
    let mut residues = BTreeMap::<AssetId, Point>::new();
    let outputs = (body.payouts.iter().enumerate())
        .flat_map(|(index, payout)| payout.outputs.iter().map(move |output| (index, output)));
    let commitments = (body.inputs.iter().map(|input| input.commitment))
        .chain(outputs.clone().map(|(_, output)| output.commitment));
    let mut points = decompress_all(&Vec::from_iter(commitments))?.into_iter();
    for (input, point) in body.inputs.iter().zip(&mut points) {
        *residues.entry(input.asset).or_default() += point;
    }
    for ((payout_index, output), point) in outputs.zip(points) {
        relation.values.push(point);
        let is_minted =
            matches!((body.kind, payout_index), (PaymentKind::Deposit, _) | (PaymentKind::Redemption, 1));
        if !is_minted {
            *residues.get_mut(&output.asset).ok_or(ValidationError::Unbalanced(output.asset))? -= point;
        }
    }
    // The blindings must cancel too, so no proof is needed that a residue commits to zero.
    if let Some((&asset, _)) = residues.iter().find(|(_, residue)| **residue != Point::default()) {
        return Err(ValidationError::Unbalanced(asset));
    }
    Ok(PaymentEffects {
        kind: body.kind,
        nullifier: body.compute_nullifier(configuration.get_network_id()),
        digest,
        sender: body.sender,
        spent_notes: compute_note_ids(
            body.inputs.iter().map(|&input| Note { owner: body.sender, body: input }),
        ),
        payouts: body.payouts.clone(),
    })
}

/// Checks that a batch carries exactly the certificates that its decisions need.
struct CertificateUsage<'a> {
    certificates: &'a [DecisionCertificate],
    is_used: Vec<bool>,
}

impl<'a> CertificateUsage<'a> {
    fn new(certificates: &'a [DecisionCertificate]) -> Self {
        Self { certificates, is_used: vec![false; certificates.len()] }
    }

    /// Returns the signers of the first certificate that has `root`, which the decision of item `index` implies.
    fn find_key_set(&mut self, root: Option<Digest>, index: usize) -> Result<KeySet, ValidationError> {
        let certificate_index = root
            .and_then(|root| self.certificates.iter().position(|certificate| certificate.root == root))
            .ok_or(ValidationError::MissingCertificate { index })?;
        self.is_used[certificate_index] = true;
        Ok(self.certificates[certificate_index].get_key_set())
    }

    fn check_all_used(&self) -> Result<(), ValidationError> {
        match self.is_used.iter().position(|is_used| !is_used) {
            Some(index) => Err(ValidationError::UnusedCertificate { index }),
            None => Ok(()),
        }
    }
}
