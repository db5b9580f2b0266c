//! Collects the encrypted cover prices of a winning quote, and opens them once the ledger has its trade.

use vireo_market::messages::SealedCover;
use vireo_protocol::TradeEffects;
use vireo_prover::{NoticeKey, count_cover_bytes, open_cover};

use super::{Answer, Dealers, outcomes::CORRECT_MEMBER_COUNT};
use crate::{context::Context, venues::DecisionNode};

impl Answer {
    /// Returns the prices that a correct member of the trade's venue has reported, if there was a second quote.
    pub(super) fn open_cover_prices(&mut self, effects: &TradeEffects) -> Option<Vec<u64>> {
        let mut covers = std::mem::take(&mut self.sealed_covers);
        covers.retain(|(venue, _), _| *venue == effects.reference.venue);
        (covers.values())
            .filter(|cover| covers.values().filter(|other| other == cover).count() >= CORRECT_MEMBER_COUNT)
            .find_map(|cover| open_cover(&NoticeKey::from_effects(effects), cover))
    }
}

impl Dealers {
    pub fn handle_covers(&mut self, context: &Context, sender: DecisionNode, covers: Vec<SealedCover>) {
        for SealedCover { order_digest, winner, sealed_prices } in covers {
            if let Some(winner) = context.accounts.find_account(&winner)
                && let Some(answer) = self.find_answer(&order_digest, winner)
                && answer.find_reports(sender.venue).is_some()
                && sealed_prices.0.len() == count_cover_bytes(answer.prices.len())
            {
                answer.sealed_covers.insert((sender.venue, sender.index), sealed_prices);
            }
        }
    }
}
