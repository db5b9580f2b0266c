//! Follows the changes of the market and of the committee.
//!
//! A signature names the committee's revision, and a member signs only for the latest that it knows. What it has
//! on disk stays good: it signs an old root for a new revision on request, and the ledger accepts that certificate
//! as evidence for a claim of any age.

use std::sync::Arc;

use vireo_market::Market;
use vireo_market_sync::MarketCore;
use vireo_protocol::Configuration;

use crate::{DecisionCore, book::Book, coordinator::Coordinator, machine::Effects};

impl DecisionCore {
    pub(crate) fn set_configuration(
        &mut self,
        now_ms: u64,
        configuration: Arc<Configuration>,
        effects: &mut Effects,
    ) {
        let previous_revision = self.committee.get_revision();
        Arc::make_mut(&mut self.committee).configuration = configuration;
        let revision = self.committee.get_revision();
        if revision == previous_revision {
            return;
        }
        self.store.clear_signatures();
        if self.committee.has_slot() {
            tracing::info!(revision, "the decision committee has changed");
            self.restart_proposals(now_ms, effects);
        } else {
            tracing::info!(revision, "another node has this slot; only defending claims from now on");
            self.book = Book::new(self.committee.market.quote_timeout_ms);
            self.coordinator = Coordinator::new(&self.committee, &mut self.rng);
        }
    }

    /// A member that has caught up once keeps voting while it fetches a later update, so that trading goes on.
    pub(crate) fn check_catch_up(&mut self) {
        self.has_caught_up = self.has_caught_up
            || (self.disputes.is_complete
                && !self.committee.market.is_behind(&self.committee.configuration)
                && !self.committee.market.is_roll_due(self.disputes.get_header()));
    }
}

impl MarketCore for DecisionCore {
    fn get_configuration(&self) -> &Arc<Configuration> {
        &self.committee.configuration
    }

    fn set_market(&mut self, _now_ms: u64, market: Arc<Market>, _effects: &mut Effects) {
        Arc::make_mut(&mut self.committee).market = market;
        self.check_catch_up();
    }
}
