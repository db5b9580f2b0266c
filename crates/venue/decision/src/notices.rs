//! Reports certified outcomes to the instruction quorum and to gateways.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Auction,
    messages::{CertifiedBatch, SealedCover, SealedNotice, ToMember},
};
use vireo_protocol::{DecisionCertificate, Memo, ProvedDecision, wire::Outbox};
use vireo_prover::{NoticeKey, seal_cover, seal_quotes};

use crate::{
    DecisionCore,
    batch::{TradeRecord, VerifiedAuction},
    committee::Committee,
    machine::Effects,
    store::SignedBatch,
    takeover::CROSSING_MS,
};

/// The least time between two batches that one member sends again. Gateways repeat their escalations.
const RESEND_INTERVAL_MS: u64 = 200;

/// Returns the notices of the trades that `is_selected` accepts, by gateway.
fn create_notices(
    committee: &Committee,
    batch: &SignedBatch,
    is_selected: impl Fn(&TradeRecord) -> bool,
) -> BTreeMap<PublicKey, Vec<SealedNotice>> {
    let mut notices = BTreeMap::<_, Vec<_>>::new();
    for (index, trade) in batch.trades.iter().enumerate().filter(|(_, trade)| is_selected(trade)) {
        let path = batch.get_tree().create_path(index);
        let decision = ProvedDecision { decision: trade.decision.clone(), path };
        let client_gateway = committee.find_gateway(&trade.client);
        let winner_gateway = trade.get_winner().and_then(|winner| committee.find_gateway(&winner));
        let other_gateway = winner_gateway.filter(|_| winner_gateway != client_gateway);
        for gateway in client_gateway.into_iter().chain(other_gateway) {
            let mut decision = decision.clone();
            // The rivals show how many dealers were named, and a winner needs them only to check a claim.
            if Some(gateway) != client_gateway && trade.witness.is_none() {
                decision.decision.rivals.clear();
            }
            let sealed_quotes = if Some(gateway) == client_gateway {
                let key = NoticeKey::from_cash(&trade.cash);
                seal_quotes(&key, &trade.decision, &trade.quotes, &trade.currency_values, &trade.padding_salt)
            } else {
                Memo(Vec::new())
            };
            notices.entry(gateway).or_default().push(SealedNotice {
                order_digest: trade.order_digest,
                decision,
                winner: trade.get_winner().filter(|_| Some(gateway) == winner_gateway),
                sealed_quotes,
            });
        }
    }
    notices
}

fn send_notices(
    committee: &Committee,
    batch: &SignedBatch,
    certificate: &DecisionCertificate,
    outbox: &mut Outbox,
) {
    for (gateway, notices) in create_notices(committee, batch, |_| true) {
        outbox.send(gateway, &ToMember::Matched { certificate: certificate.clone(), notices });
    }
}

impl DecisionCore {
    pub(crate) fn send_to_client(&self, order_digest: &Digest, message: &ToMember, effects: &mut Effects) {
        if let Some(tracked) = self.book.get(order_digest)
            && let Some(gateway) =
                self.committee.find_gateway(&tracked.entry.auction.order.get_authorization().client)
        {
            effects.outbox.send(gateway, message);
        }
    }

    /// Reports a batch of `auctions` that this member has just certified as its coordinator.
    pub(crate) fn announce_batch(
        &self,
        certificate: &DecisionCertificate,
        auctions: &[VerifiedAuction],
        effects: &mut Effects,
    ) {
        if let Some(batch) = self.store.get(&certificate.root) {
            let matched = auctions.iter().filter(|verified| verified.outcome.is_ok());
            let matched = matched.map(|verified| &*verified.auction);
            self.send_certified_batch(certificate, &batch.trades, matched, effects);
            send_notices(&self.committee, batch, certificate, &mut effects.outbox);
        }
    }

    /// Sends each winner the second-best prices of its auction, if the market shows them.
    ///
    /// Every signer reports, so that no single member can give a dealer a false price.
    pub(crate) fn report_covers(&self, auctions: &[VerifiedAuction], effects: &mut Effects) {
        if !self.committee.market.history.are_cover_prices_shown {
            return;
        }
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        for trade in auctions.iter().flat_map(|verified| self.store.list_trades(verified.order_digest)) {
            let Some(winner) = trade.get_winner() else { continue };
            let Some(gateway) = self.committee.find_gateway(&winner) else { continue };
            let prices = trade.quotes.get(1).map(|quote| &quote.prices[..]);
            let sealed_prices = seal_cover(&NoticeKey::from_cash(&trade.cash), trade.cash.len(), prices);
            reports.entry(gateway).or_default().push(SealedCover {
                order_digest: trade.order_digest,
                winner,
                sealed_prices,
            });
        }
        for (gateway, covers) in reports {
            effects.outbox.send(gateway, &ToMember::Covers { covers });
        }
    }

    /// Answers an order that is already certified, whose gateway lacks the notice or sees nothing on the ledger.
    ///
    /// Returns `false` if this member cannot deliver the batch to the instruction quorum, so that the order has to
    /// be certified again.
    pub(crate) fn repeat_certified_outcome(
        &mut self,
        now_ms: u64,
        gateway: PublicKey,
        order_digest: Digest,
        effects: &mut Effects,
    ) -> bool {
        let Some(root) = self.store.find_resendable_root(order_digest) else {
            self.send_decisions(gateway, [order_digest].into(), effects);
            return false;
        };
        let batch = self.store.get(&root).expect("the root was just found");
        let certificate = batch.certificate.as_ref().expect("a resendable batch is certified");
        if now_ms < batch.announced_ms + CROSSING_MS {
            return true;
        }
        if now_ms < self.next_resend_ms {
            self.send_decisions(gateway, [order_digest].into(), effects);
            return true;
        }
        self.send_certified_batch(
            certificate,
            &batch.trades,
            batch.auctions.iter().map(|auction| &**auction),
            effects,
        );
        send_notices(&self.committee, batch, certificate, &mut effects.outbox);
        self.next_resend_ms = now_ms + RESEND_INTERVAL_MS;
        self.store.get_mut(&root).expect("the root was just found").announced_ms = now_ms;
        true
    }

    /// Sends `gateway` the certified decisions whose order digest or trade digest is among `keys`, and in which it
    /// hosts the client or the winner.
    pub(crate) fn send_decisions(&self, gateway: PublicKey, keys: BTreeSet<Digest>, effects: &mut Effects) {
        let certified = keys.iter().flat_map(|key| self.store.list_certified(*key));
        let batches: BTreeMap<_, _> =
            certified.map(|(batch, certificate)| (certificate.root, (batch, certificate))).collect();
        let is_selected = |trade: &TradeRecord| {
            keys.contains(&trade.order_digest) || keys.contains(&trade.decision.trade_digest)
        };
        for (batch, certificate) in batches.into_values() {
            if let Some(notices) = create_notices(&self.committee, batch, is_selected).remove(&gateway) {
                effects
                    .outbox
                    .send(gateway, &ToMember::Matched { certificate: certificate.clone(), notices });
            }
        }
    }

    fn send_certified_batch<'a>(
        &self,
        certificate: &DecisionCertificate,
        trades: &[TradeRecord],
        auctions: impl Iterator<Item = &'a Auction>,
        effects: &mut Effects,
    ) {
        if !trades.is_empty() {
            let batch = CertifiedBatch {
                certificate: certificate.clone(),
                decisions: trades.iter().map(|trade| trade.decision.clone()).collect(),
                auctions: auctions.cloned().collect(),
                cash: trades.iter().map(|trade| trade.cash.clone()).collect(),
            };
            effects.outbox.broadcast(self.committee.get_venue().instruction_nodes, &batch);
        }
    }
}
