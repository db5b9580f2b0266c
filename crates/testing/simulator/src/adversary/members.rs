//! The notes of the lying members, which they spend twice or which do not exist, and the lying client's orders.

use rand::{CryptoRng, RngExt, seq::IteratorRandom};
use vireo_crypto::{Digest, Opening, PublicKey};
use vireo_gateway::api::NewOrder;
use vireo_market::{
    CANCELLATION_MASK, Order, Waiver,
    messages::{ToVenue, get_coordinator_index},
};
use vireo_protocol::{
    InputNote, Mode, Payment, PaymentEffects, PaymentKind, Submission, VenueId, wire::Envelope,
};
use vireo_prover::{
    DraftLine, Funding, OrderDraft, PaymentDraft, PayoutDraft, create_order_with_salt, create_payment,
    open_payout_memo,
};

use super::{Adversary, list_submission_messages};
use crate::{
    ByzantineBehavior,
    directory::{DEALERS, DIRECTORY, LYING_CLIENT, LYING_DEALER, get_key, get_keys, get_member, get_name},
};

pub type OwnedNote = (InputNote, Opening);

/// How long the ledger honours the lying client's orders, which outlasts the creation of any late note.
const ORDER_LIFETIME_MS: u64 = 10_000;
const MAX_NOTE_DELAY_MS: u64 = 4_000;
/// The lying client sends each order to all its venues again after these delays. The last one follows its expiry.
const REPETITION_DELAYS_MS: [u64; 3] = [3_000, MAX_NOTE_DELAY_MS + 1_000, ORDER_LIFETIME_MS + 1_000];

fn sum_notes(notes: impl IntoIterator<Item = OwnedNote>) -> Funding {
    let mut funding = Funding::default();
    notes.into_iter().for_each(|(note, opening)| funding.add_notes(&[note], opening));
    funding
}

/// Signs `order` as a modified gateway of `client` would at `ledger_time_ms`.
pub fn sign_order(
    client: &str,
    order: &NewOrder,
    venues: Vec<VenueId>,
    funding: Funding,
    ledger_time_ms: u64,
    rng: &mut impl CryptoRng,
) -> Order {
    let keys = get_keys(client);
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
        dealers: order.dealers.iter().map(|dealer| get_key(dealer.as_str())).collect(),
        venues,
        min_quote_expiry_ms: 0,
        value_date: None,
        is_claim_allowed: order.mode.get_ledger_mode() == Mode::Optimistic,
        expiry_ms: ledger_time_ms + ORDER_LIFETIME_MS,
        funding,
    };
    let bindings =
        (vireo_protocol::InputBinding::Direct, DIRECTORY.market.find_date_bound(&DIRECTORY.configuration));
    let (order, _) = create_order_with_salt(
        keys,
        DIRECTORY.configuration.get_network_id(),
        &DIRECTORY.market,
        draft,
        rng.random(),
        bindings,
        rng,
    )
    .expect("the instruments are listed");
    order
}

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

    /// Returns the member's whole deposit, spent or not, or else notes that exist only later or never.
    pub(super) fn create_funding(&mut self, member: &str) -> Funding {
        let behaviors = [
            ByzantineBehavior::DoubleSpend,
            ByzantineBehavior::DoubleSpend,
            ByzantineBehavior::NonexistentNote,
            ByzantineBehavior::LateNote,
        ];
        let behavior = behaviors
            .into_iter()
            .filter(|behavior| self.plan.behaviors.contains(behavior))
            .choose(&mut self.rng);
        let (behavior, mut notes) =
            (behavior.unwrap_or(ByzantineBehavior::DoubleSpend), self.notes[&get_key(member)].clone());
        self.recorder.record_behavior(behavior);
        match behavior {
            ByzantineBehavior::NonexistentNote => {
                notes.iter_mut().for_each(|(note, _)| note.origin.output_index += 100)
            }
            ByzantineBehavior::LateNote => notes = self.schedule_note_creation(member),
            _ => {}
        }
        sum_notes(notes)
    }

    /// Returns a transfer of the amounts in the deposit of `member`.
    fn create_transfer(&mut self, member: &str, payee: &str, funding: Funding) -> Payment {
        let notes = self.notes[&get_key(member)].iter();
        let amounts = notes.filter_map(|(note, opening)| Some((note.asset, opening.get_amount()?))).collect();
        let draft = PaymentDraft {
            kind: PaymentKind::Transfer,
            payment_tag: Digest(self.rng.random()),
            funding,
            payouts: vec![PayoutDraft { payee: get_member(payee).address, amounts }],
            expiry_ms: self.get_expiry_ms(),
        };
        create_payment(get_keys(member), &DIRECTORY.configuration, draft, &mut self.rng)
            .expect("the transfer balances")
    }

    /// Returns the notes of a transfer from `member` to itself, which it submits after a delay.
    fn schedule_note_creation(&mut self, member: &str) -> Vec<OwnedNote> {
        let payment = self.create_transfer(member, member, sum_notes(self.notes[&get_key(member)].clone()));
        let (payout, origin) = (
            &payment.body.payouts[0],
            payment.body.compute_nullifier(DIRECTORY.configuration.get_network_id()),
        );
        let openings =
            open_payout_memo(&payout.memo, &get_keys(member).viewing_key).expect("the memo is the member's");
        let notes = payout
            .outputs
            .iter()
            .enumerate()
            .map(|(index, output)| output.create_note(payout.owner, origin, index).body);
        let notes = notes.zip(openings).collect();
        let delay_ms = self.rng.random_range(500..MAX_NOTE_DELAY_MS);
        self.send_later(
            delay_ms,
            list_submission_messages(get_member(member).gateway, &Submission::Payment(payment)),
        );
        notes
    }

    pub(super) fn send_later(
        &mut self,
        delay_ms: u64,
        messages: impl IntoIterator<Item = (PublicKey, Envelope)>,
    ) {
        self.delayed_messages.entry(self.recorder.get_time_ms() + delay_ms).or_default().extend(messages);
    }

    fn race_waiver(&mut self, coordinator: PublicKey, order: &Order) {
        self.recorder.record_behavior(ByzantineBehavior::RacedWaiver);
        let order_digest = order.get_authorization().compute_digest(DIRECTORY.configuration.get_network_id());
        let dealers = if self.rng.random() {
            CANCELLATION_MASK
        } else {
            self.rng.random_range(1..1 << order.terms.dealers.len())
        };
        let waiver = Waiver::sign(&get_keys(LYING_CLIENT).signing_key, order_digest, dealers);
        let delay_ms = self.rng.random_range(0..150)
            + if self.rng.random_bool(0.7) { 0 } else { DIRECTORY.market.quote_timeout_ms };
        let envelope = Envelope::new(coordinator, &ToVenue::Waivers(vec![waiver]));
        self.send_later(delay_ms, [(get_member(LYING_CLIENT).gateway, envelope)]);
    }

    /// Sends the lying client's orders to alternate venues, and at times a transfer, all at once.
    pub(super) fn send_lying_orders(&mut self) {
        let (configuration, gateway) = (&DIRECTORY.configuration, get_member(LYING_CLIENT).gateway);
        let (workload, has_late_notes) =
            (self.workload.clone(), self.plan.behaviors.contains(&ByzantineBehavior::LateNote));
        let orders = workload.orders.values().filter(|planned| planned.client == LYING_CLIENT);
        for (venue, order) in [0, 1].into_iter().cycle().zip(orders.map(|planned| &planned.order)) {
            let venues = if has_late_notes { vec![0, 1] } else { vec![venue] };
            let (funding, ledger_time_ms) =
                (self.create_funding(LYING_CLIENT), self.oracle.borrow().get_header().ledger_time_ms);
            let order = sign_order(LYING_CLIENT, order, venues, funding, ledger_time_ms, &mut self.rng);
            let coordinator =
                configuration.venues[usize::from(venue)].decision_nodes[get_coordinator_index(venue)];
            if self.plan.behaviors.contains(&ByzantineBehavior::RacedWaiver) {
                self.race_waiver(coordinator, &order);
            }
            let message = ToVenue::Orders { round: 0, orders: vec![order.into()] };
            self.outgoing.push((gateway, Envelope::new(coordinator, &message)));
            for delay_ms in REPETITION_DELAYS_MS.into_iter().filter(|_| has_late_notes) {
                let nodes = configuration.venues.iter().flat_map(|venue| venue.decision_nodes);
                self.send_later(delay_ms, nodes.map(|node| (gateway, Envelope::new(node, &message))));
            }
        }
        if self.rng.random() {
            let funding = self.create_funding(LYING_CLIENT);
            let payment = self.create_transfer(LYING_CLIENT, DEALERS[0], funding);
            self.submit_to_ledger(gateway, &Submission::Payment(payment));
        }
    }
}
