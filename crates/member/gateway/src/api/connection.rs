//! The task that batches a client's calls, matches their replies, and repeats them until they have one.

use std::{
    collections::{BTreeSet, HashMap},
    thread::Thread,
    time::Duration,
};

use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};
use vireo_crypto::PublicKey;
use vireo_protocol::wire::{Channel, Envelope};
use vireo_transport::{Endpoint, LocalPeer, TransportEvent};

use super::{
    ApiError, Arrival, Call, DatedCall, ErrorCode, GatewayRequest, GatewayResponse, MAX_CALLS_PER_MESSAGE,
    Reply,
};

/// How long a call waits for its reply before it is sent again.
const RESEND_INTERVAL: Duration = Duration::from_secs(3);
/// The least time between two requests to dial a disconnected gateway.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);
/// How long a client with an open call waits in silence before it sends a heartbeat to a gateway with replicas. While
/// those have no answer, the transport dials the other replicas.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(150);
/// The time that a reading of the gateway's clock may take to return. Any further wait has preceded the reading.
const MAX_READING_DELAY: Duration = Duration::from_millis(500);

pub(super) struct Command {
    pub call: Call,
    pub reply_sender: oneshot::Sender<Result<Reply, ApiError>>,
}

struct OpenCall {
    command: Command,
    /// The copies that were sent under the call's current id.
    copy_count: u32,
    date: Option<Date>,
}

/// A change of a control first reads the gateway's clock. Each of its copies keeps that date, however long it is delayed.
/// Another process of the gateway replies to a copy with its own clock, on which the call is then dated by its age.
#[derive(Clone, Copy)]
struct Date {
    start_time: Instant,
    /// When the call's latest copy was sent.
    send_time: Instant,
    arrival: Option<Arrival>,
}

impl OpenCall {
    fn create_copy(&self) -> Call {
        match self.date.map(|date| date.arrival) {
            None => self.command.call.clone(),
            Some(None) => Call::GetArrivalTime,
            Some(Some(arrival)) => {
                Call::Dated(Box::new(DatedCall { arrival, call: self.command.call.clone() }))
            }
        }
    }
}

pub(super) enum Link {
    Remote {
        endpoint: Endpoint,
        events: mpsc::Receiver<TransportEvent>,
        gateway: PublicKey,
        has_replicas: bool,
    },
    Local {
        peer: LocalPeer,
        core_thread: Thread,
    },
}

impl Link {
    async fn send_request(&self, request: &GatewayRequest) {
        match self {
            Self::Remote { endpoint, gateway, .. } => endpoint.send(Envelope::new(*gateway, request)),
            Self::Local { peer, core_thread } => {
                peer.send(request).await;
                if request.0.iter().any(|(_, call)| is_dealer_answer(call)) {
                    core_thread.unpark();
                }
            }
        }
    }

    fn send_heartbeat(&self) {
        if let Self::Remote { endpoint, gateway, .. } = self {
            endpoint.dial_peer(*gateway);
        }
    }

    /// Waits for events, of which every message is from the gateway. Cancel safe.
    async fn receive_events(&mut self) -> Option<Vec<TransportEvent>> {
        match self {
            Self::Remote { events, gateway, .. } => match events.recv().await? {
                TransportEvent::Message(envelope) if envelope.peer != *gateway => Some(Vec::new()),
                event => Some(vec![event]),
            },
            Self::Local { peer, .. } => {
                Some(peer.receive().await.into_iter().map(TransportEvent::Message).collect())
            }
        }
    }
}

/// A busy core sleeps between bursts. These calls wake it, since a dealer may make hundreds of them in sequence within
/// one quote timeout.
fn is_dealer_answer(call: &Call) -> bool {
    matches!(
        call.get_inner_call(),
        Call::ListRequestInstruments { .. } | Call::Quote { .. } | Call::Decline { .. }
    )
}

/// Returns whether a copy of `call` can have an effect after an earlier copy has failed with `error`.
fn may_accept_later_copy(call: &Call, error: &ApiError) -> bool {
    error.code == ErrorCode::Overloaded
        || matches!(
            call.get_inner_call(),
            Call::SubmitOrder { .. }
                | Call::SubmitCancelledOrder { .. }
                | Call::ResumeOrder { .. }
                | Call::AcceptPrice { .. }
                | Call::CancelOrder { .. }
                | Call::RequestPrices { .. }
                | Call::Quote { .. }
                | Call::Decline { .. }
                | Call::SubmitPayment { .. }
        )
}

pub(super) struct Connection {
    link: Link,
    next_call_id: u64,
    /// Each unanswered call with the time at which it is next sent.
    calls: HashMap<u64, (OpenCall, Instant)>,
    send_times: BTreeSet<(Instant, u64)>,
    /// The time of the last message from the gateway or the last heartbeat to it.
    silent_since: Instant,
    /// No call is sent meanwhile. The transport would queue each copy, and deliver all of them to the starting gateway.
    is_disconnected: bool,
    /// The earliest time of the next request to dial.
    reconnect_time: Instant,
}

impl Connection {
    pub fn new(link: Link) -> Self {
        // A random start keeps a late reply to an earlier process with the same key from matching a call.
        let next_call_id = rand::random::<u64>() >> 1;
        let now = Instant::now();
        Self {
            link,
            next_call_id,
            calls: HashMap::new(),
            send_times: BTreeSet::new(),
            silent_since: now,
            is_disconnected: false,
            reconnect_time: now,
        }
    }

    /// Runs until every sender of `commands` is dropped.
    pub async fn run(mut self, mut commands: mpsc::Receiver<Command>) {
        let mut new_commands = Vec::new();
        let has_replicas = matches!(self.link, Link::Remote { has_replicas: true, .. });
        loop {
            let send_time = self.send_times.first().map(|(time, _)| *time);
            tokio::select! {
                command_count = commands.recv_many(&mut new_commands, MAX_CALLS_PER_MESSAGE) => {
                    if command_count == 0 {
                        return;
                    }
                    let now = Instant::now();
                    new_commands.drain(..).for_each(|command| self.add_command(command, now));
                }
                Some(events) = self.link.receive_events() => events.into_iter().for_each(|event| self.handle_event(event)),
                () = sleep_until(send_time.unwrap_or_else(Instant::now)), if send_time.is_some() => {}
                () = sleep_until(self.silent_since + HEARTBEAT_INTERVAL), if has_replicas && send_time.is_some() => {
                    self.silent_since = Instant::now();
                    self.link.send_heartbeat();
                }
                () = sleep_until(self.reconnect_time), if self.is_disconnected && send_time.is_some() => {
                    self.reconnect_time = Instant::now() + RECONNECT_INTERVAL;
                    self.link.send_heartbeat();
                }
            }
            self.send_due_calls().await;
        }
    }

    fn add_command(&mut self, command: Command, now: Instant) {
        let needs_date = command.call.can_be_superseded() && command.call.get_arrival().is_none();
        let date = needs_date.then_some(Date { start_time: now, send_time: now, arrival: None });
        self.start_call(command, date, now);
    }

    fn record_date(&mut self, call_id: u64, mut date: Date, reading: Arrival) {
        if date.arrival.is_some_and(|arrival| arrival.clock_id == reading.clock_id) {
            return;
        }
        let age = (date.send_time - date.start_time)
            .max(date.start_time.elapsed().saturating_sub(MAX_READING_DELAY));
        date.arrival =
            Some(Arrival { time_us: reading.time_us.saturating_sub(age.as_micros() as u64), ..reading });
        if let Some(OpenCall { command, .. }) = self.remove_call(call_id) {
            self.schedule_call(
                call_id,
                OpenCall { command, copy_count: 0, date: Some(date) },
                Instant::now(),
            );
        }
    }

    fn start_call(&mut self, command: Command, date: Option<Date>, send_time: Instant) {
        self.next_call_id += 1;
        self.schedule_call(self.next_call_id, OpenCall { command, copy_count: 0, date }, send_time);
    }

    fn schedule_call(&mut self, call_id: u64, call: OpenCall, send_time: Instant) {
        self.send_times.insert((send_time, call_id));
        self.calls.insert(call_id, (call, send_time));
    }

    fn remove_call(&mut self, call_id: u64) -> Option<OpenCall> {
        let (call, send_time) = self.calls.remove(&call_id)?;
        self.send_times.remove(&(send_time, call_id));
        Some(call)
    }

    fn handle_event(&mut self, event: TransportEvent) {
        let now = Instant::now();
        match event {
            TransportEvent::Message(envelope) => {
                self.silent_since = now;
                match envelope.decode() {
                    Ok(GatewayResponse(replies)) => {
                        replies.into_iter().for_each(|(call_id, reply)| self.handle_reply(call_id, reply));
                    }
                    Err(_) if envelope.channel == Channel::Status => {}
                    Err(error) => tracing::warn!(%error, "the gateway sent an invalid response"),
                }
            }
            TransportEvent::Disconnected(_) => self.is_disconnected = true,
            TransportEvent::Connected(_) => {
                if std::mem::take(&mut self.is_disconnected) {
                    self.calls.values_mut().for_each(|(_, time)| *time = now);
                    self.send_times = self.calls.keys().map(|call_id| (now, *call_id)).collect();
                }
            }
        }
    }

    fn handle_reply(&mut self, call_id: u64, reply: Result<Reply, ApiError>) {
        if let Ok(Reply::ArrivalTime(reading)) = reply
            && let Some(date) = self.calls.get(&call_id).and_then(|(call, _)| call.date)
        {
            return self.record_date(call_id, date, reading);
        }
        let Some(OpenCall { command, copy_count, date }) = self.remove_call(call_id) else { return };
        if let (Ok(reply), Some(_)) = (&reply, command.call.get_setting()) {
            self.finish_superseded_calls(call_id, &command.call, reply);
        }
        match reply {
            Err(ApiError { code: ErrorCode::Unavailable, retry_after_ms: Some(delay_ms), .. }) => {
                let send_time = Instant::now() + Duration::from_millis(delay_ms.into());
                // Under a new id, the call would replace the value of a later one.
                if command.call.get_setting().is_some() {
                    self.schedule_call(call_id, OpenCall { command, copy_count, date }, send_time);
                } else {
                    self.start_call(command, date, send_time);
                }
            }
            // A new call could again take longer than the resend interval, so this one asks for its stored refusal.
            Err(ApiError { code: ErrorCode::Refused | ErrorCode::InsufficientFunds, .. })
                if copy_count > 1
                    && matches!(
                        command.call.get_inner_call(),
                        Call::SubmitPayment { .. } | Call::WithdrawBond { .. }
                    ) =>
            {
                self.schedule_call(call_id, OpenCall { command, copy_count: 0, date }, Instant::now());
            }
            // A refusal means that the call had no effect, but the gateway may have accepted a later copy.
            Err(error) if copy_count > 1 && may_accept_later_copy(&command.call, &error) => {
                self.start_call(command, date, Instant::now());
            }
            // The send fails only if the caller no longer waits.
            reply => drop(command.reply_sender.send(reply)),
        }
    }

    /// Gives `reply` to the open calls whose value `call` has replaced. A restarted gateway would apply their copies.
    fn finish_superseded_calls(&mut self, call_id: u64, call: &Call, reply: &Reply) {
        let is_superseded = |id: &u64, (open, _): &mut (OpenCall, _)| {
            let is_earlier = match open.command.call.get_arrival().zip(call.get_arrival()) {
                Some((other, own)) => (other.time_us, *id) < (own.time_us, call_id),
                None => *id < call_id,
            };
            is_earlier && open.command.call.get_setting() == call.get_setting()
        };
        for (id, (open, send_time)) in self.calls.extract_if(is_superseded) {
            self.send_times.remove(&(send_time, id));
            drop(open.command.reply_sender.send(Ok(reply.clone())));
        }
    }

    async fn send_due_calls(&mut self) {
        let now = Instant::now();
        let mut due_calls = Vec::new();
        while let Some(&(_, call_id)) = self.send_times.first().filter(|(time, _)| *time <= now) {
            if let Some(mut call) =
                self.remove_call(call_id).filter(|call| !call.command.reply_sender.is_closed())
            {
                if !self.is_disconnected {
                    call.copy_count += 1;
                    call.date = call.date.map(|date| Date { send_time: now, ..date });
                    due_calls.push((call_id, call.create_copy()));
                }
                self.schedule_call(call_id, call, now + RESEND_INTERVAL);
            }
        }
        let mut due_calls = due_calls.into_iter().peekable();
        while due_calls.peek().is_some() {
            let request = GatewayRequest(due_calls.by_ref().take(MAX_CALLS_PER_MESSAGE).collect());
            self.link.send_request(&request).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::{Secret, SigningKey};
    use vireo_transport::EndpointConfig;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn send_one_copy_of_each_call_that_has_waited_for_a_connection() {
        let config = EndpointConfig::new(SigningKey::from_secret(&Secret::from_bytes([1; 32])));
        let ((endpoint, events), gateway) = (Endpoint::start(config).await.unwrap(), PublicKey([2; 32]));
        let mut connection = Connection::new(Link::Remote { endpoint, events, gateway, has_replicas: true });
        let mut reply_receivers = Vec::new();
        for _ in 0..100 {
            let (reply_sender, reply_receiver) = oneshot::channel();
            reply_receivers.push(reply_receiver);
            connection.handle_event(TransportEvent::Disconnected(gateway));
            connection.add_command(Command { call: Call::GetArrivalTime, reply_sender }, Instant::now());
            tokio::time::advance(RECONNECT_INTERVAL).await;
            connection.send_due_calls().await;
        }

        connection.handle_event(TransportEvent::Connected(gateway));
        connection.send_due_calls().await;

        assert_eq!(Vec::from_iter(connection.calls.values().map(|(call, _)| call.copy_count)), [1; 100]);
    }
}
