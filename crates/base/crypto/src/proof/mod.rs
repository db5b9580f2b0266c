//! Zero-knowledge proofs that committed values are in range and multiply correctly.

mod bits;
mod bulletproofs_plus;
mod encoding;
mod lookup;
mod relation;
#[cfg(test)]
mod tests;

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::rngs::ChaCha20Rng;
use rand::{CryptoRng, SeedableRng};
use serde::{Deserialize, Serialize};

pub use self::relation::{MAX_RELATION_PRODUCTS, MAX_RELATION_VALUES, PRICE_SCALE, Product, Relation};
use crate::{DecodingHint, Digest, Opening, Point, Secret, compute_commitment_hints};

/// The proof system of a network.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum ProofScheme {
    /// Tari's Bulletproofs+ range proofs, with a sigma protocol for each product.
    BulletproofsPlus,
    /// The digit lookup argument of `docs/reference/proofs.md`. It needs a small fraction of the CPU, and is unaudited.
    Lookup,
    /// The bit argument of `docs/reference/proofs.md`, which is unaudited. For large batches it needs a fraction of `Lookup`'s
    /// bytes and proving time.
    #[default]
    Bits,
}

impl ProofScheme {
    /// Every scheme.
    pub const ALL: &[Self] = &[Self::BulletproofsPlus, Self::Lookup, Self::Bits];

    fn get_name(self) -> &'static str {
        match self {
            Self::BulletproofsPlus => "bulletproofs-plus",
            Self::Lookup => "lookup",
            Self::Bits => "bits",
        }
    }
}

impl fmt::Display for ProofScheme {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// The text names no [`ProofScheme`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unknown proof scheme {0:?}: expected one of {names:?}",
    names = ProofScheme::ALL.iter().map(|scheme| scheme.get_name()).collect::<Vec<_>>())]
pub struct UnknownProofScheme(String);

impl FromStr for ProofScheme {
    type Err = UnknownProofScheme;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let scheme = Self::ALL.iter().find(|scheme| scheme.get_name().eq_ignore_ascii_case(text));
        scheme.copied().ok_or_else(|| UnknownProofScheme(text.to_owned()))
    }
}

/// An encoded proof. Its length follows from the scheme and the shape of the relation.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof(pub Vec<u8>);

impl fmt::Debug for Proof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Proof({} bytes)", self.0.len())
    }
}

/// Why a relation cannot be proved, or why a proof is refused. No variant holds a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The relation exceeds a size limit.
    #[error(
        "relation has {value_count} values and {product_count} products; \
         the limits are {MAX_RELATION_VALUES} and {MAX_RELATION_PRODUCTS}"
    )]
    RelationTooLarge { value_count: usize, product_count: usize },
    /// A product refers to a value that does not exist.
    #[error("product refers to value {index}, but the relation has {value_count} values")]
    IndexOutOfBounds { index: usize, value_count: usize },
    /// A value is negative or too large.
    #[error("value {index} is outside [0, 2^64)")]
    ValueOutOfRange { index: usize },
    /// A product does not hold.
    #[error("product {index} does not satisfy cash - accrued = round(quantity * price / 10^12)")]
    ProductMismatch { index: usize },
    /// The proof is not as long as the relation requires.
    #[error("proof has {actual} bytes, expected {expected}")]
    InvalidLength { expected: usize, actual: usize },
    /// The proof holds a scalar or a point that is not canonically encoded.
    #[error("proof holds a non-canonical scalar or point")]
    InvalidEncoding,
    /// A verification equation does not hold.
    #[error("proof does not verify")]
    VerificationFailed,
}

/// Proves `relation`. The result depends only on the arguments. [`ProofScheme::Bits`] runs on the calling thread, and
/// the other schemes on the current rayon pool.
///
/// `context` must be a hash that binds the network and every commitment from which the values derive. Schemes
/// rely on this and need not hash the commitments again; a context that omits one makes proofs forgeable.
pub fn prove(
    scheme: ProofScheme,
    context: &Digest,
    relation: &Relation<Opening>,
    rng: &mut impl CryptoRng,
) -> Result<Proof, ProofError> {
    let remainders = relation.compute_remainders()?;
    // Reused masks reveal the values, so they must differ between statements even if `rng` repeats.
    let statement = (scheme, relation.hash_statement(context), &relation.values);
    let seed = Secret::generate(rng).derive_secret("vireo/proof/masks/v1", &statement);
    let rng = &mut ChaCha20Rng::from_seed(*seed.expose_bytes());
    let result = match scheme {
        ProofScheme::BulletproofsPlus => bulletproofs_plus::prove(context, relation, &remainders, rng),
        ProofScheme::Lookup => Ok(lookup::prove(context, relation, &remainders, rng)),
        ProofScheme::Bits => Ok(bits::prove(context, relation, &remainders, rng)),
    };
    // The generator's key determines every mask, and the type has no method that erases it.
    *rng = ChaCha20Rng::from_seed([0; 32]);
    std::hint::black_box(rng);
    result
}

/// Computes the hints of `proof`, for [`ProofBatch::add_with_hints`]. Only [`ProofScheme::Bits`] uses any.
pub fn compute_proof_hints<T>(
    scheme: ProofScheme,
    relation: &Relation<T>,
    proof: &Proof,
) -> Vec<DecodingHint> {
    match scheme {
        ProofScheme::Bits => {
            compute_commitment_hints(&bits::list_points(relation, proof).unwrap_or_default())
        }
        ProofScheme::BulletproofsPlus | ProofScheme::Lookup => Vec::new(),
    }
}

/// Verifies many proofs at once, on the calling thread.
pub struct ProofBatch(Verifier);

enum Verifier {
    BulletproofsPlus(bulletproofs_plus::Verifier),
    Lookup(lookup::Verifier),
    Bits(bits::Verifier),
}

impl ProofBatch {
    /// Creates an empty batch, which is valid.
    pub fn new(scheme: ProofScheme) -> Self {
        Self(match scheme {
            ProofScheme::BulletproofsPlus => Verifier::BulletproofsPlus(Default::default()),
            ProofScheme::Lookup => Verifier::Lookup(Default::default()),
            ProofScheme::Bits => Verifier::Bits(Default::default()),
        })
    }

    /// Queues `proof` of `relation`; [`prove`] states what `context` must bind.
    ///
    /// An error means that this proof is invalid, and leaves the batch unchanged. Success means nothing
    /// until [`Self::verify`] succeeds.
    pub fn add(
        &mut self,
        context: &Digest,
        relation: &Relation<Point>,
        proof: &Proof,
    ) -> Result<(), ProofError> {
        self.add_with_hints(context, relation, proof, &[])
    }

    /// Does what [`Self::add`] does. `hints` affect only the time taken.
    pub fn add_with_hints(
        &mut self,
        context: &Digest,
        relation: &Relation<Point>,
        proof: &Proof,
        hints: &[DecodingHint],
    ) -> Result<(), ProofError> {
        relation.check_shape()?;
        match &mut self.0 {
            Verifier::BulletproofsPlus(verifier) => verifier.add(context, relation, proof),
            Verifier::Lookup(verifier) => verifier.add(context, relation, proof),
            Verifier::Bits(verifier) => verifier.add(context, relation, proof, hints),
        }
    }

    /// Succeeds if every queued proof is valid. Provers must not be able to predict `rng`.
    pub fn verify(self, rng: &mut impl CryptoRng) -> Result<(), ProofError> {
        match self.0 {
            Verifier::BulletproofsPlus(verifier) => verifier.verify(rng),
            Verifier::Lookup(verifier) => verifier.verify(rng),
            Verifier::Bits(verifier) => verifier.verify(rng),
        }
    }
}
