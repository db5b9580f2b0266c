//! The FROST operations, in types that make a nonce single-use. Nothing here checks what it signs.

use std::collections::BTreeMap;

use frost_ed25519::{self as frost, CheaterDetection, SigningPackage, round1, round2};
use rand_chacha::ChaCha12Rng;
use vireo_crypto::{Digest, Secret, Signature, define_bytes, encode_signed_message};
use vireo_protocol::limits::{INSTRUCTION_THRESHOLD, VENUE_COMMITTEE_SIZE};

use crate::key_share::{KeyShare, create_frost_rng, find_member_index, get_identifier};

define_bytes! {
    /// The encodings of a hiding and a binding nonce commitment.
    pub struct NonceCommitment([u8; 64])
}

define_bytes! {
    pub struct SignatureShare([u8; 32])
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SigningError {
    #[error(
        "signers must be {INSTRUCTION_THRESHOLD} distinct members, including this one with its commitment"
    )]
    InvalidSigners,
    #[error("members {0:?} sent a malformed commitment or an invalid signature share")]
    FaultyMembers(Vec<usize>),
}

/// A secret pair of nonces. Two shares from one pair would reveal the key share, so it can be neither copied nor
/// serialized, and signing consumes it:
///
/// ```compile_fail,E0382
/// # use vireo_instruction::{KeyShare, signing::*};
/// fn sign_twice(key_share: &KeyShare, nonces: Nonces, first: &SigningAttempt, second: &SigningAttempt) {
///     let _ = first.sign(key_share, nonces);
///     let _ = second.sign(key_share, nonces);
/// }
/// ```
pub struct Nonces {
    secrets: round1::SigningNonces,
    commitment: NonceCommitment,
}

impl Nonces {
    pub fn get_commitment(&self) -> NonceCommitment {
        self.commitment
    }
}

pub struct NonceGenerator(ChaCha12Rng);

impl NonceGenerator {
    /// `seed` must be secret, and must never be used for a second generator, in this process or a later one.
    pub fn new(seed: &Secret) -> Self {
        Self(create_frost_rng(seed, "vireo/frost-nonces"))
    }

    pub fn create_nonces(&mut self, key_share: &KeyShare) -> Nonces {
        let (secrets, commitments) = round1::commit(key_share.key_package.signing_share(), &mut self.0);
        let points = [commitments.hiding(), commitments.binding()]
            .map(|point| point.serialize().expect("a random nonce is not zero"));
        let commitment = NonceCommitment(points.concat().try_into().expect("a point has 32 bytes"));
        Nonces { secrets, commitment }
    }
}

fn decode_commitment(commitment: &NonceCommitment) -> Option<round1::SigningCommitments> {
    let (hiding, binding) = commitment.0.split_at(32);
    let decode_point = |bytes| round1::NonceCommitment::deserialize(bytes).ok();
    Some(round1::SigningCommitments::new(decode_point(hiding)?, decode_point(binding)?))
}

/// One digest with one set of signers and their commitments.
pub struct SigningAttempt(SigningPackage);

impl SigningAttempt {
    /// `own_nonces` are those of the caller, whose commitment therefore needs no subgroup check.
    pub fn new(
        digest: &Digest,
        signers: &[(u8, NonceCommitment)],
        own_nonces: &Nonces,
    ) -> Result<Self, SigningError> {
        if signers.len() != INSTRUCTION_THRESHOLD {
            return Err(SigningError::InvalidSigners);
        }
        let mut commitments = BTreeMap::new();
        for (member_index, commitment) in signers {
            let member_index = usize::from(*member_index);
            let decoded = if *commitment == own_nonces.commitment {
                *own_nonces.secrets.commitments()
            } else {
                decode_commitment(commitment)
                    .ok_or_else(|| SigningError::FaultyMembers(vec![member_index]))?
            };
            if member_index >= VENUE_COMMITTEE_SIZE
                || commitments.insert(get_identifier(member_index), decoded).is_some()
            {
                return Err(SigningError::InvalidSigners);
            }
        }
        Ok(Self(SigningPackage::new(commitments, &encode_signed_message(digest))))
    }

    pub fn sign(&self, key_share: &KeyShare, nonces: Nonces) -> Result<SignatureShare, SigningError> {
        let share = round2::sign(&self.0, &nonces.secrets, &key_share.key_package);
        let bytes = share.map_err(|_| SigningError::InvalidSigners)?.serialize();
        Ok(SignatureShare(bytes.try_into().expect("a scalar has 32 bytes")))
    }

    /// Verifies the signature, and the individual shares only if that fails.
    pub fn aggregate(
        &self,
        key_share: &KeyShare,
        shares: &[(u8, SignatureShare)],
    ) -> Result<Signature, SigningError> {
        let decode_share = |(member_index, share): &(u8, SignatureShare)| {
            let member_index = usize::from(*member_index);
            let share = round2::SignatureShare::deserialize(&share.0);
            Ok((
                get_identifier(member_index),
                share.map_err(|_| SigningError::FaultyMembers(vec![member_index]))?,
            ))
        };
        let shares = shares.iter().map(decode_share).collect::<Result<_, _>>()?;
        let signature =
            frost::aggregate_custom(&self.0, &shares, &key_share.public_keys, CheaterDetection::AllCheaters);
        let bytes = signature.and_then(|signature| signature.serialize()).map_err(|error| {
            let culprits: Vec<_> = error.culprits().iter().filter_map(find_member_index).collect();
            if culprits.is_empty() {
                SigningError::InvalidSigners
            } else {
                SigningError::FaultyMembers(culprits)
            }
        })?;
        Ok(Signature(bytes.try_into().expect("a signature has 64 bytes")))
    }
}

/// Signs `digest` with three key shares that one process holds, as colluding members would.
pub fn sign_with_key_shares(
    key_shares: &[&KeyShare],
    digest: &Digest,
    generator: &mut NonceGenerator,
) -> Result<Signature, SigningError> {
    let nonces: Vec<Nonces> = key_shares.iter().map(|key_share| generator.create_nonces(key_share)).collect();
    let indexes = key_shares.iter().map(|key_share| key_share.get_member_index() as u8);
    let signers: Vec<_> = indexes.clone().zip(nonces.iter().map(Nonces::get_commitment)).collect();
    let attempt = SigningAttempt::new(digest, &signers, nonces.first().ok_or(SigningError::InvalidSigners)?)?;
    let shares = key_shares.iter().zip(nonces).map(|(key_share, nonces)| attempt.sign(key_share, nonces));
    let shares = shares.collect::<Result<Vec<_>, _>>()?;
    attempt.aggregate(key_shares[0], &indexes.zip(shares).collect::<Vec<_>>())
}
