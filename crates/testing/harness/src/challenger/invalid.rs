//! Builds challenges that the ledger must refuse.

use std::{collections::VecDeque, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use vireo_crypto::{Secret, SigningKey};
use vireo_protocol::{ChallengeBatch, Configuration, Nullifier, Signed};

use super::{claims::ClaimTracker, sign_challenges};

/// Expiries vary by this much, so that batches of the same claims still have distinct digests.
const EXPIRY_SPREAD_MS: u64 = 4_096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Defect {
    Duplicate,
    Unfunded,
    Late,
    BadSignature,
}

const DEFECTS: [Defect; 4] = [Defect::Duplicate, Defect::Unfunded, Defect::Late, Defect::BadSignature];

pub(super) struct InvalidChallenges {
    configuration: Arc<Configuration>,
    funded_key: SigningKey,
    /// It has no bond account.
    unfunded_key: SigningKey,
    rng: ChaCha12Rng,
    batch_count: u64,
}

impl InvalidChallenges {
    pub fn new(configuration: Arc<Configuration>, funded_key: SigningKey, seed: &Secret) -> Self {
        let mut rng =
            ChaCha12Rng::from_seed(*seed.derive_secret("vireo/invalid-challenges", &()).expose_bytes());
        let unfunded_key = SigningKey::generate(&mut rng);
        Self { configuration, funded_key, unfunded_key, rng, batch_count: 0 }
    }

    /// Returns a batch with the next defect in turn. It names unknown claims while no claim suits that defect.
    pub fn create_batch(
        &mut self,
        tracker: &ClaimTracker,
        claim_count: usize,
        expiry_ms: u64,
    ) -> Signed<ChallengeBatch> {
        self.batch_count += 1;
        let defect = DEFECTS[self.batch_count as usize % DEFECTS.len()];
        let select_claim = |_| {
            let claim = match defect {
                Defect::Duplicate => self.select_item(&tracker.challenged),
                Defect::Late => self.select_item(&tracker.finalized),
                Defect::Unfunded | Defect::BadSignature => {
                    self.select_item(&tracker.pending).map(|(_, claim)| claim)
                }
            };
            claim.unwrap_or_else(|| Nullifier(self.rng.random()))
        };
        let claims = (0..claim_count).map(select_claim).collect();
        let signing_key = if defect == Defect::Unfunded { &self.unfunded_key } else { &self.funded_key };
        let mut batch = sign_challenges(
            &self.configuration,
            signing_key,
            claims,
            expiry_ms + self.batch_count % EXPIRY_SPREAD_MS,
        );
        if defect == Defect::BadSignature {
            // The signature stays well formed, so only its verification can refuse it.
            batch.body.expiry_ms += 1;
        }
        batch
    }

    fn select_item<T: Copy>(&mut self, items: &VecDeque<T>) -> Option<T> {
        (!items.is_empty()).then(|| items[self.rng.random_range(..items.len())])
    }
}
