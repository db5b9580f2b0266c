//! What the members of an order's venues have said about a funded quote.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use vireo_crypto::Digest;
use vireo_protocol::{Memo, TradeEffects, VenueId, limits::DECISION_WEAK_QUORUM};
use vireo_prover::{NoticeKey, open_cover};

use crate::venues::DecisionNode;

#[derive(Default)]
pub(super) struct WinReports {
    /// The members that have signed the quote's trade.
    signers: SmallVec<[DecisionNode; 5]>,
    /// The trade that each member has named in a notice.
    pub trade_digests: SmallVec<[(DecisionNode, Digest); 1]>,
    pub first_notice_ms: Option<u64>,
    /// By decision node, as (venue, index).
    pub sealed_covers: BTreeMap<(VenueId, usize), Memo>,
}

impl WinReports {
    /// Returns whether the signers at the venue of `signer` include a correct member.
    ///
    /// The gateway then takes the trade as certified. A certificate itself would not do, since a dealer cannot compute
    /// the trade digest that binds it to the quote.
    pub fn record_signer(&mut self, signer: DecisionNode) -> bool {
        if !self.signers.contains(&signer) {
            self.signers.push(signer);
        }
        self.signers.iter().filter(|other| other.venue == signer.venue).count() >= DECISION_WEAK_QUORUM
    }

    /// Returns the prices that a correct member of the trade's venue has reported, if there was a second quote.
    pub fn open_cover_prices(&self, effects: &TradeEffects) -> Option<Vec<u64>> {
        let covers = (self.sealed_covers.iter())
            .filter_map(|((venue, _), cover)| (*venue == effects.reference.venue).then_some(cover));
        (covers.clone())
            .filter(|cover| covers.clone().filter(|other| other == cover).count() >= DECISION_WEAK_QUORUM)
            .find_map(|cover| open_cover(&NoticeKey::from_effects(effects), cover))
    }
}
