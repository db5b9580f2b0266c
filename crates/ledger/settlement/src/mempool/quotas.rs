//! Each bond account's share of the memory for challenges.
//!
//! One account can sign any number of valid challenges, and send them under any number of keys. It is charged only
//! once its signature is verified, so nobody else can use up its share. For a client's challenges that is at admission.

use std::collections::HashMap;

use vireo_crypto::PublicKey;
use vireo_protocol::Submission;

use super::Admission;

/// Two of the largest batches. An account reaches 1 MiB, a 64th of the lane's memory, through [`Admission::Announced`].
const BASE_QUOTA_BYTES: usize = 256 << 10;

/// The bytes of each account's verified challenges, until they are certified or expire.
#[derive(Default)]
pub(super) struct ChallengerQuotas(HashMap<PublicKey, usize>);

/// Returns the account that `submission` names as its signer, if it is a batch of challenges.
pub(super) fn find_challenger(submission: &Submission) -> Option<PublicKey> {
    match submission {
        Submission::Challenges(batch) => Some(batch.body.challenger),
        _ => None,
    }
}

impl ChallengerQuotas {
    pub fn is_unused(&self, account: &PublicKey) -> bool {
        !self.0.contains_key(account)
    }

    /// Returns whether `account` may start another batch. The bounds on blocks limit those that a block names.
    pub fn has_room(&self, account: &PublicKey, admission: Admission) -> bool {
        admission == Admission::Proposed
            || self
                .0
                .get(account)
                .is_none_or(|&used_bytes| used_bytes < BASE_QUOTA_BYTES * admission as usize)
    }

    pub fn charge_bytes(&mut self, account: PublicKey, byte_count: usize) {
        *self.0.entry(account).or_default() += byte_count;
    }

    pub fn release_bytes(&mut self, account: PublicKey, byte_count: usize) {
        let used_bytes = self.0.get_mut(&account).expect("a verified challenge is charged");
        *used_bytes -= byte_count;
        if *used_bytes == 0 {
            self.0.remove(&account);
        }
    }
}
