//! Tells dealers which quotes cannot trade, and keeps this member from signing such a quote later.
//!
//! A venue can certify one order twice, with different responses, so one certificate does not show that a quote has
//! lost. Five members' reports do: they leave too few signers for a decision in which it wins. The restriction costs
//! no progress, since a member signs only auctions that include every response which it has signed before.
//! A loss is synced before it is reported, so the restriction also holds after a restart.
//!
//! Reports wait until an auction without a winner would have been signed too, so that neither their time nor their
//! grouping into messages shows whether the order matched. See `journal/loss-reports.md`.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use vireo_crypto::{Digest, PublicKey};
use vireo_market::{Response, messages::ToMember};
use vireo_protocol::wire::Outbox;

use crate::{batch::VerifiedAuction, book::compute_dealer_mask, committee::Committee};

/// Past this many orders no further loss is reported, and the dealers see their quotes expire.
const MAX_REMEMBERED_ORDERS: usize = 1 << 20;
/// Report times are rounded up to a multiple of this, which bounds the number of messages.
const REPORT_INTERVAL_MS: u64 = 200;

/// ((gateway, whether the quote is late instead of lost), (order digest, dealer))
type Report = ((PublicKey, bool), (Digest, PublicKey));
/// (due time, report)
pub(crate) type ScheduledReport = (u64, Report);

/// The losing quotes of one auction.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Loss {
    order_digest: Digest,
    pub expiry_ms: u64,
    dealer_mask: u64,
}

/// The quotes that this member has reported as lost, until their orders expire.
#[derive(Default)]
pub(crate) struct Losses {
    /// By order digest, a bit for each index into the order's dealers.
    dealer_masks: HashMap<Digest, u64>,
    /// (ledger time, order digest), in order of insertion. A late expiry delays the removal of those behind it.
    expiries: VecDeque<(u64, Digest)>,
    /// By the time at which they are due.
    unsent_reports: BTreeMap<u64, Vec<Report>>,
}

impl Losses {
    pub fn has_winner_lost(&self, verified: &VerifiedAuction) -> bool {
        (self.dealer_masks.get(&verified.order_digest).zip(verified.outcome.as_ref().ok()))
            .is_some_and(|(mask, winner)| mask & compute_dealer_mask(&verified.auction.order, winner) != 0)
    }

    pub fn remove_expired(&mut self, ledger_time_ms: u64) {
        while let Some((_, order_digest)) =
            self.expiries.pop_front_if(|(expiry_ms, _)| *expiry_ms <= ledger_time_ms)
        {
            self.dealer_masks.remove(&order_digest);
        }
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.unsent_reports.keys().next().copied()
    }

    pub fn send_due_reports(&mut self, now_ms: u64, outbox: &mut Outbox) {
        for (_, mut reports) in self.unsent_reports.extract_if(..=now_ms, |_, _| true) {
            reports.sort_unstable();
            reports.dedup();
            for reports in reports.chunk_by(|left, right| left.0 == right.0) {
                let ((gateway, is_late), quotes) =
                    (reports[0].0, reports.iter().map(|(_, quote)| *quote).collect());
                outbox.send(
                    gateway,
                    &if is_late { ToMember::Late { quotes } } else { ToMember::Lost { quotes } },
                );
            }
        }
    }

    pub fn record_loss(&mut self, Loss { order_digest, expiry_ms, dealer_mask }: Loss) {
        *self.dealer_masks.entry(order_digest).or_insert_with(|| {
            self.expiries.push_back((expiry_ms, order_digest));
            0
        }) |= dealer_mask;
    }

    /// Records the losing quotes of an auction that this member endorses, and appends the reports of those and of the
    /// missing quotes to `reports`. The returned loss must be synced before [`Self::schedule_reports`] gets them.
    ///
    /// `winners` has the winner of each decision that it has signed for the order, this one included.
    pub fn record_auction(
        &mut self,
        committee: &Committee,
        verified: &VerifiedAuction,
        winners: &[PublicKey],
        report_ms: u64,
        reports: &mut Vec<ScheduledReport>,
    ) -> Option<Loss> {
        let VerifiedAuction { order_digest, auction, .. } = verified;
        let (mut responses, mut dealer_mask) = (auction.responses.iter().peekable(), 0);
        for dealer in &auction.order.terms.dealers {
            let response = responses.next_if(|response| response.get_dealer() == dealer);
            let is_reported = !winners.contains(dealer)
                && match response {
                    Some(Response::Quote(_)) => self.dealer_masks.len() < MAX_REMEMBERED_ORDERS,
                    Some(
                        Response::Decline { .. } | Response::Timeout { .. } | Response::VenueDecline { .. },
                    ) => false,
                    None => true,
                };
            if is_reported && response.is_some() {
                dealer_mask |= compute_dealer_mask(&auction.order, dealer);
            }
            if is_reported && let Some(gateway) = committee.find_gateway(dealer) {
                reports.push((report_ms, ((gateway, response.is_none()), (*order_digest, *dealer))));
            }
        }
        let expiry_ms = auction.order.get_authorization().expiry_ms;
        (dealer_mask != 0)
            .then_some(Loss { order_digest: *order_digest, expiry_ms, dealer_mask })
            .inspect(|loss| self.record_loss(*loss))
    }

    pub fn schedule_reports(&mut self, reports: Vec<ScheduledReport>) {
        for (report_ms, report) in reports {
            self.unsent_reports
                .entry(report_ms.next_multiple_of(REPORT_INTERVAL_MS))
                .or_default()
                .push(report);
        }
    }
}
