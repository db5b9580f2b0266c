//! Collects a signature from this member and two peers, in overlapping attempts.
//!
//! A peer that owes a share is not asked again, and an attempt stays open when the next starts. So each silent or
//! lying peer spoils at most one attempt, and a slow one costs nothing if it answers first after all. Such a
//! peer is then asked last, until others fail too.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey, Secret, Signature};
use vireo_protocol::{
    limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE},
    wire::Outbox,
};

use super::{
    NonceCommitment, NonceGenerator, Nonces, SignatureShare, SigningAttempt, SigningError,
    nonce_pool::COMMITMENTS_PER_PEER,
};
use crate::{
    KeyShare,
    messages::{PeerMessage, Proposal},
};

/// The time before the next attempt starts is this plus two round trips, plus 1 ms for every four instructions.
const MIN_ATTEMPT_INTERVAL_MS: u64 = 15;
/// After this long a request or its answer counts as lost, and the peer may be asked again.
const SHARE_TIMEOUT_MS: u64 = 300;
/// How long a peer that sent an invalid share is not asked.
const EXCLUSION_MS: u64 = 30_000;

#[derive(Default)]
struct Peer {
    commitments: VecDeque<NonceCommitment>,
    is_absent: bool,
    /// When the peer last refused, or let an attempt interval pass.
    failed_ms: Option<u64>,
    excluded_until_ms: u64,
}

struct Attempt {
    started_ms: u64,
    attempt: SigningAttempt,
    own_nonces: Nonces,
    awaited: Vec<(u8, NonceCommitment)>,
    shares: Vec<(u8, SignatureShare)>,
}

struct Session {
    proposal: Arc<Proposal>,
    attempts: Vec<Attempt>,
    /// The peers that have answered, and so hold the certified batches.
    has_answered: [bool; VENUE_COMMITTEE_SIZE],
    /// A faulty peer can refuse any number of times, so the peers that have refused less are asked first.
    refusal_counts: [u32; VENUE_COMMITTEE_SIZE],
    is_announced: bool,
    next_attempt_ms: u64,
}

pub struct Coordinator {
    key_share: Arc<KeyShare>,
    members: [PublicKey; VENUE_COMMITTEE_SIZE],
    member_index: usize,
    generator: NonceGenerator,
    peers: [Peer; VENUE_COMMITTEE_SIZE],
    sessions: BTreeMap<Digest, Session>,
}

impl Coordinator {
    pub fn new(key_share: Arc<KeyShare>, members: [PublicKey; VENUE_COMMITTEE_SIZE], seed: &Secret) -> Self {
        Self {
            member_index: key_share.get_member_index(),
            key_share,
            members,
            generator: NonceGenerator::new(&seed.derive_secret("vireo/coordinator", &())),
            peers: Default::default(),
            sessions: BTreeMap::new(),
        }
    }

    /// Signs with another key from now on, and closes every session. A nonce depends on no key, so the commitments
    /// of the members that stay remain usable.
    pub fn set_quorum(&mut self, key_share: Arc<KeyShare>, members: [PublicKey; VENUE_COMMITTEE_SIZE]) {
        for ((peer, previous_key), key) in self.peers.iter_mut().zip(self.members).zip(members) {
            if key != previous_key {
                *peer = Peer::default();
            }
        }
        (self.key_share, self.members) = (key_share, members);
        self.sessions.clear();
    }

    pub fn set_absent_members(&mut self, is_absent: [bool; VENUE_COMMITTEE_SIZE]) {
        self.peers.iter_mut().zip(is_absent).for_each(|(peer, is_absent)| peer.is_absent = is_absent);
    }

    pub fn has_commitments(&self, peer_index: usize) -> bool {
        !self.peers[peer_index].commitments.is_empty()
    }

    /// Returns zero until half of the peer's commitments are used, so that refills are few.
    pub fn count_missing_commitments(&self, peer_index: usize) -> u8 {
        let missing_count = COMMITMENTS_PER_PEER - self.peers[peer_index].commitments.len();
        if missing_count < COMMITMENTS_PER_PEER / 2 { 0 } else { missing_count as u8 }
    }

    /// Keeps the newest commitments, since a signer discards its oldest nonces.
    pub fn add_commitments(&mut self, peer_index: usize, commitments: &[NonceCommitment]) {
        let pool = &mut self.peers[peer_index].commitments;
        pool.extend(commitments.iter().take(COMMITMENTS_PER_PEER));
        pool.drain(..pool.len().saturating_sub(COMMITMENTS_PER_PEER));
    }

    /// A peer that has restarted has lost its nonces, and an attempt with one of them would only cost time.
    pub fn clear_commitments(&mut self, peer_index: usize) {
        self.peers[peer_index].commitments.clear();
    }

    /// Starts signing. The next [`Self::advance`] announces the batch to every peer.
    pub fn open_session(&mut self, batch_digest: Digest, proposal: Arc<Proposal>) {
        let session = Session {
            proposal,
            attempts: Vec::new(),
            has_answered: Default::default(),
            refusal_counts: Default::default(),
            is_announced: false,
            next_attempt_ms: 0,
        };
        self.sessions.insert(batch_digest, session);
    }

    pub fn retain_sessions(&mut self, is_needed: impl Fn(&Digest) -> bool) {
        self.sessions.retain(|batch_digest, _| is_needed(batch_digest));
    }

    /// Returns the signature, and closes the session, if `share` completes an attempt.
    pub fn handle_share(
        &mut self,
        now_ms: u64,
        peer_index: usize,
        batch_digest: &Digest,
        commitment: NonceCommitment,
        share: Option<SignatureShare>,
    ) -> Option<Signature> {
        let (peer, signer) = (&mut self.peers[peer_index], (peer_index as u8, commitment));
        if share.is_none() {
            peer.failed_ms = Some(now_ms);
            peer.commitments.clear();
        }
        let session = self.sessions.get_mut(batch_digest)?;
        let attempt_index = session.attempts.iter().position(|attempt| attempt.awaited.contains(&signer))?;
        session.has_answered[peer_index] = share.is_some();
        // A peer that refuses owes nothing, and may be asked again once it has sent new commitments.
        let attempt = &mut session.attempts[attempt_index];
        attempt.awaited.retain(|awaited| *awaited != signer);
        let Some(share) = share else {
            session.refusal_counts[peer_index] += 1;
            session.next_attempt_ms = now_ms;
            return None;
        };
        attempt.shares.push((peer_index as u8, share));
        if attempt.shares.len() < INSTRUCTION_THRESHOLD - 1 {
            return None;
        }
        // This member signs last, so that an attempt that never completes costs it nothing.
        let Attempt { attempt, own_nonces, mut shares, .. } = session.attempts.swap_remove(attempt_index);
        session.next_attempt_ms = now_ms;
        let result = attempt.sign(&self.key_share, own_nonces).and_then(|own_share| {
            shares.push((self.member_index as u8, own_share));
            attempt.aggregate(&self.key_share, &shares)
        });
        let signature = result.map_err(|error| self.exclude_peers(now_ms, error)).ok()?;
        self.sessions.remove(batch_digest);
        Some(signature)
    }

    pub fn advance(&mut self, now_ms: u64, round_trip_ms: u64, outbox: &mut Outbox) {
        let due_sessions = self.sessions.extract_if(.., |_, session| session.next_attempt_ms <= now_ms);
        for (batch_digest, mut session) in due_sessions.collect::<Vec<_>>() {
            let signers = self.start_attempt(now_ms, &batch_digest, &mut session).unwrap_or_default();
            let is_announced = std::mem::replace(&mut session.is_announced, true);
            let recipients: Vec<_> = (self.list_peers())
                .filter(|index| {
                    !is_announced || signers.iter().any(|(signer, _)| usize::from(*signer) == *index)
                })
                .map(|index| self.members[index])
                .collect();
            outbox.broadcast(
                recipients,
                &PeerMessage::Proposal(Proposal { signers, ..Proposal::clone(&session.proposal) }),
            );
            session.next_attempt_ms = now_ms
                + MIN_ATTEMPT_INTERVAL_MS
                + 2 * round_trip_ms
                + session.proposal.count_instructions() as u64 / 4;
            self.sessions.insert(batch_digest, session);
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.sessions.values().map(|session| session.next_attempt_ms).min()
    }

    /// Starts after this member, so that the members share the signing evenly.
    fn list_peers(&self) -> impl Iterator<Item = usize> {
        (1..VENUE_COMMITTEE_SIZE).map(|offset| (self.member_index + offset) % VENUE_COMMITTEE_SIZE)
    }

    /// Returns the signers of the new attempt, or `None` if too few peers are available.
    fn start_attempt(
        &mut self,
        now_ms: u64,
        batch_digest: &Digest,
        session: &mut Session,
    ) -> Option<Vec<(u8, NonceCommitment)>> {
        session.attempts.retain(|attempt| !attempt.awaited.is_empty());
        let mut candidates: Vec<usize> = self.list_peers().collect();
        for attempt in
            session.attempts.iter().filter(|attempt| now_ms < attempt.started_ms + SHARE_TIMEOUT_MS)
        {
            for (index, _) in &attempt.awaited {
                self.peers[usize::from(*index)].failed_ms = Some(now_ms);
                candidates.retain(|candidate| *candidate != usize::from(*index));
            }
        }
        let peers = &mut self.peers;
        candidates.retain(|&index| {
            now_ms >= peers[index].excluded_until_ms && !peers[index].commitments.is_empty()
        });
        candidates.sort_by_key(|&index| {
            let peer = &peers[index];
            (!session.has_answered[index], session.refusal_counts[index], peer.is_absent, peer.failed_ms)
        });
        let awaited = (candidates.get(..INSTRUCTION_THRESHOLD - 1)?.iter())
            .map(|&index| Some((index as u8, peers[index].commitments.pop_front()?)))
            .collect::<Option<Vec<_>>>()?;
        let own_nonces = self.generator.create_nonces(&self.key_share);
        let signers = [&awaited[..], &[(self.member_index as u8, own_nonces.get_commitment())]].concat();
        let attempt = SigningAttempt::new(batch_digest, &signers, &own_nonces);
        let attempt = attempt.map_err(|error| self.exclude_peers(now_ms, error)).ok()?;
        session.attempts.push(Attempt {
            started_ms: now_ms,
            attempt,
            own_nonces,
            awaited,
            shares: Vec::new(),
        });
        Some(signers)
    }

    fn exclude_peers(&mut self, now_ms: u64, error: SigningError) {
        tracing::warn!(%error, "a signing attempt failed");
        if let SigningError::FaultyMembers(indexes) = error {
            indexes.into_iter().for_each(|index| self.peers[index].excluded_until_ms = now_ms + EXCLUSION_MS);
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_prover::testing::{derive_test_key, derive_test_secret};

    use super::*;
    use crate::{signing::NoncePool, simulate_key_generation};

    #[test]
    fn pass_over_peers_that_refuse_and_pose_as_ready_again() {
        let members = std::array::from_fn(|index| derive_test_key(&format!("instruction-0-{index}")));
        let key_shares = simulate_key_generation(members, &derive_test_secret("key generation")).unwrap();
        let mut coordinator =
            Coordinator::new(Arc::new(key_shares[0].clone()), members, &derive_test_secret("seed"));
        let mut pools = members.map(|member| NoncePool::new(&derive_test_secret(&member.to_string())));
        let (digest, faulty_indexes) = (Digest([1; 32]), [1, 2]);
        coordinator.open_session(digest, Arc::default());
        let mut signature = None;
        for now_ms in [0, 50] {
            for index in 1..VENUE_COMMITTEE_SIZE {
                let commitments = pools[index].create_commitments(now_ms, &key_shares[index], 0, 1);
                // A share outside any session must not make up for a refusal.
                coordinator.handle_share(
                    now_ms,
                    index,
                    &Digest::default(),
                    commitments[0],
                    Some(SignatureShare([0; 32])),
                );
                coordinator.add_commitments(index, &commitments);
            }
            let mut outbox = Outbox::default();
            coordinator.advance(now_ms, 0, &mut outbox);
            let Ok(PeerMessage::Proposal(Proposal { signers, .. })) = outbox.envelopes[0].decode() else {
                panic!("the coordinator sends only proposals");
            };
            for &(index, commitment) in &signers[..INSTRUCTION_THRESHOLD - 1] {
                let index = usize::from(index);
                let share = pools[index].sign(&key_shares[index], 0, &digest, &signers);
                let share = share.filter(|_| !faulty_indexes.contains(&index));
                signature = coordinator.handle_share(now_ms, index, &digest, commitment, share);
            }
        }
        assert_eq!(key_shares[0].get_group_key().verify(&digest, &signature.unwrap()), Ok(()));
    }
}
