//! Verifies the retained submissions of a block again, and checks that they authorize exactly its events.

use std::collections::{BTreeMap, HashMap};

use rayon::prelude::*;
use vireo_crypto::{Digest, Point, Proof, ProofBatch, PublicKey, Relation, Signature, SignatureBatch};
use vireo_protocol::{
    Backing, ChallengeBatch, ChangeAction, DecisionCertificate, EncodedSubmission, Event, EvidenceBatch,
    Header, Instruction, InstructionBatch, IssuerKeyId, KeySet, LineLegs, Netting, NettingAuthorization,
    Nullifier, Output, Party, PartyEffects, Payment, PaymentEffects, PaymentKind, ProvedDecision, Ranking,
    Record, Submission, Trade, TradeEffects, TradeReference, TradeValues, append_ranking,
    compute_batch_context, compute_batch_digest, compute_evidence_context, compute_score,
    limits::DECISION_QUORUM, list_input_nullifiers,
};

use crate::{
    Context, Promise,
    logs::Logs,
    netting_submissions::{authorizes_events, derive_proved_values},
    paths::ExecutedInstruction,
    report::{require, violate},
};

/// Why a submission is invalid, and the promise that a ledger breaks by executing it.
type Defect = (Promise, &'static str);

const MALFORMED: Defect = (Promise::P9, "has a malformed commitment, or a leg without an input");

fn check_condition(condition: bool, promise: Promise, cause: &'static str) -> Result<(), Defect> {
    if condition { Ok(()) } else { Err((promise, cause)) }
}

struct AuthorizedTrade {
    effects: TradeEffects,
    /// The ranking and the evidence weight of a claim.
    claim: Option<(Ranking, u16)>,
    is_netted: bool,
    expiry_ms: u64,
    date_bound: Option<vireo_protocol::DateBound>,
    quote_max_wall_time_ms: Option<u64>,
}

/// A certified decision whose ranking is proved.
pub(crate) struct ValidEvidence {
    pub claim: Nullifier,
    pub key_set: KeySet,
    pub trade_digest: Digest,
    pub ranking: Ranking,
    pub weight: u16,
}

/// What one valid submission allows.
enum Authorization {
    Trades {
        batch_digest: Digest,
        key_sets: Vec<KeySet>,
        trades: Vec<AuthorizedTrade>,
    },
    Operation {
        digest: Digest,
        event: Event,
        expiry_ms: u64,
        issuer_key_id: Option<IssuerKeyId>,
    },
    Netting {
        digest: Digest,
        body: NettingAuthorization,
    },
    Challenges(ChallengeBatch),
    Evidence(Vec<ValidEvidence>),
    /// The event of a change holds its signatures, which the model checks.
    Change,
}

/// The valid moves of the challenge game in one block. Whether they take effect depends on the state.
#[derive(Default)]
pub(crate) struct Moves {
    /// Whether every submission of the block is retained, so that an event without a move is a violation.
    pub is_complete: bool,
    /// The challengers of each claim, in unexpired batches.
    pub challenges: HashMap<Nullifier, Vec<PublicKey>>,
    pub evidence: HashMap<Nullifier, Vec<ValidEvidence>>,
}

struct Verifier<'a> {
    context: Context<'a>,
    owner_signatures: SignatureBatch,
    owner_signature_count: usize,
    relation: Relation<Point>,
    rules: vireo_protocol::Rules,
}

impl Verifier<'_> {
    fn verify_submission(context: Context, submission: Submission) -> Result<Authorization, Defect> {
        let (owner_signatures, relation) = (SignatureBatch::new(), Relation::default());
        let rules = context
            .configuration
            .find_rules(submission.get_rules_revision())
            .ok_or((Promise::P9, "names rules that no change adopted"))?;
        let mut verifier = Verifier { context, rules, owner_signatures, owner_signature_count: 0, relation };
        let (configuration, network_id) = (context.configuration, context.configuration.get_network_id());
        let authorization = match submission {
            Submission::Instructions(batch) => verifier.verify_instructions(&batch)?,
            Submission::Payment(payment) => verifier.verify_payment(payment)?,
            Submission::Evidence(batch) => {
                verifier.verify_evidence(&batch).map_err(|(_, cause)| (Promise::P5, cause))?
            }
            Submission::Challenges(batch) => {
                let result =
                    batch.body.challenger.verify(&batch.body.compute_digest(network_id), &batch.signature);
                check_condition(result.is_ok(), Promise::P5, "has an invalid challenger's signature")?;
                Authorization::Challenges(batch.body)
            }
            Submission::Change(_) | Submission::StagedChange(_) => Authorization::Change,
            Submission::Netting(netting) => verifier.verify_netting(netting)?,
            Submission::Bond(signed) => {
                let (operation, bond_issuer) = (signed.body, configuration.bond_issuer);
                let (digest, account, change) =
                    (operation.compute_digest(network_id), operation.account, operation.change);
                let issuer_key_id = operation.find_issuer_key_id(bond_issuer);
                let signer = issuer_key_id.map_or(Ok(account), |id| verifier.find_issuer_key(id))?;
                verifier.add_owner_signature(&signer, &digest, &signed.signature);
                let nullifier = operation.compute_nullifier(network_id);
                let event = Event::BondChanged { nullifier, digest, account, change, bond_issuer };
                Authorization::Operation { digest, event, expiry_ms: operation.expiry_ms, issuer_key_id }
            }
        };
        let result = verifier.owner_signatures.verify(&mut rand::rng());
        check_condition(result.is_ok(), Promise::P10, "has an invalid owner's signature")?;
        context.findings.add_count(Promise::P10, "owner signatures", verifier.owner_signature_count);
        Ok(authorization)
    }

    fn find_issuer_key(&self, id: IssuerKeyId) -> Result<PublicKey, Defect> {
        (self.context.configuration.get_accounts().find_issuer_key(&id))
            .ok_or((Promise::P10, "names a key that no issuer has had"))
    }

    fn add_owner_signature(&mut self, owner: &PublicKey, digest: &Digest, signature: &Signature) {
        self.owner_signatures.add(owner, digest, signature);
        self.owner_signature_count += 1;
    }

    fn verify_proof(&self, proof_context: &Digest, proof: &Proof) -> Result<(), Defect> {
        let mut batch = ProofBatch::new(self.rules.proof_scheme);
        let result =
            batch.add(proof_context, &self.relation, proof).and_then(|()| batch.verify(&mut rand::rng()));
        self.context.findings.add_count(Promise::P9, "proofs", 1);
        check_condition(result.is_ok(), Promise::P9, "has an invalid proof")
    }

    /// Returns the signers of each certified root.
    fn verify_certificates(
        &self,
        certificates: &[DecisionCertificate],
    ) -> Result<HashMap<Digest, KeySet>, Defect> {
        const INVALID: Defect = (Promise::P9, "has an invalid decision certificate");
        let (configuration, mut batch) = (self.context.configuration, SignatureBatch::new());
        for certificate @ DecisionCertificate { venue, revision, root, signatures } in certificates {
            let members =
                &configuration.get_key_set(&certificate.get_key_set()).ok_or(INVALID)?.decision_nodes;
            let digest = DecisionCertificate::compute_signing_digest(
                configuration.get_network_id(),
                *venue,
                *revision,
                root,
            );
            if signatures.len() < DECISION_QUORUM || !signatures.is_sorted_by(|left, right| left.0 < right.0)
            {
                return Err(INVALID);
            }
            for (signer_index, signature) in signatures {
                batch.add(members.get(usize::from(*signer_index)).ok_or(INVALID)?, &digest, signature);
            }
        }
        batch.verify(&mut rand::rng()).map_err(|_| INVALID)?;
        Ok(certificates
            .iter()
            .rev()
            .map(|certificate| (certificate.root, certificate.get_key_set()))
            .collect())
    }

    /// Requires that the winner is no worse than each rival, and returns the keys that certified `proved`.
    fn add_decision(
        &mut self,
        proved: &ProvedDecision,
        venues: &HashMap<Digest, KeySet>,
    ) -> Result<KeySet, Defect> {
        let Ranking { side, winner } = proved.decision.ranking;
        let rivals: Result<Vec<_>, _> =
            proved.decision.rivals.iter().map(|rival| rival.decompress()).collect();
        let (winner, rivals) = (winner.decompress().map_err(|_| MALFORMED)?, rivals.map_err(|_| MALFORMED)?);
        append_ranking(&mut self.relation, side, winner, rivals);
        let venue = proved.compute_root().and_then(|root| venues.get(&root).copied());
        venue.ok_or((Promise::P9, "has a decision without a certificate"))
    }

    fn verify_instructions(&mut self, batch: &InstructionBatch) -> Result<Authorization, Defect> {
        let (configuration, venue) = (self.context.configuration, batch.venue);
        let summaries: Vec<_> = batch.instructions.iter().map(Instruction::compute_summary).collect();
        let batch_digest =
            compute_batch_digest(configuration.get_network_id(), venue, batch.revisions, &summaries);
        let [_, key_set] = batch.revisions.list_key_sets(venue);
        let quorum_key = configuration.get_key_set(&key_set).map(|venue| venue.instruction_key);
        let is_signed = quorum_key.is_some_and(|key| key.verify(&batch_digest, &batch.signature).is_ok());
        check_condition(is_signed, Promise::P9, "has an invalid threshold signature")?;
        self.context.findings.add_count(Promise::P9, "threshold signatures", 1);

        let (venues, mut trades) = (self.verify_certificates(&batch.certificates)?, Vec::new());
        for (Instruction { trade, backing }, summary) in batch.instructions.iter().zip(summaries) {
            let (order, quote) = (&trade.order.body, &trade.quote.body);
            let order_digest = order.compute_digest(configuration.get_network_id());
            self.add_owner_signature(&order.client, &order_digest, &trade.order.signature);
            self.add_owner_signature(
                &quote.dealer,
                &quote.compute_digest(&order_digest),
                &trade.quote.signature,
            );
            check_condition(
                order.venues.contains(&venue),
                Promise::P10,
                "comes from a venue that an order excludes",
            )?;

            let values =
                trade.decompress_values().ok().filter(|values| !values.lines.is_empty()).ok_or(MALFORMED)?;
            values.append_to(self.rules, &mut self.relation);
            let (side, score) = compute_score(&values.lines);
            let ranking = Ranking { side, winner: score.compress() };
            let claim = match backing {
                Backing::Claim { evidence_weight } => {
                    check_condition(
                        order.is_claim_allowed,
                        Promise::P10,
                        "claims an order that forbids claims",
                    )?;
                    Some((ranking, *evidence_weight))
                }
                Backing::Evidence(proved) => {
                    let decided = (
                        self.add_decision(proved, &venues)?.venue,
                        proved.decision.trade_digest,
                        proved.decision.ranking,
                    );
                    let is_equal = decided == (venue, summary.trade_digest, ranking);
                    check_condition(is_equal, Promise::P9, "has a decision for another trade")?;
                    None
                }
            };
            let reference = TradeReference {
                nullifier: order.compute_nullifier(configuration.get_network_id()),
                trade_digest: summary.trade_digest,
                client: order.client,
                dealer: quote.dealer,
                venue,
            };
            let (effects, expiry_ms) =
                (derive_effects(reference, trade, &values), order.expiry_ms.min(quote.expiry_ms));
            trades.push(AuthorizedTrade {
                effects,
                claim,
                is_netted: order.is_netted,
                expiry_ms,
                date_bound: order.date_bound,
                quote_max_wall_time_ms: quote.max_wall_time_ms,
            });
        }
        self.verify_proof(&compute_batch_context(&batch_digest, &batch.instructions), &batch.proof)?;
        let key_sets = batch.revisions.list_key_sets(venue).into_iter().chain(venues.into_values()).collect();
        Ok(Authorization::Trades { batch_digest, key_sets, trades })
    }

    fn verify_evidence(&mut self, batch: &EvidenceBatch) -> Result<Authorization, Defect> {
        let (venues, mut items) = (self.verify_certificates(&batch.certificates)?, Vec::new());
        for evidence in &batch.evidence {
            let decision = &evidence.decision.decision;
            items.push(ValidEvidence {
                claim: evidence.claim,
                key_set: self.add_decision(&evidence.decision, &venues)?,
                trade_digest: decision.trade_digest,
                ranking: decision.ranking,
                weight: decision.get_evidence_weight(),
            });
        }
        let network_id = self.context.configuration.get_network_id();
        self.verify_proof(&compute_evidence_context(network_id, &batch.evidence), &batch.proof)?;
        Ok(Authorization::Evidence(items))
    }

    fn verify_netting(
        &mut self,
        Netting { body, signature, proof, .. }: Netting,
    ) -> Result<Authorization, Defect> {
        let digest = body.compute_digest(self.context.configuration.get_network_id());
        self.add_owner_signature(&body.account, &digest, &signature);
        self.relation.values = derive_proved_values(&body)
            .ok_or((Promise::P9, "lists a net, proceeds or output that its inputs and legs do not give"))?;
        self.verify_proof(&digest, &proof)?;
        Ok(Authorization::Netting { digest, body })
    }

    fn verify_payment(&mut self, payment: Payment) -> Result<Authorization, Defect> {
        let issuer_key_id = payment.find_issuer_key_id();
        let issuer_key = issuer_key_id.map(|id| self.find_issuer_key(id)).transpose()?;
        let (configuration, body) = (self.context.configuration, payment.body);
        let digest = body.compute_digest(configuration.get_network_id());
        let signer = issuer_key.filter(|_| body.kind == PaymentKind::Deposit).unwrap_or(body.sender);
        self.add_owner_signature(&signer, &digest, &payment.signature);
        let is_issuer = |account, output: &Output| {
            configuration.issuers.get(output.asset.get_issuer_index()) == Some(account)
        };
        let outputs = || body.payouts.iter().flat_map(|payout| &payout.outputs);

        let mut residues = BTreeMap::<_, Point>::new();
        for input in &body.inputs {
            *residues.entry(input.asset).or_default() +=
                input.commitment.decompress().map_err(|_| MALFORMED)?;
        }
        for output in outputs() {
            let point = output.commitment.decompress().map_err(|_| MALFORMED)?;
            self.relation.values.push(point);
            *residues.entry(output.asset).or_default() -= point;
        }
        if body.kind == PaymentKind::Redemption {
            let [returned, proceeds] = &body.payouts[..] else { return Err(MALFORMED) };
            let [output] = &proceeds.outputs[..] else { return Err(MALFORMED) };
            check_condition(
                is_issuer(&returned.owner, output),
                Promise::P10,
                "mints an asset without its issuer",
            )?;
            *residues.entry(output.asset).or_default() +=
                output.commitment.decompress().map_err(|_| MALFORMED)?;
        }
        if body.kind == PaymentKind::Deposit {
            let is_issued = outputs().all(|output| is_issuer(&body.sender, output));
            check_condition(is_issued, Promise::P10, "mints an asset without its issuer")?;
        } else {
            let is_balanced = residues.values().all(|residue| *residue == Point::default());
            check_condition(is_balanced, Promise::P9, "has inputs and outputs that do not balance")?;
        }
        if matches!(body.kind, PaymentKind::Withdrawal | PaymentKind::Redemption) {
            let payout = body.payouts.first();
            let payout =
                payout.filter(|payout| payout.outputs.iter().all(|output| is_issuer(&payout.owner, output)));
            let (issuer_key, signature) = payout
                .and(issuer_key)
                .zip(payment.issuer_signature)
                .ok_or((Promise::P10, "withdraws without the issuer"))?;
            self.add_owner_signature(&issuer_key, &digest, &signature);
        }
        self.verify_proof(&digest, &payment.proof)?;
        let effects = PaymentEffects {
            kind: body.kind,
            nullifier: body.compute_nullifier(configuration.get_network_id()),
            digest,
            sender: body.sender,
            spent_notes: list_input_nullifiers(body.sender, &body.inputs).collect(),
            payouts: body.payouts,
        };
        Ok(Authorization::Operation {
            digest,
            event: Event::PaymentApplied(effects),
            expiry_ms: body.expiry_ms,
            issuer_key_id,
        })
    }
}

fn derive_effects(reference: TradeReference, trade: &Trade, values: &TradeValues<Point>) -> TradeEffects {
    let parties = [
        (Party::Client, &values.client_change, &trade.client_memo),
        (Party::Dealer, &values.dealer_change, &trade.dealer_memo),
    ];
    let [client, dealer] = parties.map(|(party, change, memo)| {
        PartyEffects::new(
            list_input_nullifiers(reference.get_account(party), trade.get_inputs(party)).collect(),
            change.iter().map(|&(asset, point)| Output { asset, commitment: point.compress() }).collect(),
            memo.clone(),
        )
    });
    let lines = trade.order.body.lines.iter().zip(&trade.cash);
    let lines = lines.map(|(line, &cash)| LineLegs { assets: line.assets, quantity: line.quantity, cash });
    TradeEffects { reference, attempt: trade.order.body.attempt, lines: lines.collect(), client, dealer }
}

/// The outcome of comparing one block with its submissions.
#[derive(Default)]
pub(crate) struct SubmissionAudit {
    pub moves: Moves,
    pub instructions: Vec<ExecutedInstruction>,
    /// The keys on which each retained batch relies, by its digest.
    pub batch_key_sets: HashMap<Digest, Vec<KeySet>>,
    /// The trades, payments, nettings and bond operations that match a valid submission.
    pub verified_event_count: usize,
    /// Those whose submission no node retains.
    pub unverified_event_count: usize,
}

pub(crate) fn audit_submissions(
    context: Context,
    logs: &Logs,
    header: &Header,
    records: &[Record],
) -> SubmissionAudit {
    let (height, now_ms, digests) =
        (header.height, header.ledger_time_ms, logs.list_submission_digests(header));
    let verify_retained = |(digest, encoded): (Digest, EncodedSubmission)| {
        let submission = encoded.decode().map_err(|_| (Promise::P9, "cannot be decoded"));
        let result = submission.and_then(|submission| Verifier::verify_submission(context, submission));
        if let Err((promise, cause)) = result {
            context
                .findings
                .add_violation(promise, format_args!("submission {digest:.16} at height {height} {cause}"));
        }
        result.ok()
    };
    let authorizations: Vec<_> =
        logs.read_submissions(header).into_par_iter().filter_map(verify_retained).collect();

    let mut audit = SubmissionAudit::default();
    audit.moves.is_complete = digests.is_some_and(|digests| digests.len() == authorizations.len());
    let (mut batches, mut operations, mut nettings) = (HashMap::new(), HashMap::new(), HashMap::new());
    for authorization in authorizations {
        match authorization {
            Authorization::Trades { batch_digest, key_sets, trades } => {
                audit.batch_key_sets.insert(batch_digest, key_sets);
                audit
                    .instructions
                    .extend(trades.iter().map(|trade| ExecutedInstruction::new(&trade.effects)));
                batches.insert(batch_digest, trades);
            }
            Authorization::Operation { digest, event, expiry_ms, issuer_key_id } => {
                _ = operations.insert(digest, (event, expiry_ms, issuer_key_id))
            }
            Authorization::Challenges(batch) => {
                for claim in batch.claims.into_iter().filter(|_| now_ms < batch.expiry_ms) {
                    audit.moves.challenges.entry(claim).or_default().push(batch.challenger);
                }
            }
            Authorization::Netting { digest, body } => _ = nettings.insert(digest, body),
            Authorization::Change => {}
            Authorization::Evidence(items) => {
                items
                    .into_iter()
                    .for_each(|item| audit.moves.evidence.entry(item.claim).or_default().push(item));
            }
        }
    }

    // The events of a batch's trades precede its `BatchExecuted`, and those of a netting's sets its `NettingApplied`.
    let (mut batch_events, mut set_events) = (Vec::new(), Vec::new());
    let changes = records.iter().filter(|record| record.event.find_change().is_some());
    let mut change_count = header.change_count.saturating_sub(changes.count() as u32);
    for event in records.iter().map(|record| &record.event) {
        let (event_count, is_retained) = match event {
            Event::TradeSettled(effects) | Event::TradeBooked(effects) => {
                batch_events.push((&**effects, None, matches!(event, Event::TradeBooked(_))));
                continue;
            }
            Event::SetTendered(_)
            | Event::SetSettled(_)
            | Event::SetCancelled(_)
            | Event::SetReleased { .. } => {
                set_events.push(event);
                continue;
            }
            Event::NettingApplied(effects) => {
                let (events, digest, network_id) =
                    (std::mem::take(&mut set_events), effects.digest, context.configuration.get_network_id());
                let body = nettings.get(&digest);
                let is_valid =
                    body.is_none_or(|body| authorizes_events(network_id, header, body, &events, effects));
                require!(
                    context,
                    P10,
                    is_valid,
                    "netting {digest:.16} is expired or differs from what was signed"
                );
                (1, body.is_some())
            }
            Event::ClaimAccepted { effects, ranking, evidence_weight, .. } => {
                batch_events.push((&**effects, Some((*ranking, *evidence_weight)), false));
                continue;
            }
            Event::ConfigurationChanged(_) => {
                change_count += 1;
                continue;
            }
            Event::BatchExecuted { batch_digest, refusals, .. } => {
                let (events, trades) = (std::mem::take(&mut batch_events), batches.get(batch_digest));
                if let Some(trades) = trades {
                    let is_applied =
                        |index: &u16| refusals.binary_search_by_key(index, |refusal| refusal.0).is_err();
                    let applied = (0..=u16::MAX).zip(trades).filter(|(index, _)| is_applied(index));
                    compare_trades(
                        context,
                        &Header { change_count, ..*header },
                        &applied.map(|(_, trade)| trade).collect::<Vec<_>>(),
                        &events,
                    );
                }
                (events.len(), trades.is_some())
            }
            Event::PaymentApplied(PaymentEffects { digest, .. }) | Event::BondChanged { digest, .. } => {
                let operation = operations.get(digest);
                let is_valid =
                    operation.is_none_or(|(expected, expiry_ms, _)| expected == event && now_ms < *expiry_ms);
                require!(
                    context,
                    P10,
                    is_valid,
                    "operation {digest:.16} is expired or differs from what was signed"
                );
                let is_superseded = operation
                    .and_then(|(.., issuer_key_id)| *issuer_key_id)
                    .is_some_and(|id| is_issuer_key_superseded(context, id, change_count));
                require!(
                    context,
                    P10,
                    !is_superseded,
                    "operation {digest:.16} relies on an issuer's replaced key"
                );
                (1, operation.is_some())
            }
            _ => continue,
        };
        if is_retained {
            audit.verified_event_count += event_count;
        } else if require!(
            context,
            P10,
            !audit.moves.is_complete,
            "an event at height {height} has no submission"
        ) {
            audit.unverified_event_count += event_count;
        }
    }
    if !batch_events.is_empty() {
        violate!(context, P10, "a trade at height {height} belongs to no instruction batch");
    }
    if !set_events.is_empty() {
        violate!(context, P10, "a set at height {height} belongs to no netting submission");
    }
    audit
}

/// Returns whether one of the first `change_count` changes has replaced the key `id`.
fn is_issuer_key_superseded(context: Context, id: IssuerKeyId, change_count: u32) -> bool {
    let changes = context.configuration.list_changes().iter().take(change_count as usize);
    changes.skip(id.revision as usize).any(|certified| {
        matches!(certified.get_change().action, ChangeAction::ReplaceIssuerKey { account, .. } if account == id.account)
    })
}

/// The effects of a trade, the ranking and the evidence weight of a claim, and whether it is booked.
type TradeEvent<'a> = (&'a TradeEffects, Option<(Ranking, u16)>, bool);

fn compare_trades(context: Context, header: &Header, trades: &[&AuthorizedTrade], events: &[TradeEvent]) {
    let (height, trade_count, event_count) = (header.height, trades.len(), events.len());
    let is_equal = trade_count == event_count;
    if !require!(
        context,
        P2,
        is_equal,
        "a batch at height {height} has {event_count} events for {trade_count} trades"
    ) {
        return;
    }
    for (trade, &(effects, claim, is_booked)) in trades.iter().zip(events) {
        let nullifier = effects.reference.nullifier;
        require!(
            context,
            P10,
            trade.is_netted == is_booked,
            "order {nullifier:.16} is booked or settled against its order's is_netted"
        );
        require!(
            context,
            P2,
            trade.effects == *effects,
            "the legs of order {nullifier:.16} differ from its instruction"
        );
        require!(
            context,
            P9,
            trade.claim == claim,
            "the backing of order {nullifier:.16} differs from its instruction"
        );
        require!(
            context,
            P10,
            header.ledger_time_ms < trade.expiry_ms,
            "order {nullifier:.16} traded after its expiry"
        );
        let is_within_bound = trade.date_bound.is_none_or(|bound| {
            header.change_count <= bound.max_change_count && header.wall_time_ms <= bound.max_wall_time_ms
        });
        require!(context, P10, is_within_bound, "order {nullifier:.16} traded after its date_bound");
        let is_quote_live = trade.quote_max_wall_time_ms.is_none_or(|max_ms| header.wall_time_ms <= max_ms);
        require!(
            context,
            P10,
            is_quote_live,
            "order {nullifier:.16} traded after its quote's max_wall_time_ms"
        );
    }
}
