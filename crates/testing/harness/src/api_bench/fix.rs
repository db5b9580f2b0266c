//! The benchmark's FIX initiator. It has no store, so it measures the acceptor alone.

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
use vireo_market::{Market, MemberId};
use vireo_protocol::Side;
use vireo_runtime::{SystemClock, WallClock};

use super::{ClientContext, Milestone, Observer};

const READ_BUFFER_BYTES: usize = 256 << 10;

struct Initiator {
    member: MemberId,
    observer: Observer,
    last_sequence: u64,
    output: Vec<u8>,
}

pub(super) async fn run_client(context: ClientContext) -> Result<()> {
    let endpoint = context.get_gateway_endpoint()?.clone();
    let ClientContext { market, member, mut orders, observer, .. } = context;
    let mut socket = TcpStream::connect(&endpoint.fix_address).await?;
    socket.set_nodelay(true)?;
    let mut initiator = Initiator { member, observer, last_sequence: 0, output: Vec::new() };
    initiator.queue_message(
        Body::new(MessageType::Logon)
            .add_field(tag::ENCRYPT_METHOD, 0)
            .add_field(tag::HEART_BT_INT, 60)
            .add_field(tag::RESET_SEQ_NUM_FLAG, 'Y')
            .add_field(tag::PASSWORD, endpoint.token.expose_text()),
    );
    let mut input = Vec::with_capacity(READ_BUFFER_BYTES);
    loop {
        socket.write_all(&std::mem::take(&mut initiator.output)).await?;
        tokio::select! {
            Some(order) = orders.recv() => initiator.queue_message(create_order_message(&market, &order)?),
            byte_count = socket.read_buf(&mut input) => {
                ensure!(byte_count? > 0, "the gateway has closed the FIX connection");
                let mut offset = 0;
                while let Some(length) = find_frame_length(&input[offset..])? {
                    initiator.handle_message(&Message::parse(&input[offset..offset + length]).context("a message is garbled")?)?;
                    offset += length;
                }
                input.drain(..offset);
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
        self.last_sequence += 1;
        let header = Header {
            sender: self.member.as_str(),
            target: ACCEPTOR_COMP_ID,
            sequence: self.last_sequence,
            sending_time: UtcTimestamp(SystemClock.get_unix_time_ms()),
            original_sending_time: None,
            is_possible_resend: false,
        };
        body.encode_frame(&header, &mut self.output);
    }

    fn handle_message(&mut self, message: &Message) -> Result<()> {
        let report_milestone = |tag, milestone| {
            message
                .get_text(tag)
                .map(|order_id| self.observer.report_milestone(order_id.to_owned(), milestone))
        };
        match (message.get_type(), message.find_text(tag::EXEC_TYPE)?) {
            (Some(MessageType::Logon), _) => self.observer.report_connection(),
            (Some(MessageType::TestRequest), _) => {
                self.queue_message(
                    Body::new(MessageType::Heartbeat)
                        .add_field(tag::TEST_REQ_ID, message.get_text(tag::TEST_REQ_ID)?),
                );
            }
            (Some(MessageType::Reject | MessageType::Logout), _) => {
                bail!("the gateway has refused a message: {}", message.get_text(tag::TEXT)?)
            }
            (Some(MessageType::BusinessMessageReject), _) => {
                report_milestone(tag::BUSINESS_REJECT_REF_ID, Milestone::Failed)?
            }
            (Some(MessageType::Confirmation), _) => report_milestone(tag::CL_ORD_ID, Milestone::Settled)?,
            (_, Some("0")) => report_milestone(tag::CL_ORD_ID, Milestone::Acknowledged)?,
            (_, Some("F")) => report_milestone(tag::CL_ORD_ID, Milestone::Traded)?,
            (_, Some("4" | "8" | "H")) => report_milestone(tag::CL_ORD_ID, Milestone::Failed)?,
            _ => {}
        }
        Ok(())
    }
}
