//! The highest certificates and each node's latest vote: what a starting peer needs to decide when it may vote.

use std::sync::Arc;

use anyhow::Context as _;
use commonware_codec::{Decode as _, DecodeExt as _, Encode as _};
use commonware_consensus::{Epochable as _, Viewable, simplex::types::Attributable as _};
use commonware_cryptography::{
    certificate::{Scheme as _, Verifier as _},
    ed25519,
};
use commonware_parallel::Sequential;
use commonware_utils::ordered::Quorum as _;
use parking_lot::Mutex;
use vireo_protocol::limits::SETTLEMENT_NODE_COUNT;

use super::consensus::{BlockDigest, Certificate, Committee, Finalization, Vote};
use crate::{
    NodeIndex, VoteReport,
    hold_back::{VerifiedReport, VoteKind},
};

/// Each node's latest vote in Simplex's encoding, by node index.
pub(super) type EncodedVotes = [Option<Vec<u8>>; SETTLEMENT_NODE_COUNT];

pub(super) fn identify_vote(vote: &Vote) -> (u64, VoteKind) {
    let kind = match vote {
        Vote::Notarize(_) => VoteKind::Notarize,
        Vote::Nullify(_) => VoteKind::Nullify,
        Vote::Finalize(_) => VoteKind::Finalize,
    };
    (vote.view().get(), kind)
}

fn keep_latest<T: Viewable>(latest: &mut Option<T>, candidate: T) {
    if latest.as_ref().is_none_or(|latest| latest.view() <= candidate.view()) {
        *latest = Some(candidate);
    }
}

#[derive(Default)]
struct State {
    /// Simplex reports a vote once it has matched the signer with the sender. Only the signer verifies it.
    votes: [Option<Vote>; SETTLEMENT_NODE_COUNT],
    certificate: Option<Certificate>,
    finalization: Option<Finalization>,
}

#[derive(Clone)]
pub(super) struct VoteRegistry {
    committee: Arc<Committee>,
    state: Arc<Mutex<State>>,
}

impl VoteRegistry {
    pub fn new(committee: Arc<Committee>, logged_votes: EncodedVotes) -> anyhow::Result<Self> {
        let registry = Self { committee, state: Arc::default() };
        for bytes in logged_votes.into_iter().flatten() {
            registry.add_vote(Vote::decode(bytes).context("the block log holds an undecodable vote")?);
        }
        Ok(registry)
    }

    /// Returns `None` for a vote of another epoch, which the block log holds after a handover.
    pub fn find_signer(&self, vote: &Vote) -> Option<NodeIndex> {
        if vote.epoch() != self.committee.epoch {
            return None;
        }
        let participant = match vote {
            Vote::Notarize(vote) => vote.signer(),
            Vote::Nullify(vote) => vote.signer(),
            Vote::Finalize(vote) => vote.signer(),
        };
        self.committee.find_index(self.committee.scheme.participants().key(participant)?)
    }

    pub fn add_vote(&self, vote: Vote) {
        if let Some(signer) = self.find_signer(&vote) {
            keep_latest(&mut self.state.lock().votes[signer], vote);
        }
    }

    /// Records a certificate that has been verified.
    pub fn add_certificate(&self, certificate: Certificate) {
        let mut state = self.state.lock();
        if let Certificate::Finalization(finalization) = &certificate {
            keep_latest(&mut state.finalization, finalization.clone());
        }
        keep_latest(&mut state.certificate, certificate);
    }

    /// Returns the members whose latest vote does not show that they have left the view of `certificate`.
    pub fn list_peers_without(&self, certificate: &Certificate) -> Vec<ed25519::PublicKey> {
        let proposal = match certificate {
            Certificate::Notarization(notarization) => Some(&notarization.proposal),
            Certificate::Finalization(finalization) => Some(&finalization.proposal),
            Certificate::Nullification(_) => None,
        };
        let has_left_view = |vote: &Vote| {
            vote.view() > certificate.view()
                || matches!(vote, Vote::Finalize(vote) if Some(&vote.proposal) == proposal)
        };
        let state = self.state.lock();
        let members = self.committee.members.iter().zip(&state.votes);
        members
            .filter(|(_, vote)| !vote.as_ref().is_some_and(has_left_view))
            .map(|((_, key), _)| key.clone())
            .collect()
    }

    pub fn get_highest_finalization(&self) -> Option<Finalization> {
        self.state.lock().finalization.clone()
    }

    pub fn encode_votes(&self) -> EncodedVotes {
        self.state.lock().votes.each_ref().map(|vote| vote.as_ref().map(|vote| vote.encode().into()))
    }

    pub fn create_report(&self, requester: NodeIndex, is_voting: bool, certified_height: u64) -> VoteReport {
        let state = self.state.lock();
        VoteReport {
            is_voting,
            certified_height,
            highest_certificate: state.certificate.as_ref().map(|certificate| certificate.encode().into()),
            highest_finalization: (state.finalization.clone())
                .map(|finalization| Certificate::Finalization(finalization).encode().into()),
            requester_vote: state.votes[requester].as_ref().map(|vote| vote.encode().into()),
        }
    }

    /// Verifies a peer's report to node `own_index`, and records its certificates. An invalid part counts as absent,
    /// as the peer could have omitted it.
    pub fn verify_report(&self, own_index: NodeIndex, report: VoteReport) -> VerifiedReport {
        for bytes in [report.highest_finalization, report.highest_certificate].into_iter().flatten() {
            self.add_reported_certificate(bytes);
        }
        let own_vote = report.requester_vote.and_then(|bytes| Vote::decode(bytes).ok());
        let own_vote =
            own_vote.filter(|vote| self.find_signer(vote) == Some(own_index) && self.verify_vote(vote));
        let state = self.state.lock();
        VerifiedReport {
            is_voting: report.is_voting,
            certified_height: report.certified_height,
            certificate_view: state.certificate.as_ref().map_or(0, |certificate| certificate.view().get()),
            finalized_view: state.finalization.as_ref().map_or(0, |finalization| finalization.view().get()),
            own_vote: own_vote.as_ref().map(identify_vote),
        }
    }

    fn add_reported_certificate(&self, bytes: Vec<u8>) {
        let scheme = &self.committee.scheme;
        let Ok(certificate) = Certificate::decode_cfg(bytes, &scheme.certificate_codec_config()) else {
            return;
        };
        let known_view = match (&certificate, &*self.state.lock()) {
            (Certificate::Finalization(_), state) => state.finalization.as_ref().map(Viewable::view),
            (_, state) => state.certificate.as_ref().map(Viewable::view),
        };
        if Some(certificate.view()) > known_view
            && certificate.epoch() == self.committee.epoch
            && certificate.verify(&mut rand::rng(), scheme, &Sequential)
        {
            self.add_certificate(certificate);
        }
    }

    fn verify_vote(&self, vote: &Vote) -> bool {
        let (rng, scheme) = (&mut rand::rng(), &self.committee.scheme);
        match vote {
            Vote::Notarize(vote) => vote.verify(rng, scheme, &Sequential),
            Vote::Nullify(vote) => vote.verify::<_, BlockDigest>(rng, scheme, &Sequential),
            Vote::Finalize(vote) => vote.verify(rng, scheme, &Sequential),
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::{
        simplex::types::{Nullification, Nullify},
        types::{Epoch, Round, View},
    };
    use commonware_utils::iter::NonEmpty;

    use super::*;
    use crate::{
        node::consensus::Scheme,
        test_support::{create_genesis, create_node_key},
    };

    fn create_registry(index: NodeIndex, logged_votes: EncodedVotes) -> VoteRegistry {
        let committee = Committee::new(&create_genesis(), &create_node_key(index)).unwrap();
        VoteRegistry::new(Arc::new(committee), logged_votes).unwrap()
    }

    fn sign_nullify(signer: NodeIndex, view: u64) -> Nullify<Scheme> {
        let registry = create_registry(signer, EncodedVotes::default());
        Nullify::sign::<BlockDigest>(&registry.committee.scheme, Round::new(Epoch::zero(), View::new(view)))
            .unwrap()
    }

    /// Returns node 1's report to node 0, in which node 0 has voted in view 8 and view 7 is nullified.
    fn create_report() -> VoteReport {
        let registry = create_registry(1, EncodedVotes::default());
        [8, 7].into_iter().for_each(|view| registry.add_vote(Vote::Nullify(sign_nullify(0, view))));
        let restarted = create_registry(1, registry.encode_votes());
        let votes = NonEmpty::new(sign_nullify(0, 7), (1..11).map(|signer| sign_nullify(signer, 7)));
        let nullification =
            Nullification::from_owned_nullifies(&restarted.committee.scheme, votes, &Sequential);
        restarted.add_certificate(Certificate::Nullification(nullification.unwrap()));
        restarted.create_report(0, false, 0)
    }

    fn verify_report(own_index: NodeIndex, report: VoteReport) -> (u64, Option<(u64, VoteKind)>) {
        let verified = create_registry(own_index, EncodedVotes::default()).verify_report(own_index, report);
        (verified.certificate_view, verified.own_vote)
    }

    #[test]
    fn report_the_latest_vote_after_a_restart() {
        assert_eq!(verify_report(0, create_report()), (7, Some((8, VoteKind::Nullify))));
    }

    #[test]
    fn relay_a_certificate_to_every_node_without_a_later_vote() {
        let registry = create_registry(1, EncodedVotes::default());
        let codec_config = registry.committee.scheme.certificate_codec_config();
        let certificate =
            Certificate::decode_cfg(create_report().highest_certificate.unwrap(), &codec_config).unwrap();
        (0..15).for_each(|signer| {
            registry.add_vote(Vote::Nullify(sign_nullify(signer, if signer < 14 { 8 } else { 7 })))
        });
        let peers = registry.list_peers_without(&certificate);
        assert_eq!(
            Vec::from_iter(peers.iter().filter_map(|key| registry.committee.find_index(key))),
            [14, 15]
        );
    }

    #[test]
    fn ignore_the_vote_of_another_node() {
        assert_eq!(verify_report(2, create_report()), (7, None));
    }

    #[test]
    fn ignore_forged_and_truncated_parts_of_a_report() {
        // The view follows the tag and the epoch.
        let corruptions: [fn(&mut Vec<u8>); 2] = [|bytes| bytes[2] += 1, |bytes| bytes.truncate(20)];
        for corrupt in corruptions {
            let mut report = create_report();
            report.highest_certificate.iter_mut().chain(&mut report.requester_vote).for_each(corrupt);
            assert_eq!(verify_report(0, report), (0, None));
        }
    }
}
