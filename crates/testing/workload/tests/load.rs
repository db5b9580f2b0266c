//! Loading workloads as users save them, and refusing the ones that are wrong.

use std::fs;

use vireo_protocol::{Mode, Side};
use vireo_workload::{Committee, FaultAction, InputError, Scenario, Workload};

const FILES: [(&str, &str); 6] = [
    ("members.csv", "member_id,role\nD1,dealer\nD2,dealer\nC1,client\n"),
    (
        "instruments.csv",
        "instrument_id,kind,currency,base_currency,coupon_percent,coupon_frequency,day_count,issue_date,maturity_date\n\
         NOTE,bond,USD,,4.125,2,ACT/ACT-ICMA,2020-05-15,2030-05-06\n\
         USDJPY,fx,JPY,USD,,,,,\n\
         BILL,bond,USD,,,,,2026-01-29,2027-01-29\n",
    ),
    ("holdings.csv", "member_id,asset,amount\nC1,USD,1500000.25\nD1,NOTE,2000000\nD2,JPY,0\nC1,USD,100\n"),
    (
        "orders.csv",
        "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count\n\
         P1,2,20,C1,USDJPY,sell,1000.50,,proven,2\n\
         O1,1,10,C1,NOTE,buy,1000000.00,99-16+,optimistic,1\n\
         P1,1,20,C1,NOTE,buy,5000,,proven,2\n",
    ),
    (
        "quotes.csv",
        "order_id,line,dealer_id,price,delay_ms\nO1,1,D1,99.5,5\nP1,2,D2,150.125,9\nO1,1,D2,99.25,0\nP1,1,D2,99,7\n",
    ),
    (
        "scenario.toml",
        "settlement_date = 2027-01-29\nchallenge_window_ms = 20000\nresponse_window_ms = 30000\n\
         quote_timeout_ms = 1000\n\
         [[faults]]\nat_ms = 1\nduration_ms = 2\naction = \"pause\"\ncommittee = \"decision\"\nvenue = 0\nnodes = [1, 4]\n\
         [[challenge_floods]]\nat_ms = 5\nduration_ms = 30\nfraction = 1\n\
         [[false_claims]]\nat_ms = 8\nvenue = 1\ncount = 50\n",
    ),
];

fn load_transformed(transform: impl Fn(&str, &str) -> Vec<u8>) -> Result<Workload, InputError> {
    let directory = tempfile::tempdir().unwrap();
    for (file_name, text) in FILES {
        fs::write(directory.path().join(file_name), transform(file_name, text)).unwrap();
    }
    Workload::load_for_venues(directory.path(), 2, &Default::default())
}

fn load_clean() -> Workload {
    load_transformed(|_, text| text.into()).unwrap()
}

/// Loads the workload with the first `old` in `file_name` replaced by `new`.
fn load_edited(file_name: &str, old: &str, new: &str) -> Result<Workload, InputError> {
    load_transformed(|name, text| {
        assert!(name != file_name || text.contains(old), "{file_name} lacks {old:?}");
        if name == file_name { text.replacen(old, new, 1) } else { text.into() }.into_bytes()
    })
}

#[test]
fn read_the_dates_of_netted_orders_and_refuse_them_on_others() {
    let load_rows = |rows: &str| {
        let header = "order_id,line,time_ms,client_id,instrument_id,side,quantity,limit_price,mode,path_count,tenor,settlement_date";
        load_transformed(|name, text| match name {
            "orders.csv" => format!("{header}\nP1,1,20,C1,NOTE,buy,5000,,netted,2,T+2,\n{rows}").into(),
            _ => text.into(),
        })
    };
    let rows = "P1,2,20,C1,USDJPY,sell,1,,Netted,2,T+2,\nO1,1,10,C1,NOTE,buy,1,,netted,1,,2027-02-03\n";
    let terms = load_rows(rows).unwrap().orders.into_iter().map(|order| order.netted.unwrap());
    let expected = [(None, "2027-02-03".parse().ok()), ("T+2".parse().ok(), None)];
    assert_eq!(Vec::from_iter(terms.map(|terms| (terms.tenor, terms.settlement_date))), expected);
    for (result, expected) in [
        (load_rows(&rows.replace("netted", "proven")), "requires the mode netted"),
        (load_rows(&rows.replace("T+2", "T+1")), "has another tenor"),
        (
            load_edited("scenario.toml", "count = 50", "count = 50\n[[rolls]]\nat_ms = 0\ndate = 2027-01-30"),
            "must be a weekday",
        ),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn group_lines_and_attach_quotes() {
    let workload = load_clean();
    let [order, package] = &workload.orders[..] else { panic!("expected 2 orders") };
    assert_eq!((&*order.id, order.time_ms, order.mode), ("O1", 10, Mode::Optimistic));
    assert_eq!((order.lines[0].quantity, order.lines[0].limit_price), (100_000_000, Some(995_156_250_000)));
    assert_eq!(order.iter_quotes().map(|quote| quote.get_dealer_index()).collect::<Vec<_>>(), [0, 1]);
    assert_eq!(package.lines.iter().map(|line| line.side).collect::<Vec<_>>(), [Side::Buy, Side::Sell]);
    let quote = package.find_quote(1).unwrap();
    assert_eq!(quote.iter_prices().collect::<Vec<_>>(), [990_000_000_000, 1_501_250_000_000]);
    assert_eq!(quote.get_delay_ms(), 9);
    let amounts: Vec<_> = workload.holdings.iter().map(|holding| holding.amount).collect();
    assert_eq!(amounts, [150_010_025, 200_000_000, 0]);
    let fault = &workload.scenario.faults[0];
    assert_eq!(
        (fault.action, fault.committee, fault.venue),
        (FaultAction::Pause, Committee::Decision, Some(0))
    );
}

#[test]
fn round_trip_through_write() {
    let (workload, directory) = (load_clean(), tempfile::tempdir().unwrap());
    workload.write(directory.path()).unwrap();
    assert_eq!(Workload::load(directory.path()).unwrap(), workload);
}

#[test]
fn read_tables_as_users_save_them() {
    type Transform = fn(&str) -> Vec<u8>;
    let transforms: [(&str, Transform); 11] = [
        ("semicolons", |text| text.replace(',', ";").into()),
        ("decimal commas", |text| text.replace(',', ";").replace('.', ",").into()),
        ("tabs", |text| text.replace(',', "\t").into()),
        ("BOM and CRLF", |text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into()),
        ("CR", |text| text.replace('\n', "\r").into()),
        ("UTF-16", |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()),
        ("upper case", |text| text.to_uppercase().into()),
        ("title", |text| format!("sep=,\nMonth end; final, v2\n\n{text}").into()),
        ("empty rows", |text| text.replace('\n', "\n\n,,\n \n").into()),
        ("padding", |text| text.replace(',', " , ").replace('_', " ").into()),
        ("comment column", |text| {
            text.lines()
                .flat_map(|line| ["\"a,\nb\",", line, "\n"])
                .collect::<String>()
                .replacen('a', "#a", 1)
                .into()
        }),
    ];
    for (name, transform) in transforms {
        let workload =
            load_transformed(
                |file_name, text| if file_name.ends_with(".csv") { transform(text) } else { text.into() },
            );
        assert_eq!(workload, Ok(load_clean()), "{name}");
    }
}

#[test]
fn read_other_spellings_of_values() {
    for (file_name, old, new) in [
        ("holdings.csv", "1500000.25", "\"1,500,000.25\""),
        ("holdings.csv", "D1,NOTE", "d1,note"),
        ("holdings.csv", "C1,USD", "C1,usd"),
        ("instruments.csv", "4.125", "4.125%"),
        ("instruments.csv", "2020-05-15,2030-05-06", "5/15/2020,5/6/2030"),
        ("instruments.csv", "2020-05-15,2030-05-06", "15/05/2020,06/05/2030"),
        ("quotes.csv", "O1,1,D2", "order_id,line,dealer_id,price,delay_ms\no1,1.0,D2"),
        ("scenario.toml", "2027-01-29", "\"29 Jan 2027\""),
        ("scenario.toml", "pause", "PAUSE"),
    ] {
        assert_eq!(load_edited(file_name, old, new), Ok(load_clean()), "{file_name}: {new}");
    }
}

#[test]
fn locate_every_error() {
    for (file_name, old, new, line, column, expected_message) in [
        ("members.csv", "D2,", "D1,", 3, 1, "same identifier"),
        ("members.csv", "client", "broker", 4, 2, "expected dealer or client"),
        ("members.csv", "D2,", "=D2,", 3, 1, "must not start with"),
        ("members.csv", "member_id,role", "name,kind", 1, 1, "expected a header row"),
        ("members.csv", "role", "role,Role", 1, 3, "twice"),
        ("instruments.csv", "USD", "ABC", 2, 3, "ISO 4217"),
        ("instruments.csv", "4.125", "", 2, 5, "missing"),
        ("instruments.csv", ",2,", ",3,", 2, 6, "0, 1, 2 or 4"),
        ("instruments.csv", ",2,", ",,", 2, 6, "missing"),
        ("instruments.csv", "ACT/ACT-ICMA", "ACT/ACT", 2, 7, "day_count"),
        ("instruments.csv", "2030-05-06", "06/05/2030", 2, 9, "ambiguous"),
        ("instruments.csv", "2030-05-06", "2020-05-15", 2, 9, "after issue_date"),
        ("instruments.csv", "JPY,USD", "USD,USD", 3, 4, "both USD"),
        ("holdings.csv", "D1,NOTE", "D9,NOTE", 3, 1, "not listed in members.csv"),
        ("holdings.csv", "D1,NOTE", "D1,USDJPY", 3, 2, "or a bond"),
        ("holdings.csv", "2000000", "-5", 3, 3, "no sign"),
        ("holdings.csv", "2000000", "2E+06", 3, 3, "exponent"),
        ("holdings.csv", "1500000.25", "\"1,500\"", 2, 3, "ambiguous"),
        ("holdings.csv", "2000000", "2,000", 3, 4, "past the 3 columns"),
        ("holdings.csv", "JPY,0", "JPY,0.5", 4, 3, "more than 0 decimals"),
        ("holdings.csv", "USD,100", "USD,92233720368547758.07", 5, 3, "total more than"),
        ("orders.csv", "P1,2,", "P1,3,", 2, 2, "has no line 2"),
        ("orders.csv", "P1,2,", "P1,1,", 4, 2, "same order_id and line"),
        ("orders.csv", "P1,2,", "P1,129,", 2, 2, "from 1 to 128"),
        ("orders.csv", "P1,1,20", "P1,1,21", 4, 3, "another time_ms"),
        ("orders.csv", "10,C1", "10,D1", 3, 4, "is not client"),
        ("orders.csv", "10,C1,NOTE", "10,C1,BILL", 3, 5, "matured"),
        ("orders.csv", "1000000.00", "0", 3, 7, "greater than zero"),
        ("orders.csv", "99-16+", "99-32", 3, 8, "32nds"),
        ("orders.csv", "optimistic,1", "optimistic,3", 3, 10, "from 1 to 2"),
        ("orders.csv", ",optimistic,1", "", 3, 9, "truncated"),
        ("quotes.csv", "O1,1,D2", "O9,1,D2", 4, 1, "not listed in orders.csv"),
        ("quotes.csv", "O1,1,D2", "O1,2,D2", 4, 2, "no such line"),
        ("quotes.csv", "O1,1,D2", "O1,1,D1", 4, 3, "same order_id, line and dealer_id"),
        ("quotes.csv", "P1,1,D2,99,7\n", "", 3, 3, "no quote for line 1"),
        ("quotes.csv", "99.5", "\"99,5\"", 2, 4, "decimal mark differs"),
        ("quotes.csv", "99.5", "99.12345678901", 2, 4, "more than 10 decimals"),
        ("quotes.csv", "\nO1,1,D2,99.25", "\r\n\r\n\r\nO1,1,D2,x", 6, 4, "expected digits"),
        ("scenario.toml", "= 20000", "= 0", 2, 23, "from 1 to"),
        ("scenario.toml", "= 20000", "= \"x\"", 2, 23, "invalid type"),
        ("scenario.toml", "[[faults]]", "[[fault]]", 5, 3, "unknown field"),
        ("scenario.toml", "pause", "explode", 8, 10, "unknown variant"),
        ("scenario.toml", "pause", "clock_skew", 5, 1, "offset_ms is required"),
        ("scenario.toml", "pause", "slow", 8, 10, "slow requires cpu_percent"),
        ("scenario.toml", "pause\"", "slow\"\ncpu_percent = 100", 9, 15, "from 1 to 99"),
        ("scenario.toml", "pause\"", "slow\"\ndisk_operations_per_second = 0", 9, 30, "from 1 to"),
        ("scenario.toml", "pause\"", "pause\"\nlink_delay_ms = 300", 9, 17, "applies only to slow"),
        ("scenario.toml", "duration_ms = 2", "duration_ms = -inf", 7, 15, "integer from 0 or inf, got -inf"),
        ("scenario.toml", "2\naction = \"pause", "inf\naction = \"wipe", 7, 15, "inf only for kill"),
        ("scenario.toml", "venue = 0", "replica = 0", 10, 11, "only to committee gateway"),
        ("scenario.toml", "venue = 0", "replica = \"leader\"", 10, 11, "\"active\" or a replica's index"),
        ("scenario.toml", "venue = 0", "site = 0", 10, 8, "only to committee all"),
        ("scenario.toml", "\"decision\"", "\"all\"\nsite = 0", 10, 8, "requires the scenario's sites"),
        ("scenario.toml", "[[faults]]", "[sites]\ncount = 0\n[[faults]]", 6, 9, "count must be from 1 to 16"),
        ("scenario.toml", "[1, 4]", "[1, 7]", 11, 9, "from 0 to 6"),
        ("scenario.toml", "fraction = 1", "fraction = nan", 15, 12, "from 0 to 1"),
        ("scenario.toml", "venue = 1", "venue = 2", 18, 9, "venue count 2"),
    ] {
        let error = load_edited(file_name, old, new).expect_err(new);
        assert!(error.path.ends_with(file_name) && error.message.contains(expected_message), "{error}");
        assert_eq!((error.line, error.column), (Some(line), Some(column)), "{error}");
    }
}

#[test]
fn refuse_a_quote_whose_accrued_interest_takes_its_cash_past_the_limit() {
    assert!(load_edited("orders.csv", "1000000.00", "91000000000000000").is_ok());
    let error = load_edited("orders.csv", "1000000.00", "92200000000000000").unwrap_err();
    assert!(error.to_string().contains("quotes.csv, line 2, column 4 (price): "), "{error}");
}

#[test]
fn name_a_missing_column_or_file() {
    let error = load_edited("orders.csv", "limit_price", "limit").unwrap_err();
    assert!(error.to_string().contains("orders.csv, line 1, column limit_price: "), "{error}");
    let error = Workload::load(tempfile::tempdir().unwrap().path()).unwrap_err();
    assert!(error.to_string().contains("scenario.toml: cannot read the file"), "{error}");
}

#[test]
fn refuse_the_first_quote_past_the_limit() {
    let load_with_dealers = |dealer_count| {
        load_transformed(|file_name, text| {
            let rows = (3..=dealer_count).map(|number| match file_name {
                "members.csv" => format!("D{number},dealer\n"),
                "quotes.csv" => format!("O1,1,D{number},99,0\n"),
                _ => String::new(),
            });
            (text.to_owned() + &rows.collect::<String>()).into()
        })
    };
    assert_eq!(load_with_dealers(128).unwrap().orders[0].iter_quotes().len(), 128);
    assert!(load_with_dealers(129).unwrap_err().message.contains("limit of 128 dealers"));
}

#[test]
fn survive_every_truncation_and_corrupt_byte() {
    for (file_name, text) in FILES {
        for offset in 0..text.len() {
            let (head, tail) = text.as_bytes().split_at(offset);
            for bytes in [head.to_vec(), [head, b"\xff", tail].concat(), [head, b"\"", tail].concat()] {
                let result = load_transformed(
                    |name, text| if name == file_name { bytes.clone() } else { text.into() },
                );
                assert!(result.as_ref().err().is_none_or(|error| error.line.is_some()), "{result:?}");
            }
        }
    }
}

#[test]
fn derive_collars_that_admit_every_quote_and_values_from_fx_prices() {
    let mut workload = load_edited("quotes.csv", "99.5", "1007.5").unwrap();
    workload.complete_reference_data();
    let values = workload.currency_values.iter().map(|(currency, value)| format!("{currency}={value}"));
    assert_eq!(values.collect::<Vec<_>>(), ["JPY=0.006661115737", "USD=1"]);
    let find_limit = |index: usize| workload.find_limit(&workload.orders[1].lines[index]).unwrap();
    assert!((10_075_000_000_000..10_075_000_001_000).contains(&find_limit(0)));
    assert_eq!(find_limit(1), 1_501_250_000_000 / 100 * 95);
}

#[test]
fn keep_stated_reference_data() {
    let directory = tempfile::tempdir().unwrap();
    load_clean().write(directory.path()).unwrap();
    let path = directory.path().join("instruments.csv");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("USD,,,,,,,,,,", "USD,,,,,,,,,160,1%"))
        .unwrap();
    fs::write(directory.path().join("currencies.csv"), "currency,reference_value\nJPY,2\n").unwrap();
    let workload = Workload::load(directory.path()).unwrap();
    assert_eq!(workload.find_limit(&workload.orders[1].lines[1]), Some(1_584_000_000_000));
    assert_eq!(workload.derive_reference_data().currency_values[&"USD".parse().unwrap()].to_string(), "320");
}

#[test]
fn load_every_benchmark_scenario_for_twelve_venues() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../benchmarks")).unwrap();
    let paths =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("toml".as_ref()));
    let scenarios: Vec<_> = paths.map(|path| Scenario::load(&path, 12).unwrap()).collect();
    assert!(
        scenarios.iter().flat_map(|scenario| &scenario.faults).any(|fault| fault.action == FaultAction::Slow)
    );
}
