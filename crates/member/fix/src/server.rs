//! Runs the acceptor behind sockets, the gateway's API and a durable log.

use std::{collections::HashMap, io, pin::pin, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::{unconstrained, yield_now},
    time::{Instant, sleep_until},
};
use vireo_gateway::{
    api::{Call, GatewayClient},
    front_end::{ByteBudget, Connection, ConnectionSlot, Directory, FIX_LOG, FrontEnd, Reservation},
};
use vireo_market::MemberId;
use vireo_runtime::{SystemClock, WallClock};

use crate::{
    Acceptor, AcceptorConfig, Action, ConnectionId, Input, Time, codec::UtcTimestamp,
    storage::check_log_entries,
};

const GENERATION_BYTES: usize = 16 << 20;
/// Sockets are not read while this many inputs wait. It is also the length of the longest burst.
const MAX_QUEUED_INPUTS: usize = 1024;
/// Few enough that their reports delay an order by less than a sync does.
const MAX_EVENTS_PER_BURST: usize = 32;
const READ_BUFFER_BYTES: usize = 16 << 10;
/// A socket is not read while this much of its input waits, which bounds the time by which it delays the others.
const MAX_QUEUED_BYTES_PER_CONNECTION: usize = 4 * READ_BUFFER_BYTES;

struct QueuedInput {
    input: Input,
    /// For received bytes: when they reached the host, and their part of [`MAX_QUEUED_BYTES_PER_CONNECTION`].
    receipt: Option<(Instant, OwnedSemaphorePermit)>,
}

impl From<Input> for QueuedInput {
    fn from(input: Input) -> Self {
        Self { input, receipt: None }
    }
}

/// Serves FIX on `front_end` until its session ends.
pub async fn serve(front_end: FrontEnd) -> anyhow::Result<()> {
    let FrontEnd {
        mut listener,
        client,
        mut directory,
        readiness,
        ledger_clock,
        configuration,
        data_directory,
        session,
        ..
    } = front_end;
    let Directory { market, credentials, .. } = directory.borrow_and_update().clone();
    let config = AcceptorConfig {
        network_id: *configuration.get_network_id(),
        market,
        credentials,
        generation_bytes: GENERATION_BYTES,
        max_events_per_burst: MAX_EVENTS_PER_BURST,
        continuity: session.get_continuity(),
    };
    let entries = session.read_log(FIX_LOG).await?;
    let recover_state = move || {
        check_log_entries(&data_directory, &entries)?;
        Acceptor::new(config, &Vec::from_iter(entries.into_iter().map(|entry| entry.bytes)))
    };
    let mut acceptor = tokio::task::spawn_blocking(recover_state).await??;
    let (synced_sender, mut synced_actions) = mpsc::unbounded_channel();
    let log_writer = session.open_writer(FIX_LOG, synced_sender)?;
    let (input_sender, mut input_receiver) = mpsc::channel(MAX_QUEUED_INPUTS);
    let (call_sender, calls) = mpsc::unbounded_channel();
    tokio::spawn(forward_calls(client, calls, input_sender.clone()));
    let mut driver =
        Driver { call_sender, input_sender, budget: ByteBudget::default(), writers: HashMap::new() };

    let started_at = Instant::now();
    let get_time = || Time {
        monotonic_ms: started_at.elapsed().as_millis() as u64,
        utc: UtcTimestamp(SystemClock.get_unix_time_ms()),
    };
    let mut directory_changes = directory.clone();
    // Returns the current time.
    let mut update_acceptor = |acceptor: &mut Acceptor| {
        let (ledger_time_ms, time) = (ledger_clock.estimate_time_ms(), get_time());
        acceptor.set_clock_lag_ms(ledger_time_ms.unwrap_or(0).saturating_sub(time.utc.0));
        acceptor.set_catching_up(ledger_time_ms.is_none());
        acceptor.set_reconnection_period(!readiness.has_reconnection_period_ended());
        if directory.has_changed().unwrap_or(false) {
            acceptor.set_directory(time, directory.borrow_and_update().clone());
        }
        time
    };
    let (mut timer, mut inputs, mut last_id) = (pin!(sleep_until(started_at)), Vec::new(), 0);
    loop {
        let effects = acceptor.advance(get_time());
        if !effects.log_commands.is_empty() {
            log_writer.send_commands(effects.log_commands)?;
        }
        session.wait_until_unfenced().await?;
        driver.perform_actions(effects.actions);
        let deadline = acceptor
            .get_next_deadline_ms()
            .map(|deadline_ms| started_at + Duration::from_millis(deadline_ms));
        if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
            timer.as_mut().reset(deadline);
        }
        let is_due = deadline.is_some_and(|deadline| deadline <= Instant::now());
        // The order is random, so that neither new connections nor the input of open ones starve the other.
        tokio::select! {
            Some(actions) = synced_actions.recv() => driver.perform_actions(actions),
            (connection, _) = listener.accept_connection() => {
                last_id += 1;
                acceptor.handle_input(get_time(), Input::Connected(last_id));
                driver.start_connection(last_id, connection);
            }
            _ = input_receiver.recv_many(&mut inputs, MAX_QUEUED_INPUTS) => {
                let (now, time) = (Instant::now(), update_acceptor(&mut acceptor));
                for QueuedInput { input, receipt } in inputs.drain(..) {
                    let age = receipt.map_or(Duration::ZERO, |(arrival_time, _permit)| now - arrival_time);
                    acceptor.handle_delayed_input(time, input, age.as_millis() as u64);
                }
            }
            // A revocation also ends a silent session.
            result = directory_changes.changed() => {
                result?;
                update_acceptor(&mut acceptor);
            }
            // Yielding lets the connections and the calls that this burst has woken run before the next one.
            () = yield_now(), if is_due => {}
            () = &mut timer, if deadline.is_some() && !is_due => {}
        }
    }
}

/// Passes `calls` to the core in their order, which separate tasks would not preserve.
async fn forward_calls(
    client: GatewayClient,
    mut calls: mpsc::UnboundedReceiver<(u64, Call)>,
    input_sender: mpsc::Sender<QueuedInput>,
) {
    let (client, input_sender, mut exchanges) = (&client, &input_sender, FuturesUnordered::new());
    loop {
        tokio::select! {
            Some((call_id, call)) = calls.recv() => exchanges.push(async move {
                // A cooperative yield before the call is queued would let a later one overtake it.
                let reply = unconstrained(client.send_call(call)).await;
                drop(input_sender.send(Input::Reply(call_id, reply).into()).await);
            }),
            Some(()) = exchanges.next() => {}
            else => return,
        }
    }
}

struct Driver {
    call_sender: mpsc::UnboundedSender<(u64, Call)>,
    input_sender: mpsc::Sender<QueuedInput>,
    budget: ByteBudget,
    writers: HashMap<ConnectionId, Writer>,
}

/// Unsent bytes, which are charged to the connection's member if it has one.
type Output = (Vec<u8>, Option<Reservation>);

/// Dropping it closes its connection after the queued output.
struct Writer {
    sender: mpsc::UnboundedSender<Output>,
    slot: Arc<ConnectionSlot>,
    /// `None` before the Logon, when the only output is one Logout.
    member: Option<MemberId>,
}

impl Driver {
    fn perform_actions(&mut self, actions: Vec<Action>) {
        for action in actions {
            match action {
                Action::Authenticate(id, member) => {
                    if let Some(writer) = self.writers.get_mut(&id) {
                        writer.slot.assign_member(writer.member.insert(member));
                    }
                }
                Action::Write(id, bytes) => self.queue_output(id, bytes),
                Action::Close(id) => drop(self.writers.remove(&id)),
                Action::Call(call_id, call) => drop(self.call_sender.send((call_id, call))),
            }
        }
    }

    /// Closes the connection instead if its member has exceeded its share of the budget.
    fn queue_output(&mut self, id: ConnectionId, bytes: Vec<u8>) {
        let Some(Writer { sender, member, .. }) = self.writers.get(&id) else { return };
        match member.as_ref().map(|member| self.budget.reserve_bytes(member, bytes.len())).transpose() {
            Ok(reservation) => drop(sender.send((bytes, reservation))),
            Err(error) => {
                tracing::info!(member = member.as_ref().map(MemberId::as_str), %error, "closing a FIX connection");
                self.writers.remove(&id);
            }
        }
    }

    fn start_connection(&mut self, id: ConnectionId, connection: Connection) {
        let (sender, output) = mpsc::unbounded_channel();
        self.writers.insert(id, Writer { sender, slot: connection.slot.clone(), member: None });
        let input_sender = self.input_sender.clone();
        tokio::spawn(async move {
            if let Err(error) = transfer_bytes(id, connection, output, &input_sender).await {
                tracing::debug!(%error, "a FIX connection has failed");
            }
            drop(input_sender.send(Input::Disconnected(id).into()).await);
        });
    }
}

/// Runs until the acceptor closes the connection, or a write fails. The answers to the last input are still sent.
async fn transfer_bytes(
    id: ConnectionId,
    connection: Connection,
    mut output: mpsc::UnboundedReceiver<Output>,
    input_sender: &mpsc::Sender<QueuedInput>,
) -> io::Result<()> {
    let (monitor, capacity) =
        (connection.create_input_monitor(), Arc::new(Semaphore::new(MAX_QUEUED_BYTES_PER_CONNECTION)));
    let (mut reader, mut writer) = tokio::io::split(connection.stream);
    let read_input = async {
        let mut buffer = vec![0; READ_BUFFER_BYTES];
        // TLS reports an end of input without its closing message as an error.
        while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await {
            let permit = capacity
                .clone()
                .acquire_many_owned(byte_count as u32)
                .await
                .expect("nothing closes the semaphore");
            let (input, arrival_time) =
                (Input::Received(id, buffer[..byte_count].to_vec()), monitor.get_arrival_time());
            drop(
                input_sender.send(QueuedInput { input, receipt: Some((arrival_time.into(), permit)) }).await,
            );
        }
        drop(input_sender.send(Input::Disconnected(id).into()).await);
        std::future::pending().await
    };
    let write_output = async {
        while let Some((bytes, _reservation)) = output.recv().await {
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            drop(input_sender.send(Input::Written(id, bytes.len()).into()).await);
        }
        writer.shutdown().await
    };
    tokio::select! {
        result = monitor.run_with_read_ahead(read_input) => result,
        result = write_output => result,
    }
}
