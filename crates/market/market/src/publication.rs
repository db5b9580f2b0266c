//! The daily reference data, which one key signs and the ledger does not record.
//!
//! An order signs the limit and the currency values that it takes from this data, so nodes need not agree on it. Each
//! keeps only the latest publication.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::{Digest, Signature, SigningKey, hash};

use crate::{Market, ReferenceData};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PricePublication {
    /// Orders the publications of one publisher.
    pub published_unix_ms: u64,
    pub data: ReferenceData,
    pub signature: Signature,
}

impl Market {
    /// Returns the time of the latest publication, or 0 if there is none.
    pub fn get_published_unix_ms(&self) -> u64 {
        self.history.publication.as_ref().map_or(0, |publication| publication.published_unix_ms)
    }

    /// Returns the next publication: the data of the latest one without matured bonds, overwritten by `changes`.
    pub fn sign_publication(
        &self,
        changes: ReferenceData,
        now_unix_ms: u64,
        key: &SigningKey,
    ) -> PricePublication {
        let mut data =
            self.history.publication.as_ref().map(|latest| latest.data.clone()).unwrap_or_default();
        data.prices.retain(|id, _| {
            self.get_instrument(id).is_none_or(|listed| listed.check_tradable(self.settlement_date).is_ok())
        });
        data.prices.extend(changes.prices);
        data.currency_values.extend(changes.currency_values);
        let published_unix_ms = now_unix_ms.max(self.get_published_unix_ms().saturating_add(1));
        let digest =
            self.compute_publication_digest(published_unix_ms, &data, self.history.reappointment_index);
        let signature = key.sign(&digest);
        PricePublication { published_unix_ms, data, signature }
    }

    /// Returns the next market, or `None` unless `publication` is later than this market's and signed by its publisher
    /// for the present appointment.
    pub fn apply_publication(&self, publication: Arc<PricePublication>) -> Option<Self> {
        self.apply_signed_publication(publication, self.history.reappointment_index)
    }

    /// Like [`Self::apply_publication`], for one that was stored together with `update_count` updates.
    ///
    /// An earlier release signed no appointment. Its publication is of the present one if those updates include that.
    pub fn restore_publication(&self, publication: Arc<PricePublication>, update_count: u64) -> Option<Self> {
        self.apply_publication(publication.clone()).or_else(|| {
            self.history.reappointment_index.filter(|index| *index < update_count)?;
            self.apply_signed_publication(publication, None)
        })
    }

    fn apply_signed_publication(
        &self,
        publication: Arc<PricePublication>,
        reappointment_index: Option<u64>,
    ) -> Option<Self> {
        if publication.published_unix_ms <= self.get_published_unix_ms() {
            return None;
        }
        let digest = self.compute_publication_digest(
            publication.published_unix_ms,
            &publication.data,
            reappointment_index,
        );
        self.price_publisher?.verify(&digest, &publication.signature).ok()?;
        let mut market = self.clone();
        market.spec.history.publication = Some(publication);
        Some(market)
    }

    /// The salt binds the signature to this market, and `reappointment_index` to one appointment of its key.
    fn compute_publication_digest(
        &self,
        published_unix_ms: u64,
        data: &ReferenceData,
        reappointment_index: Option<u64>,
    ) -> Digest {
        let digest = hash("vireo/price-publication", &(self.asset_salt, published_unix_ms, data));
        reappointment_index
            .map_or(digest, |index| hash("vireo/reappointed-price-publication", &(digest, index)))
    }
}
