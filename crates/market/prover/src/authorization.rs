//! The funding of orders and quotes.

use vireo_crypto::{Digest, Opening, commit_all, sign_all};
use vireo_market::{FundedQuote, Quote, QuoteTerms, derive_price_openings};
use vireo_protocol::{InputNote, QuoteAuthorization, Signed, compute_quote_digests};

use crate::AccountKeys;

/// Input notes with their total for each asset. A wallet may know a total without knowing its terms.
///
/// The notes are sorted by public fields: the order in which a wallet selects them would rank their amounts.
#[derive(Clone, Debug, Default)]
pub struct Funding {
    pub(crate) inputs: Vec<InputNote>,
    pub(crate) totals: Vec<Opening>,
}

impl Funding {
    /// Adds notes of one asset whose commitments sum to `total`.
    ///
    /// # Panics
    ///
    /// If `notes` is empty.
    pub fn add_notes(&mut self, notes: &[InputNote], total: Opening) {
        let asset = notes[0].asset;
        let start_index = self.inputs.partition_point(|input| input.asset < asset);
        let asset_index =
            self.inputs[..start_index].chunk_by(|left, right| left.asset == right.asset).count();
        if self.inputs.get(start_index).is_some_and(|input| input.asset == asset) {
            self.totals[asset_index] += total;
        } else {
            self.totals.insert(asset_index, total);
        }
        for note in notes {
            let index =
                self.inputs.partition_point(|input| (input.asset, input.origin) <= (note.asset, note.origin));
            self.inputs.insert(index, *note);
        }
    }

    pub fn get_inputs(&self) -> &[InputNote] {
        &self.inputs
    }

    /// Returns the totals in the order of [`vireo_protocol::list_input_assets`].
    pub fn get_totals(&self) -> &[Opening] {
        &self.totals
    }
}

/// A dealer's answer to an award, before it is committed and signed.
pub struct FundingDraft<'a> {
    pub keys: &'a AccountKeys,
    pub order_digest: Digest,
    pub quote: &'a Quote,
    pub funding: Funding,
    /// Must be [`Quote::get_funding_expiry_ms`].
    pub expiry_ms: u64,
    /// Precedes the dealer's memo in the trade.
    pub memo_salt: [u8; 16],
}

/// Commits to `drafts` and signs them together. Equal drafts give equal results.
pub fn create_funded_quotes(mut drafts: Vec<FundingDraft>) -> Vec<FundedQuote> {
    let terms: Vec<_> = (drafts.iter_mut())
        .map(|draft| QuoteTerms {
            prices: draft.quote.prices.clone(),
            funding: std::mem::take(&mut draft.funding.totals),
            dealer_secret: draft.quote.dealer_secret.clone(),
            memo_key: draft.keys.viewing_key.derive_memo_key(draft.memo_salt),
        })
        .collect();
    let mut commitments = commit_all(&derive_price_openings(&terms)).into_iter();
    let bodies: Vec<_> = (drafts.iter_mut().zip(&terms).zip(QuoteTerms::compute_digests(&terms)))
        .map(|((draft, terms), terms_digest)| QuoteAuthorization {
            dealer: draft.keys.get_account(),
            prices: commitments.by_ref().take(terms.prices.len()).collect(),
            inputs: std::mem::take(&mut draft.funding.inputs),
            expiry_ms: draft.expiry_ms,
            terms_digest,
            max_wall_time_ms: draft.quote.max_wall_time_ms,
        })
        .collect();
    let digests = compute_quote_digests(drafts.iter().map(|draft| &draft.order_digest).zip(&bodies));
    let signatures =
        sign_all(&Vec::from_iter(drafts.iter().map(|draft| &draft.keys.signing_key).zip(digests)));
    (bodies.into_iter().zip(signatures).zip(terms))
        .map(|((body, signature), terms)| FundedQuote { authorization: Signed { body, signature }, terms })
        .collect()
}
