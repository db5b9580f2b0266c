//! The benchmark's FIX initiator. Its store is in memory, so it measures the acceptor alone.
//!
//! After a takeover it logs on with its next number, and recovers both directions by the session protocol alone.
//! It fails if the gateway resets or reuses a sequence number.

use std::{collections::HashSet, convert::Infallible};

use anyhow::{Context, Result, bail, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use vireo_fix::{
    ACCEPTOR_COMP_ID,
    codec::{Body, Header, Message, MessageType, UtcTimestamp, find_frame_length, tag},
};
use vireo_gateway::api::NewOrder;
use vireo_market::Market;
use vireo_protocol::Side;
use vireo_runtime::{SystemClock, WallClock};

use super::{
    ClientContext, Milestone,
    replicas::{ConnectionLost, ReplicaClient, follow_active_replica},
};

const READ_BUFFER_BYTES: usize = 256 << 10;
/// The BusinessRejectReason of a message that had no effect and may be sent again.
const APPLICATION_NOT_AVAILABLE: &str = "4";

#[derive(Clone, Copy, PartialEq, Eq)]
enum SessionState {
    AwaitingLogon,
    LoggedOn,
    /// It has requested the gateway's messages from the next expected number on, and has none of them yet.
    AwaitingResend,
}

struct Initiator {
    context: ClientContext,
    /// By sequence number minus one: each message with the time at which it was first sent.
    sent_messages: Vec<(Body, UtcTimestamp)>,
    received_count: u64,
    /// The ExecID or ConfirmID of each report, with its tag.
    report_ids: HashSet<(u32, String)>,
    state: SessionState,
    output: Vec<u8>,
}

pub(super) async fn run_client(context: ClientContext) -> Result<()> {
    let monitor_addresses = context.list_monitor_addresses()?;
    let mut initiator = Initiator {
        context,
        sent_messages: Vec::new(),
        received_count: 0,
        report_ids: HashSet::new(),
        state: SessionState::AwaitingLogon,
        output: Vec::new(),
    };
    follow_active_replica(&monitor_addresses, &mut initiator).await
}

impl ReplicaClient for Initiator {
    async fn serve_connection(&mut self, replica_index: usize) -> Result<Infallible> {
        let endpoint = self.context.get_gateway_endpoint()?.clone();
        let mut socket =
            TcpStream::connect(&endpoint.fix_addresses[replica_index]).await.or(Err(ConnectionLost))?;
        socket.set_nodelay(true)?;
        (self.state, self.output) = (SessionState::AwaitingLogon, Vec::new());
        self.queue_message(
            Body::new(MessageType::Logon)
                .add_field(tag::ENCRYPT_METHOD, 0)
                .add_field(tag::HEART_BT_INT, 60)
                .add_field(tag::PASSWORD, endpoint.token.expose_text()),
        );
        let ((mut reader, mut writer), mut input) = (socket.split(), Vec::with_capacity(READ_BUFFER_BYTES));
        loop {
            tokio::select! {
                byte_count = writer.write(&self.output), if !self.output.is_empty() => {
                    self.output.drain(..byte_count.or(Err(ConnectionLost))?);
                }
                Some(order) = self.context.orders.recv(), if self.state != SessionState::AwaitingLogon => {
                    self.queue_message(create_order_message(&self.context.market, &order)?);
                }
                byte_count = reader.read_buf(&mut input) => {
                    let (Ok(1..), mut offset) = (byte_count, 0) else { bail!(ConnectionLost) };
                    while let Some(length) = find_frame_length(&input[offset..])? {
                        let message = Message::parse(&input[offset..offset + length]);
                        self.handle_message(&message.context("a message is garbled")?)?;
                        offset += length;
                    }
                    input.drain(..offset);
                }
            }
        }
    }
}

/// `order` is optimistic, and has one line without a limit.
fn create_order_message(market: &Market, order: &NewOrder) -> Result<Body> {
    let line = &order.lines[0];
    let instrument = market.get_instrument(&line.instrument).context("the instrument is not listed")?;
    let body = Body::new(MessageType::NewOrderSingle)
        .add_field(tag::CL_ORD_ID, &order.order_id)
        .add_field(tag::SYMBOL, &line.instrument)
        .add_field(tag::SIDE, if line.side == Side::Buy { 1 } else { 2 })
        .add_field(tag::ORDER_QTY, instrument.format_quantity(line.quantity))
        .add_field(tag::ORD_TYPE, 1)
        .add_field(tag::NO_PARTY_IDS, order.dealers.len());
    Ok(order
        .dealers
        .iter()
        .fold(body, |body, dealer| body.add_field(tag::PARTY_ID, dealer).add_field(tag::PARTY_ROLE, 35)))
}

impl Initiator {
    fn queue_message(&mut self, body: Body) {
        self.encode_message(&body, self.sent_messages.len() as u64 + 1, None);
        self.sent_messages.push((body, UtcTimestamp(SystemClock.get_unix_time_ms())));
    }

    fn encode_message(&mut self, body: &Body, sequence: u64, original_sending_time: Option<UtcTimestamp>) {
        let header = Header {
            sender: self.context.member.as_str(),
            target: ACCEPTOR_COMP_ID,
            sequence,
            sending_time: UtcTimestamp(SystemClock.get_unix_time_ms()),
            original_sending_time,
            is_possible_resend: false,
        };
        body.encode_frame(&header, &mut self.output);
    }

    /// Repeats the orders from `first_sequence` on, and fills the gap of every other message.
    fn resend_messages(&mut self, first_sequence: u64) {
        for sequence in first_sequence.max(1)..=self.sent_messages.len() as u64 {
            let (mut body, sending_time) = self.sent_messages[sequence as usize - 1].clone();
            if body.get_message_type() != MessageType::NewOrderSingle {
                body = (Body::new(MessageType::SequenceReset).add_field(tag::GAP_FILL_FLAG, 'Y'))
                    .add_field(tag::NEW_SEQ_NO, sequence + 1);
            }
            self.encode_message(&body, sequence, Some(sending_time));
        }
    }

    fn handle_message(&mut self, message: &Message) -> Result<()> {
        let (sequence, expected) = (message.get_number(tag::MSG_SEQ_NUM)?, self.received_count + 1);
        if sequence < expected {
            let is_duplicate = message.get_flag(tag::POSS_DUP_FLAG)?;
            ensure!(is_duplicate, "the gateway has reused MsgSeqNum {sequence}, expected {expected}");
            return Ok(());
        }
        match message.get_type() {
            Some(MessageType::Logon) => {
                self.state = SessionState::LoggedOn;
                self.context.observer.report_connection();
            }
            Some(MessageType::ResendRequest) => self.resend_messages(message.get_number(tag::BEGIN_SEQ_NO)?),
            Some(MessageType::Reject | MessageType::Logout) => {
                bail!("the gateway has refused a message: {}", message.get_text(tag::TEXT)?)
            }
            _ => {}
        }
        if sequence > expected {
            // The resend has no end, so it covers this message too.
            if std::mem::replace(&mut self.state, SessionState::AwaitingResend)
                != SessionState::AwaitingResend
            {
                let request = Body::new(MessageType::ResendRequest).add_field(tag::BEGIN_SEQ_NO, expected);
                self.queue_message(request.add_field(tag::END_SEQ_NO, 0));
            }
            return Ok(());
        }
        (self.received_count, self.state) = (sequence, SessionState::LoggedOn);
        self.handle_next_message(message)
    }

    /// `message` has the next sequence number.
    fn handle_next_message(&mut self, message: &Message) -> Result<()> {
        match message.get_type() {
            Some(MessageType::SequenceReset) => {
                ensure!(message.get_flag(tag::GAP_FILL_FLAG)?, "the gateway has reset its sequence numbers");
                self.received_count = message.get_number(tag::NEW_SEQ_NO)?.saturating_sub(1);
            }
            Some(MessageType::TestRequest) => self.queue_message(
                Body::new(MessageType::Heartbeat)
                    .add_field(tag::TEST_REQ_ID, message.get_text(tag::TEST_REQ_ID)?),
            ),
            Some(MessageType::BusinessMessageReject) => {
                let order_id = message.get_text(tag::BUSINESS_REJECT_REF_ID)?.to_owned();
                match message.get_text(tag::BUSINESS_REJECT_REASON)? {
                    APPLICATION_NOT_AVAILABLE => self.context.observer.request_retry(order_id),
                    _ => self.context.observer.report_reply(order_id, false),
                }
            }
            Some(MessageType::Confirmation) => self.handle_report(message, tag::CONFIRM_ID)?,
            Some(MessageType::ExecutionReport) => self.handle_report(message, tag::EXEC_ID)?,
            _ => {}
        }
        Ok(())
    }

    /// Skips a report that is marked as a possible copy, if its id at `id_tag` is known.
    fn handle_report(&mut self, message: &Message, id_tag: u32) -> Result<()> {
        if !self.report_ids.insert((id_tag, message.get_text(id_tag)?.to_owned())) && message.is_copy()? {
            return Ok(());
        }
        let (observer, order_id) = (&self.context.observer, message.get_text(tag::CL_ORD_ID)?);
        let milestone = match message.find_text(tag::EXEC_TYPE)? {
            None => Milestone::Settled,
            Some("0") => Milestone::Acknowledged,
            Some("F") => {
                observer.report_dealer(order_id, message.get_text(tag::PARTY_ID)?);
                Milestone::Traded
            }
            Some("4" | "8" | "H") => Milestone::Failed,
            Some(_) => return Ok(()),
        };
        observer.report_milestone(order_id.to_owned(), milestone);
        Ok(())
    }
}
