//! Why clients' gateways repeat their auctions, which decides whether one may close without a response.
//!
//! See `journal/bug-rival-won-a-short-repeat.md` and `journal/bug-two-late-dealers-stopped-orders.md`.

use std::collections::{VecDeque, hash_map::Entry};

use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Auction, Order, messages::RepeatCause};

use crate::{context::Context, store::Store};

/// The gateway that has announced a repeat, and the order digest.
type RepeatKey = (PublicKey, Digest);

#[derive(Default)]
pub(crate) struct Repeats {
    causes: HashMap<RepeatKey, RepeatCause>,
    /// When each of `causes` is removed, oldest first.
    expiries: VecDeque<(u64, RepeatKey)>,
}

impl Repeats {
    pub fn insert(&mut self, context: &Context, key: RepeatKey, cause: RepeatCause) {
        while let Some((_, key)) = self.expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= context.now_ms) {
            self.causes.remove(&key);
        }
        if let Entry::Vacant(entry) = self.causes.entry(key) {
            entry.insert(cause);
            self.expiries.push_back((context.now_ms + context.committee.get_auction_retention_ms(), key));
        }
    }

    pub fn find_cause(&self, context: &Context, order_digest: Digest, order: &Order) -> Option<RepeatCause> {
        self.causes.get(&(context.committee.find_client_gateway(order)?, order_digest)).copied()
    }

    /// Returns whether `auction` repeats one whose winning quote has expired, and must not close without a response.
    ///
    /// It has no time for a late gateway, so the first repeats must lack no other dealer, and the winner of a later one must
    /// be no worse than the earlier quote of each missing dealer.
    /// The expired quote does not count, or its dealer could stop the repeat by giving no answer.
    /// Without a match the result depends on no price, so that a client without the funds learns nothing from it.
    pub fn requires_longer_wait(
        &self,
        context: &Context,
        store: &Store,
        order_digest: Digest,
        auction: &Auction,
        is_funded: bool,
    ) -> bool {
        if auction.is_complete() {
            return false;
        }
        let is_missing = |dealer: &PublicKey| {
            auction.order.terms.dealers.contains(dealer)
                && auction.responses.iter().all(|response| response.get_dealer() != dealer)
        };
        let earlier_digest = match self.find_cause(context, order_digest, &auction.order) {
            Some(RepeatCause::ExpiredQuote { earlier_digest }) => earlier_digest,
            Some(RepeatCause::RecentExpiry { dealer }) => {
                return !(is_funded && auction.has_winner())
                    || auction.order.terms.dealers.iter().any(|other| *other != dealer && is_missing(other));
            }
            _ => return false,
        };
        let client = auction.order.get_authorization().client;
        let earlier_prices = (store.list_trades(earlier_digest).filter(|trade| trade.client == client))
            .flat_map(|trade| trade.quotes.iter().skip(1))
            .filter(|quote| is_missing(&quote.dealer))
            .map(|quote| &quote.prices[..]);
        !(is_funded && auction.has_winner_no_worse_than(earlier_prices))
    }
}
