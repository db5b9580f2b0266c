//! Reduces the lines of a history to compact observations. Each line is independent, so this runs in parallel.

use std::{
    io::{BufRead, Read},
    iter,
};

use anyhow::{Context as _, Result, ensure};
use borsh::BorshSerialize;
use vireo_crypto::{Digest, PublicKey, hash};
use vireo_gateway::api::{
    Failure, LedgerPosition, NewOrder, NewOrderLine, OrderAlias, OrderState, OrderStatus, QuoteState,
    TradeStage, TradeStatus,
};
use vireo_harness::history::{HistoryEntry, HistoryRecord, ReceiptRecord};
use vireo_market::{Asset, Currency, MemberId};
use vireo_protocol::{Event, LineAssets, Mode, Nullifier, Party, Side, TradeReference};

use super::ObservedQuote;
use crate::{
    Context,
    logs::is_certified,
    report::{require, violate},
};

const CHUNK_BYTES: u64 = 1 << 20;
const MAX_LINE_BYTES: u64 = 256 << 20;

/// Stands for a value that is only compared for equality.
pub(crate) type Fingerprint = u128;

pub(crate) fn compute_fingerprint(value: &impl BorshSerialize) -> Fingerprint {
    let digest = hash("vireo/checker-fingerprint", value);
    Fingerprint::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

/// A deposit's outputs are shuffled, so its fingerprint does not depend on the order of `notes`.
pub(crate) fn compute_deposit_fingerprint(
    height: u64,
    owner: Option<PublicKey>,
    notes: impl Iterator<Item = (Option<vireo_protocol::AssetId>, u64)>,
) -> Fingerprint {
    let mut notes: Vec<_> = notes.collect();
    notes.sort_unstable();
    compute_fingerprint(&(height, owner, notes))
}

/// Returns the fingerprint of all that the first event of a trade fixes in public.
pub(crate) fn compute_acceptance(
    (client, dealer): (PublicKey, PublicKey),
    venue: u16,
    accepted: LedgerPosition,
    challenge_deadline_ms: Option<u64>,
) -> Fingerprint {
    compute_fingerprint(&(client, dealer, venue, accepted, challenge_deadline_ms))
}

pub(crate) struct SentLine {
    /// `None` for an unlisted instrument.
    pub assets: Option<LineAssets>,
    pub quantity: u64,
    pub limit_price: Option<u64>,
    /// `None` if the reference price at the time is unknown.
    pub collar_limit: Option<u64>,
    /// The value of one minor unit of the line's cash, relative to the other lines'. `None` if it is unknown.
    pub minor_unit_value: Option<f64>,
}

pub(crate) struct SentOrder {
    pub sent_us: u64,
    pub client: PublicKey,
    pub mode: Mode,
    pub is_netted: bool,
    pub lines: Box<[SentLine]>,
    pub dealers: Box<[Fingerprint]>,
    pub settlement_date: Option<vireo_market::Date>,
}

impl SentLine {
    pub fn get_limit(&self) -> Option<u64> {
        self.limit_price.or(self.collar_limit)
    }
}

impl SentOrder {
    pub fn is_within_limits(&self, prices: impl Iterator<Item = u64>) -> bool {
        self.lines.iter().zip(prices).all(|(line, price)| {
            line.get_limit().zip(line.assets).is_none_or(|(limit, assets)| match assets.side {
                Side::Buy => price <= limit,
                Side::Sell => price >= limit,
            })
        })
    }
}

/// The final status of a trade, as one party saw it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ReportedTrade {
    pub acceptance: Fingerprint,
    /// The quantity, price and cash of each line, if the status had lines.
    pub amounts: Option<Fingerprint>,
    pub stage: TradeStage,
    pub was_challenged: bool,
}

/// How far an order has come. Each stage from `Pending` on rests on a receipt, and none is ever left backwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Progress {
    #[default]
    OffLedger,
    Pending,
    Challenged,
    Defended,
    Final,
}

pub(crate) struct StatusObservation {
    pub order_key: Fingerprint,
    pub client: PublicKey,
    pub nullifier: Nullifier,
    pub is_reply: bool,
    pub is_final: bool,
    pub progress: Progress,
    /// The reason, if the status is a final failure.
    pub failure: Option<Failure>,
    pub deadline_ms: Option<u64>,
    pub trade: Option<ReportedTrade>,
    /// The height of the receipt, and the record root that its path implies.
    pub receipt: Option<(u64, Option<Digest>)>,
}

pub(crate) enum Observation {
    Order {
        order_key: Fingerprint,
        order: SentOrder,
    },
    Status(StatusObservation),
    Quote {
        order_alias: OrderAlias,
        /// `None` for the end of a quote.
        order_key: Option<Fingerprint>,
        quote: ObservedQuote,
    },
    Trade {
        nullifier: Nullifier,
        party: Party,
        trade: ReportedTrade,
    },
    /// The records that are few for each block or each member.
    Other(Box<HistoryRecord>),
}

/// Whole lines of a history.
pub(super) struct Chunk {
    first_line_number: usize,
    bytes: Vec<u8>,
}

/// Splits `reader` into chunks. An unterminated last line, which an interrupted replay leaves, is dropped.
pub(super) fn read_chunks(mut reader: impl BufRead) -> impl Iterator<Item = Result<Chunk>> {
    let mut next_line_number = 1;
    let mut read_chunk = move || {
        let mut bytes = Vec::with_capacity(CHUNK_BYTES as usize * 9 / 8);
        reader.by_ref().take(CHUNK_BYTES).read_to_end(&mut bytes)?;
        let rest_bytes = reader.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut bytes)? as u64;
        ensure!(
            rest_bytes < MAX_LINE_BYTES,
            "a line after line {next_line_number} exceeds {MAX_LINE_BYTES} bytes"
        );
        bytes.truncate(memchr::memrchr(b'\n', &bytes).map_or(0, |index| index + 1));
        let first_line_number = next_line_number;
        next_line_number += memchr::memchr_iter(b'\n', &bytes).count();
        Ok((!bytes.is_empty()).then_some(Chunk { first_line_number, bytes }))
    };
    iter::from_fn(move || read_chunk().transpose())
}

impl Chunk {
    /// Returns each observation with its time, after passing its record to `inspect_record`.
    pub fn parse_lines(
        &self,
        context: Context,
        mut inspect_record: impl FnMut(&HistoryRecord),
    ) -> Result<Vec<(u64, Observation)>> {
        let text =
            str::from_utf8(&self.bytes).with_context(|| format!("after line {}", self.first_line_number))?;
        let mut parse_line = |line| {
            let HistoryEntry { time_us, record } = serde_json::from_str(line)?;
            inspect_record(&record);
            anyhow::Ok((time_us, reduce_record(context, time_us, record)?))
        };
        let lines = text.lines().zip(self.first_line_number..);
        lines.map(|(line, number)| parse_line(line).with_context(|| format!("line {number}"))).collect()
    }
}

pub(super) fn get_account(context: Context, member: &MemberId) -> Option<PublicKey> {
    context.market.get_member(member).map(|member| member.address.account)
}

fn reduce_record(context: Context, time_us: u64, record: HistoryRecord) -> Result<Observation> {
    let find_account = |member: &MemberId| {
        get_account(context, member).with_context(|| format!("member {member} is not in the market file"))
    };
    Ok(match record {
        HistoryRecord::OrderSent { member, order } => Observation::Order {
            order_key: compute_fingerprint(&(&member, &order.order_id)),
            order: reduce_order(context, time_us, find_account(&member)?, &order),
        },
        HistoryRecord::OrderStatus { member, is_reply, status, receipt } => {
            let order_key = compute_fingerprint(&(&member, &status.order_id));
            Observation::Status(reduce_status(
                context,
                order_key,
                find_account(&member)?,
                is_reply,
                &status,
                receipt,
            ))
        }
        HistoryRecord::Quote {
            requested_us,
            sent_us,
            member,
            client,
            order_id,
            order_alias,
            request_id,
            prices,
            result,
            ..
        } => {
            let state = result.ok().filter(|_| prices.is_some());
            let quote = ObservedQuote {
                prices: prices.unwrap_or_default().into(),
                requested_us: Some(requested_us),
                sent_us: matches!(state, Some(QuoteState::Sent | QuoteState::Waiting)).then_some(time_us),
                late_call_us: (state == Some(QuoteState::Late)).then_some(sent_us),
                end_state: state.filter(|state| {
                    matches!(
                        state,
                        QuoteState::Lost | QuoteState::Shortfall | QuoteState::Late | QuoteState::Declined(_)
                    )
                }),
                ..ObservedQuote::new(&find_account(&member)?, &request_id)
            };
            Observation::Quote {
                order_alias,
                order_key: Some(compute_fingerprint(&(&client, &order_id))),
                quote,
            }
        }
        HistoryRecord::QuoteEnded { member, order_alias, request_id, state } => {
            let quote = ObservedQuote {
                end_state: Some(state),
                ..ObservedQuote::new(&find_account(&member)?, &request_id)
            };
            Observation::Quote { order_alias, order_key: None, quote }
        }
        HistoryRecord::Trade { member, status } => Observation::Trade {
            nullifier: status.nullifier,
            party: status.party,
            trade: reduce_trade(context, find_account(&member)?, &status),
        },
        record => {
            match &record {
                HistoryRecord::Start { version, genesis, .. } => {
                    let expected = vireo_harness::history::HISTORY_VERSION;
                    ensure!(*version == expected, "version {version} is not supported, expected {expected}");
                    ensure!(
                        genesis.get_network_id() == context.configuration.get_network_id(),
                        "the history belongs to another network"
                    );
                }
                HistoryRecord::Certificate { height, certificate } => {
                    let is_valid = is_certified(context.configuration, &certificate.0)
                        && certificate.0.header.height == *height;
                    require!(
                        context,
                        P1,
                        is_valid,
                        "a client holds an invalid certificate at height {height}"
                    );
                }
                HistoryRecord::Deposit { member, .. } | HistoryRecord::Balances { member, .. } => {
                    find_account(member)?;
                }
                _ => {}
            }
            Observation::Other(Box::new(record))
        }
    })
}

fn reduce_order(context: Context, sent_us: u64, client: PublicKey, order: &NewOrder) -> SentOrder {
    let market = context.market;
    let reference_market = Some(market).filter(|_| context.has_constant_reference_data);
    let get_currency = |line: &NewOrderLine| Some(market.get_instrument(&line.instrument)?.currency);
    let has_one_currency = order.lines.iter().all(|line| get_currency(line) == get_currency(&order.lines[0]));
    let compute_unit_value = |currency: Currency| {
        let value = match &order.currency_values[..] {
            _ if has_one_currency => return Some(1.0),
            [] => reference_market?.get_currency_value(currency)?,
            values => values.iter().find(|(other, _)| *other == currency)?.1,
        };
        Some(
            value.get_scaled() as f64
                / 10f64.powi(market.get_minor_digits(&Asset::Currency(currency))? as i32),
        )
    };
    let lines = order.lines.iter().map(|line| SentLine {
        collar_limit: reference_market
            .and_then(|market| market.compute_collar_limit(&line.instrument, line.side).ok()),
        minor_unit_value: get_currency(line).and_then(compute_unit_value),
        assets: context.market.get_line_assets(&line.instrument, line.side),
        quantity: line.quantity,
        limit_price: line.limit_price,
    });
    let dealers = order.dealers.iter().filter_map(|dealer| get_account(context, dealer));
    SentOrder {
        sent_us,
        client,
        mode: order.mode.get_ledger_mode(),
        is_netted: order.mode.is_netted(),
        lines: lines.collect(),
        dealers: dealers.map(|account| compute_fingerprint(&account)).collect(),
        settlement_date: order.settlement_date,
    }
}

fn reduce_trade(context: Context, account: PublicKey, trade: &TradeStatus) -> ReportedTrade {
    let counterparty = trade.counterparty.as_ref().and_then(|member| get_account(context, member));
    let counterparty = counterparty.unwrap_or(PublicKey([0; 32]));
    let accounts =
        if trade.party == Party::Client { (account, counterparty) } else { (counterparty, account) };
    let amounts: Vec<_> =
        trade.lines.iter().map(|line| (line.quantity, line.price, line.cash, line.settlement_date)).collect();
    ReportedTrade {
        acceptance: compute_acceptance(
            accounts,
            trade.venue,
            trade.accepted,
            trade.challenge_deadline_ledger_ms,
        ),
        amounts: (!amounts.is_empty()).then(|| compute_fingerprint(&amounts)),
        stage: trade.stage,
        was_challenged: trade.was_challenged,
    }
}

/// Returns the trade that `event` finalizes, and whether it settles.
pub(crate) fn get_final_outcome(event: &Event) -> Option<(&TradeReference, bool)> {
    match event {
        Event::TradeSettled(effects) => Some((&effects.reference, true)),
        Event::ClaimSettled { reference, .. } => Some((reference, true)),
        Event::ClaimRejected { reference, .. } => Some((reference, false)),
        _ => None,
    }
}

/// Returns the order whose final status `event` gives, with the stage of that status.
pub(crate) fn get_final_stage(event: &Event, position: LedgerPosition) -> Option<(Nullifier, TradeStage)> {
    if let Event::TradeBooked(effects) = event {
        return Some((effects.reference.nullifier, TradeStage::Booked(position)));
    }
    let (reference, is_settled) = get_final_outcome(event)?;
    Some((
        reference.nullifier,
        if is_settled { TradeStage::Settled(position) } else { TradeStage::Rejected(position) },
    ))
}

fn reduce_status(
    context: Context,
    order_key: Fingerprint,
    client: PublicKey,
    is_reply: bool,
    status: &OrderStatus,
    receipt: Option<ReceiptRecord>,
) -> StatusObservation {
    let (nullifier, mut progress, mut final_trade) = (status.nullifier, Progress::OffLedger, None);
    if let OrderState::Traded(trade) = &status.state {
        progress = match trade.stage {
            TradeStage::Pending => Progress::Pending,
            TradeStage::Challenged { .. } => Progress::Challenged,
            TradeStage::Defended => Progress::Defended,
            TradeStage::Settled(position) | TradeStage::Rejected(position) | TradeStage::Booked(position) => {
                let outcome = receipt.as_ref().filter(|receipt| receipt.height == position.height);
                let outcome = outcome.and_then(|receipt| {
                    get_final_stage(&receipt.get_proved_record()?.record.event, position)
                });
                if outcome != Some((nullifier, trade.stage)) {
                    violate!(context, P1, "order {nullifier:.16} was reported final without its receipt");
                }
                final_trade = Some(reduce_trade(context, client, trade));
                Progress::Final
            }
        };
    }
    let failure = match status.state {
        OrderState::Failed { failure, is_final: true } => Some(failure),
        _ => None,
    };
    let receipt = receipt.map(|receipt| (receipt.height, receipt.compute_record_root()));
    StatusObservation {
        order_key,
        client,
        nullifier,
        is_reply,
        is_final: status.is_final(),
        progress,
        failure,
        deadline_ms: status.deadline_ledger_ms,
        trade: final_trade,
        receipt,
    }
}
