//! Whether a member could deliver an order, and whether its gateway has signed for one note twice.

use std::collections::{BTreeMap, BTreeSet};

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{FundedQuote, timing::PREEMPTION_DELAY_MS};
use vireo_protocol::{Nullifier, Side, list_input_nullifiers};

use super::Oracle;
use crate::{
    directory::{LYING_DEALER, get_key, get_name},
    report::{CheckResult, require},
    workload::PlannedOrder,
};

#[derive(Clone)]
struct SentFunding {
    order_id: String,
    sent_ms: u64,
    expiry_ms: u64,
    note_ids: Vec<Nullifier>,
}

#[derive(Default)]
pub struct Fundings {
    /// By note, the first funding of the latest order that names it.
    latest_uses: BTreeMap<Nullifier, SentFunding>,
    /// The orders of which the ledger has accepted or refused a trade.
    pub decided_orders: BTreeSet<String>,
    /// The order id and the winner of each certified or accepted trade.
    pub winners: BTreeSet<(String, PublicKey)>,
}

impl Oracle {
    /// Returns whether the opening holding of `member` covers `planned` after all its other certified trades.
    ///
    /// Proceeds do not count, since a gateway may have yet to read them.
    pub(super) fn can_deliver(&self, member: &str, planned: &PlannedOrder) -> bool {
        let compute_debit = |order: &PlannedOrder, dealer: &PublicKey| match order.find_scarce_line() {
            Some(line) if line.side == Side::Buy && *dealer == get_key(member) => line.quantity,
            Some(line) if line.side == Side::Sell && order.client == member => line.quantity,
            _ => 0,
        };
        let debits: BTreeMap<_, _> = (self.fundings.winners.iter())
            .filter(|(order_id, _)| *order_id != planned.order.order_id)
            .map(|(order_id, dealer)| (order_id, compute_debit(&self.workload.orders[order_id], dealer)))
            .filter(|(_, debit)| *debit > 0)
            .collect();
        let debit = compute_debit(planned, &get_key(member));
        debit == 0 || debit + debits.values().sum::<u64>() <= self.workload.scarce_holdings[member]
    }

    /// Checks a funding that a gateway sends for the first time. Its notes must not be those of another order's
    /// recent funding, which the ledger may still honour. The sync of a funding shortens the observed hold.
    pub(super) fn check_new_funding(&mut self, order_digest: &Digest, funded: &FundedQuote) -> CheckResult {
        if self.notes.get_attempt(order_digest).get_authorization().is_netted {
            return self.check_netted_funding(order_digest, funded);
        }
        let (body, now_ms) = (&funded.authorization.body, self.recorder.get_time_ms());
        let (dealer, order_id) =
            (get_name(&body.dealer), self.notes.get_attempt_order_id(order_digest).to_owned());
        if dealer == LYING_DEALER || self.has_lost_disk(dealer) {
            return Ok(());
        }
        let (ledger_time_ms, note_ids) =
            (self.get_header().ledger_time_ms, list_input_nullifiers(body.dealer, &body.inputs).collect());
        let funding = SentFunding { order_id, sent_ms: now_ms, expiry_ms: body.expiry_ms, note_ids };
        for &note_id in &funding.note_ids {
            let latest_use = self.fundings.latest_uses.entry(note_id).or_insert_with(|| funding.clone());
            if latest_use.order_id != funding.order_id {
                let earlier = std::mem::replace(latest_use, funding.clone());
                let is_released = now_ms - earlier.sent_ms >= PREEMPTION_DELAY_MS / 2
                    || earlier.expiry_ms <= ledger_time_ms
                    || !self.notes.are_unspent(&earlier.note_ids)
                    || self.fundings.decided_orders.contains(&earlier.order_id);
                require!(
                    P12,
                    is_released,
                    "{dealer} funds {} with a note of {}",
                    funding.order_id,
                    earlier.order_id
                );
            }
        }
        Ok(())
    }
}
