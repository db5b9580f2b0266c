//! Tells dealers which quotes cannot trade, and keeps this member from signing such a quote later.
//!
//! A venue can certify one order twice, with different responses, so one certificate does not show that a quote has
//! lost. Five members' reports do: they leave too few signers for a decision in which it wins. The restriction costs
//! no progress, since a member signs only auctions that include every response which it has signed before.
//!
//! Reports wait until an auction without a winner would have been signed too, so that neither their time nor their
//! grouping into messages shows whether the order matched. See `journal/loss-reports.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Response, messages::ToMember};
use vireo_protocol::wire::Outbox;

use crate::{DecisionCore, batch::VerifiedAuction, machine::Effects};

/// Past this many orders no further loss is reported, and the dealers see their quotes expire.
const MAX_REMEMBERED_ORDERS: usize = 1 << 20;
/// Report times are rounded up to a multiple of this, which bounds the number of messages.
const REPORT_INTERVAL_MS: u64 = 50;

/// (order digest, dealer), by gateway and by whether the quote is late instead of lost.
type Reports = BTreeMap<(PublicKey, bool), BTreeSet<(Digest, PublicKey)>>;

/// The quotes that this member has reported as lost, until their orders expire.
#[derive(Default)]
pub(crate) struct Losses {
    /// By order digest, a bit for each index into the order's dealers.
    dealer_masks: HashMap<Digest, u64>,
    /// (ledger time, order digest)
    expiries: BTreeSet<(u64, Digest)>,
    /// By the time at which they are due.
    unsent_reports: BTreeMap<u64, Reports>,
}

fn compute_dealer_mask(verified: &VerifiedAuction, dealer: &PublicKey) -> u64 {
    verified.auction.order.terms.dealers.binary_search(dealer).map_or(0, |index| 1 << index)
}

impl Losses {
    pub fn has_winner_lost(&self, verified: &VerifiedAuction) -> bool {
        (self.dealer_masks.get(&verified.order_digest).zip(verified.outcome.as_ref().ok()))
            .is_some_and(|(mask, winner)| mask & compute_dealer_mask(verified, winner) != 0)
    }

    pub fn remove_expired(&mut self, ledger_time_ms: u64) {
        while let Some(&(expiry_ms, order_digest)) = self.expiries.first()
            && expiry_ms <= ledger_time_ms
        {
            self.expiries.pop_first();
            self.dealer_masks.remove(&order_digest);
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.unsent_reports.keys().next().copied()
    }

    pub fn send_due_reports(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let due_reports = self.unsent_reports.extract_if(..=now_ms, |_, _| true);
        for ((gateway, is_late), quotes) in due_reports.flat_map(|(_, reports)| reports) {
            let quotes = quotes.into_iter().collect();
            outbox
                .send(gateway, &if is_late { ToMember::Late { quotes } } else { ToMember::Lost { quotes } });
        }
    }

    /// Returns `false`, and records nothing, at [`MAX_REMEMBERED_ORDERS`].
    fn record_loss(&mut self, verified: &VerifiedAuction, dealer: &PublicKey) -> bool {
        if self.dealer_masks.len() >= MAX_REMEMBERED_ORDERS {
            return false;
        }
        *self.dealer_masks.entry(verified.order_digest).or_insert_with(|| {
            self.expiries
                .insert((verified.auction.order.get_authorization().expiry_ms, verified.order_digest));
            0
        }) |= compute_dealer_mask(verified, dealer);
        true
    }
}

impl DecisionCore {
    /// Schedules the reports of the losing and the missing quotes of auctions that this member endorses, and sends
    /// their cover prices. The store must hold their trades.
    pub(crate) fn report_losses(&mut self, auctions: &[VerifiedAuction], effects: &mut Effects) {
        self.report_covers(auctions, effects);
        for verified @ VerifiedAuction { order_digest, auction, .. } in auctions {
            let winners = self.store.list_winners(*order_digest);
            let report_ms = self.book.get(order_digest).map_or(0, |tracked| tracked.report_ms);
            let due_ms = report_ms.next_multiple_of(REPORT_INTERVAL_MS);
            let mut responses = auction.responses.iter().peekable();
            for dealer in &auction.order.terms.dealers {
                let response = responses.next_if(|response| response.get_dealer() == dealer);
                let is_reported = !winners.contains(dealer)
                    && match response {
                        Some(Response::Quote(_)) => self.losses.record_loss(verified, dealer),
                        Some(Response::Decline { .. } | Response::Timeout { .. }) => false,
                        None => true,
                    };
                if is_reported && let Some(gateway) = self.committee.find_gateway(dealer) {
                    let reports = self.losses.unsent_reports.entry(due_ms).or_default();
                    reports
                        .entry((gateway, response.is_none()))
                        .or_default()
                        .insert((*order_digest, *dealer));
                }
            }
        }
    }
}
