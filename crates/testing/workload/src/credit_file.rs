//! Reads `credit.csv`, the credit that members grant each other for netted orders.

use std::{collections::HashSet, path::Path};

use vireo_market::{Currency, MAX_VALUE_DAYS, parse_amount};
use vireo_tables::{Column, ColumnKind, InputError, Table, TableOptions};

use crate::{
    CreditLine,
    limits::MAX_CREDIT_LINES,
    reference_files::{Definitions, MEMBER_ID},
};

const COUNTERPARTY_ID: Column = Column::required("counterparty_id", ColumnKind::Text);
const CURRENCY: Column = Column::required("currency", ColumnKind::Text);
const MAX_OPEN_VALUE: Column = Column::required("max_open_value", ColumnKind::Amount);
const MAX_TENOR_DAYS: Column = Column::required("max_tenor_days", ColumnKind::Amount);
pub(crate) const CREDIT_FILE: &str = "credit.csv";
pub(crate) const CREDIT_COLUMNS: [Column; 5] =
    [MEMBER_ID, COUNTERPARTY_ID, CURRENCY, MAX_OPEN_VALUE, MAX_TENOR_DAYS];

/// Returns no line if the file is absent.
pub(crate) fn load_credit_lines(
    directory: &Path,
    options: &TableOptions,
    definitions: &Definitions,
) -> Result<Vec<CreditLine>, InputError> {
    let (path, mut lines, mut pairs) = (directory.join(CREDIT_FILE), Vec::new(), HashSet::new());
    if !path.exists() {
        return Ok(lines);
    }
    Table::open_with_options(&path, &CREDIT_COLUMNS, options)?.visit_rows(|row| {
        let member_index = definitions.member_ids.resolve_id(row, MEMBER_ID)?;
        let counterparty_index = definitions.member_ids.resolve_id(row, COUNTERPARTY_ID)?;
        if member_index == counterparty_index {
            return Err(row.create_value_error(COUNTERPARTY_ID, "it must differ from member_id"));
        }
        if !pairs.insert((member_index, counterparty_index)) {
            return Err(row.create_value_error(
                COUNTERPARTY_ID,
                "an earlier row has the same member_id and counterparty_id",
            ));
        }
        if lines.len() == MAX_CREDIT_LINES {
            return Err(
                row.create_error(MEMBER_ID, format!("the file exceeds the limit of {MAX_CREDIT_LINES} rows"))
            );
        }
        let currency: Currency = row.parse_value(CURRENCY)?;
        lines.push(CreditLine {
            member_index,
            counterparty_index,
            currency,
            max_open_value: row
                .parse_number(MAX_OPEN_VALUE, |text| parse_amount(text, currency.get_minor_digits()))?,
            max_tenor_days: row.parse_integer(MAX_TENOR_DAYS, 0..=MAX_VALUE_DAYS as u64)? as u16,
        });
        Ok(())
    })?;
    Ok(lines)
}
