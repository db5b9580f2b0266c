//! The cheap checks that precede verification: size, encoding, shape, and hints from the ledger's state.

use vireo_crypto::PublicKey;
use vireo_ledger_rules::{ClaimStatus, ClaimSummary, ValidationError, check_shape};
use vireo_protocol::{
    BondBalance, ChallengeBatch, ChangeAction, Configuration, EncodedSubmission, EvidenceBatch, Nullifier,
    ProvedDecision, Signed, Submission, compute_decision_roots,
    limits::MAX_SUBMISSION_BYTES,
    rpc::{InvalidReason, SubmitStatus},
};

use crate::{
    Candidate, Lane,
    mempool::{BUSY_RETRY_MS, DisputeSubject},
};

const BUSY: SubmitStatus = SubmitStatus::Busy { retry_after_ms: BUSY_RETRY_MS };
/// A replaced proof scheme stays valid for this long plus a response window, so that proofs in flight take effect.
const SCHEME_OVERLAP_MS: u64 = 60_000;

/// The latest executed state of this node, which may lag the certified ledger.
pub trait LedgerHints {
    fn get_ledger_time_ms(&self) -> u64;
    fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary>;
    fn get_claims(&self, nullifiers: &[Nullifier]) -> Vec<Option<ClaimSummary>> {
        nullifiers.iter().map(|nullifier| self.get_claim(nullifier)).collect()
    }
    fn get_bond(&self, account: &PublicKey) -> BondBalance;
}

/// Decodes `encoded` and ranks it, or returns the answer if this node cannot verify it: it is malformed, or it
/// relies on a change that `configuration` lacks.
pub fn parse_submission(
    configuration: &Configuration,
    hints: &impl LedgerHints,
    encoded: &EncodedSubmission,
) -> Result<Candidate, SubmitStatus> {
    let reject = |reason| SubmitStatus::Invalid { reason };
    let byte_count = encoded.0.len();
    if byte_count > MAX_SUBMISSION_BYTES {
        return Err(reject(InvalidReason::TooLarge { byte_count: byte_count as u64 }));
    }
    let submission = encoded.decode().map_err(|_| reject(InvalidReason::Undecodable))?;
    check_shape(configuration, &submission).map_err(|error| match error {
        ValidationError::UnknownChange { .. } => BUSY,
        _ => reject(report_validation_error(error)),
    })?;
    let prohibition = find_prohibition(configuration, &submission, hints.get_ledger_time_ms());
    let precheck = prohibition
        .map_or_else(|| check_expiry(&submission, hints.get_ledger_time_ms()), |reason| Err(reject(reason)));
    let priority = precheck.and_then(|()| match &submission {
        Submission::Evidence(batch) => prioritize_evidence(hints, batch),
        Submission::Challenges(batch) => prioritize_challenges(configuration, hints, batch),
        Submission::Change(signed) if signed.change.number <= configuration.get_change_count() => {
            Err(reject(InvalidReason::DuplicateChange { number: signed.change.number }))
        }
        Submission::StagedChange(staged)
            if staged.signed.change.number <= configuration.get_change_count() =>
        {
            Err(reject(InvalidReason::DuplicateChange { number: staged.signed.change.number }))
        }
        Submission::Netting(netting) => {
            Ok((u64::MAX, vec![DisputeSubject::NettingSigner(netting.body.account)]))
        }
        _ => Ok((u64::MAX, Vec::new())),
    });
    let refusal = priority.as_ref().err().cloned();
    let (deadline_ms, subjects) = priority.unwrap_or((u64::MAX, Vec::new()));
    Ok(Candidate {
        digest: encoded.compute_digest(),
        encoded: encoded.remove_hints(),
        lane: Lane::from_submission(&submission),
        submission,
        deadline_ms,
        subjects,
        refusal,
        is_prohibited: prohibition.is_some(),
    })
}

/// Returns why this node must not store `submission`, and so never votes for it. Stored history may hold such a
/// submission, so the ledger's rules still accept it.
fn find_prohibition(
    configuration: &Configuration,
    submission: &Submission,
    ledger_time_ms: u64,
) -> Option<InvalidReason> {
    let (change, staged) = match submission {
        Submission::Change(signed) => (&signed.change, None),
        Submission::StagedChange(staged) => (&staged.signed.change, Some(staged)),
        Submission::Instructions(_)
        | Submission::Payment(_)
        | Submission::Evidence(_)
        | Submission::Netting(_) => {
            let replaced_at_ms = configuration.find_scheme_replacement_ms(submission.get_rules_revision())?;
            let end_ms = replaced_at_ms + configuration.parameters.response_window_ms + SCHEME_OVERLAP_MS;
            return (ledger_time_ms >= end_ms).then_some(InvalidReason::ReplacedProofScheme);
        }
        Submission::Bond(_) | Submission::Challenges(_) => return None,
    };
    if matches!(change.action, ChangeAction::RecoverCommittee(_)) {
        return Some(InvalidReason::RecoveryThroughConsensus);
    }
    let is_unstaged = matches!(change.action, ChangeAction::ChangeMarket { .. })
        && change.number > configuration.get_change_count()
        && !staged.is_some_and(|staged| staged.has_valid_quorum(configuration));
    is_unstaged.then_some(InvalidReason::UnstagedUpdate)
}

/// Logs the details of `error`, which its [`InvalidReason`] omits.
pub(crate) fn report_validation_error(error: ValidationError) -> InvalidReason {
    tracing::debug!(%error, "refusing an invalid submission");
    error.into()
}

/// [`Candidate::deadline_ms`] and [`Candidate::subjects`], or [`Candidate::refusal`].
type Priority = Result<(u64, Vec<DisputeSubject>), SubmitStatus>;

/// Any certified decision makes valid evidence, whichever claim it names. So an item counts only if its decision
/// is that of its claim.
fn prioritize_evidence(hints: &impl LedgerHints, batch: &EvidenceBatch) -> Priority {
    let is_decision_of = |proved: &ProvedDecision, root, claim: &ClaimSummary| {
        let certificate = batch.certificates.iter().find(|certificate| Some(certificate.root) == root);
        proved.decision.trade_digest == claim.trade_digest
            && certificate.is_some_and(|certificate| certificate.venue == claim.venue)
    };
    let claims = hints.get_claims(&Vec::from_iter(batch.evidence.iter().map(|item| item.claim)));
    let roots = compute_decision_roots(batch.evidence.iter().map(|item| &item.decision));
    let claims: Vec<_> = (batch.evidence.iter().zip(claims).zip(roots))
        .filter(|((item, claim), root)| {
            claim.is_none_or(|claim| is_decision_of(&item.decision, *root, &claim))
        })
        .map(|(item_and_claim, _)| item_and_claim)
        .collect();
    let deadline_ms =
        find_earliest_deadline(claims.iter().map(|(_, claim)| *claim), ClaimStatus::Challenged)?;
    let subjects = (claims.iter())
        .filter(|(_, claim)| claim.is_some_and(|claim| claim.status == ClaimStatus::Challenged))
        .map(|(item, _)| DisputeSubject::Claim(item.claim));
    Ok((deadline_ms, subjects.collect()))
}

/// The signature is verified here, so that no forgery takes room or rank in the challenges' lane.
fn prioritize_challenges(
    configuration: &Configuration,
    hints: &impl LedgerHints,
    Signed { body: batch, signature }: &Signed<ChallengeBatch>,
) -> Priority {
    let claims = hints.get_claims(&batch.claims).into_iter();
    let deadline_ms = find_earliest_deadline(claims, ClaimStatus::Pending)?;
    if hints.get_bond(&batch.challenger).available < configuration.parameters.challenge_bond {
        return Err(BUSY);
    }
    (batch.challenger.verify(&batch.compute_digest(configuration.get_network_id()), signature))
        .map_err(|_| SubmitStatus::Invalid { reason: InvalidReason::InvalidSignature })?;
    Ok((deadline_ms, vec![DisputeSubject::Challenger(batch.challenger)]))
}

/// Returns the ledger time from which no part of `submission` can take effect.
pub(crate) fn find_expiry_ms(submission: &Submission) -> Option<u64> {
    match submission {
        Submission::Instructions(batch) => (batch.instructions.iter().map(|instruction| &instruction.trade))
            .map(|trade| trade.order.body.expiry_ms.min(trade.quote.body.expiry_ms))
            .max(),
        Submission::Payment(payment) => Some(payment.body.expiry_ms),
        Submission::Netting(netting) => Some(netting.body.expiry_ms),
        Submission::Bond(operation) => Some(operation.body.expiry_ms),
        Submission::Challenges(batch) => Some(batch.body.expiry_ms),
        Submission::Evidence(_) | Submission::Change(_) | Submission::StagedChange(_) => None,
    }
}

fn check_expiry(submission: &Submission, ledger_time_ms: u64) -> Result<(), SubmitStatus> {
    match find_expiry_ms(submission) {
        Some(expiry_ms) if expiry_ms <= ledger_time_ms => {
            Err(SubmitStatus::Invalid { reason: InvalidReason::Expired { expiry_ms, ledger_time_ms } })
        }
        _ => Ok(()),
    }
}

/// Returns the earliest deadline among the `claims` that have `required_status`.
///
/// If none has it, the move is invalid only when every claim is past that status, which never reverts. A claim that
/// is unknown or not yet challenged may be one that this node has not executed yet, so the client should retry.
fn find_earliest_deadline(
    claims: impl Iterator<Item = Option<ClaimSummary>>,
    required_status: ClaimStatus,
) -> Result<u64, SubmitStatus> {
    let mut earliest_deadline_ms = None;
    let mut may_apply_later = false;
    for claim in claims {
        match claim {
            Some(ClaimSummary { status, deadline_ms, .. }) if status == required_status => {
                earliest_deadline_ms = Some(deadline_ms.min(earliest_deadline_ms.unwrap_or(u64::MAX)));
            }
            None | Some(ClaimSummary { status: ClaimStatus::Pending, .. }) => may_apply_later = true,
            Some(_) => {}
        }
    }
    earliest_deadline_ms.ok_or(match may_apply_later {
        true => BUSY,
        false => SubmitStatus::Invalid { reason: InvalidReason::NoApplicableClaim },
    })
}

#[cfg(test)]
mod tests {
    use vireo_crypto::{Commitment, MerkleTree, Proof, ProofScheme, Signature};
    use vireo_ledger_rules::{BlockInput, Ledger, MemoryStorage, verify_submissions};
    use vireo_protocol::{
        CertifiedBlock, Decision, DecisionCertificate, Evidence, Parameters, Ranking, Rules, Side,
        SignedChange, StagedChange,
    };
    use vireo_prover::testing::{TestNetwork, create_genesis_spec};

    use super::*;
    use crate::test_support::{
        EXPIRY_MS, TestHints, create_digest, create_genesis, create_node_key, create_top_up,
    };

    fn create_claim(deadline_ms: u64, status: ClaimStatus) -> ClaimSummary {
        ClaimSummary { deadline_ms, status, venue: 0, trade_digest: create_digest(deadline_ms) }
    }

    /// Parses evidence of venue 0 that names each claim of `hints`, all with one decision for `trade_digest`.
    fn parse_evidence(hints: &TestHints, trade_digest: vireo_crypto::Digest) -> Candidate {
        let ranking = Ranking { side: Side::Buy, winner: Commitment::default() };
        let decision = Decision { trade_digest, ranking, rivals: Vec::new() };
        let tree = MerkleTree::new(vec![decision.compute_digest()]);
        let decision = ProvedDecision { decision, path: tree.create_path(0) };
        let create_item = |index| Evidence { claim: Nullifier([index; 32]), decision: decision.clone() };
        let signatures = (0..5).map(|index| (index, Signature([0; 64]))).collect();
        let batch = EvidenceBatch {
            rules_revision: 0,
            evidence: (0..hints.claims.len() as u8).map(create_item).collect(),
            certificates: vec![DecisionCertificate {
                venue: 0,
                revision: 0,
                root: tree.get_root(),
                signatures,
            }],
            proof: Proof::default(),
        };
        parse_submission(&create_genesis(), hints, &EncodedSubmission::new(&Submission::Evidence(batch)))
            .unwrap()
    }

    /// Returns the deadline and the refusal of a challenge of the claims at `claim_indexes` of `hints`.
    fn parse_challenge(hints: &TestHints, claim_indexes: &[u8]) -> (u64, Option<SubmitStatus>) {
        let (configuration, signing_key) = (create_genesis(), create_node_key(99));
        let claims = claim_indexes.iter().map(|&index| Nullifier([index; 32])).collect();
        let body = ChallengeBatch { challenger: signing_key.get_public_key(), claims, expiry_ms: EXPIRY_MS };
        let signature = signing_key.sign(&body.compute_digest(configuration.get_network_id()));
        let encoded = EncodedSubmission::new(&Submission::Challenges(Signed { body, signature }));
        let candidate = parse_submission(&configuration, hints, &encoded).unwrap();
        (candidate.deadline_ms, candidate.refusal)
    }

    #[test]
    fn reject_oversized_and_undecodable_bytes() {
        for bytes in [vec![], vec![0xff; 40], vec![0; MAX_SUBMISSION_BYTES + 1]] {
            let encoded = EncodedSubmission(bytes.into());
            assert!(parse_submission(&create_genesis(), &TestHints::default(), &encoded).is_err());
        }
    }

    #[test]
    fn refuse_a_submission_from_its_expiry_on() {
        for (ledger_time_ms, is_refused) in [(EXPIRY_MS - 1, false), (EXPIRY_MS, true)] {
            let hints = TestHints { ledger_time_ms, ..TestHints::default() };
            let candidate = parse_submission(&create_genesis(), &hints, &create_top_up(0)).unwrap();
            assert_eq!(matches!(candidate.refusal, Some(SubmitStatus::Invalid { .. })), is_refused);
        }
    }

    #[test]
    fn prohibit_a_market_change_unless_a_decision_quorum_has_staged_it() {
        let configuration = create_genesis();
        let [signed, other] = [1, 2].map(|index| {
            let action = ChangeAction::ChangeMarket { digest: create_digest(index) };
            SignedChange::new(configuration.create_change(action, Vec::new()).unwrap())
        });
        let create_staged = |key_indexes: [usize; 5], SignedChange { change, .. }: &SignedChange| {
            let keys = key_indexes.map(create_node_key);
            let signatures =
                keys.map(|key| (key.get_public_key(), key.sign(&change.compute_staging_digest())));
            Submission::StagedChange(Box::new(StagedChange { signed: signed.clone(), signatures }))
        };
        for (submission, expected) in [
            (create_staged([20, 21, 22, 23, 26], &signed), false),
            (create_staged([20, 21, 22, 23, 23], &signed), true),
            (create_staged([20, 21, 22, 23, 0], &signed), true),
            (create_staged([20, 21, 22, 23, 26], &other), true),
            (Submission::Change(Box::new(signed.clone())), true),
        ] {
            let encoded = EncodedSubmission::new(&submission);
            let candidate = parse_submission(&configuration, &TestHints::default(), &encoded).unwrap();
            assert_eq!((candidate.is_prohibited, candidate.refusal.is_some()), (expected, expected));
        }
    }

    #[test]
    fn refuse_a_proof_under_a_replaced_scheme_after_every_window_has_passed() {
        let parameters = Parameters { proof_scheme: ProofScheme::Lookup, ..Parameters::default() };
        let mut network = TestNetwork::new(create_genesis_spec(parameters));
        let create_deposit = |network: &mut TestNetwork| {
            network.expiry_ms = u64::MAX;
            network.create_funding("client-0", vec![(network.get_asset_id("USD"), 1)]);
            EncodedSubmission::new(&Submission::Payment(network.deposits.pop().unwrap()))
        };
        let old_deposit = create_deposit(&mut network);
        let action = ChangeAction::AdoptRules(Rules {
            version: vireo_protocol::RULES_VERSION,
            proof_scheme: ProofScheme::Bits,
        });
        let change = Submission::Change(Box::new(network.sign_change(action, Vec::new())));
        let verified =
            verify_submissions(&network.configuration, &[change], &mut network.rng).remove(0).unwrap();
        let submissions = &[verified.into()];
        let input =
            BlockInput { block_digest: create_digest(1), wall_time_ms: 1, certified_height: 0, submissions };
        let mut ledger = Ledger::new(network.configuration.clone(), MemoryStorage::default());
        let executed = ledger.execute_block(input).unwrap();
        let certificate = network.certify_header(executed.header);
        network.apply_changes(&CertifiedBlock { certificate, records: executed.records });
        let new_deposit = create_deposit(&mut network);

        for (encoded, ledger_time_ms, expected) in
            [(&old_deposit, 60_000, false), (&old_deposit, 600_000, true), (&new_deposit, 600_000, false)]
        {
            let hints = TestHints { ledger_time_ms, ..TestHints::default() };
            let candidate = parse_submission(&network.configuration, &hints, encoded).unwrap();
            assert_eq!((candidate.is_prohibited, candidate.refusal.is_some()), (expected, expected));
        }
    }

    #[test]
    fn rank_or_refuse_a_challenge_by_the_status_of_its_claims() {
        let claims = [(10, ClaimStatus::Challenged), (30, ClaimStatus::Pending), (20, ClaimStatus::Pending)];
        let claims = claims.map(|(deadline_ms, status)| create_claim(deadline_ms, status)).to_vec();
        let mut hints = TestHints { claims, available_bond: u64::MAX, ..TestHints::default() };
        assert_eq!(parse_challenge(&hints, &[0, 1, 2, 3]), (20, None));
        assert_eq!(parse_challenge(&hints, &[0, 3]).1, Some(BUSY));
        assert!(matches!(parse_challenge(&hints, &[0]).1, Some(SubmitStatus::Invalid { .. })));
        hints.available_bond = 0;
        assert_eq!(parse_challenge(&hints, &[1]).1, Some(BUSY));
    }

    #[test]
    fn rank_evidence_only_by_the_claims_that_its_decisions_are_for() {
        let claims = [10, 20].map(|deadline_ms| create_claim(deadline_ms, ClaimStatus::Challenged)).to_vec();
        let mut hints = TestHints { claims, ..TestHints::default() };
        let candidate = parse_evidence(&hints, create_digest(20));
        assert_eq!((candidate.deadline_ms, candidate.refusal), (20, None));
        assert_eq!(candidate.subjects, [DisputeSubject::Claim(Nullifier([1; 32]))]);

        let of_another_trade = parse_evidence(&hints, create_digest(30));
        hints.claims[1].venue = 1;
        let of_another_venue = parse_evidence(&hints, create_digest(20));
        for candidate in [of_another_trade, of_another_venue] {
            assert!(matches!(candidate.refusal, Some(SubmitStatus::Invalid { .. })));
            assert_eq!((candidate.deadline_ms, candidate.subjects), (u64::MAX, Vec::new()));
        }
    }
}
