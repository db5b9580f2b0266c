//! camt.053 statements and camt.054 notifications. Each currency of an account is a cash account of its own.

use std::{
    collections::BTreeMap,
    io::{self, Write},
};

use vireo_crypto::{PublicKey, hash};
use vireo_market::{Asset, Market};
use vireo_protocol::AssetId;

use super::{
    compute_statement_id, format_account_id, format_owner_reference, get_direction_code, writer::XmlWriter,
};
use crate::{
    AssetFormat, BlockTime, Movement, MovementKind, OrderIds, Statement, format::format_reference,
    format_time, get_account_name,
};

fn is_currency(market: &Market, asset: &AssetId) -> bool {
    matches!(market.get_asset(asset), Some(Asset::Currency(_)))
}

/// Returns whether the statement has a currency, without which a camt.053 is not valid.
pub fn has_cash_holdings(statement: &Statement, market: &Market) -> bool {
    statement.holdings.keys().any(|asset| is_currency(market, asset))
}

/// Returns the currencies among `assets` in order of code, each with its `movements`.
fn group_by_currency<'a>(
    market: &Market,
    assets: impl Iterator<Item = AssetId>,
    movements: &'a [Movement],
) -> io::Result<Vec<(AssetFormat, AssetId, Vec<&'a Movement>)>> {
    let currencies = assets.filter(|asset| is_currency(market, asset));
    let mut groups: BTreeMap<_, Vec<_>> = currencies.map(|asset| (asset, Vec::new())).collect();
    for movement in movements {
        groups.entry(movement.asset).and_modify(|group| group.push(movement));
    }
    let groups =
        groups.into_iter().map(|(asset, group)| Ok((AssetFormat::from_id(market, &asset)?, asset, group)));
    let mut groups: Vec<_> = groups.collect::<io::Result<_>>()?;
    groups.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    Ok(groups)
}

/// Writes a camt.053.001.14 with one `Stmt` for each currency. It requires [`has_cash_holdings`].
pub fn write_cash_statement(
    statement: &Statement,
    market: &Market,
    order_ids: &OrderIds,
    output: impl Write,
) -> io::Result<()> {
    let Statement { opening, closing, .. } = *statement;
    XmlWriter::write_document(output, "camt.053.001.14", "BkToCstmrStmt", |writer| {
        write_group_header(writer, &compute_statement_id(statement, "camt.053"), closing)?;
        let assets = statement.holdings.keys().copied();
        for (currency, asset, movements) in group_by_currency(market, assets, &statement.movements)? {
            let holding = &statement.holdings[&asset];
            let credit_count = movements.iter().filter(|movement| movement.amount > 0).count();
            writer.write_group("Stmt", |writer| {
                writer.write_text("Id", &compute_statement_id(statement, &currency.name))?;
                writer.write_group("FrToDt", |writer| {
                    writer.write_text("FrDtTm", &format_time(opening.wall_time_ms))?;
                    writer.write_text("ToDtTm", &format_time(closing.wall_time_ms))
                })?;
                write_account(writer, market, &statement.account, &currency)?;
                write_balance(writer, "OPBD", &currency, holding.opening, opening)?;
                write_balance(writer, "CLBD", &currency, holding.closing, closing)?;
                write_balance(writer, "CLAV", &currency, holding.get_spendable(), closing)?;
                writer.write_group("TxsSummry", |writer| {
                    let debit_count = movements.len() - credit_count;
                    write_total(writer, "TtlCdtNtries", credit_count, &currency, holding.credits)?;
                    write_total(writer, "TtlDbtNtries", debit_count, &currency, holding.debits)
                })?;
                movements.iter().try_for_each(|movement| {
                    write_entry(writer, statement, market, order_ids, &currency, movement)
                })?;
                let period = format!("Ledger heights after {} up to {}", opening.height, closing.height);
                writer.write_text("AddtlStmtInf", &period)
            })?;
        }
        Ok(())
    })
}

/// Writes a camt.054.001.14 for the `movements` of one trade or payment, of which at least one must be in cash.
pub fn write_cash_notification(
    statement: &Statement,
    movements: &[Movement],
    market: &Market,
    order_ids: &OrderIds,
    output: impl Write,
) -> io::Result<()> {
    let account = &statement.account;
    let Movement { nullifier, block, .. } = movements[0];
    let compute_id =
        |subject: &str| format!("{:.32}", hash("vireo/notification-id", &(account, nullifier, subject)));
    XmlWriter::write_document(output, "camt.054.001.14", "BkToCstmrDbtCdtNtfctn", |writer| {
        write_group_header(writer, &compute_id("camt.054"), block)?;
        let assets = movements.iter().map(|movement| movement.asset);
        for (currency, _, movements) in group_by_currency(market, assets, movements)? {
            writer.write_group("Ntfctn", |writer| {
                writer.write_text("Id", &compute_id(&currency.name))?;
                write_account(writer, market, account, &currency)?;
                movements.iter().try_for_each(|movement| {
                    write_entry(writer, statement, market, order_ids, &currency, movement)
                })
            })?;
        }
        Ok(())
    })
}

fn write_group_header(
    writer: &mut XmlWriter<impl Write>,
    message_id: &str,
    block: BlockTime,
) -> io::Result<()> {
    writer.write_group("GrpHdr", |writer| {
        writer.write_text("MsgId", message_id)?;
        writer.write_text("CreDtTm", &format_time(block.wall_time_ms))
    })
}

fn write_account(
    writer: &mut XmlWriter<impl Write>,
    market: &Market,
    account: &PublicKey,
    currency: &AssetFormat,
) -> io::Result<()> {
    writer.write_group("Acct", |writer| {
        writer.write_text("Id/Othr/Id", &format_account_id(account))?;
        writer.write_text("Ccy", &currency.name)?;
        writer.write_name("Ownr/Nm", &get_account_name(market, account))
    })
}

/// A balance is never negative, so it is always a credit.
fn write_balance(
    writer: &mut XmlWriter<impl Write>,
    type_code: &str,
    currency: &AssetFormat,
    amount: u128,
    block: BlockTime,
) -> io::Result<()> {
    writer.write_group("Bal", |writer| {
        writer.write_text("Tp/CdOrPrtry/Cd", type_code)?;
        writer.write_amount(currency, amount)?;
        writer.write_text("CdtDbtInd", get_direction_code(true))?;
        writer.write_text("Dt/DtTm", &format_time(block.wall_time_ms))
    })
}

fn write_total(
    writer: &mut XmlWriter<impl Write>,
    name: &str,
    entry_count: usize,
    currency: &AssetFormat,
    amount: u128,
) -> io::Result<()> {
    writer.write_group(name, |writer| {
        writer.write_text("NbOfNtries", &entry_count.to_string())?;
        writer.write_decimal("Sum", currency, amount)
    })
}

/// The amount is unsigned, and `CdtDbtInd` gives its direction from the account owner's side.
fn write_entry(
    writer: &mut XmlWriter<impl Write>,
    statement: &Statement,
    market: &Market,
    order_ids: &OrderIds,
    currency: &AssetFormat,
    movement: &Movement,
) -> io::Result<()> {
    let is_credit = movement.amount > 0;
    let transfer_family = if is_credit { "RCDT" } else { "ICDT" };
    let [domain, family, subfamily] = match movement.kind {
        MovementKind::BondTrade => ["SECU", "SETT", "TRAD"],
        MovementKind::FxTrade => ["FORX", "SPOT", "OTHR"],
        MovementKind::Transfer => ["PMNT", transfer_family, "BOOK"],
        MovementKind::Deposit | MovementKind::Withdrawal => ["PMNT", transfer_family, "OTHR"],
        MovementKind::Coupon => ["SECU", "CUST", "INTR"],
        MovementKind::Redemption | MovementKind::Principal => ["SECU", "CUST", "REDM"],
        MovementKind::Unreadable => ["ACMT", "MDOP", "ADJT"],
    };
    let time = format_time(movement.block.wall_time_ms);
    let reference = format_reference(&movement.nullifier, movement.line_number);
    // Each of these has at most 35 characters.
    let entry_reference = match movement.kind {
        MovementKind::FxTrade => format!("{reference}{}", if is_credit { 'C' } else { 'D' }),
        _ => format_reference(&movement.nullifier, movement.line_number.or(movement.entry_number)),
    };
    let labels = statement.payment_labels.get(&(movement.nullifier, movement.entry_number));
    let owner_id = labels.map_or(order_ids.get(&movement.nullifier), |labels| labels.payment_id.as_ref());
    let remittance = labels.map(|labels| &labels.reference).filter(|text| !text.is_empty()).or(owner_id);
    writer.write_group("Ntry", |writer| {
        writer.write_amount(currency, movement.amount.unsigned_abs())?;
        writer.write_text("CdtDbtInd", get_direction_code(is_credit))?;
        writer.write_text("Sts/Cd", "BOOK")?;
        writer.write_text("BookgDt/DtTm", &time)?;
        match movement.settlement_date {
            Some(date) => writer.write_text("ValDt/Dt", &date.to_string())?,
            None => writer.write_text("ValDt/DtTm", &time)?,
        }
        writer.write_text("AcctSvcrRef", &entry_reference)?;
        writer.write_group("BkTxCd/Domn", |writer| {
            writer.write_text("Cd", domain)?;
            writer.write_group("Fmly", |writer| {
                writer.write_text("Cd", family)?;
                writer.write_text("SubFmlyCd", subfamily)
            })
        })?;
        writer.write_group("NtryDtls/TxDtls", |writer| {
            writer.write_group("Refs", |writer| {
                writer.write_text("AcctSvcrRef", &reference)?;
                let end_to_end_id = owner_id.and_then(|id| format_owner_reference(id));
                writer.write_name("EndToEndId", end_to_end_id.as_deref().unwrap_or("NOTPROVIDED"))
            })?;
            writer.write_amount(currency, movement.amount.unsigned_abs())?;
            writer.write_text("CdtDbtInd", get_direction_code(is_credit))?;
            write_parties(writer, market, &statement.account, movement)?;
            remittance.map_or(Ok(()), |text| writer.write_free_text("RmtInf/Ustrd", text))
        })?;
        writer.write_text("AddtlNtryInf", &hex::encode(movement.nullifier.0))
    })
}

fn write_parties(
    writer: &mut XmlWriter<impl Write>,
    market: &Market,
    owner: &PublicKey,
    movement: &Movement,
) -> io::Result<()> {
    let accounts =
        if movement.amount > 0 { [&movement.counterparty, owner] } else { [owner, &movement.counterparty] };
    writer.write_group("RltdPties", |writer| {
        ["Dbtr", "Cdtr"].into_iter().zip(accounts).try_for_each(|(role, account)| {
            writer.write_name(&format!("{role}/Pty/Nm"), &get_account_name(market, account))?;
            writer.write_text(&format!("{role}Acct/Id/Othr/Id"), &format_account_id(account))
        })
    })
}
