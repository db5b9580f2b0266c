//! Logs each sent price and its end, and restores them after a restart.

use std::{collections::BTreeSet, sync::Arc};

use vireo_crypto::{Digest, hash};
use vireo_market::{Market, PriceRequest};

use super::{Dealers, Prices, ReceivedRequest};
use crate::{
    api::{OrderAlias, QuoteState},
    context::Context,
    log::{LogRecord, PriceRecord, SentPrice},
    quote_records::RequestId,
};

fn compute_bond_terms_digest(market: &Market, request: &PriceRequest) -> Digest {
    let bonds =
        request.lines.iter().map(|(_, line)| market.get_instrument(&line.instrument)?.get_bond_terms());
    let terms = Vec::from_iter(bonds.map(|bond| bond.map(|bond| (bond.coupon_percent, bond.maturity_date))));
    hash("vireo/price-bond-terms", &terms)
}

fn append_record(context: &mut Context, record: PriceRecord) {
    context.log.append_change(LogRecord::Price(record));
}

impl ReceivedRequest {
    /// Logs the offer, which is valid for `lifetime_ms` from now.
    pub(super) fn log_price(&mut self, context: &mut Context, request_id: Digest, lifetime_ms: u64) {
        let price = SentPrice {
            request_id,
            dealer: context.accounts[self.pair.0].keys.get_account(),
            client: self.pair.1,
            request: self.request.clone(),
            offer: self.offer.clone(),
            lifetime_ms: self.stated_lifetime_ms,
            wall_expiry_ms: context.get_wall_time_ms() + lifetime_ms,
            bond_terms_digest: compute_bond_terms_digest(&context.market, &self.request),
        };
        append_record(context, PriceRecord::Sent(self.record.insert(Arc::new(price)).clone()));
    }

    /// Moves a sent price to the final `state`, without an event. Returns false if it is in another state.
    pub(super) fn record_end(
        &mut self,
        context: &mut Context,
        request_id: Digest,
        state: QuoteState,
    ) -> bool {
        let is_sent = self.state == Some(QuoteState::Sent);
        if is_sent {
            self.state = Some(state);
            append_record(context, PriceRecord::Ended(request_id, state));
        }
        is_sent
    }
}

impl Prices {
    /// Ends the price `request_id`, if there is one, without an event.
    pub fn record_end(&mut self, context: &mut Context, request_id: Digest, state: QuoteState) {
        if let Some(received) = self.requests.get_mut(&request_id) {
            received.record_end(context, request_id, state);
        }
    }

    fn insert_restored_price(&mut self, context: &Context, price: &Arc<SentPrice>) {
        let Some(dealer) = context.accounts.find_account(&price.dealer) else { return };
        let (pair, tag_digest) = ((dealer, price.client), price.request.tag_digest);
        // The earlier process had forgotten the previous price for this order.
        if let Some(&previous_id) = self.request_ids.get(&pair).and_then(|ids| ids.get(&tag_digest)) {
            self.take_request(previous_id);
        }
        let viewing_key = &context.accounts[dealer].keys.viewing_key;
        let received = ReceivedRequest {
            pair,
            request: price.request.clone(),
            order_alias: OrderAlias::from_tag_digest(viewing_key, price.client, tag_digest),
            relays: BTreeSet::new(),
            state: Some(QuoteState::Sent),
            offer: price.offer.clone(),
            local_expiry_ms: 0,
            stated_lifetime_ms: price.lifetime_ms,
            acceptance_count: 0,
            late_ms: 0,
            removal_ms: price.offer.expiry_ms.max(price.request.deadline_ms),
            open_request: None,
            record: Some(price.clone()),
        };
        self.removals.insert((received.removal_ms, price.request_id));
        self.request_ids.entry(pair).or_default().insert(tag_digest, price.request_id);
        self.requests.insert(price.request_id, received);
    }
}

impl Dealers {
    /// Returns the records from which every price is restored.
    pub fn list_price_records(&self) -> impl Iterator<Item = PriceRecord> {
        self.prices.removals.iter().flat_map(|&(_, request_id)| {
            let ReceivedRequest { record, state, .. } = &self.prices.requests[&request_id];
            let final_state = state.filter(|state| record.is_some() && *state != QuoteState::Sent);
            let end = final_state.map(|state| PriceRecord::Ended(request_id, state));
            record.clone().map(PriceRecord::Sent).into_iter().chain(end)
        })
    }

    /// Applies a [`PriceRecord::Sent`]. The price cannot be accepted before the catch-up.
    pub fn restore_price(&mut self, context: &Context, price: &Arc<SentPrice>) {
        self.prices.insert_restored_price(context, price);
    }

    /// Applies a [`PriceRecord::Ended`].
    pub fn restore_price_end(&mut self, request_id: Digest, state: QuoteState) {
        self.prices.requests.entry(request_id).and_modify(|received| received.state = Some(state));
    }

    /// Gives each restored price the rest of its lifetime, and its acceptances. The gateway must have just caught up.
    pub(in crate::dealers) fn resume_prices(&mut self, context: &mut Context) {
        for received in self.prices.requests.values_mut() {
            if let Some(price) = &received.record
                && price.bond_terms_digest == compute_bond_terms_digest(&context.market, &price.request)
            {
                received.local_expiry_ms = context.convert_to_local_ms(price.wall_expiry_ms);
            }
        }
        let mut declines = Vec::new();
        for key in self.quotes.list_keys(|_, open| matches!(open.request_id, RequestId::AcceptedPrice(_))) {
            let open = &self.quotes[&key];
            let RequestId::AcceptedPrice(request_id) = open.request_id else { continue };
            self.prices.requests.entry(request_id).and_modify(|received| received.acceptance_count += 1);
            if let Some(state @ QuoteState::Declined(_)) = open.get_answer().map(|answer| answer.state) {
                declines.push((request_id, state));
            }
        }
        // The earlier process may have reported a decline without logging the end of its price.
        for (request_id, state) in declines {
            self.prices.decline_acceptance(context, request_id, state);
        }
    }
}
