//! What a market change leaves uncheckable, since the history does not show which market applied to an order.

use std::collections::HashSet;

use vireo_market::{InstrumentId, Market, MarketChange};

use crate::observations::{Fingerprint, SentOrder, compute_fingerprint};

/// Returns whether every order had the collars and currency values of `market`.
pub(crate) fn has_constant_reference_data(market: &Market) -> bool {
    let mut listed_ids = HashSet::new();
    let keeps_reference_data = |change: &MarketChange| match change {
        MarketChange::ListInstrument { instrument, .. } => listed_ids.insert(instrument.id.clone()),
        MarketChange::SetReferencePrice { id, .. } => listed_ids.remove(id),
        MarketChange::SetPricePublisher(_) | MarketChange::CorrectInstrument { .. } => false,
        _ => true,
    };
    (market.get_sequence() == 0 || market.history.publication.is_none())
        && list_changes(market).all(keeps_reference_data)
}

fn list_changes(market: &Market) -> impl Iterator<Item = &MarketChange> {
    market.history.updates.iter().flat_map(|committed| &committed.update.changes)
}

/// The members and instruments that were suspended at any time.
#[derive(Default)]
pub(crate) struct Suspensions {
    accounts: HashSet<Fingerprint>,
    instruments: HashSet<InstrumentId>,
}

impl Suspensions {
    pub fn new(market: &Market) -> Self {
        let mut suspensions = Self::default();
        for change in list_changes(market) {
            match change {
                MarketChange::SuspendMember(id) | MarketChange::ReinstateMember(id) => {
                    let account = market.get_member(id).map(|member| member.address.account);
                    suspensions.accounts.extend(account.as_ref().map(compute_fingerprint));
                }
                MarketChange::SuspendInstrument(id) => _ = suspensions.instruments.insert(id.clone()),
                _ => {}
            }
        }
        suspensions
    }

    pub fn affects_order(&self, market: &Market, sent: &SentOrder) -> bool {
        let mut instruments =
            sent.lines.iter().filter_map(|line| market.get_instrument_by_assets(&line.assets?));
        self.accounts.contains(&compute_fingerprint(&sent.client))
            || sent.dealers.iter().any(|dealer| self.accounts.contains(dealer))
            || instruments.any(|instrument| self.instruments.contains(&instrument.id))
    }
}
