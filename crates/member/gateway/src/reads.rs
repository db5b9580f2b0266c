//! The API calls that read balances, or read the ledger.

use std::{collections::BTreeMap, sync::Arc};

use vireo_crypto::PublicKey;
use vireo_ledger_client::{ReadError, VerifiedRead};
use vireo_protocol::{
    BondBalance, Header, Receipt, StateKey, StateValue, Stream, VenueId, VenueStatus,
    rpc::{Cursor, PublicQuery, Query},
};
use vireo_wallet::{Balance, EscrowTotals, open_events};

use crate::{
    accounts::AccountIndex,
    api::{
        ApiError, AssetBalance, Balances, BondReport, Call, ErrorCode, LedgerPosition, MAX_RECEIPTS_PER_CALL,
        NewOrder, OrderReport, OrderState, OrderStatus, Reply, StreamHead, TradeStatus, VenueReport,
        create_acceptance_conflict,
    },
    closed_orders::{compare_with_trade, get_closed_order},
    context::{CallResult, Caller, Context, create_argument_error},
    finished::Fingerprint,
    identity::open_fingerprint,
    payments::PaymentRequest,
    trades::{create_trade_status, create_trade_updates, update_trade_status},
};

const MAX_LEDGER_READS: usize = 256;
const MAX_DEFERRED_CALLS: usize = 16_384;
/// One account may hold each of those limits divided by this.
const ACCOUNT_SHARE_DIVISOR: usize = 4;
/// How long a call waits for its `min_height`, unless its caller repeats it.
const MAX_DEFERRAL_MS: u64 = 10_000;

/// What the result of a ledger read becomes.
enum Purpose {
    Bond,
    Venue,
    BlockTime,
    /// The event of an id that a call repeats.
    Payment(PaymentRequest),
    Receipts {
        max_count: usize,
    },
    TradeUpdates {
        account: AccountIndex,
        first_sequence: u64,
    },
    /// The first event of the trade of a repeated order.
    Original {
        account: AccountIndex,
        order: NewOrder,
        is_check: bool,
    },
    /// The first event of the trade of a repeated acceptance, with the fingerprint in its `quote_id`.
    Acceptance {
        account: AccountIndex,
        order_id: String,
        fingerprint: Fingerprint,
    },
    /// The first event of a finished trade, and then its final event if that is another.
    Trade {
        account: AccountIndex,
        order_id: String,
        status: Option<TradeStatus>,
        final_sequence: u64,
    },
}

#[derive(Default)]
pub(crate) struct Reads {
    /// By the id that the ledger client has given the read.
    reads: BTreeMap<u64, (Caller, Purpose, Option<Stream>)>,
    /// The calls that wait for a height, each with that height and its time of arrival.
    deferred_calls: BTreeMap<AccountIndex, BTreeMap<Caller, (Call, u64, u64)>>,
}

fn create_records_query(
    context: &Context,
    account: AccountIndex,
    sequence: u64,
    max_record_count: u32,
) -> Query {
    let cursor = Cursor { stream: Stream::Account(context.accounts[account].keys.get_account()), sequence };
    Query::Records { cursors: vec![cursor], max_record_count, with_counts: false }
}

pub(crate) fn get_balances(context: &Context, account: AccountIndex) -> Balances {
    let account = &context.accounts[account];
    let create_balance = |(asset_id, Balance { available, reserved, escrow, note_count })| {
        let (asset, EscrowTotals { incoming, outgoing }) =
            (context.market.get_asset(&asset_id)?.clone(), escrow);
        let note_count = u32::try_from(note_count).unwrap_or(u32::MAX);
        Some(AssetBalance { asset, available, reserved, incoming, outgoing, note_count })
    };
    let mut assets: Vec<_> =
        account.get_funds().list_balances().into_iter().filter_map(create_balance).collect();
    assets.sort_by(|left, right| left.asset.cmp(&right.asset));
    Balances {
        complete: context.complete.unwrap_or_default(),
        event_count: account.get_wallet().get_event_count(),
        assets,
        unreadable_note_count: u32::try_from(account.get_wallet().get_unreadable_note_count())
            .unwrap_or(u32::MAX),
    }
}

pub(crate) fn get_stream_head(context: &Context, caller: Caller, account: AccountIndex) -> StreamHead {
    let account = &context.accounts[account];
    StreamHead {
        complete: context.complete.unwrap_or_default(),
        event_count: account.get_wallet().get_event_count(),
        last_failure_tag: context.failures.get_last_tag(&account.keys.get_account()),
        live_cursor: context.events.get_end_cursor(&caller.key),
    }
}

impl Reads {
    /// Holds `call` until the accounts are complete at `min_height`.
    pub fn defer_call(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        call: Call,
        min_height: u64,
    ) -> CallResult {
        let call_count: usize = self.deferred_calls.values().map(BTreeMap::len).sum();
        let calls = self.deferred_calls.entry(account).or_default();
        if call_count >= MAX_DEFERRED_CALLS || calls.len() >= MAX_DEFERRED_CALLS / ACCOUNT_SHARE_DIVISOR {
            return Err(ApiError::new(
                ErrorCode::Unavailable,
                format!("the gateway is below min_height {min_height}"),
            ));
        }
        calls.insert(caller, (call, min_height, context.now_ms));
        context.ledger.request_audit(context.now_ms);
        Ok(None)
    }

    /// Returns the deferred calls that can be answered at `height`.
    pub fn take_ready_calls(&mut self, now_ms: u64, height: u64) -> Vec<(Caller, Call)> {
        let mut ready_calls = Vec::new();
        self.deferred_calls.retain(|_, calls| {
            calls.retain(|_, (.., arrival_ms)| now_ms < *arrival_ms + MAX_DEFERRAL_MS);
            let ready = calls.extract_if(.., |_, (_, min_height, _)| *min_height <= height);
            ready_calls.extend(ready.map(|(caller, (call, ..))| (caller, call)));
            !calls.is_empty()
        });
        ready_calls
    }

    pub fn read_bond(&mut self, context: &mut Context, caller: Caller, account: PublicKey) -> CallResult {
        self.start_read(context, caller, Query::State { keys: vec![StateKey::Bond(account)] }, Purpose::Bond)
    }

    pub fn read_venue(&mut self, context: &mut Context, caller: Caller, venue: VenueId) -> CallResult {
        let listed = (context.configuration.get_venue(venue)).ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, format!("venue {venue} is not in the genesis file"))
        })?;
        let keys = vec![StateKey::Bond(listed.bond_account), StateKey::Venue(venue)];
        self.start_read(context, caller, Query::State { keys }, Purpose::Venue)
    }

    pub fn read_block_time(&mut self, context: &mut Context, caller: Caller, height: u64) -> CallResult {
        let max_height = context.complete.unwrap_or_default().height;
        if !(1..=max_height).contains(&height) {
            return Err(create_argument_error(format!(
                "height must be from 1 to {max_height}, got {height}"
            )));
        }
        self.start_read(context, caller, Query::Public(PublicQuery::for_block(height)), Purpose::BlockTime)
    }

    pub fn read_payment(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        sequence: u64,
        request: PaymentRequest,
    ) -> CallResult {
        let query = create_records_query(context, account, sequence, 1);
        self.start_read(context, caller, query, Purpose::Payment(request))
    }

    pub fn list_receipts(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        first_sequence: u64,
        max_count: u32,
    ) -> CallResult {
        if !(1..=MAX_RECEIPTS_PER_CALL).contains(&max_count) {
            return Err(create_argument_error(format!(
                "max_count must be from 1 to {MAX_RECEIPTS_PER_CALL}, got {max_count}"
            )));
        }
        // The ledger may have later receipts, which the balances and the orders would not yet reflect.
        let event_count = context.accounts[account].get_wallet().get_event_count();
        let max_count = event_count.saturating_sub(first_sequence).min(max_count.into()) as u32;
        if max_count == 0 {
            return Ok(Some(Reply::Receipts(Vec::new())));
        }
        let query = create_records_query(context, account, first_sequence, max_count);
        self.start_read(context, caller, query, Purpose::Receipts { max_count: max_count as usize })
    }

    pub fn list_trade_updates(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        first_sequence: u64,
    ) -> CallResult {
        if first_sequence >= context.accounts[account].get_wallet().get_event_count() {
            return Ok(Some(Reply::TradeUpdates(create_trade_updates(
                context,
                account,
                first_sequence,
                &[],
            ))));
        }
        let query = create_records_query(context, account, first_sequence, MAX_RECEIPTS_PER_CALL);
        self.start_read(context, caller, query, Purpose::TradeUpdates { account, first_sequence })
    }

    /// Answers a repeated `order` once it is compared with the trade of its id, which starts at `sequence`.
    pub fn read_original(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        order: NewOrder,
        sequence: u64,
        is_check: bool,
    ) -> CallResult {
        let query = create_records_query(context, account, sequence, 1);
        self.start_read(context, caller, query, Purpose::Original { account, order, is_check })
    }

    /// Reports the trade whose first event has `sequence`, unless its order has another fingerprint.
    pub fn read_acceptance(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        order_id: String,
        sequence: u64,
        fingerprint: Fingerprint,
    ) -> CallResult {
        let query = create_records_query(context, account, sequence, 1);
        self.start_read(context, caller, query, Purpose::Acceptance { account, order_id, fingerprint })
    }

    /// Rebuilds the report of a finished order from the events of its trade.
    pub fn read_trade(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        order_id: String,
        first_sequence: u64,
        final_sequence: u64,
    ) -> CallResult {
        let query = create_records_query(context, account, first_sequence, 1);
        self.start_read(
            context,
            caller,
            query,
            Purpose::Trade { account, order_id, status: None, final_sequence },
        )
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        read_id: u64,
        result: Result<VerifiedRead, ReadError>,
    ) {
        let Some((caller, purpose, _)) = self.reads.remove(&read_id) else { return };
        let result = match result {
            Ok(VerifiedRead::State { header, values }) => {
                Ok(Some(create_state_reply(&purpose, (&header).into(), &values)))
            }
            Ok(VerifiedRead::Records(records)) => self.handle_records(context, caller, purpose, records),
            Ok(VerifiedRead::Public(page)) => (page.blocks.first())
                .map(|block| block.certificate.header)
                .map(|Header { wall_time_ms, ledger_time_ms, .. }| {
                    Some(Reply::BlockTime { wall_time_ms, ledger_time_ms })
                })
                .ok_or_else(|| ApiError::new(ErrorCode::NotFound, "no certified block has this height")),
            Ok(VerifiedRead::Blocks(_) | VerifiedRead::Locate { .. }) => Ok(None),
            Err(error) => Err(ApiError::new(ErrorCode::Unavailable, error.to_string())),
        };
        if let Some(result) = result.transpose() {
            context.send_reply(caller, result);
        }
    }

    /// A page has consecutive receipts, so it ends before the first withheld record.
    fn handle_records(
        &mut self,
        context: &mut Context,
        caller: Caller,
        purpose: Purpose,
        records: Vec<Option<Arc<Receipt>>>,
    ) -> CallResult {
        let withheld_count = records.iter().take_while(|record| record.is_none()).count() as u64;
        match purpose {
            _ if withheld_count == 0 => self.handle_receipts(
                context,
                caller,
                purpose,
                records.into_iter().map_while(|record| record).collect(),
            ),
            Purpose::TradeUpdates { account, first_sequence } => Ok(Some(Reply::TradeUpdates(
                create_trade_updates(context, account, first_sequence + withheld_count, &[]),
            ))),
            Purpose::Receipts { .. } => Ok(Some(Reply::Receipts(Vec::new()))),
            _ => Err(ApiError::new(ErrorCode::NotFound, "the record is a dispute of other accounts' trade")),
        }
    }

    /// `receipts` is not empty.
    fn handle_receipts(
        &mut self,
        context: &mut Context,
        caller: Caller,
        purpose: Purpose,
        mut receipts: Vec<Arc<Receipt>>,
    ) -> CallResult {
        let receipt = receipts[0].clone();
        let (account, order_id, status, final_sequence) = match purpose {
            Purpose::Trade { account, order_id, status, final_sequence } => {
                (account, order_id, status, final_sequence)
            }
            Purpose::Original { account, order, is_check } => {
                compare_with_trade(context, account, &order, &receipt)?;
                if is_check {
                    return Ok(Some(Reply::OrderChecked { is_new: false }));
                }
                return get_closed_order(context, self, caller, account, order.order_id);
            }
            Purpose::Acceptance { account, order_id, fingerprint } => {
                let original = open_fingerprint(&context.accounts[account].keys.viewing_key, &receipt);
                if original.is_some_and(|original| original != fingerprint) {
                    return Err(create_acceptance_conflict(&order_id));
                }
                return get_closed_order(context, self, caller, account, order_id);
            }
            Purpose::Receipts { max_count } => {
                receipts.truncate(max_count);
                return Ok(Some(Reply::Receipts(receipts)));
            }
            Purpose::TradeUpdates { account, first_sequence } => {
                // The order id of a trade is indexed only when the gateway applies its event.
                let event_count = context.accounts[account].get_wallet().get_event_count();
                receipts.truncate(event_count.saturating_sub(first_sequence) as usize);
                let page = create_trade_updates(context, account, first_sequence, &receipts);
                return Ok(Some(Reply::TradeUpdates(page)));
            }
            Purpose::Payment(request) => return request.create_reply(context, receipt).map(Some),
            Purpose::Bond | Purpose::Venue | Purpose::BlockTime => {
                unreachable!("the query returns no receipts")
            }
        };
        let status = match status {
            Some(mut status) => {
                update_trade_status(&mut status, &receipt);
                Some(status).filter(TradeStatus::is_final)
            }
            None => {
                let keys = &*context.accounts[account].keys;
                let opened = open_events([(keys, receipt.get_event())], &mut context.rng);
                create_trade_status(&context.market, keys.get_account(), &receipt, &opened[0])
            }
        };
        let status = status.ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, "the indexed event is not the order's trade")
        })?;
        if !status.is_final() {
            let query = create_records_query(context, account, final_sequence, 1);
            return self.start_read(
                context,
                caller,
                query,
                Purpose::Trade { account, order_id, status: Some(status), final_sequence },
            );
        }
        let status = OrderStatus::new(order_id, status.nullifier, OrderState::Traded(status));
        Ok(Some(Reply::Order(OrderReport { status, receipt: Some(receipt) })))
    }

    fn start_read(
        &mut self,
        context: &mut Context,
        caller: Caller,
        query: Query,
        purpose: Purpose,
    ) -> CallResult {
        let stream = if let Query::Records { cursors, .. } = &query { Some(cursors[0].stream) } else { None };
        let read_count = self.reads.values().filter(|(.., other)| *other == stream).count();
        if self.reads.len() >= MAX_LEDGER_READS || read_count >= MAX_LEDGER_READS / ACCOUNT_SHARE_DIVISOR {
            return Err(ApiError::new(ErrorCode::Unavailable, "too many ledger reads are in progress"));
        }
        let read_id = context.ledger.read(context.now_ms, query, &mut context.effects.outbox);
        self.reads.insert(read_id, (caller, purpose, stream));
        Ok(None)
    }
}

/// A key without a value has never been written, so it has its default.
fn create_state_reply(purpose: &Purpose, position: LedgerPosition, values: &[Option<StateValue>]) -> Reply {
    let (mut bond, mut status) = (BondBalance::default(), VenueStatus::default());
    for value in values.iter().flatten() {
        match *value {
            StateValue::Bond(value) => bond = value,
            StateValue::Venue(value) => status = value,
            _ => {}
        }
    }
    match purpose {
        Purpose::Venue => Reply::Venue(VenueReport { position, bond, status }),
        _ => Reply::Bond(BondReport { position, balance: bond }),
    }
}
