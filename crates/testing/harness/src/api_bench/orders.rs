//! One client's orders: their schedule, and what the client observes of them.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng, rngs::ChaCha12Rng};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};
use vireo_gateway::api::{NewOrder, NewOrderLine};
use vireo_market::Market;
use vireo_protocol::{Mode, Side};

use crate::{
    replay::{AcknowledgementGaps, Percentiles},
    sandbox::{BEST_DEALER, list_automatic_dealers},
};

/// A run fails if its orders make no progress for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Precedes the measured orders at the same rate, while the gateway's admission window and note pools grow.
pub(super) const WARM_UP_SECONDS: u32 = 4;
/// Doubles with each retry of an order, [`MAX_BACKOFF_EXPONENT`] times.
const RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_BACKOFF_EXPONENT: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Milestone {
    Acknowledged,
    /// The ledger has the order's claim or proven trade.
    Traded,
    Settled,
    /// The order was refused, or has finally failed.
    Failed,
}

enum OrderEvent {
    Due,
    RetryNeeded,
    WorseQuote,
    Reached(Milestone),
}

enum Observation {
    Connected,
    Order(String, OrderEvent, Instant),
}

#[derive(Clone)]
pub(super) struct Observer(mpsc::UnboundedSender<Observation>);

impl Observer {
    pub fn report_connection(&self) {
        drop(self.0.send(Observation::Connected));
    }

    pub fn report_reply(&self, order_id: String, is_accepted: bool) {
        self.report_milestone(
            order_id,
            if is_accepted { Milestone::Acknowledged } else { Milestone::Failed },
        );
    }

    pub fn report_milestone(&self, order_id: String, milestone: Milestone) {
        self.report_event(order_id, OrderEvent::Reached(milestone));
    }

    pub fn report_dealer(&self, order_id: &str, dealer: &str) {
        if dealer != BEST_DEALER {
            self.report_event(order_id.to_owned(), OrderEvent::WorseQuote);
        }
    }

    /// The client gets the order again after a backoff.
    pub fn request_retry(&self, order_id: String) {
        self.report_event(order_id, OrderEvent::RetryNeeded);
    }

    fn report_event(&self, order_id: String, event: OrderEvent) {
        drop(self.0.send(Observation::Order(order_id, event, Instant::now())));
    }
}

/// Latencies count from the time at which an order was due, and every figure omits the warm-up.
pub struct ClientReport {
    pub order_count: usize,
    pub settled_count: usize,
    /// The orders that did not trade with the dealer that quotes best.
    pub worse_quote_count: usize,
    /// The longest time in which the client had an order to be acknowledged, and none was.
    pub longest_gap_ms: f64,
    pub acknowledgement_ms: Option<Percentiles>,
    pub trade_ms: Option<Percentiles>,
}

/// Returns each order with its offset. Each instrument is about twice as busy as the next.
pub(super) fn create_schedule(
    market: &Market,
    rate: u32,
    seconds: u32,
    seed: u32,
) -> Vec<(Duration, NewOrder)> {
    let (mut rng, mut offset) = (ChaCha12Rng::seed_from_u64(seed.into()), Duration::ZERO);
    let create_order = |index| {
        offset += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / f64::from(rate));
        let instrument =
            &market.instruments[rng.random::<u32>().trailing_zeros() as usize % market.instruments.len()];
        let line = NewOrderLine {
            instrument: instrument.id.clone(),
            side: if rng.random() { Side::Buy } else { Side::Sell },
            quantity: rng.random_range(1..=100) * 10u64.pow(instrument.get_quantity_digits() + 1),
            limit_price: None,
        };
        let order = NewOrder {
            settlement_date: None,
            lifetime_ms: None,
            received_unix_ms: None,
            currency_values: Vec::new(),
            order_id: format!("order-{index}"),
            reference: String::new(),
            lines: vec![line],
            dealers: list_automatic_dealers(),
            mode: Mode::Optimistic.into(),
            path_count: 1,
        };
        (offset, order)
    };
    (0..rate * (WARM_UP_SECONDS + seconds)).map(create_order).collect()
}

struct OrderProgress {
    offset: Duration,
    order: NewOrder,
    retry_count: u32,
    has_worse_quote: bool,
    /// By [`Milestone`].
    is_reached: [bool; 4],
}

/// Gives a client its orders, and receives its observations.
pub(super) struct OrderDriver {
    order_sender: mpsc::UnboundedSender<NewOrder>,
    observer: Observer,
    observations: mpsc::UnboundedReceiver<Observation>,
}

impl OrderDriver {
    /// Also returns the client's ends of both channels.
    pub fn new() -> (Self, mpsc::UnboundedReceiver<NewOrder>, Observer) {
        let ((order_sender, orders), (sender, observations)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let observer = Observer(sender);
        (Self { order_sender, observer: observer.clone(), observations }, orders, observer)
    }

    async fn receive_observation(&mut self) -> Option<Observation> {
        timeout(STALL_TIMEOUT, self.observations.recv()).await.ok().flatten()
    }

    pub async fn wait_until_connected(&mut self) -> Result<()> {
        self.receive_observation().await.map(drop).context("a client cannot connect")
    }

    /// Sends each order of `schedule` at its offset from `started_at`, until the driver or its client is dropped.
    fn start_generator(&self, schedule: Vec<(Duration, NewOrder)>, started_at: Instant) {
        let (order_sender, observer) = (self.order_sender.clone(), self.observer.clone());
        // A thread sleeps more precisely than a task, whose timers have a resolution of 1 ms.
        std::thread::spawn(move || {
            schedule.into_iter().try_for_each(|(offset, order)| {
                std::thread::sleep(offset.saturating_sub(started_at.elapsed()));
                observer.report_event(order.order_id.clone(), OrderEvent::Due);
                order_sender.send(order).ok()
            })
        });
    }

    /// Fails if an order reaches a milestone twice, or is never final.
    pub async fn measure_orders(
        mut self,
        schedule: Vec<(Duration, NewOrder)>,
        started_at: Instant,
    ) -> Result<ClientReport> {
        let create_progress = |(offset, order): (Duration, NewOrder)| {
            let order_id = order.order_id.clone();
            (
                order_id,
                OrderProgress {
                    offset,
                    order,
                    retry_count: 0,
                    has_worse_quote: false,
                    is_reached: [false; 4],
                },
            )
        };
        self.start_generator(schedule.clone(), started_at);
        let mut orders: HashMap<_, _> = schedule.into_iter().map(create_progress).collect();
        let (mut open_count, mut retries) = (orders.len(), JoinSet::new());
        let (mut gaps, mut longest_gap_ms, mut worse_quote_count) = (AcknowledgementGaps::default(), 0f64, 0);
        let mut samples_ms: [Vec<f32>; 4] = Default::default();
        while open_count > 0 {
            let observation = (self.receive_observation().await).with_context(|| {
                format!("{open_count} orders are not final, and none has changed for {STALL_TIMEOUT:?}")
            })?;
            let Observation::Order(order_id, event, time) = observation else { continue };
            let Some(progress) = orders.get_mut(&order_id) else { continue };
            let time_ms = (time - started_at).as_secs_f64() * 1000.0;
            let is_measured = progress.offset.as_secs() >= WARM_UP_SECONDS.into();
            match event {
                OrderEvent::Due => gaps.record_order(time_ms),
                OrderEvent::RetryNeeded => {
                    let delay = RETRY_DELAY * (1 << progress.retry_count.min(MAX_BACKOFF_EXPONENT));
                    let (order_sender, order) = (self.order_sender.clone(), progress.order.clone());
                    progress.retry_count += 1;
                    while retries.try_join_next().is_some() {}
                    retries.spawn(async move {
                        tokio::time::sleep(delay).await;
                        drop(order_sender.send(order));
                    });
                }
                OrderEvent::WorseQuote => {
                    worse_quote_count += usize::from(is_measured && !progress.has_worse_quote);
                    progress.has_worse_quote = true;
                }
                OrderEvent::Reached(milestone) => {
                    if progress.is_reached == [false; 4] {
                        let gap_ms = gaps.record_acknowledgement(time_ms);
                        longest_gap_ms = longest_gap_ms.max(if is_measured { gap_ms } else { 0.0 });
                    }
                    let is_repeated = std::mem::replace(&mut progress.is_reached[milestone as usize], true);
                    ensure!(!is_repeated, "the report {milestone:?} of order {order_id} was repeated");
                    open_count -= usize::from(matches!(milestone, Milestone::Settled | Milestone::Failed));
                    if is_measured {
                        samples_ms[milestone as usize]
                            .push((time_ms - progress.offset.as_secs_f64() * 1000.0) as f32);
                    }
                }
            }
        }
        let [acknowledged_ms, traded_ms, settled_ms, failed_ms] = samples_ms;
        let [acknowledgement_ms, trade_ms] = [acknowledged_ms, traded_ms].map(Percentiles::compute);
        let (order_count, settled_count) = (settled_ms.len() + failed_ms.len(), settled_ms.len());
        Ok(ClientReport {
            order_count,
            settled_count,
            worse_quote_count,
            longest_gap_ms,
            acknowledgement_ms,
            trade_ms,
        })
    }
}
