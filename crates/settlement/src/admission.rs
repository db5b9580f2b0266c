//! The cheap checks that precede verification: size, encoding, shape, and hints from the ledger's state.

use vireo_crypto::PublicKey;
use vireo_ledger::{ClaimStatus, ClaimSummary, ValidationError, check_shape};
use vireo_protocol::{
    BondBalance, EncodedSubmission, Genesis, Nullifier, Submission, limits::MAX_SUBMISSION_BYTES,
    rpc::SubmitStatus,
};

use crate::{Candidate, Lane, mempool::BUSY_RETRY_MS};

const BUSY: SubmitStatus = SubmitStatus::Busy { retry_after_ms: BUSY_RETRY_MS };

/// The latest executed state of this node, which may lag the certified ledger.
pub trait LedgerHints {
    fn get_ledger_time_ms(&self) -> u64;
    fn get_claim(&self, nullifier: &Nullifier) -> Option<ClaimSummary>;
    fn get_bond(&self, account: &PublicKey) -> BondBalance;
}

/// Decodes `encoded` and ranks it, or returns the answer if this node cannot verify it: it is malformed, or it
/// relies on a change that `genesis` lacks.
pub fn parse_submission(
    genesis: &Genesis,
    hints: &impl LedgerHints,
    encoded: &EncodedSubmission,
) -> Result<Candidate, SubmitStatus> {
    let reject = |reason| SubmitStatus::Invalid { reason };
    let byte_count = encoded.0.len();
    if byte_count > MAX_SUBMISSION_BYTES {
        return Err(reject(format!(
            "the submission has {byte_count} bytes, the limit is {MAX_SUBMISSION_BYTES}"
        )));
    }
    let submission =
        encoded.decode().map_err(|_| reject(format!("{byte_count} bytes do not encode a submission")))?;
    check_shape(genesis, &submission).map_err(|error| match error {
        ValidationError::UnknownChange { .. } => BUSY,
        _ => reject(error.to_string()),
    })?;
    let deadline_ms =
        check_expiry(&submission, hints.get_ledger_time_ms()).and_then(|()| match &submission {
            Submission::Evidence(batch) => find_earliest_deadline(
                hints,
                batch.evidence.iter().map(|item| &item.claim),
                ClaimStatus::Challenged,
            ),
            Submission::Challenges(batch) => {
                let deadline_ms = find_earliest_deadline(hints, &batch.body.claims, ClaimStatus::Pending)?;
                let has_bond =
                    hints.get_bond(&batch.body.challenger).available >= genesis.parameters.challenge_bond;
                if has_bond { Ok(deadline_ms) } else { Err(BUSY) }
            }
            Submission::Change(signed) if signed.change.number <= genesis.get_change_count() => {
                Err(reject(format!("the ledger already has a change with number {}", signed.change.number)))
            }
            _ => Ok(u64::MAX),
        });
    Ok(Candidate {
        digest: encoded.compute_digest(),
        encoded: encoded.clone(),
        lane: Lane::from_submission(&submission),
        submission,
        deadline_ms: *deadline_ms.as_ref().unwrap_or(&u64::MAX),
        refusal: deadline_ms.err(),
    })
}

fn check_expiry(submission: &Submission, ledger_time_ms: u64) -> Result<(), SubmitStatus> {
    let expiry_ms = match submission {
        Submission::Instructions(batch) => (batch.instructions.iter().map(|instruction| &instruction.trade))
            .map(|trade| trade.order.body.expiry_ms.min(trade.quote.body.expiry_ms))
            .max(),
        Submission::Payment(payment) => Some(payment.body.expiry_ms),
        Submission::Bond(operation) => Some(operation.body.expiry_ms),
        Submission::Challenges(batch) => Some(batch.body.expiry_ms),
        Submission::Evidence(_) | Submission::Change(_) => None,
    };
    match expiry_ms {
        Some(expiry_ms) if expiry_ms <= ledger_time_ms => Err(SubmitStatus::Invalid {
            reason: format!("expiry_ms {expiry_ms} is not after ledger_time_ms {ledger_time_ms}"),
        }),
        _ => Ok(()),
    }
}

/// Returns the earliest deadline among the `claims` that have `required_status`.
///
/// If none has it, the move is invalid only when every claim is past that status, which never reverts. A claim that
/// is unknown or not yet challenged may be one that this node has not executed yet, so the client should retry.
fn find_earliest_deadline<'a>(
    hints: &impl LedgerHints,
    claims: impl IntoIterator<Item = &'a Nullifier>,
    required_status: ClaimStatus,
) -> Result<u64, SubmitStatus> {
    let mut earliest_deadline_ms = None;
    let mut may_apply_later = false;
    for claim in claims {
        match hints.get_claim(claim) {
            Some(ClaimSummary { status, deadline_ms }) if status == required_status => {
                earliest_deadline_ms = Some(deadline_ms.min(earliest_deadline_ms.unwrap_or(u64::MAX)));
            }
            None | Some(ClaimSummary { status: ClaimStatus::Pending, .. }) => may_apply_later = true,
            Some(_) => {}
        }
    }
    earliest_deadline_ms.ok_or_else(|| match may_apply_later {
        true => BUSY,
        false => SubmitStatus::Invalid { reason: format!("every claim is past status {required_status:?}") },
    })
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{ChallengeBatch, Signed};

    use super::*;
    use crate::test_support::{EXPIRY_MS, TestHints, create_genesis, create_node_key, create_top_up};

    /// Returns the deadline and the refusal of a challenge of the claims at `claim_indexes` of `hints`.
    fn parse_challenge(hints: &TestHints, claim_indexes: &[u8]) -> (u64, Option<SubmitStatus>) {
        let (genesis, signing_key) = (create_genesis(), create_node_key(99));
        let claims = claim_indexes.iter().map(|&index| Nullifier([index; 32])).collect();
        let body = ChallengeBatch { challenger: signing_key.get_public_key(), claims, expiry_ms: EXPIRY_MS };
        let signature = signing_key.sign(&body.compute_digest(genesis.get_network_id()));
        let encoded = EncodedSubmission::new(&Submission::Challenges(Signed { body, signature }));
        let candidate = parse_submission(&genesis, hints, &encoded).unwrap();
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
    fn rank_or_refuse_a_challenge_by_the_status_of_its_claims() {
        let claims = [(10, ClaimStatus::Challenged), (30, ClaimStatus::Pending), (20, ClaimStatus::Pending)];
        let claims = claims.map(|(deadline_ms, status)| ClaimSummary { deadline_ms, status }).to_vec();
        let mut hints = TestHints { claims, available_bond: u64::MAX, ..TestHints::default() };
        assert_eq!(parse_challenge(&hints, &[0, 1, 2, 3]), (20, None));
        assert_eq!(parse_challenge(&hints, &[0, 3]).1, Some(BUSY));
        assert!(matches!(parse_challenge(&hints, &[0]).1, Some(SubmitStatus::Invalid { .. })));
        hints.available_bond = 0;
        assert_eq!(parse_challenge(&hints, &[1]).1, Some(BUSY));
    }
}
