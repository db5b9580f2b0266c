//! The nonces whose commitments a signer has sent ahead of time. They exist in memory only.

use std::collections::VecDeque;

use vireo_crypto::{Digest, Secret};
use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;

use super::{NonceCommitment, NonceGenerator, Nonces, SignatureShare, SigningAttempt};
use crate::KeyShare;

/// How many unused commitments a member holds of each peer.
pub(super) const COMMITMENTS_PER_PEER: usize = 8;
/// The excess covers commitments whose requests are still on their way.
const MAX_NONCES_PER_PEER: usize = 4 * COMMITMENTS_PER_PEER;
/// Every share needs a commitment, so this also limits the signing work that a peer can cause.
const MIN_REFILL_INTERVAL_MS: u64 = 50;

#[derive(Default)]
struct Requester {
    nonces: VecDeque<Nonces>,
    next_refill_ms: u64,
    /// The nonces that signing has consumed since the last refill.
    used_count: usize,
}

pub struct NoncePool {
    generator: NonceGenerator,
    requesters: [Requester; VENUE_COMMITTEE_SIZE],
}

impl NoncePool {
    /// `seed` must be fresh.
    pub fn new(seed: &Secret) -> Self {
        let generator = NonceGenerator::new(&seed.derive_secret("vireo/nonce-pool", &()));
        Self { generator, requesters: Default::default() }
    }

    /// Returns up to `count` commitments that only the member at `requester_index` can use.
    pub fn create_commitments(
        &mut self,
        now_ms: u64,
        key_share: &KeyShare,
        requester_index: usize,
        count: usize,
    ) -> Vec<NonceCommitment> {
        let requester = &mut self.requesters[requester_index];
        if count == 0 || now_ms < requester.next_refill_ms {
            return Vec::new();
        }
        (requester.next_refill_ms, requester.used_count) = (now_ms + MIN_REFILL_INTERVAL_MS, 0);
        let create_commitment = |_| {
            if requester.nonces.len() == MAX_NONCES_PER_PEER {
                requester.nonces.pop_front();
            }
            let nonces = self.generator.create_nonces(key_share);
            let commitment = nonces.get_commitment();
            requester.nonces.push_back(nonces);
            commitment
        };
        (0..count.min(COMMITMENTS_PER_PEER)).map(create_commitment).collect()
    }

    pub fn replace_used_commitments(
        &mut self,
        now_ms: u64,
        key_share: &KeyShare,
        requester_index: usize,
    ) -> Vec<NonceCommitment> {
        self.create_commitments(
            now_ms,
            key_share,
            requester_index,
            self.requesters[requester_index].used_count,
        )
    }

    /// Consumes the nonces that `signers` lists for this member. Returns `None` if they are used or unknown, or if
    /// `signers` is malformed. The caller must have checked what `digest` stands for.
    pub fn sign(
        &mut self,
        key_share: &KeyShare,
        requester_index: usize,
        digest: &Digest,
        signers: &[(u8, NonceCommitment)],
    ) -> Option<SignatureShare> {
        let member_index = key_share.get_member_index();
        let (_, commitment) = signers.iter().find(|(index, _)| usize::from(*index) == member_index)?;
        let pool = &mut self.requesters[requester_index].nonces;
        let nonces = pool.remove(pool.iter().position(|nonces| nonces.get_commitment() == *commitment)?)?;
        self.requesters[requester_index].used_count += 1;
        SigningAttempt::new(digest, signers, &nonces).ok()?.sign(key_share, nonces).ok()
    }
}
