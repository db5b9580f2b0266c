//! What a market change leaves uncheckable, since the history does not show which market applied to an order.

use std::collections::HashSet;

use vireo_market::{Date, InstrumentId, Market, MarketChange};
use vireo_protocol::{CertifiedChange, ChangeAction, Configuration, Header};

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

/// Returns the business date of the block at `ledger_time_ms`.
pub(crate) fn find_business_date(market: &Market, ledger_time_ms: u64) -> Date {
    let next_roll = market.history.rolls.iter().find(|roll| roll.ledger_time_ms > ledger_time_ms);
    next_roll.map_or(market.settlement_date, |roll| roll.previous_date)
}

/// Returns whether `value_date` is on or after a date for which an order could trade at `ledger_time_ms`.
pub(crate) fn is_bookable_date(market: &Market, value_date: Date, ledger_time_ms: u64) -> bool {
    let mut dates =
        market.history.rolls.iter().map(|roll| roll.previous_date).chain([market.settlement_date]);
    dates.any(|date| date <= value_date && market.is_open_date(date, ledger_time_ms))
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

/// Returns whether `member` was frozen at any time from `start_unix_ms` to the last block that `is_before_end`.
pub(crate) fn was_frozen(
    configuration: &Configuration,
    member: Fingerprint,
    start_unix_ms: u64,
    is_before_end: impl Fn(&Header) -> bool,
) -> bool {
    let changes = configuration.list_changes().iter().rev();
    let mut earlier_changes = changes.filter(|certified| is_before_end(certified.get_header()));
    let find_result = |certified: &CertifiedChange| match &certified.get_change().action {
        ChangeAction::FreezeAccount { account } if compute_fingerprint(account) == member => Some(true),
        ChangeAction::UnfreezeAccount { account } if compute_fingerprint(account) == member => {
            Some(certified.get_header().wall_time_ms >= start_unix_ms)
        }
        _ => None,
    };
    earlier_changes.find_map(find_result).unwrap_or(false)
}
