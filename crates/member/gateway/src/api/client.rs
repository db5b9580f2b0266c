//! The typed asynchronous client of one gateway.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    task::unconstrained,
};
use vireo_crypto::{Digest, PublicKey, SigningKey};
use vireo_market::{InstrumentId, Market, MemberId};
use vireo_protocol::{Nullifier, Receipt, VenueId};
use vireo_transport::{Endpoint, EndpointConfig, LocalPeer, split_addresses};

use super::{
    Actor, ApiError, Arrival, Balances, BondReport, Call, Controls, DatedCall, DealerLimits, ErrorCode,
    EventBatch, EventKind, EventPoll, FailedOrder, MemberEvent, NewOrder, NewPayment, OrderReport,
    OrderState, OrderStatus, QuoteState, Reply, StreamHead, StreamItem, TradeStage, TradeUpdates, UserCall,
    VenueReport,
    connection::{Command, Connection, HEARTBEAT_INTERVAL, Link},
};

const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_QUEUED_CALLS: usize = 4096;
const MAX_QUEUED_EVENTS: usize = 16_384;
/// Bounds the resubmissions that precede a poll on the connection, and those that a gateway refuses while it catches up.
const MAX_CONCURRENT_RESUBMISSIONS: usize = 256;
/// How often a resubmission checks whether the caller's own submission has ended.
const SUBMISSION_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// One of the `api_keys` or `operator_keys` of the gateway's members file, or a key from [`super::derive_user_key`].
    /// A gateway keeps one connection for each key, so two clients that run at once need two keys.
    pub api_key: SigningKey,
    /// The gateway's node key.
    pub gateway: PublicKey,
    /// The gateway's `host:port`, or a comma-separated list with that of each replica.
    pub address: String,
    /// How long a call is repeated before it fails with [`ErrorCode::Timeout`].
    pub call_timeout: Duration,
}

impl ClientConfig {
    pub fn new(api_key: SigningKey, gateway: PublicKey, address: String) -> Self {
        Self { api_key, gateway, address, call_timeout: DEFAULT_CALL_TIMEOUT }
    }
}

/// A member and one of its order ids.
type OrderKey = (MemberId, String);
/// The submitted orders that have no final status yet, while an [`EventStream`] exists.
type OpenOrders = Option<HashMap<OrderKey, OpenOrder>>;

struct OpenOrder {
    order: NewOrder,
    /// Has a strong reference while the first [`GatewayClient::submit_order`] waits for its reply.
    first_call: Weak<()>,
    /// Whether the event stream has had no status of the order since the last reset.
    is_unreported: bool,
}

/// Clones share one connection, on which concurrent calls are pipelined and batched.
///
/// The client dials when it first needs to, reconnects by itself, follows a takeover, and repeats each call until it has a reply.
#[derive(Clone)]
pub struct GatewayClient {
    commands: mpsc::Sender<Command>,
    call_timeout: Duration,
    open_orders: Arc<Mutex<OpenOrders>>,
    actor: Option<Actor>,
    arrival: Option<Arrival>,
}

/// Sends a call and returns the value of the expected variant of [`Reply`].
macro_rules! call {
    ($client:expr, $call:expr, $pattern:pat => $value:expr) => {
        match $client.send_call($call).await? {
            $pattern => Ok($value),
            _ => Err(ApiError::new(ErrorCode::InvalidArgument, "the reply does not match its call")),
        }
    };
}

pub(super) use call;

impl GatewayClient {
    /// Starts the client on the current Tokio runtime.
    pub async fn start(config: ClientConfig) -> anyhow::Result<Self> {
        let mut endpoint_config = EndpointConfig::new(config.api_key);
        let has_replicas = split_addresses(&config.address).count() > 1;
        endpoint_config.silence_timeout = HEARTBEAT_INTERVAL / 2;
        endpoint_config.addresses = [(config.gateway, config.address)].into_iter().collect();
        endpoint_config.trusted_peers.insert(config.gateway);
        let (endpoint, events) = Endpoint::start(endpoint_config).await?;
        let link = Link::Remote { endpoint, events, gateway: config.gateway, has_replicas };
        Ok(Self::start_on_link(link).with_call_timeout(config.call_timeout))
    }

    /// Starts a client inside the gateway's own process, on the current Tokio runtime. The core's thread calls it.
    pub(crate) fn start_local(peer: LocalPeer) -> Self {
        Self::start_on_link(Link::Local { peer, core_thread: std::thread::current() })
    }

    fn start_on_link(link: Link) -> Self {
        let (commands, command_receiver) = mpsc::channel(MAX_QUEUED_CALLS);
        tokio::spawn(Connection::new(link).run(command_receiver));
        Self {
            commands,
            call_timeout: DEFAULT_CALL_TIMEOUT,
            open_orders: Arc::default(),
            actor: None,
            arrival: None,
        }
    }

    /// Returns a client on the same connection with another [`ClientConfig::call_timeout`].
    pub fn with_call_timeout(self, call_timeout: Duration) -> Self {
        Self { call_timeout, ..self }
    }

    /// Returns a client on the same connection that makes each call as a [`Call::ForUser`] of `actor`.
    pub fn with_actor(self, actor: Actor) -> Self {
        Self { actor: Some(actor), ..self }
    }

    /// Returns a client on the same connection that makes each call as a [`Call::Dated`] of `arrival`.
    pub fn with_arrival(self, arrival: Arrival) -> Self {
        Self { arrival: Some(arrival), ..self }
    }

    /// A change of a control fails with [`ErrorCode::Conflict`] if a later call has changed that control first.
    pub async fn send_call(&self, call: Call) -> Result<Reply, ApiError> {
        let call = match self.actor.clone() {
            Some(actor) => Call::ForUser(Box::new(UserCall { actor, call })),
            None => call,
        };
        let call = match self.arrival {
            Some(arrival) => Call::Dated(Box::new(DatedCall { arrival, call })),
            None => call,
        };
        let (reply_sender, reply) = oneshot::channel();
        let exchange = async {
            self.commands.send(Command { call, reply_sender }).await.ok()?;
            reply.await.ok()
        };
        tokio::time::timeout(self.call_timeout, exchange).await.ok().flatten().unwrap_or_else(|| {
            Err(ApiError::new(ErrorCode::Timeout, format!("no reply within {:?}", self.call_timeout)))
        })
    }

    /// Returns `market` with the updates and the price publication that the gateway has applied since.
    pub async fn update_market(&self, mut market: Market) -> Result<Market, ApiError> {
        loop {
            let call = Call::ListMarketUpdates { first_index: market.get_update_count() };
            let updates = call!(self, call, Reply::MarketUpdates(updates) => updates)?;
            if updates.is_empty() {
                break;
            }
            market = updates.iter().fold(market, |market, update| market.apply_update(update));
        }
        let call = Call::GetPricePublication { published_unix_ms: market.get_published_unix_ms() };
        let publication = call!(self, call, Reply::PricePublication(publication) => publication)?;
        Ok(publication.and_then(|publication| market.apply_publication(publication)).unwrap_or(market))
    }

    /// Returns once the order is durable. A duplicate returns the original's status, and an order that reuses
    /// an id with other arguments fails with [`ErrorCode::Conflict`]. Later states arrive as events.
    pub async fn submit_order(&self, member: MemberId, order: NewOrder) -> Result<OrderReport, ApiError> {
        let key = (member.clone(), order.order_id.clone());
        let (mut is_first_call, call) = (false, Arc::new(()));
        self.update_open_orders(|orders| {
            is_first_call = !orders.contains_key(&key);
            orders.entry(key.clone()).or_insert_with(|| OpenOrder {
                order: order.clone(),
                first_call: Arc::downgrade(&call),
                is_unreported: false,
            });
        });
        let report = self.send_order(member, order).await;
        let is_finished = match &report {
            Ok(report) => report.status.is_final(),
            Err(error) => error.code != ErrorCode::Timeout,
        };
        if is_first_call && is_finished {
            self.update_open_orders(|orders| drop(orders.remove(&key)));
        }
        report
    }

    /// Returns whether the order's id is new, or the error that [`Self::submit_order`] would now return for a new
    /// order. It stores nothing, so it waits for no sync.
    pub async fn check_order(&self, member: MemberId, order: NewOrder) -> Result<bool, ApiError> {
        call!(self, Call::CheckOrder { member, order }, Reply::OrderChecked { is_new } => is_new)
    }

    pub async fn get_order(&self, member: MemberId, order_id: String) -> Result<OrderReport, ApiError> {
        call!(self, Call::GetOrder { member, order_id }, Reply::Order(report) => report)
    }

    /// Stops the order's attempts, and returns its status once that is durable. An attempt that is already at a
    /// venue can still trade, so [`super::Failure::Cancelled`] is provisional at first, like every failure. An order
    /// that has traded or failed keeps its status.
    pub async fn cancel_order(&self, member: MemberId, order_id: String) -> Result<OrderReport, ApiError> {
        call!(self, Call::CancelOrder { member, order_id }, Reply::Order(report) => report)
    }

    /// Answers a request with a price for each line. The gateway declines if the dealer cannot fund the quote.
    /// A request takes one answer, and [`ErrorCode::NotFound`] means that it has expired.
    pub async fn submit_quote(
        &self,
        member: MemberId,
        request_id: Digest,
        prices: Vec<u64>,
    ) -> Result<QuoteState, ApiError> {
        self.submit_expiring_quote(member, request_id, prices, None).await
    }

    /// Like [`Self::submit_quote`], but the ledger honours the quote for at most `lifetime_ms`, which must exceed
    /// the quote timeout by [`super::MIN_QUOTE_MARGIN_MS`].
    pub async fn submit_expiring_quote(
        &self,
        member: MemberId,
        request_id: Digest,
        prices: Vec<u64>,
        lifetime_ms: Option<u64>,
    ) -> Result<QuoteState, ApiError> {
        call!(self, Call::Quote { member, request_id, prices, lifetime_ms }, Reply::Quote(state) => state)
    }

    /// Returns the instrument of each line of an open request, which gives its prices their scale.
    pub async fn list_request_instruments(
        &self,
        member: MemberId,
        request_id: Digest,
    ) -> Result<Vec<InstrumentId>, ApiError> {
        call!(self, Call::ListRequestInstruments { member, request_id }, Reply::Instruments(list) => list)
    }

    pub async fn get_controls(&self, member: MemberId) -> Result<Controls, ApiError> {
        call!(self, Call::GetControls { member }, Reply::Controls(controls) => controls)
    }

    /// Replaces all the member's limits, and returns once that is durable.
    pub async fn set_dealer_limits(
        &self,
        member: MemberId,
        limits: DealerLimits,
    ) -> Result<Controls, ApiError> {
        call!(self, Call::SetDealerLimits { member, limits }, Reply::Controls(controls) => controls)
    }

    /// Returns once the change is durable. It also works while the gateway cannot reach the ledger.
    pub async fn set_kill_switch(&self, member: MemberId, is_on: bool) -> Result<Controls, ApiError> {
        call!(self, Call::SetKillSwitch { member, is_on }, Reply::Controls(controls) => controls)
    }

    /// Returns the venues that the member trusts with its plaintext, or none if it has no list.
    pub async fn get_venues(&self, member: MemberId) -> Result<Vec<VenueId>, ApiError> {
        call!(self, Call::GetVenues { member }, Reply::Venues(venues) => venues)
    }

    /// Replaces that list, and returns once that is durable. No other venue then gets a new attempt or quote of the
    /// member. Empty `venues` remove the list.
    pub async fn set_venues(&self, member: MemberId, venues: Vec<VenueId>) -> Result<Vec<VenueId>, ApiError> {
        call!(self, Call::SetVenues { member, venues }, Reply::Venues(venues) => venues)
    }

    pub async fn decline_request(
        &self,
        member: MemberId,
        request_id: Digest,
    ) -> Result<QuoteState, ApiError> {
        call!(self, Call::Decline { member, request_id }, Reply::Quote(state) => state)
    }

    /// Returns once the balances are certified complete at `min_height` or later.
    pub async fn get_balances(&self, member: MemberId, min_height: u64) -> Result<Balances, ApiError> {
        call!(self, Call::GetBalances { member, min_height }, Reply::Balances(balances) => balances)
    }

    /// Returns once the split, transfer or withdrawal is final.
    pub async fn submit_payment(
        &self,
        member: MemberId,
        payment: NewPayment,
    ) -> Result<Arc<Receipt>, ApiError> {
        call!(self, Call::SubmitPayment { member, payment }, Reply::Receipt(receipt) => receipt)
    }

    /// Returns consecutive receipts of the member's account from the zero-based `first_sequence` on. The list
    /// is empty only if there is none.
    pub async fn list_receipts(
        &self,
        member: MemberId,
        first_sequence: u64,
        max_count: u32,
    ) -> Result<Vec<Arc<Receipt>>, ApiError> {
        call!(self, Call::ListReceipts { member, first_sequence, max_count }, Reply::Receipts(list) => list)
    }

    /// Returns a page of the member's trade events from the zero-based `first_sequence` of its account on. The
    /// ledger keeps them, so a reader that stores `next_sequence` misses none, across any restart.
    pub async fn list_trade_updates(
        &self,
        member: MemberId,
        first_sequence: u64,
    ) -> Result<TradeUpdates, ApiError> {
        call!(self, Call::ListTradeUpdates { member, first_sequence }, Reply::TradeUpdates(page) => page)
    }

    /// Challenges any claims from the gateway's bond account, and returns once the ledger has stored the
    /// challenges. It needs an operator key.
    pub async fn challenge_claims(&self, claims: Vec<Nullifier>) -> Result<(), ApiError> {
        call!(self, Call::Challenge { claims }, Reply::ChallengesStored => ())
    }

    /// Like [`Self::challenge_claims`], within the share of `member` in the gateway's limit.
    pub async fn challenge_for_member(
        &self,
        member: MemberId,
        claims: Vec<Nullifier>,
    ) -> Result<(), ApiError> {
        call!(self, Call::ChallengeForMember { member, claims }, Reply::ChallengesStored => ())
    }

    /// Withdraws from the gateway's bond account, and returns once that is final. It needs an operator key.
    pub async fn withdraw_bond(&self, operation_id: String, amount: u64) -> Result<Arc<Receipt>, ApiError> {
        call!(self, Call::WithdrawBond { operation_id, amount }, Reply::Receipt(receipt) => receipt)
    }

    /// Reads any bond account from certified state. A gateway's bond account is its node key.
    pub async fn get_bond(&self, account: PublicKey, min_height: u64) -> Result<BondReport, ApiError> {
        call!(self, Call::GetBond { account, min_height }, Reply::Bond(report) => report)
    }

    pub async fn get_venue(&self, venue: VenueId, min_height: u64) -> Result<VenueReport, ApiError> {
        call!(self, Call::GetVenue { venue, min_height }, Reply::Venue(report) => report)
    }

    /// Returns whether the auction archive can still gain the notice of a client's trade in the block at `height`.
    /// After `false`, a search of the archive is conclusive.
    pub async fn is_notice_pending(
        &self,
        member: MemberId,
        trade_digest: Digest,
        height: u64,
    ) -> Result<bool, ApiError> {
        call!(self, Call::CheckNotice { member, trade_digest, height }, Reply::NoticeChecked { is_pending } => is_pending)
    }

    /// Returns the Unix time and the ledger time of the certified block at `height`.
    pub async fn get_block_times_ms(&self, height: u64) -> Result<(u64, u64), ApiError> {
        call!(self, Call::GetBlockTime { height }, Reply::BlockTime { wall_time_ms, ledger_time_ms } => (wall_time_ms, ledger_time_ms))
    }

    /// Returns a page of the member's orders that have neither traded nor finally failed, in order of nullifier.
    pub async fn list_open_orders(
        &self,
        member: MemberId,
        after_nullifier: Option<Nullifier>,
    ) -> Result<Vec<super::OrderStatus>, ApiError> {
        call!(self, Call::ListOpenOrders { member, after_nullifier }, Reply::OpenOrders(orders) => orders)
    }

    /// Returns the accounts that are frozen as of the latest block that the gateway has read.
    pub async fn list_frozen_accounts(&self) -> Result<BTreeSet<PublicKey>, ApiError> {
        call!(self, Call::ListFrozenAccounts, Reply::FrozenAccounts(accounts) => accounts)
    }

    /// Returns once the member's events are certified complete at `min_height` or later.
    pub async fn get_stream_head(&self, member: MemberId, min_height: u64) -> Result<StreamHead, ApiError> {
        call!(self, Call::GetStreamHead { member, min_height }, Reply::StreamHead(head) => head)
    }

    /// Returns a page of the member's finally failed orders, oldest first. It starts after the one that has
    /// `after_tag`, or at the oldest that the gateway retains.
    pub async fn list_failures(
        &self,
        member: MemberId,
        after_tag: Option<u64>,
    ) -> Result<Vec<FailedOrder>, ApiError> {
        call!(self, Call::ListFailures { member, after_tag }, Reply::Failures(orders) => orders)
    }

    /// Returns the ids of the member's own traded orders among `nullifiers`, as far as the gateway still has them.
    /// It takes at most [`super::MAX_NULLIFIERS_PER_CALL`].
    pub async fn list_order_ids(
        &self,
        member: MemberId,
        nullifiers: Vec<Nullifier>,
    ) -> Result<Vec<String>, ApiError> {
        call!(self, Call::ListOrderIds { member, nullifiers }, Reply::OrderIds(order_ids) => order_ids)
    }

    /// Waits for one batch of events. A key has one poll at a time, so do not also call [`Self::subscribe_events`].
    pub async fn poll_events(&self, poll: EventPoll) -> Result<EventBatch, ApiError> {
        call!(self, Call::PollEvents(poll), Reply::Events(batch) => batch)
    }

    /// Returns the events of every member for which the key may act, from the oldest that the gateway retains.
    /// Call it once, before submitting orders.
    pub fn subscribe_events(&self, with_receipts: bool) -> EventStream {
        self.lock_open_orders().get_or_insert_default();
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        let client = self.clone();
        tokio::spawn(async move {
            // Tokio's budget would allow 128 events in each turn of the scheduler, and a busy thread has few turns.
            let forwarding = unconstrained(client.forward_events(with_receipts, &sender));
            tokio::select! {
                Err(error) = forwarding => drop(sender.send(Err(error)).await),
                () = sender.closed() => {}
            }
            *client.lock_open_orders() = None;
        });
        EventStream(receiver)
    }

    async fn send_order(&self, member: MemberId, order: NewOrder) -> Result<OrderReport, ApiError> {
        call!(self, Call::SubmitOrder { member, order }, Reply::Order(report) => report)
    }

    fn lock_open_orders(&self) -> std::sync::MutexGuard<'_, OpenOrders> {
        self.open_orders.lock().expect("no holder of the lock panics")
    }

    fn update_open_orders(&self, update: impl FnOnce(&mut HashMap<OrderKey, OpenOrder>)) {
        self.lock_open_orders().as_mut().map(update);
    }

    async fn forward_events(&self, with_receipts: bool, sender: &ItemSender) -> Result<(), ApiError> {
        let (mut cursor, mut certificates) = (None, BTreeMap::new());
        let (mut replies, mut resubmissions) = (ForwardedReplies::default(), Resubmissions::default());
        loop {
            let poll =
                EventPoll { cursor, with_receipts, cached_heights: certificates.keys().copied().collect() };
            let mut pending_batch = std::pin::pin!(self.poll_events(poll));
            let mut has_later_reply = false;
            let result = loop {
                tokio::select! {
                    biased;
                    Some((key, report)) = resubmissions.next() => {
                        has_later_reply = true;
                        // Once an order has had an event, its later statuses arrive as events too.
                        if let Some(OrderReport { status, receipt }) = report
                            && self.find_unreported_order(&key).is_some()
                        {
                            replies.0.insert(key.clone(), rank_status(&status));
                            let event = MemberEvent { member: key.0, kind: EventKind::Order(status), receipt };
                            self.forward_event(event, sender).await;
                        }
                    }
                    result = &mut pending_batch => break result,
                }
            };
            let batch = match result {
                Err(ApiError { code: ErrorCode::Timeout, .. }) => continue,
                batch => batch?,
            };
            cursor = Some(batch.next_cursor);
            if batch.is_reset {
                resubmissions = self.resubmit_open_orders();
                drop(sender.send(Ok(StreamItem::Reset)).await);
            } else if batch.is_empty() && !has_later_reply {
                replies = ForwardedReplies::default();
            }
            for event in batch.unpack_events(&mut certificates) {
                if !replies.is_superseded(&event) {
                    self.forward_event(event, sender).await;
                }
            }
        }
    }

    async fn forward_event(&self, event: MemberEvent, sender: &ItemSender) {
        if let EventKind::Order(status) = &event.kind {
            let key = (event.member.clone(), status.order_id.clone());
            self.update_open_orders(|orders| {
                if status.is_final() {
                    orders.remove(&key);
                } else if let Some(open) = orders.get_mut(&key) {
                    open.is_unreported = false;
                }
            });
        }
        drop(sender.send(Ok(StreamItem::Event(event))).await);
    }

    /// Returns an open order that has had no status since the last reset, and whether its first call is in progress.
    fn find_unreported_order(&self, key: &OrderKey) -> Option<(NewOrder, bool)> {
        let orders = self.lock_open_orders();
        let open = orders.as_ref()?.get(key).filter(|open| open.is_unreported)?;
        Some((open.order.clone(), open.first_call.strong_count() > 0))
    }

    /// Submits each open order again unless an event reports it first, which also restores it at a gateway that has
    /// lost its disk.
    fn resubmit_open_orders(&self) -> Resubmissions {
        let (calls, permits) = (Resubmissions::new(), Arc::new(Semaphore::new(MAX_CONCURRENT_RESUBMISSIONS)));
        for (key, open) in self.lock_open_orders().iter_mut().flatten() {
            open.is_unreported = true;
            let (client, key, permits) = (self.clone(), key.clone(), permits.clone());
            calls.push(FutureExt::boxed(async move {
                let report = client.resubmit_order(&key, &permits).await;
                (key, report)
            }));
        }
        calls
    }

    async fn resubmit_order(&self, key: &OrderKey, permits: &Semaphore) -> Option<OrderReport> {
        loop {
            let permit = permits.acquire().await;
            let delay = match self.find_unreported_order(key)? {
                // That call may yet be refused, after which the order must have no effect.
                (_, true) => SUBMISSION_POLL_INTERVAL,
                (order, false) => match self.send_order(key.0.clone(), order).await {
                    Err(ApiError { retry_after_ms: Some(delay_ms), .. }) => {
                        Duration::from_millis(delay_ms.into())
                    }
                    report => return report.ok(),
                },
            };
            drop(permit);
            tokio::time::sleep(delay).await;
        }
    }
}

/// The resubmissions since the last reset. They run beside the polls, since a gateway may refuse one for seconds.
type Resubmissions = FuturesUnordered<BoxFuture<'static, (OrderKey, Option<OrderReport>)>>;

/// The rank of each resubmitted order's reply, until the gateway's events have caught up with it.
///
/// A reply shows the order's present status, so it can overtake events that the client has yet to poll.
#[derive(Default)]
struct ForwardedReplies(HashMap<(MemberId, String), u8>);

impl ForwardedReplies {
    fn is_superseded(&mut self, event: &MemberEvent) -> bool {
        let EventKind::Order(status) = &event.kind else { return false };
        if self.0.is_empty() {
            return false;
        }
        let key = (event.member.clone(), status.order_id.clone());
        let is_superseded = self.0.get(&key).is_some_and(|rank| rank_status(status) < *rank);
        if !is_superseded {
            self.0.remove(&key);
        }
        is_superseded
    }
}

/// Returns a number that never decreases in the life of an order.
fn rank_status(status: &OrderStatus) -> u8 {
    match &status.state {
        OrderState::Open | OrderState::Matched { .. } | OrderState::Failed { is_final: false, .. } => 0,
        OrderState::Failed { is_final: true, .. } => 4,
        OrderState::Traded(trade) => match trade.stage {
            TradeStage::Pending => 1,
            TradeStage::Challenged { .. } => 2,
            TradeStage::Defended => 3,
            TradeStage::Settled(_) | TradeStage::Rejected(_) | TradeStage::Booked(_) => 4,
        },
    }
}

type ItemSender = mpsc::Sender<Result<StreamItem, ApiError>>;

/// Resumes by itself after a reconnection or a restart of the gateway.
pub struct EventStream(mpsc::Receiver<Result<StreamItem, ApiError>>);

impl EventStream {
    /// Waits for the next item. It is cancel safe. An error, such as an unauthorized key, ends the stream.
    pub async fn receive_item(&mut self) -> Result<StreamItem, ApiError> {
        self.0
            .recv()
            .await
            .unwrap_or_else(|| Err(ApiError::new(ErrorCode::Refused, "the event stream has ended")))
    }
}
