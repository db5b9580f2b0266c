//! The best dealer's gateway handles fewer requests than the orders send it.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeSet, VecDeque},
    rc::Rc,
};

use vireo_crypto::PublicKey;
use vireo_gateway::api::*;
use vireo_market::messages::ToMember;
use vireo_protocol::{Mode, wire::Envelope};
use vireo_prover::testing::BOND_ID;

use crate::fixture::*;

const STEP_MS: u64 = 5;

/// Delivers the venues' requests and awards to the best dealer's gateway in order, at a limited rate.
struct SlowGateway {
    fixture: Fixture,
    /// Each message with its sender and its number of requests or awards.
    queue: Rc<RefCell<VecDeque<(PublicKey, Envelope, u64)>>>,
    is_delivering: Rc<Cell<bool>>,
    /// In thousandths of a request or an award.
    token_count: u64,
    order_count: usize,
    refused_ids: BTreeSet<String>,
    open_calls: Vec<(u64, String)>,
}

impl SlowGateway {
    fn new(seed: u64) -> Self {
        // The venue has collateral for 1,000 pending claims.
        let mut fixture = Fixture::with_challenge_window(seed, 1_000);
        for _ in 0..20 {
            fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
        }
        for _ in 0..5 {
            DEALERS.into_iter().for_each(|dealer| fixture.deposit_notes(dealer, BOND_ID, &[MILLION; 100]));
        }
        let (queue, is_delivering) = (Rc::new(RefCell::new(VecDeque::new())), Rc::new(Cell::new(false)));
        let (filter_queue, is_passed, gateway) =
            (queue.clone(), is_delivering.clone(), get_gateway(DEALERS[1]));
        fixture.simulation.set_message_filter(move |sender, envelope| {
            if envelope.peer != gateway || is_passed.get() {
                return true;
            }
            let item_count = match envelope.decode() {
                Ok(ToMember::Requests(requests)) => requests.len(),
                Ok(ToMember::Awards(awards)) => awards.len(),
                _ => return true,
            };
            filter_queue.borrow_mut().push_back((*sender, envelope.clone(), item_count as u64));
            false
        });
        let (refused_ids, open_calls) = Default::default();
        Self { fixture, queue, is_delivering, token_count: 0, order_count: 0, refused_ids, open_calls }
    }

    /// Offers `order_rate` orders a second, while the gateway handles `item_rate` requests or awards a second.
    fn offer_orders(&mut self, order_rate: u64, item_rate: u64, duration_ms: u64, lifetime_ms: Option<u64>) {
        for time_ms in (0..duration_ms).step_by(STEP_MS as usize) {
            for _ in time_ms * order_rate / 1_000..(time_ms + STEP_MS) * order_rate / 1_000 {
                let order_id = self.order_count.to_string();
                let order =
                    NewOrder { lifetime_ms, ..create_order(&order_id, MILLION / 1_000, Mode::Optimistic) };
                self.open_calls.push((self.fixture.start_order(&order), order_id));
                self.order_count += 1;
            }
            self.deliver_messages(item_rate);
            self.fixture.run_for(STEP_MS);
            self.open_calls.retain(|(call_id, order_id)| {
                let reply = self.fixture.take_reply(*call_id);
                if let Some(Err(error)) = &reply {
                    assert!(
                        error.code == ErrorCode::Overloaded && error.message.contains(DEALERS[1]),
                        "{error:?}"
                    );
                    self.refused_ids.insert(order_id.clone());
                }
                reply.is_none()
            });
        }
    }

    fn deliver_messages(&mut self, item_rate: u64) {
        let mut queue = self.queue.borrow_mut();
        self.token_count = item_rate * STEP_MS + if queue.is_empty() { 0 } else { self.token_count };
        self.is_delivering.set(true);
        while let Some((sender, envelope, item_count)) =
            queue.pop_front_if(|(.., item_count)| *item_count * 1_000 <= self.token_count)
        {
            self.token_count -= item_count * 1_000;
            self.fixture.simulation.send_message(sender, envelope);
        }
        self.is_delivering.set(false);
    }

    /// Returns the number of orders that have traded with `dealer`.
    fn count_trades(&self, dealer: &str) -> usize {
        let order_ids = self.fixture.events.iter().filter_map(|event| match &event.kind {
            EventKind::Order(OrderStatus { order_id, state: OrderState::Traded(trade), .. }) => {
                (trade.counterparty == Some(parse_member(dealer))).then_some(order_id)
            }
            _ => None,
        });
        BTreeSet::from_iter(order_ids).len()
    }

    #[track_caller]
    fn check_accepted_orders_at_best_quote(&self) {
        let expected_count = self.order_count - self.refused_ids.len();
        assert_eq!(DEALERS.map(|dealer| self.count_trades(dealer)), [0, expected_count]);
    }
}

#[test]
fn keep_the_best_quote_and_the_rate_of_a_dealer_that_gets_twice_its_capacity() {
    // A trade takes one request and one award.
    let (mut network, trade_rate) = (SlowGateway::new(1), 150);
    network.offer_orders(2 * trade_rate, 2 * trade_rate, 12_000, None);
    let onset_count = network.count_trades(DEALERS[1]);

    network.offer_orders(2 * trade_rate, 2 * trade_rate, 10_000, None);

    let trade_count = (network.count_trades(DEALERS[1]) - onset_count) as u64;
    assert!(trade_count >= 10 * trade_rate * 8 / 10, "trade_count {trade_count}");
    // The excess is refused, so little remains when the orders stop.
    network.offer_orders(0, 2 * trade_rate, 4_000, None);
    network.check_accepted_orders_at_best_quote();
}

#[test]
fn refuse_no_order_while_a_dealer_works_off_the_backlog_of_a_pause() {
    let mut network = SlowGateway::new(2);
    network.offer_orders(100, 400, 1_000, None);

    network.offer_orders(100, 0, 5_000, None);
    network.offer_orders(100, 400, 9_000, None);

    network.offer_orders(0, 400, 1_500, None);
    assert_eq!(network.refused_ids.len(), 0);
    network.check_accepted_orders_at_best_quote();
}

#[test]
fn recover_from_a_pause_at_three_quarters_of_the_capacity() {
    for pause_ms in [3_000, 5_000] {
        let mut network = SlowGateway::new(5);
        network.offer_orders(150, 400, 2_000, None);

        network.offer_orders(150, 0, pause_ms, None);
        network.offer_orders(150, 400, 4 * pause_ms, None);

        network.offer_orders(0, 400, 1_000, None);
        assert_eq!(network.refused_ids.len(), 0, "pause_ms {pause_ms}");
        network.check_accepted_orders_at_best_quote();
    }
}

#[test]
fn trade_every_order_of_a_busy_client_beside_a_gateway_that_stops_responding() {
    for lifetime_ms in [None, Some(8_000)] {
        let mut network = SlowGateway::new(3);

        network.offer_orders(100, 0, 3_000, lifetime_ms);
        network.offer_orders(0, 0, lifetime_ms.unwrap_or(30_000), None);

        assert_eq!(network.count_trades(DEALERS[0]), network.order_count, "lifetime_ms {lifetime_ms:?}");
    }
}
