//! A client and a dealer that spend a note twice, or name notes that do not exist.

use rand::RngExt;
use vireo_crypto::{Digest, Opening};
use vireo_market::{
    Response,
    messages::{ToMember, ToVenue, get_coordinator_index},
};
use vireo_protocol::{InputNote, Mode, PaymentEffects, PaymentKind, Submission, wire::Envelope};
use vireo_prover::{
    DraftLine, Funding, OrderDraft, PaymentDraft, PayoutDraft, create_order, create_payment, create_quote,
    open_payout_memo,
};

use super::Adversary;
use crate::{
    Lie,
    directory::{DEALERS, DIRECTORY, LYING_CLIENT, LYING_DEALER, get_key, get_keys, get_member, get_name},
};

pub type OwnedNote = (InputNote, Opening);

impl Adversary {
    /// Schedules the lying client's orders, whose times count from `start_ms`.
    pub fn start_trading(&mut self, start_ms: u64) {
        let planned = self.workload.orders.values().find(|planned| planned.client == LYING_CLIENT);
        self.lying_order_time_ms = planned.map(|planned| start_ms + planned.time_ms);
    }

    pub(super) fn record_deposit(&mut self, effects: &PaymentEffects) {
        for (payout, notes) in effects.list_payout_notes().filter(|_| effects.kind == PaymentKind::Deposit) {
            let name = get_name(&payout.owner);
            if [LYING_CLIENT, LYING_DEALER].contains(&name) {
                let openings = open_payout_memo(&payout.memo, &get_keys(name).viewing_key)
                    .expect("the issuer is correct");
                self.notes
                    .insert(payout.owner, notes.into_iter().map(|note| note.body).zip(openings).collect());
            }
        }
    }

    /// Returns the member's whole deposit, spent or not, or else copies of its notes that were never created.
    fn create_funding(&mut self, member: &str) -> Funding {
        let has_lie = |lie| self.plan.lies.contains(&lie);
        let is_real =
            has_lie(Lie::DoubleSpend) && (!has_lie(Lie::NonexistentNote) || self.rng.random_bool(0.7));
        self.recorder.record_lie(if is_real { Lie::DoubleSpend } else { Lie::NonexistentNote });
        let mut funding = Funding::default();
        for &(mut note, opening) in &self.notes[&get_key(member)] {
            note.origin.output_index += if is_real { 0 } else { 100 };
            funding.add_notes(&[note], opening);
        }
        funding
    }

    pub(super) fn answer_request(&mut self, envelope: &Envelope) {
        let Ok(ToMember::Request { request, .. }) = envelope.decode() else { return };
        let order_digest =
            request.authorization.body.compute_digest(DIRECTORY.configuration.get_network_id());
        if !self.responses.contains_key(&order_digest) {
            let prices = self.workload.orders[&request.terms.reference].quotes[0].1.clone();
            let (funding, expiry_ms) = (self.create_funding(LYING_DEALER), self.get_expiry_ms());
            let quote = create_quote(
                get_keys(LYING_DEALER),
                &order_digest,
                prices,
                funding,
                expiry_ms,
                &mut self.rng,
            );
            self.responses.insert(order_digest, Response::Quote(quote));
        }
        let message = ToVenue::Response { order_digest, response: self.responses[&order_digest].clone() };
        self.outgoing.push((get_member(LYING_DEALER).gateway, Envelope::new(envelope.peer, &message)));
    }

    /// Sends the lying client's orders to alternate venues, and at times a transfer, all at once.
    pub(super) fn send_lying_orders(&mut self) {
        let (configuration, keys, gateway) =
            (&DIRECTORY.configuration, get_keys(LYING_CLIENT), get_member(LYING_CLIENT).gateway);
        let workload = self.workload.clone();
        let orders = workload.orders.values().filter(|planned| planned.client == LYING_CLIENT);
        for (venue, order) in [0, 1].into_iter().cycle().zip(orders.map(|planned| &planned.order)) {
            let lines = order.lines.iter().map(|line| DraftLine {
                instrument: line.instrument.clone(),
                side: line.side,
                quantity: line.quantity,
                limit_price: line.limit_price,
            });
            let draft = OrderDraft {
                currency_values: Vec::new(),
                order_tag: keys.viewing_key.derive_order_tag(&order.order_id),
                attempt: 0,
                reference: order.reference.clone(),
                lines: lines.collect(),
                dealers: DEALERS.map(get_key).into(),
                venues: vec![venue],
                min_quote_expiry_ms: 0,
                is_claim_allowed: order.mode == Mode::Optimistic,
                expiry_ms: self.get_expiry_ms(),
                funding: self.create_funding(LYING_CLIENT),
            };
            let (order, _) =
                create_order(keys, configuration.get_network_id(), &DIRECTORY.market, draft, &mut self.rng)
                    .expect("the instruments are listed");
            let coordinator =
                configuration.venues[usize::from(venue)].decision_nodes[get_coordinator_index(venue)];
            let message = ToVenue::Order { order, age_ms: 0, is_escalated: false };
            self.outgoing.push((gateway, Envelope::new(coordinator, &message)));
        }
        if self.rng.random() {
            let funding = self.create_funding(LYING_CLIENT);
            let notes = self.notes[&keys.get_account()].iter();
            let amounts =
                notes.filter_map(|(note, opening)| Some((note.asset, opening.get_amount()?))).collect();
            let draft = PaymentDraft {
                kind: PaymentKind::Transfer,
                payment_tag: Digest(self.rng.random()),
                funding,
                payouts: vec![PayoutDraft { payee: get_member(DEALERS[0]).address, amounts }],
                expiry_ms: self.get_expiry_ms(),
            };
            let payment =
                create_payment(keys, configuration, draft, &mut self.rng).expect("the transfer balances");
            self.submit_to_ledger(gateway, &Submission::Payment(payment));
        }
    }
}
