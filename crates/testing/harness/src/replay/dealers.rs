//! Acts as every dealer's pricing engine.

use std::{collections::HashMap, sync::Arc};

use vireo_gateway::api::{
    ApiError, ErrorCode, EventKind, GatewayClient, MemberEvent, QuoteRequest, QuoteState, StreamItem,
};
use vireo_market::MemberId;
use vireo_workload::Workload;

use super::session::retry_call;
use crate::history::{HistoryRecord, HistoryWriter};

/// Later retries would arrive after a typical auction has closed.
const MAX_QUOTE_RETRIES: u32 = 2;

/// Finds a workload's orders by their ids. It is built before the clock starts, since growing it would stall a thread.
pub(super) struct OrderIndex {
    workload: Arc<Workload>,
    indexes: HashMap<Arc<str>, usize>,
}

impl OrderIndex {
    pub fn new(workload: Arc<Workload>) -> Self {
        let indexes = workload.orders.iter().map(|order| order.id.clone()).zip(0..).collect();
        Self { workload, indexes }
    }

    /// Order ids are unique only for one client, and a running network may have other clients.
    pub fn find_order(&self, client: &MemberId, order_id: &str) -> Option<usize> {
        let get_client =
            |index: usize| &self.workload.get_member(self.workload.orders[index].client_index).id;
        self.indexes.get(order_id).copied().filter(|&index| get_client(index) == client)
    }
}

pub(super) struct Dealers {
    pub orders: OrderIndex,
    pub history: Arc<HistoryWriter>,
    /// The index and the gateway of each member.
    pub members: HashMap<MemberId, (u32, GatewayClient)>,
}

/// Returns the record of a dealer's event, if the checker needs it.
fn create_event_record(member: MemberId, kind: EventKind) -> Option<HistoryRecord> {
    match kind {
        EventKind::Trade(status) if status.is_final() => Some(HistoryRecord::Trade { member, status }),
        EventKind::Quote {
            request_id,
            order_alias,
            state:
                state @ (QuoteState::Lost | QuoteState::Shortfall | QuoteState::Late | QuoteState::Declined(_)),
            ..
        } => Some(HistoryRecord::QuoteEnded { member, order_alias, request_id, state }),
        _ => None,
    }
}

impl Dealers {
    /// Records `item` unless it is a client's status. Returns it if it is a request, which the caller must answer.
    pub fn handle_item(
        &self,
        gateway: &str,
        item: StreamItem,
    ) -> anyhow::Result<Option<(MemberId, QuoteRequest)>> {
        let record = match item {
            StreamItem::Reset => HistoryRecord::StreamReset { gateway: gateway.to_owned() },
            StreamItem::Event(MemberEvent { member, kind: EventKind::Request(request), .. }) => {
                return Ok(Some((member, request)));
            }
            StreamItem::Event(MemberEvent { member, kind, .. }) => match create_event_record(member, kind) {
                Some(record) => record,
                None => return Ok(None),
            },
        };
        self.history.append_record(record)?;
        Ok(None)
    }

    /// Quotes after the dealer's think time, or declines at once if the workload has no quote for the request.
    pub async fn answer_request(&self, member: MemberId, request: QuoteRequest) -> anyhow::Result<()> {
        let Some((dealer_index, gateway)) = self.members.get(&member) else { return Ok(()) };
        let QuoteRequest { request_id, order_alias, client, reference: order_id, .. } = request;
        let quote = (self.orders.find_order(&client, &order_id))
            .and_then(|index| self.orders.workload.orders[index].find_quote(*dealer_index));
        let requested_us = self.history.get_time_us();
        let delay_us = quote.map_or(0, |quote| quote.get_delay_ms() * 1000);
        let prices: Option<Vec<u64>> = quote.map(|quote| quote.iter_prices().collect());
        let mut answer = PendingAnswer {
            history: &self.history,
            record: self.history.is_recording().then(|| HistoryRecord::Quote {
                requested_us,
                sent_us: requested_us,
                member: member.clone(),
                client,
                order_alias,
                request_id,
                order_id,
                prices: prices.clone(),
                result: Ok(QuoteState::Sent),
            }),
        };
        if delay_us > 0 {
            tokio::time::sleep_until(self.history.get_instant(requested_us + delay_us).into()).await;
        }
        let sent_us = self.history.get_time_us();
        let result = match &prices {
            Some(prices) => {
                let submit_quote = || gateway.submit_quote(member.clone(), request_id, prices.clone());
                retry_call(MAX_QUOTE_RETRIES, submit_quote).await
            }
            None => gateway.decline_request(member.clone(), request_id).await,
        };
        answer.record_result(sent_us, result)
    }
}

/// Records a request even if the replay ends before the dealer's call returns.
struct PendingAnswer<'a> {
    history: &'a HistoryWriter,
    /// A [`HistoryRecord::Quote`] that is yet to be written.
    record: Option<HistoryRecord>,
}

impl PendingAnswer<'_> {
    fn record_result(
        &mut self,
        call_us: u64,
        call_result: Result<QuoteState, ApiError>,
    ) -> anyhow::Result<()> {
        let Some(mut record) = self.record.take() else { return Ok(()) };
        if let HistoryRecord::Quote { sent_us, result, .. } = &mut record {
            (*sent_us, *result) = (call_us, call_result);
        }
        Ok(self.history.append_record(record).map(drop)?)
    }
}

impl Drop for PendingAnswer<'_> {
    fn drop(&mut self) {
        if self.record.is_some() {
            let error = ApiError::new(ErrorCode::Unavailable, "the replay ended before the call returned");
            if let Err(error) = self.record_result(self.history.get_time_us(), Err(error)) {
                tracing::warn!(%error, "cannot record an unanswered request");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use vireo_crypto::Digest;

    use super::*;

    #[test]
    fn record_the_shortfall_of_an_awarded_quote() {
        let (member, order_alias) = ("dealer".parse::<MemberId>().unwrap(), "00".repeat(9).parse().unwrap());
        let (request_id, state) = (Digest::default(), QuoteState::Shortfall);
        let event = EventKind::Quote { request_id, order_alias, state, cover_prices: Vec::new() };

        let record = create_event_record(member.clone(), event);

        assert_eq!(record, Some(HistoryRecord::QuoteEnded { member, order_alias, request_id, state }));
    }
}
