//! Tables in which a row, a cell or a column could be lost, and files that a market must not accept.

use vireo_market::{Date, DayCount, Instrument, InstrumentKind};
use vireo_tables::{
    Column, ColumnKind, InputError, RowCountOption, SuspectIds, Table, TableOptions,
    instruments::InstrumentFile,
};

const ID: Column = Column::required("id", ColumnKind::Text);
const AMOUNT: Column = Column::required("amount", ColumnKind::Amount);
const SCHEMA: [Column; 3] = [ID, AMOUNT, Column::optional("price", ColumnKind::Rate)];

fn write_file(text: &str) -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    file
}

fn read_ids(text: &str, ignored_columns: &[&str]) -> Result<Vec<String>, InputError> {
    let options = TableOptions {
        ignored_columns: ignored_columns.iter().map(|name| name.to_string()).collect(),
        ..Default::default()
    };
    let (table, mut ids) =
        (Table::open_with_options(write_file(text).path(), &SCHEMA, &options)?, Vec::new());
    table.check_unaltered_ids(ID)?;
    table.check_titles(&[&|cell| cell == "USD"])?;
    table.visit_rows(|row| row.parse_text(ID).map(|id| ids.push(id.to_owned())))?;
    Ok(ids)
}

#[test]
fn refuse_every_lost_or_shifted_row_cell_and_column() {
    for (text, line, column, cause) in [
        ("id,amount,comment\nA,1,\"urgent\nB,2,\nC,3,\n", 2, 3, "quote is not closed"),
        ("id,comment,amount\nA,\"urgent,1\nB,5\",2\nC,,3\n", 2, 2, "quote is not closed"),
        ("id,amount,price\nA,1,99\nB,2", 3, 3, "truncated"),
        ("id,amount,price\nA,1,050,\n", 2, 4, "past the 3 columns"),
        ("id,amount,,price\nA,1,050,\n", 2, 3, "without a name"),
        ("id,amount,value_date\nA,1,2027-02-01\n", 1, 3, "--ignore-column"),
        ("A,1\nid,amount\nZ,2\n", 1, 1, "above the header"),
    ] {
        let error = read_ids(text, &[]).expect_err(text);
        assert_eq!((error.line, error.column), (Some(line), Some(column)), "{error}");
        assert!(error.message.contains(cause), "{error}");
    }
}

#[test]
fn refuse_concatenated_files_whose_headers_differ() {
    let long_text = format!("id,amount,comment\n{}id,amount,price\nZ,2,99\n", "A,1,\n".repeat(100));
    for (text, line, cause) in [
        ("id,amount\nA,1\nid,amount,price\nB,2,99\n", 3, "differs from the header on line 1"),
        ("id;amount\nA;1\n\nOrders\nid,amount,price\nB,2,99\n", 5, "differs from the header on line 1"),
        ("id,amount,price\nA,1,99\nid,amount\nB,2\n", 3, "truncated"),
        (
            "id,amount,comment\nA,1,\nid,amount,value_date\nB,2,2027-02-01\n",
            3,
            "differs from the header on line 1",
        ),
        ("id,price\nA,99\nid,amount,price\nB,2,99\n", 3, "differs from the header on line 1"),
        (&long_text, 102, "differs from the header on line 1"),
        ("A,1,99,urgent\n\nid,amount,price\nB,2,99\n", 1, "above the header"),
    ] {
        let error = read_ids(text, &[]).expect_err(text);
        assert_eq!(error.line, Some(line), "{error}");
        assert!(error.message.contains(cause), "{error}");
    }
    for text in [
        "Orders, Monday\n\nid,amount,note\nA,1,\n\u{feff}ID,Amount,Note\nB,2,\n",
        "id,amount\nid,amount,price\nA,1,\nB,2,99\n",
        "Orders, 2027, Friday, desk A\nid,amount\nA,1\nB,2\n",
        "# Sorted by desk, amount, price\nOrders\nid,amount,price\nA,1,\nB,2,\n",
        "Closing prices, Friday, January 8, 2027\nid,amount\nA,1\nB,2\n",
    ] {
        assert_eq!(read_ids(text, &[]).unwrap(), ["A", "B"], "{text}");
    }
}

#[test]
fn refuse_a_row_above_the_header_that_has_another_delimiter() {
    assert!(read_ids("A;1;99\nid,amount,price\nB,2,99\n", &[]).is_err(), "a data row is skipped as a title");
    for text in ["A,1,99.5\nid;amount;price\nB;2;99,5\n", "A\t1\t99\turgent\n\nid,amount,price\nB,2,99\n"] {
        let error = read_ids(text, &[]).expect_err(text);
        assert_eq!((error.line, error.column), (Some(1), Some(1)), "{error}");
        assert!(error.message.contains("above the header"), "{error}");
    }
    for title in [
        "Orders, Friday, 2027",
        "Orders, Friday, January 8, 2027",
        "Orders|desk A|Friday",
        "Total face 1,000,000",
        "Orders, total USD 12,500,000.00",
    ] {
        assert_eq!(read_ids(&format!("{title}\nid;amount;price\nB;2;99\n"), &[]).unwrap(), ["B"], "{title}");
    }
}

#[test]
fn refuse_a_row_above_the_header_that_has_other_columns() {
    for row in ["1,USD", "desk A; USD; 1,5", "USD|99-16+"] {
        let error = read_ids(&format!("Orders\n{row}\n\nid,amount,price\nB,2,99\n"), &[]).expect_err(row);
        assert!(error.line == Some(2) && error.message.contains("--skip-rows 2"), "{error}");
    }
    for title in
        ["Currency,USD", "Rows,1", "Amounts in USD, 2027", "USD,2027-01-29", "USD,20270129", "USD,2027-01"]
    {
        assert_eq!(read_ids(&format!("{title}\nid,amount,price\nB,2,99\n"), &[]).unwrap(), ["B"], "{title}");
    }
}

#[test]
fn skip_and_show_the_lines_that_the_user_names() {
    let file = write_file("USD,1\r\n\r\nOrders\r\nid,amount\r\nB,2\r\n");
    let open_table = |skipped_line_count| {
        Table::open_with_options(
            file.path(),
            &SCHEMA,
            &TableOptions { skipped_line_count, ..Default::default() },
        )
    };
    let table = open_table(1).unwrap();

    assert_eq!(table.check_titles(&[&|cell| cell == "USD"]), Ok(()));
    let summary = table.summarize().unwrap().to_string();
    let expected_end = ": 1 data rows\n  skipped line 1 above the header: \"USD,1\"\n  skipped line 3 above the header: \"Orders\"";
    assert!(summary.ends_with(expected_end), "{summary}");
    assert!(open_table(4).is_err(), "a data row is skipped");
}

#[test]
fn refuse_a_summary_above_the_header_that_may_be_an_earlier_table() {
    let error = read_ids("Amount,Price\n2,99\n\nid,amount,price\nB,2,99\n", &[]).unwrap_err();

    assert_eq!((error.line, error.column), (Some(4), Some(1)), "{error}");
    assert!(error.message.contains("header on line 1") && error.message.contains("summary"), "{error}");
}

#[test]
fn ignore_comments_and_the_columns_that_the_user_names() {
    let text = "id,Notes,amount,# desk,Trader Name\nA,\"first, and\nsecond line\",1,rates,x\nB,,2,,\n";
    assert_eq!(read_ids(text, &["trader_name"]).unwrap(), ["A", "B"]);
}

#[test]
fn refuse_to_ignore_an_optional_column_of_the_schema() {
    for (text, ignored_columns) in
        [("id,amount,#price\nA,1,2\n", &[][..]), ("id,amount,Price\nA,1,2\n", &["price"])]
    {
        let error = read_ids(text, ignored_columns).expect_err(text);
        assert_eq!((error.line, error.column), (Some(1), Some(3)), "{error}");
        assert!(error.message.contains("can change the result"), "{error}");
    }
    assert_eq!(read_ids("# id,amount,price\nA,1,2\n", &["*"]).unwrap(), ["A"]);
}

#[test]
fn refuse_ids_that_do_not_survive_a_spreadsheet() {
    let read_list = |ids: &str| read_ids(&format!("id;amount\n{};1\n", ids.replace('|', ";1\n")), &[]);
    for ids in "2.02701E+15 2,03E+15 1E+15 2027011500000120 000123 1.10 +5 1,234,567 2-Jan Mar-27 1/15/2027"
        .split(' ')
    {
        assert!(read_list(ids).expect_err(ids).message.contains("spreadsheet"), "{ids}");
    }
    for ids in
        ["2027011500000123", "2027011500000119|2027011500000120", "0|123|-5|20270115-001|912828E12|MAR-1001"]
    {
        assert_eq!(read_list(ids).unwrap().join("|"), ids);
    }
}

#[test]
fn refuse_listings_that_must_be_mistakes() {
    let header = "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,\
                  maturity_date,first_coupon_date,collar_percent\n";
    let row = "US91282CLF67,bond,USD,,3.875,2,Actual/360,2024-08-15,2034-08-15,2025-02-15,\n";
    let load_row = |row: &str| {
        InstrumentFile::load_listings(write_file(&[header, row].concat()).path(), &Default::default())
    };
    assert_eq!(load_row(row).unwrap().instruments.len(), 1);
    for (old, new, field) in [
        ("US91282CLF67", "9.13E+08", "instrument_id"),
        ("CLF67", "CLF68", "instrument_id"),
        ("2,Actual/360,2024-08-15,2034-08-15,2025-02-15", "0,,2024-08-15,2034-08-15,", "coupon_frequency"),
        ("2025-02-15", "2035-02-15", "first_coupon_date"),
        ("bond,USD,", "fx,USD,EUR", "coupon_percent"),
        (",\n", ",5\n", "collar_percent"),
    ] {
        assert_eq!(
            load_row(&row.replace(old, new)).err().and_then(|error| error.field),
            Some(field),
            "{new}"
        );
    }
}

/// Returns a 6% bond of 2023 to `maturity_date`, as a file with these optional dates lists it.
fn load_bond(frequency: u8, maturity_date: Date, [first, penultimate]: [Option<Date>; 2]) -> Instrument {
    let [first, penultimate] =
        [first, penultimate].map(|date| date.map(|date| date.to_string()).unwrap_or_default());
    let file = write_file(&format!(
        "instrument_id,kind,currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date,\
         first_coupon_date,penultimate_coupon_date\n\
         NOTE,bond,USD,6,{frequency},ACT/365F,2023-01-01,{maturity_date},{first},{penultimate}\n"
    ));
    InstrumentFile::load_listings(file.path(), &Default::default()).unwrap().instruments.remove(0)
}

/// Returns each of the last four days of a month that exists from 2023 to 2028.
fn list_late_dates() -> impl Iterator<Item = Date> {
    let months = (2023..=2028).flat_map(|year| (1..=12).map(move |month| format!("{year}-{month:02}")));
    months.flat_map(|month| (28..=31).filter_map(move |day| format!("{month}-{day}").parse().ok()))
}

fn list_coupon_dates(instrument: &Instrument) -> Vec<Date> {
    let bond = instrument.get_bond_terms().unwrap();
    list_late_dates().filter(|&date| bond.find_coupon(date).is_some()).collect()
}

#[test]
fn change_no_later_coupon_by_stating_a_date_that_the_schedule_has() {
    let maturity_dates = list_late_dates().filter(|date| date.to_string().starts_with("2028"));
    for (maturity_date, frequency) in maturity_dates.flat_map(|date| [1, 2, 4].map(|count| (date, count))) {
        let dates = list_coupon_dates(&load_bond(frequency, maturity_date, [None; 2]));
        let penultimate = Some(dates[dates.len() - 2]);
        assert_eq!(list_coupon_dates(&load_bond(frequency, maturity_date, [None, penultimate])), dates);
        for index in 0..2 * usize::from(frequency) {
            for optional_dates in [[Some(dates[index]), None], [Some(dates[index]), penultimate]] {
                let bond = load_bond(frequency, maturity_date, optional_dates);
                assert_eq!(list_coupon_dates(&bond), dates[index..], "{bond:?}");
            }
        }
    }
}

#[test]
fn read_spellings_of_a_day_count_and_refuse_ambiguous_ones() {
    let read_day_count = |text: &str| {
        let file = write_file(&format!(
            "instrument_id,kind,currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date\n\
             NOTE,bond,USD,3.875,2,{text},2024-08-15,2034-08-15\n"
        ));
        InstrumentFile::load_listings(file.path(), &Default::default()).map(|listings| {
            let InstrumentKind::Bond(bond) = &listings.instruments[0].kind else { panic!("expected a bond") };
            bond.day_count
        })
    };
    for (text, expected) in [
        ("ACT/360", DayCount::Actual360),
        ("Actual/360", DayCount::Actual360),
        ("Actual/365 (Fixed)", DayCount::Actual365Fixed),
        ("Actual/Actual (ICMA)", DayCount::ActualActualIcma),
    ] {
        assert_eq!(read_day_count(text).unwrap(), expected, "{text}");
    }
    for text in ["Actual/Actual", "Actual/365", "30/360"] {
        assert_eq!(read_day_count(text).unwrap_err().field, Some("day_count"), "{text}");
    }
}

#[test]
fn refuse_ids_that_a_spreadsheet_reads_as_times_formulas_or_formatted_numbers() {
    let read_id = |id: &str| read_ids(&format!("id;amount\n{id};1\n"), &[]);
    let altered_ids = "2027-01-29 09:30:15|1/29/2027 9:30|2027-01-29T09:30:15|09:31:07|9:31 AM|30:15.2|=\"ORD-1\"|\
                       +ORD|-ORD|'ORD-1|#NAME?|true|(5)|5%|$5|5.|1 000";
    for id in altered_ids.split('|') {
        assert!(read_id(id).expect_err(id).message.contains("spreadsheet"), "{id}");
    }
    for id in ["ORD 09:30:15", "T09:30", "DESK:1", "A=1", "10.20.30.40", "12 34"] {
        assert_eq!(read_id(id).unwrap(), [id]);
    }
}

#[test]
fn refuse_ids_that_a_localized_spreadsheet_has_rewritten_as_dates() {
    let read_id = |id: &str| read_ids(&format!("id;amount\n{id};1\n"), &[]);
    for id in
        "01. Mrz|Okt 27|01-févr|janv.-27|02-ene|01/out|1-mei|03.фев|1月3日|2027年1月|01월 03일".split('|')
    {
        assert!(read_id(id).expect_err(id).message.contains("as a date"), "{id}");
    }
    for id in ["13-13", "1-100", "1001-1", "OUT-1", "SET-27", "out-123", "1-buy", "注文-1", "注文1日"] {
        assert_eq!(read_id(id).unwrap(), [id]);
    }
}

#[test]
fn refuse_ids_that_a_spreadsheet_of_any_language_would_rewrite() {
    for id in ["1-3", "31/12", "12-31", "2027-03", "3/2027", "100-"] {
        let error = read_ids(&format!("id;amount\n{id};1\n"), &[]).expect_err(id);
        assert!(error.message.contains("spreadsheet"), "{error}");
    }
}

#[test]
fn refuse_ids_that_another_encoding_has_altered() {
    let read_id = |id: &str| read_ids(&format!("id;amount\n{id};1\n"), &[]);
    for id in ["ZÃ¼rich-1", "æ³¨æ–‡-1", "??-1", "Z\u{fffd}rich-1"] {
        assert!(read_id(id).expect_err(id).message.contains("another encoding"), "{id}");
    }
    for id in ["Zürich-1", "SÃO-1", "ÉTÉ-1", "заказ-1"] {
        assert_eq!(read_id(id).unwrap(), [id]);
    }
}

fn is_respelling(id: &str, known_id: &str) -> bool {
    assert_eq!(read_ids(&format!("id;amount\n{id};1\n"), &[]).unwrap(), [id]);
    SuspectIds::is_suspect(id) && SuspectIds::new([(7, id)]).list_respellings(known_id) == [7]
}

#[test]
fn relate_an_id_to_its_original_in_another_encoding() {
    for (id, known_id) in [("ZГјrich-1", "Zürich-1"), ("Zürich-1", "ZГјrich-1"), ("Z√ºrich-1", "Zürich-1")]
    {
        assert!(is_respelling(id, known_id), "{id}");
    }
    for (id, known_id) in [("Zürich-2", "Zürich-1"), ("注文-1", "買い-1"), ("Zürich-1", "Zurich-1")] {
        assert!(!is_respelling(id, known_id), "{id}");
    }
}

#[test]
fn relate_an_id_to_its_original_under_an_unknown_spelling_of_a_month() {
    for (id, known_id) in
        [("1-Sept", "1-9"), ("01.Jän", "1-Jänner"), ("1.maalis", "1 Maaliskuu"), ("Sept-27", "2027-09")]
    {
        assert!(is_respelling(id, known_id), "{id}");
    }
    for (id, known_id) in
        [("1-alpha", "1-beta"), ("2-Sept", "1-9"), ("ORD-1", "ORDER-1"), ("MARKET-1", "MARGIN-1")]
    {
        assert!(!is_respelling(id, known_id), "{id}");
    }
}

#[test]
fn refuse_a_row_that_may_be_commented_out() {
    for text in [
        "id,amount\n# A,1\n",
        "id,amount\n #12,1\n",
        "note,id,amount\n#,A,1\n",
        "id,amount\n\t#A,1\n",
        "id,amount\n// A,1\n",
        "id,amount\n\u{a0}#A,1\n",
    ] {
        let error = read_ids(text, &[]).expect_err(text);
        assert_eq!((error.line, error.column), (Some(2), Some(1)), "{error}");
        assert!(error.message.contains("commented out"), "{error}");
    }
    for text in ["id,amount\n\"#12\",1\n", "amount,id\n1,#12\n", "# Orders\n# id,amount\n\"#12\",1\n"] {
        assert_eq!(read_ids(text, &[]).unwrap(), ["#12"], "{text}");
    }
}

fn read_amounts(text: &str) -> Result<Vec<u64>, InputError> {
    let (table, mut amounts) = (Table::open(write_file(text).path(), &SCHEMA)?, Vec::new());
    table.visit_rows(|row| row.parse_integer(AMOUNT, 0..=u64::MAX).map(|amount| amounts.push(amount)))?;
    Ok(amounts)
}

#[test]
fn read_three_digits_after_a_point_only_if_the_file_shows_its_decimal_mark() {
    assert!(read_amounts("id,amount,price\nA,250.000,\n").unwrap_err().message.contains("ambiguous"));
    assert_eq!(read_amounts("id,amount,price\nA,250.000,99.5\n").unwrap(), [250]);
    assert_eq!(read_amounts("id,amount,price\nA,250.000,\"99,5\"\n").unwrap(), [250_000]);
}

#[test]
fn show_the_row_count_and_a_missing_line_end_and_refuse_another_count() {
    let text = "id,amount\nA,250000\n\nid,amount\nB,100\n";
    let check_prefix = |byte_count: usize| {
        let summary =
            Table::open(write_file(&text[..byte_count]).path(), &SCHEMA).unwrap().summarize().unwrap();
        let description = summary.to_string().split_once(": ").unwrap().1.to_owned();
        (description, RowCountOption { row_count: Some(2) }.check_row_count(&[summary]).is_ok())
    };

    assert_eq!(check_prefix(text.len()), ("2 data rows".to_owned(), true));
    assert_eq!(check_prefix(text.len() - 1), ("2 data rows, the last without a line end".to_owned(), true));
    assert_eq!(check_prefix(19), ("1 data rows".to_owned(), false));
    assert_eq!(check_prefix(15), ("1 data rows, the last without a line end".to_owned(), false));
}

#[test]
fn read_an_exponent_unless_a_spreadsheet_has_written_it() {
    let read_number = |cell: &str| {
        let mut number = 0;
        Table::open(write_file(&format!("id;amount\nA;{cell}\n")).path(), &SCHEMA)?
            .visit_rows(|row| {
                row.parse_number(AMOUNT, |text| vireo_market::parse_amount(text, 6))
                    .map(|value| number = value)
            })
            .map(|()| number)
    };
    for (cell, expected) in
        [("1e+06", 1_000_000_000_000), ("6.1e-05", 61), ("1,234e+02", 123_400_000), ("2e0", 2_000_000)]
    {
        assert_eq!(read_number(cell), Ok(expected), "{cell}");
    }
    for (cell, cause) in
        [("1.23457E+11", "rounding"), ("1e-07", "decimals"), ("1e+99", "exceeds"), ("e5", "expected")]
    {
        assert!(read_number(cell).expect_err(cell).message.contains(cause), "{cell}");
    }
}

#[test]
fn take_the_decimal_mark_from_a_percentage_if_no_other_number_shows_it() {
    let read_amount = |rows: &str| {
        let (schema, mut amount) = ([AMOUNT, Column::required("percent", ColumnKind::Percent)], 0);
        Table::open(write_file(&format!("amount;percent\n{rows}\n")).path(), &schema)?
            .visit_rows(|row| row.parse_integer(AMOUNT, 0..=u64::MAX).map(|value| amount = value))
            .map(|()| amount)
    };
    assert_eq!(read_amount("100,000;4.25"), Ok(100_000));
    assert_eq!(read_amount("100.000;4,125%"), Ok(100_000));
    assert_eq!(read_amount("1.00;4,25\n100,000;4,25"), Ok(100_000));
    for rows in ["100,000;4", "1;4.25\n100,000;4,25"] {
        assert!(read_amount(rows).expect_err(rows).message.contains("ambiguous"), "{rows}");
    }
}

#[test]
fn refuse_a_price_whose_point_may_group_thousands() {
    let read_price = |text: &str| {
        let mut price = 0;
        let parse_price = |text: &str| vireo_market::parse_amount(text, 4);
        Table::open(write_file(text).path(), &SCHEMA)?
            .visit_rows(|row| row.parse_number(SCHEMA[2], parse_price).map(|value| price = value))
            .map(|()| price)
    };
    for text in ["id;amount;price\nA;250000;1.350\n", "id\tamount\tprice\nA\t250000\t1.350\n"] {
        assert!(read_price(text).expect_err(text).message.contains("ambiguous"), "{text}");
    }
    for text in [
        "id,amount,price\nA,250000,1.350\n",
        "id;amount;price\nA;250000;1.3500\n",
        "id;amount;price\nA;250000.00;1.350\n",
    ] {
        assert_eq!(read_price(text).unwrap(), 13_500, "{text}");
    }
}

#[test]
fn refuse_an_id_with_decomposed_letters() {
    assert_eq!(read_ids("id,amount\nDEP-Z\u{fc}rich,1\n", &[]).unwrap(), ["DEP-Z\u{fc}rich"]);
    let error = read_ids("id,amount\nDEP-Zu\u{308}rich,1\n", &[]).unwrap_err();
    assert!(error.message.contains("NFC"), "{error}");
}

/// In Windows-1252, the cells are a range, a product and a number with a middle dot.
#[test]
fn refuse_an_amount_with_an_unreadable_byte_between_its_digits() {
    for cell in [&b"100\x96200"[..], b"5\xd7100,00", b"2\xd7250\xa0000", b"12\xb7500"] {
        let file = write_file("");
        std::fs::write(&file, [b"id;amount\nA;1,5\nB;", cell].concat()).unwrap();
        let parse_amount = |text: &str| vireo_market::parse_amount(text, 2);
        let table = Table::open(file.path(), &SCHEMA).unwrap();

        let error = table.visit_rows(|row| row.parse_number(AMOUNT, parse_amount).map(drop)).unwrap_err();

        assert!(error.line == Some(3) && error.message.contains("save the file as UTF-8"), "{error}");
    }
}

#[test]
#[should_panic(expected = "a Windows-1252 amount is refused")]
fn read_an_amount_with_no_break_spaces_in_windows_1252() {
    let read_amount = |bytes: &[u8]| {
        let (file, mut amount) = (write_file(""), 0);
        std::fs::write(&file, bytes).unwrap();
        let parse_amount = |text: &str| vireo_market::parse_amount(text, 2);
        Table::open(file.path(), &SCHEMA)?
            .visit_rows(|row| row.parse_number(AMOUNT, parse_amount).map(|value| amount = value))
            .map(|()| amount)
    };
    assert_eq!(read_amount("id;amount\nA;1\u{a0}000\u{a0}000,00\n".as_bytes()).unwrap(), 100_000_000);
    let result = read_amount(b"id;amount\nA;1\xa0000\xa0000,00\n");
    assert_eq!(result.expect("a Windows-1252 amount is refused"), 100_000_000);
}
