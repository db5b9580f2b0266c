//! semt.002 holdings reports and sese.025 settlement confirmations.

use std::{
    collections::HashSet,
    io::{self, Write},
};

use vireo_crypto::PublicKey;
use vireo_market::{Asset, Market};
use vireo_protocol::{AssetId, Nullifier, Party, Side};

use super::{
    SCHEME_NAME, compute_statement_id, format_account_id, format_owner_reference, get_direction_code,
    writer::{XmlWriter, count_digits},
};
use crate::{
    AssetFormat, BlockTime, Obligation, ObligationState, OrderIds, Statement, Trade, TradeLine, TradeState,
    format::format_reference, format_time,
};

/// The `totalDigits` of a percentage price.
const MAX_PRICE_DIGITS: usize = 11;
/// Stands for a mandatory reference that the account owner did not supply.
const NO_REFERENCE: &str = "NONREF";

fn is_bond(market: &Market, asset: &AssetId) -> bool {
    matches!(market.get_asset(asset), Some(Asset::Bond(_)))
}

/// Writes a semt.002.001.12 of the settled bond holdings at the closing height.
pub fn write_holdings_report(statement: &Statement, market: &Market, output: impl Write) -> io::Result<()> {
    let mut holdings: Vec<_> = (statement.holdings.iter())
        .filter(|(asset, holding)| is_bond(market, asset) && holding.closing > 0)
        .map(|(asset, holding)| Ok((AssetFormat::from_id(market, asset)?, asset, holding)))
        .collect::<io::Result<_>>()?;
    holdings.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    XmlWriter::write_document(output, "semt.002.001.12", "SctiesBalCtdyRpt", |writer| {
        writer.write_group("Pgntn", |writer| {
            writer.write_text("PgNb", "1")?;
            writer.write_text("LastPgInd", "true")
        })?;
        writer.write_group("StmtGnlDtls", |writer| {
            writer.write_text("StmtId", &compute_statement_id(statement, "semt.002"))?;
            writer.write_text("StmtDtTm/DtTm", &format_time(statement.closing.wall_time_ms))?;
            writer.write_text("Frqcy/Cd", "ADHO")?;
            writer.write_text("UpdTp/Cd", "COMP")?;
            writer.write_text("StmtBsis/Cd", "SETT")?;
            writer.write_text("ActvtyInd", &(!holdings.is_empty()).to_string())?;
            writer.write_text("SubAcctInd", "false")
        })?;
        writer.write_text("SfkpgAcct/Id", &format_account_id(&statement.account))?;
        holdings.iter().try_for_each(|(bond, asset, holding)| {
            writer.write_group("BalForAcct", |writer| {
                write_instrument(writer, bond, asset)?;
                writer.write_group("AggtBal", |writer| {
                    writer.write_text("ShrtLngInd", "LONG")?;
                    writer.write_decimal("Qty/Qty/Qty/FaceAmt", bond, holding.closing)
                })?;
                writer.write_decimal("AvlblBal/Qty/Qty/FaceAmt", bond, holding.get_spendable())?;
                writer.write_decimal("NotAvlblBal/Qty/FaceAmt", bond, holding.outgoing)
            })
        })
    })
}

/// One settled line of a bond trade.
pub struct BondSettlement<'a> {
    account: &'a PublicKey,
    trade: SettledTrade<'a>,
    line: &'a TradeLine,
    line_number: u16,
}

#[derive(Clone, Copy)]
struct SettledTrade<'a> {
    nullifier: Nullifier,
    party: Party,
    counterparty: &'a PublicKey,
    lines: &'a [TradeLine],
    /// `None` for a netted trade that was booked before the statement's period.
    accepted: Option<BlockTime>,
    settled: BlockTime,
}

impl BondSettlement<'_> {
    pub fn get_reference(&self) -> String {
        format_reference(&self.trade.nullifier, Some(self.line_number))
    }
}

fn list_settled_trades(statement: &Statement) -> impl Iterator<Item = SettledTrade<'_>> {
    let trades = statement.trades.iter().filter_map(|trade| {
        let Trade { nullifier, party, ref counterparty, ref lines, accepted, state, .. } = *trade;
        let TradeState::Settled(settled) = state else { return None };
        Some(SettledTrade { nullifier, party, counterparty, lines, accepted: Some(accepted), settled })
    });
    let booked: HashSet<_> =
        statement.trades.iter().filter(|trade| trade.is_netted).map(|trade| trade.nullifier).collect();
    let earlier_obligations =
        statement.obligations.iter().filter(move |obligation| !booked.contains(&obligation.nullifier));
    trades.chain(earlier_obligations.filter_map(|obligation| {
        let Obligation { nullifier, party, ref counterparty, ref lines, state, .. } = *obligation;
        let ObligationState::Settled(settled) = state else { return None };
        Some(SettledTrade { nullifier, party, counterparty, lines, accepted: None, settled })
    }))
}

pub fn list_bond_settlements<'a>(statement: &'a Statement, market: &Market) -> Vec<BondSettlement<'a>> {
    let (account, mut settlements) = (&statement.account, Vec::new());
    for trade in list_settled_trades(statement) {
        let lines = trade.lines.iter().zip(1..).filter(|(line, _)| {
            is_bond(market, &line.assets.traded_asset)
                && matches!(market.get_asset(&line.assets.cash_asset), Some(Asset::Currency(_)))
        });
        settlements.extend(lines.map(|(line, line_number)| BondSettlement {
            account,
            trade,
            line,
            line_number,
        }));
    }
    settlements
}

/// Writes a sese.025.001.13. It omits a price that has more digits than the schema allows, instead of rounding it.
pub fn write_settlement_confirmation(
    settlement: &BondSettlement,
    market: &Market,
    order_ids: &OrderIds,
    output: impl Write,
) -> io::Result<()> {
    let BondSettlement { account, trade, line, .. } = *settlement;
    let bond = AssetFormat::from_id(market, &line.assets.traded_asset)?;
    let currency = AssetFormat::from_id(market, &line.assets.cash_asset)?;
    let is_buyer = line.get_side(trade.party) == Side::Buy;
    let (seller, buyer) =
        if is_buyer { (trade.counterparty, account) } else { (account, trade.counterparty) };
    let order_id = order_ids.get(&trade.nullifier);
    let owner_reference = order_id.and_then(|order_id| format_owner_reference(order_id));
    let price = (market.get_instrument_by_assets(&line.assets).zip(line.pricing))
        .map(|(instrument, pricing)| instrument.format_price(pricing.price))
        .filter(|price| count_digits(price) <= MAX_PRICE_DIGITS);
    XmlWriter::write_document(output, "sese.025.001.13", "SctiesSttlmTxConf", |writer| {
        writer.write_group("TxIdDtls", |writer| {
            writer.write_name("AcctOwnrTxId", owner_reference.as_deref().unwrap_or(NO_REFERENCE))?;
            writer.write_text("AcctSvcrTxId", &settlement.get_reference())?;
            writer.write_text("SctiesMvmntTp", if is_buyer { "RECE" } else { "DELI" })?;
            writer.write_text("Pmt", "APMT")
        })?;
        writer.write_group("TradDtls", |writer| {
            if let Some(accepted) = trade.accepted {
                writer.write_text("TradDt/Dt/DtTm", &format_time(accepted.wall_time_ms))?;
            }
            writer.write_text("SttlmDt/Dt/Dt", &line.settlement_date.to_string())?;
            writer.write_text("FctvSttlmDt/Dt/DtTm", &format_time(trade.settled.wall_time_ms))?;
            if let Some(price) = &price {
                writer.write_group("DealPric", |writer| {
                    writer.write_text("Tp/Yldd", "false")?;
                    writer.write_text("Val/Rate", price)
                })?;
            }
            match order_id.filter(|_| owner_reference.as_ref() != order_id) {
                Some(order_id) => writer.write_free_text("SttlmInstrPrcgAddtlDtls", order_id),
                None => Ok(()),
            }
        })?;
        write_instrument(writer, &bond, &line.assets.traded_asset)?;
        writer.write_group("QtyAndAcctDtls", |writer| {
            writer.write_decimal("SttldQty/Qty/FaceAmt", &bond, line.quantity.into())?;
            writer.write_text("SfkpgAcct/Id", &format_account_id(account))
        })?;
        writer.write_text("SttlmParams/SctiesTxTp/Cd", "TRAD")?;
        for (path, party) in
            [("DlvrgSttlmPties/Pty1/Id/PrtryId", seller), ("RcvgSttlmPties/Pty1/Id/PrtryId", buyer)]
        {
            writer.write_group(path, |writer| {
                writer.write_text("Id", &format_account_id(party))?;
                writer.write_text("Issr", SCHEME_NAME)
            })?;
        }
        writer.write_group("SttldAmt", |writer| {
            writer.write_amount(&currency, line.cash.into())?;
            writer.write_text("CdtDbtInd", get_direction_code(!is_buyer))?;
            writer.write_text("ValDt/Dt", &line.settlement_date.to_string())
        })?;
        let Some(pricing) = line.pricing else { return Ok(()) };
        writer.write_group("OthrAmts", |writer| {
            writer.write_group("AcrdIntrstAmt", |writer| {
                writer.write_amount(&currency, pricing.accrued.unsigned_abs().into())?;
                writer.write_text("CdtDbtInd", get_direction_code(is_buyer == (pricing.accrued < 0)))
            })?;
            writer.write_group("TradAmt", |writer| writer.write_amount(&currency, pricing.principal.into()))
        })
    })
}

/// A bond without an ISIN is identified by its asset id, and described by its instrument id.
fn write_instrument(
    writer: &mut XmlWriter<impl Write>,
    bond: &AssetFormat,
    asset: &AssetId,
) -> io::Result<()> {
    writer.write_group("FinInstrmId", |writer| {
        if isin::validate(&bond.name).is_ok() {
            return writer.write_text("ISIN", &bond.name);
        }
        writer.write_group("OthrId", |writer| {
            writer.write_text("Id", &asset.to_string())?;
            writer.write_text("Tp/Prtry", SCHEME_NAME)
        })?;
        writer.write_name("Desc", &bond.name)
    })
}
