//! What a challenger knows of the ledger's claims.

use std::collections::{HashSet, VecDeque};

use vireo_protocol::{
    Nullifier,
    rpc::{EventKind, PublicBlock},
};

/// How many challenged claims, and how many final ones, are kept as targets for invalid challenges.
const MAX_SAMPLE_COUNT: usize = 4_096;

#[derive(Default)]
pub(super) struct ClaimTracker {
    /// (challenge deadline, claim) of each claim within its window, in ledger order. The ledger's cap on evidence
    /// weight bounds the unchallenged ones.
    pub pending: VecDeque<(u64, Nullifier)>,
    /// The number of claims that have left `pending`, and so the index of its first one.
    first_index: u64,
    /// The claims of `pending` that nobody has challenged, as far as this challenger knows.
    unchallenged: HashSet<Nullifier>,
    pub challenged: VecDeque<Nullifier>,
    pub finalized: VecDeque<Nullifier>,
}

fn push_sample(samples: &mut VecDeque<Nullifier>, claim: Nullifier) {
    if samples.len() == MAX_SAMPLE_COUNT {
        samples.pop_front();
    }
    samples.push_back(claim);
}

/// Depends on the nullifier alone, so that several challengers together still challenge `fraction` of the claims.
fn is_selected(claim: &Nullifier, fraction: f64) -> bool {
    let sample = u32::from_le_bytes(std::array::from_fn(|index| claim.0[index]));
    f64::from(sample) < fraction * (f64::from(u32::MAX) + 1.0)
}

impl ClaimTracker {
    pub fn apply_block(&mut self, block: &PublicBlock) {
        for record in &block.records {
            match (record.kind, record.nullifier, record.deadline_ms) {
                (EventKind::ClaimAccepted, Some(claim), Some(deadline_ms)) => {
                    self.pending.push_back((deadline_ms, claim));
                    self.unchallenged.insert(claim);
                }
                (EventKind::ClaimChallenged, Some(claim), _) => {
                    self.unchallenged.remove(&claim);
                    push_sample(&mut self.challenged, claim);
                }
                (EventKind::ClaimSettled | EventKind::ClaimRejected, Some(claim), _) => {
                    push_sample(&mut self.finalized, claim)
                }
                _ => {}
            }
        }
        let ledger_time_ms = block.certificate.header.ledger_time_ms;
        while let Some((_, claim)) =
            self.pending.pop_front_if(|(deadline_ms, _)| *deadline_ms <= ledger_time_ms)
        {
            self.unchallenged.remove(&claim);
            self.first_index += 1;
        }
    }

    /// Moves `next_index` past the claims whose deadline is at most `max_deadline_ms`, and returns the selected
    /// `fraction` of them that is unchallenged. Those count as challenged from now on.
    pub fn take_claims(
        &mut self,
        next_index: &mut u64,
        max_deadline_ms: u64,
        fraction: f64,
    ) -> Vec<Nullifier> {
        *next_index = self.first_index.max(*next_index);
        let mut claims = Vec::new();
        while let Some((deadline_ms, claim)) = self.pending.get((*next_index - self.first_index) as usize)
            && *deadline_ms <= max_deadline_ms
        {
            *next_index += 1;
            if is_selected(claim, fraction) && self.unchallenged.remove(claim) {
                claims.push(*claim);
            }
        }
        claims
    }
}
