//! Text that looks the same has one reading, or is refused.

use vireo_tables::{Column, ColumnKind, InputError, Table};

const ID: Column = Column::required("id", ColumnKind::Text);
const AMOUNT: Column = Column::required("amount", ColumnKind::Amount);

/// Returns the id and the amount in hundredths of `row`, which follows a header and another row.
fn read_row(row: &str) -> Result<(String, u64), InputError> {
    let (file, mut values) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
    std::fs::write(&file, format!("id,amount\nORD-1,1\n{row}\n")).unwrap();
    let table = Table::open(file.path(), &[ID, AMOUNT])?;
    table.check_unaltered_ids(ID)?;
    table.visit_rows(|row| {
        let amount = row.parse_number(AMOUNT, |text| vireo_market::parse_amount(text, 2))?;
        row.parse_text(ID).map(|id| values.push((id.to_owned(), amount)))
    })?;
    Ok(values.remove(1))
}

#[test]
fn ignore_invisible_characters_around_a_cell() {
    for row in
        ["\u{feff}ORD-2,5", "\u{feff}\"ORD-2\",5", "ORD-2\u{200b},\u{202d}5\u{202c}", "\u{200e} ORD-2,5"]
    {
        assert_eq!(read_row(row), Ok(("ORD-2".to_owned(), 500)), "{row:?}");
    }
}

#[test]
fn refuse_an_id_that_only_looks_like_another() {
    for (row, cause) in [
        ("ORD\u{200b}-2,5", "U+200B"),
        ("ORD\u{ad}-2,5", "U+00AD"),
        ("ORD\u{a0}2,5", "no-break space"),
        (" \"ORD-2\",5", "quotes"),
    ] {
        let error = read_row(row).expect_err(row);
        assert!((error.line, error.column) == (Some(3), Some(1)) && error.message.contains(cause), "{error}");
    }
}

#[test]
fn read_an_exponent_unless_it_may_stand_for_dropped_digits() {
    for (cell, expected) in [
        ("1.50777416E7", 1_507_774_160),
        ("1.234567E7", 1_234_567_000),
        ("1.0E7", 1_000_000_000),
        ("1.000000E+06", 100_000_000),
        ("1.23456789e+06", 123_456_789),
        ("2.5e+06", 250_000_000),
        ("5.0E-2", 5),
    ] {
        assert_eq!(read_row(&format!("ORD-2,{cell}")).map(|(_, amount)| amount), Ok(expected), "{cell}");
    }
    for cell in [
        "1.23457e+06",
        "1.234568e+07",
        "1.23457E+06",
        "1.23E+06",
        "1E+06",
        "1.09E+00",
        "1.23457E+05",
        "1.23457E6",
        "5E-02",
    ] {
        assert!(read_row(&format!("ORD-2,{cell}")).expect_err(cell).message.contains("rounding"), "{cell}");
    }
}

#[test]
fn refuse_or_normalize_an_id_with_a_thin_space_or_a_no_break_hyphen() {
    let variants = [("ORD 2", "ORD\u{2009}2"), ("ORD-2", "ORD\u{2011}2"), ("ORD 2", "ORD\u{2800}2")];

    let distinct_ids = Vec::from_iter(variants.into_iter().filter_map(|(id, variant)| {
        read_row(&format!("{variant},5")).ok().filter(|(parsed_id, _)| parsed_id != id)
    }));

    assert_eq!(distinct_ids, [], "ids that look alike are distinct");
}
