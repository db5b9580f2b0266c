//! Simplex's Ed25519 scheme, with the same signatures and certificates, and a faster check of a batch of valid votes.

use commonware_consensus::simplex::{scheme::Namespace, types::Subject};
use commonware_cryptography::{
    Digest,
    certificate::{
        AssemblyError, Attestation, Membership, Scheme, Subject as _, Verification, Verifier,
        verify_then_assemble,
    },
    ed25519::{
        self,
        certificate::{Certificate, Generic},
    },
};
use commonware_parallel::Strategy;
use commonware_utils::{
    N3f1,
    iter::NonEmpty,
    ordered::{Quorum as _, Set},
    union_unique,
};
use rand::CryptoRng;
use vireo_crypto::{PublicKey, Signature, confirm_committee_signatures};

type LibraryScheme = Generic<Namespace>;

#[derive(Clone, Debug)]
pub(super) struct VoteScheme(LibraryScheme);

impl VoteScheme {
    /// Returns `None` if `private_key` belongs to none of `participants`.
    pub fn new(
        namespace: &[u8],
        participants: Set<ed25519::PublicKey>,
        private_key: ed25519::PrivateKey,
    ) -> Option<Self> {
        Generic::signer(namespace, participants, private_key).map(Self)
    }

    /// Returns `true` only if all of `votes` are valid. `false` decides nothing.
    fn confirm_votes(&self, subject: Subject<'_, impl Digest>, votes: &[Attestation<Self>]) -> bool {
        let convert_vote = |vote: &Attestation<Self>| {
            let (key, signature) = (self.0.participants.key(vote.signer)?, vote.signature.get()?);
            Some((PublicKey(key[..].try_into().ok()?), Signature(signature[..].try_into().ok()?)))
        };
        let message = union_unique(subject.namespace(&self.0.namespace), &subject.message());
        (votes.iter().map(convert_vote).collect::<Option<Vec<_>>>())
            .is_some_and(|signatures| confirm_committee_signatures(&message, &signatures))
    }
}

impl Verifier for VoteScheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = ed25519::PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        certificate: &Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.0.verify_certificate::<Self, _>(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        LibraryScheme::is_batchable()
    }

    fn max_certificate_size(participant_count: u32) -> usize {
        LibraryScheme::max_certificate_size(participant_count)
    }

    fn certificate_codec_config(&self) -> usize {
        self.0.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        LibraryScheme::certificate_codec_config_unbounded()
    }
}

impl Scheme for VoteScheme {
    type Signature = ed25519::Signature;

    fn me(&self) -> Option<Membership> {
        self.0.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<ed25519::PublicKey> {
        &self.0.participants
    }

    fn sign<D: Digest>(&self, subject: Self::Subject<'_, D>) -> Option<Attestation<Self>> {
        self.0.sign(subject)
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Self::Subject<'_, D>,
        vote: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.0.verify_attestation(subject, vote)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I: IntoIterator<Item = Attestation<Self>>>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        votes: I,
        strategy: &impl Strategy,
    ) -> Verification<Self> {
        let votes = Vec::from_iter(votes);
        if self.confirm_votes(subject, &votes) {
            return Verification::new(votes, Vec::new());
        }
        self.0.verify_attestations(rng, subject, votes, strategy)
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        pending_votes: I,
        verified_votes: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>, IntoIter: Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        verify_then_assemble::<Self, _, D, _, _>(self, rng, subject, pending_votes, verified_votes, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        votes: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        self.0.assemble::<Self, _>(votes)
    }

    fn is_attributable() -> bool {
        LibraryScheme::is_attributable()
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::types::{Epoch, Round, View};
    use commonware_parallel::Sequential;

    use super::*;
    use crate::{
        node::consensus::{BlockDigest, Committee},
        test_support::{create_genesis, create_node_key, create_rng},
    };

    fn create_subject(view: u64) -> Subject<'static, BlockDigest> {
        Subject::Nullify { round: Round::new(Epoch::zero(), View::new(view)) }
    }

    #[test]
    fn confirm_valid_votes_and_name_the_signer_of_an_invalid_one() {
        let genesis = create_genesis();
        let schemes = Vec::from_iter(
            (0..11).map(|index| Committee::new(&genesis, &create_node_key(index)).unwrap().scheme),
        );
        let votes = Vec::from_iter(schemes.iter().map(|scheme| scheme.sign(create_subject(1)).unwrap()));
        let has_kernel = vireo_crypto::get_backend_name() != "library";
        assert_eq!(schemes[0].confirm_votes(create_subject(1), &votes), has_kernel);

        let other_signature = Attestation { signer: votes[5].signer, signature: votes[6].signature.clone() };
        for invalid_vote in [schemes[5].sign(create_subject(2)).unwrap(), other_signature] {
            let mut votes = votes.clone();
            votes[5] = invalid_vote;
            let expected_signer = votes[5].signer;
            let Verification { verified, invalid } =
                schemes[0].verify_attestations(&mut create_rng(), create_subject(1), votes, &Sequential);
            assert_eq!((verified.len(), invalid), (10, vec![expected_signer]));
        }
    }
}
