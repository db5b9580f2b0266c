//! The CSV and ISO 20022 files of a statement.
#![allow(clippy::print_stderr, reason = "it is no part of the product")]

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    process::Command,
};

use quick_xml::{Reader, events::Event};
use tempfile::TempDir;
use vireo_market::{InstrumentKind, Market, MarketSpec};
use vireo_protocol::{Mode, PaymentKind, Side, Submission};
use vireo_prover::{
    Funding, PaymentDraft, PaymentTerms, PayoutDraft, Remittance, create_payment_with_remittance,
    testing::{create_market_spec, derive_test_keys},
};
use vireo_reports::{OrderIds, Statement, StatementBuilder, write_statement_files};

use crate::fixture::{Fixture, create_viewer};

fn write_files(fixture: &Fixture, statement: &Statement, market: &Market) -> TempDir {
    let (viewer, network_id) =
        (create_viewer("client-0"), fixture.chain.network.configuration.get_network_id());
    let order_ids: OrderIds = ["settled", "=package"]
        .map(|id| (viewer.compute_order_nullifier(network_id, id), id.to_owned()))
        .into();
    let directory = tempfile::tempdir().unwrap();
    write_statement_files(statement, market, &order_ids, true, directory.path()).unwrap();
    directory
}

fn read_files(directory: &TempDir) -> BTreeMap<String, String> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries
        .map(|entry| (entry.file_name().into_string().unwrap(), fs::read_to_string(entry.path()).unwrap()))
        .collect()
}

fn create_files(fixture: &Fixture, member: &str, opening_height: u64) -> BTreeMap<String, String> {
    read_files(&write_files(fixture, &fixture.create_statement(member, opening_height), fixture.get_market()))
}

/// Returns the text of each element whose path ends with `path_suffix`.
fn select_texts(xml: &str, path_suffix: &str) -> Vec<String> {
    let (mut reader, mut path, mut texts) = (Reader::from_str(xml), Vec::new(), Vec::new());
    loop {
        match reader.read_event().unwrap() {
            Event::Start(start) => path.push(start.name().into_inner().to_owned()),
            Event::End(_) => drop(path.pop()),
            Event::Text(text) if path.join("/").ends_with(path_suffix) => texts.push(text.to_string()),
            Event::Eof => return texts,
            _ => {}
        }
    }
}

/// Returns the cells of `columns` in each row, joined by commas.
fn select_columns(text: &str, columns: &[&str]) -> Vec<String> {
    let mut reader = csv::Reader::from_reader(text.as_bytes());
    let rows = reader.deserialize::<BTreeMap<String, String>>().map(Result::unwrap);
    rows.map(|row| columns.iter().map(|column| &*row[*column]).collect::<Vec<_>>().join(",")).collect()
}

fn validate_messages(directory: &TempDir) {
    let schema_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../../shared/data/iso20022");
    if !schema_directory.exists() {
        assert!(std::env::var_os("CI").is_none(), "{} is missing", schema_directory.display());
        return eprintln!("skipped: {} is missing", schema_directory.display());
    }
    let file_names: Vec<_> = read_files(directory).into_keys().collect();
    for identifier in ["camt.053.001.14", "camt.054.001.14", "semt.002.001.12", "sese.025.001.13"] {
        let names: Vec<_> = file_names.iter().filter(|name| name.starts_with(&identifier[..8])).collect();
        assert!(!names.is_empty(), "no {identifier} among {file_names:?}");
        let output = Command::new("xmllint")
            .args(["--noout", "--nonet", "--schema"])
            .arg(schema_directory.join(format!("{identifier}.xsd")))
            .args(names)
            .current_dir(directory)
            .output()
            .expect("xmllint is installed by scripts/test.sh");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn validate_every_message_against_its_schema() {
    let fixture = Fixture::with_trading_day();
    for member in ["client-0", "dealer-0", "dealer-1"] {
        validate_messages(&write_files(&fixture, &fixture.create_statement(member, 0), fixture.get_market()));
    }
    // These confirmations have no trade date, since the bookings precede the period.
    let netted = crate::netting::create_netted_day();
    validate_messages(&write_files(&netted, &netted.create_statement("member-0", 2), netted.get_market()));
}

#[test]
fn keep_hostile_and_long_names_as_valid_text() {
    const MEMBER_ID: &str = "=HYPERLINK(\"x\")</Nm>&\u{ffff}";
    let mut spec = create_market_spec();
    spec.members.iter_mut().find(|member| member.id.as_str() == "client-0").unwrap().id =
        MEMBER_ID.parse().unwrap();
    let mut private_bond = spec.instruments[0].clone();
    private_bond.id = "<private placement> with an id of more than 35 characters".parse().unwrap();
    spec.instruments.push(private_bond.clone());
    let mut fixture = Fixture::new();
    let network = &mut fixture.chain.network;
    network.market = Market::try_from(spec).unwrap().into();
    let line = network.create_line(private_bond.id.as_str(), Side::Buy, "1000", None);
    let draft = network.create_order_draft("A1", vec![line], 1);
    let auction = network.create_auction(draft, &[&["100"]]);
    fixture.submit_trade(auction, Mode::Proven, false);

    let directory = write_files(&fixture, &fixture.create_statement("client-0", 0), fixture.get_market());
    validate_messages(&directory);
    assert_eq!(
        select_columns(&read_files(&directory)["blotter.csv"], &["account"]),
        [format!("'{MEMBER_ID}")]
    );
}

#[test]
fn give_each_trade_its_settlement_date_as_value_date() {
    let files = create_files(&Fixture::with_trading_day(), "client-0", 0);
    assert_eq!(select_texts(&files["camt.053.xml"], "Ntry/ValDt/Dt"), ["2027-01-29"; 4]);
    let (_, confirmation) = files.iter().find(|(name, _)| name.starts_with("sese.025")).unwrap();
    for path in ["SttldAmt/ValDt/Dt", "TradDtls/SttlmDt/Dt/Dt"] {
        assert_eq!(select_texts(confirmation, path), ["2027-01-29"], "{path}");
    }
}

#[test]
fn show_principal_accrued_and_net_apart() {
    let fixture = Fixture::with_trading_day();
    let columns = [
        "order_id",
        "line",
        "counterparty",
        "side",
        "quantity",
        "price",
        "principal",
        "accrued",
        "net",
        "status",
    ];
    assert_eq!(
        select_columns(&create_files(&fixture, "client-0", 0)["blotter.csv"], &columns),
        [
            "settled,1,dealer-1,buy,1000000.00,99.515625,995156.25,17584.92,1012741.17,settled",
            "'=package,1,dealer-0,sell,250000.00,99.1234567891,247808.64,4396.23,252204.87,settled",
            "'=package,2,dealer-0,buy,1000.50,1.0825,1083.04,0.00,1083.04,settled",
            ",1,dealer-1,buy,1000000.00,99.515625,995156.25,17584.92,1012741.17,rejected",
            ",1,dealer-1,buy,1000000.00,99.515625,995156.25,17584.92,1012741.17,pending",
        ]
    );
    let dealer_rows =
        select_columns(&create_files(&fixture, "dealer-0", 0)["blotter.csv"], &["counterparty", "side"]);
    assert_eq!(dealer_rows, ["client-0,buy", "client-0,sell"]);
}

#[test]
fn omit_a_price_that_does_not_explain_the_net_amount() {
    let fixture = Fixture::with_trading_day();
    let mut spec = create_market_spec();
    let InstrumentKind::Bond(bond) = &mut spec.instruments[0].kind else { unreachable!() };
    bond.coupon_percent = "4".parse().unwrap();
    assert_eq!(list_first_block_trades(&fixture, spec), ["2027-01-29,1000000.00,,,1012741.17"]);
}

#[test]
fn keep_the_date_and_the_accrued_interest_of_a_trade_after_a_roll() {
    let spec = MarketSpec { settlement_date: "2027-02-01".parse().unwrap(), ..create_market_spec() };
    assert_eq!(
        list_first_block_trades(&Fixture::with_trading_day(), spec),
        ["2027-01-29,1000000.00,99.515625,17584.92,1012741.17"]
    );
}

fn list_first_block_trades(fixture: &Fixture, spec: MarketSpec) -> Vec<String> {
    let (market, viewer) = (Market::try_from(spec).unwrap(), create_viewer("client-0"));
    let mut builder =
        StatementBuilder::new(&viewer, &market, fixture.get_block_time(0), fixture.get_block_time(1))
            .unwrap();
    builder.apply_receipts(&fixture.chain.list_receipts(viewer.account)).unwrap();
    let files = read_files(&write_files(fixture, &builder.finish().unwrap(), &market));
    select_columns(&files["blotter.csv"], &["settlement_date", "quantity", "price", "accrued", "net"])
}

#[test]
fn confirm_a_bond_trade_from_each_side() {
    let fixture = Fixture::with_trading_day();
    for (member, expected) in [("client-0", ["RECE", "DBIT"]), ("dealer-1", ["DELI", "CRDT"])] {
        let files = create_files(&fixture, member, 0);
        let mut confirmations =
            files.iter().filter(|(name, xml)| name.starts_with("sese.025") && xml.contains("99.515625"));
        let (_, xml) = confirmations.next().unwrap();
        assert_eq!(confirmations.count(), 0, "a pending or rejected claim has no confirmation");
        let paths =
            ["SctiesMvmntTp", "SttldAmt/CdtDbtInd", "SttldAmt/Amt", "AcrdIntrstAmt/Amt", "FaceAmt", "ISIN"];
        let expected = [&expected[..], &["1012741.17", "17584.92", "1000000.00", "US91282CLF67"]].concat();
        assert_eq!(paths.map(|path| select_texts(xml, path).concat()), expected[..]);
    }
}

/// An importer that ignored `CdtDbtInd`, or an exporter that signed its amounts, would close at 860.00.
#[test]
fn give_the_direction_of_an_unsigned_entry_from_the_side_of_the_owner() {
    let mut fixture = Fixture::new();
    let funding = fixture.deposit_cash("client-0", 100_000);
    fixture.pay_cash(PaymentKind::Transfer, funding, &[("client-1", 10_000), ("client-0", 90_000)]);
    fixture.deposit_cash("client-0", 4_000);
    let files = create_files(&fixture, "client-0", 1);
    let xml = &files["camt.053.xml"];
    assert_eq!(select_texts(xml, "Bal/Tp/CdOrPrtry/Cd"), ["OPBD", "CLBD", "CLAV"]);
    assert_eq!(select_texts(xml, "Bal/Amt"), ["1000.00", "940.00", "940.00"]);
    assert_eq!(select_texts(xml, "Ntry/Amt"), ["100.00", "40.00"]);
    assert_eq!(select_texts(xml, "Ntry/CdtDbtInd"), ["DBIT", "CRDT"]);
    assert_eq!(
        select_columns(&files["movements.csv"], &["kind", "counterparty", "credit", "debit"]),
        ["transfer,client-1,,100.00", "deposit,issuer,40.00,"]
    );
    assert_eq!(
        select_texts(&create_files(&fixture, "client-1", 1)["camt.053.xml"], "Ntry/CdtDbtInd"),
        ["CRDT"]
    );
}

#[test]
fn repeat_a_statement_byte_for_byte_after_later_blocks() {
    let mut fixture = Fixture::with_trading_day();
    let (original, height) = (create_files(&fixture, "client-0", 1), fixture.chain.get_height());
    fixture.wait_for_window();
    let statement = fixture.try_create_statement(&create_viewer("client-0"), 1, height).unwrap();
    assert_eq!(read_files(&write_files(&fixture, &statement, fixture.get_market())), original);
}

#[test]
fn write_nothing_if_an_amount_exceeds_the_schema() {
    let mut fixture = Fixture::new();
    fixture.deposit_cash("client-0", vireo_market::MAX_AMOUNT);
    let (statement, directory) = (fixture.create_statement("client-0", 0), tempfile::tempdir().unwrap());
    let output_directory = directory.path().join("statement");
    let error =
        write_statement_files(&statement, fixture.get_market(), &OrderIds::new(), false, &output_directory)
            .unwrap_err();
    assert!(error.source.to_string().contains("exceeds the 18 digits"), "{error}");
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[test]
fn fill_an_empty_directory_behind_a_link_and_refuse_it_afterwards() {
    use std::os::unix::fs::{MetadataExt, symlink};
    let (mut fixture, [target, parent]) = (Fixture::new(), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    fixture.deposit_cash("client-0", 1);
    let (statement, link) = (fixture.create_statement("client-0", 0), parent.path().join("latest"));
    symlink(&target, &link).unwrap();
    let inode = fs::metadata(&target).unwrap().ino();
    let write_files =
        || write_statement_files(&statement, fixture.get_market(), &OrderIds::new(), false, &link);

    let file_count = write_files().unwrap();

    assert_eq!(write_files().unwrap_err().source.kind(), std::io::ErrorKind::DirectoryNotEmpty);
    assert_eq!((read_files(&target).len(), fs::metadata(&link).unwrap().ino()), (file_count, inode));
    assert_eq!(fs::metadata(link.join("balances.csv")).unwrap().mode() & 0o777, 0o600);
}

/// Pays `client-1` USD 3.50, with a remittance that lists deposits of 1.00 and 2.50.
fn pay_batch(fixture: &mut Fixture, sender: &str, kind: PaymentKind, funding: Funding) {
    let network = &mut fixture.chain.network;
    let asset = network.get_asset_id("USD");
    let payouts =
        vec![PayoutDraft { payee: derive_test_keys("client-1").address, amounts: vec![(asset, 350)] }];
    let draft = PaymentDraft {
        kind,
        payment_tag: Default::default(),
        funding,
        payouts,
        expiry_ms: network.expiry_ms,
    };
    let remittance = Some(Remittance::Deposits(vec![("A".into(), asset, 100), ("B".into(), asset, 250)]));
    let payment = create_payment_with_remittance(
        &derive_test_keys(sender),
        &network.configuration,
        draft,
        remittance,
        &mut network.rng,
    );
    fixture.execute_block(vec![Submission::Payment(payment.unwrap())]);
}

#[test]
fn show_each_deposit_of_a_batch_with_its_id() {
    let mut fixture = Fixture::new();
    pay_batch(&mut fixture, "issuer", PaymentKind::Deposit, Funding::default());

    let files = create_files(&fixture, "client-1", 0);

    assert_eq!(select_columns(&files["movements.csv"], &["credit"]), ["1.00", "2.50"]);
    assert_eq!(select_texts(&files["camt.053.xml"], "EndToEndId"), ["A", "B"]);
    let references = select_texts(&files["camt.053.xml"], "Ntry/AcctSvcrRef");
    assert_ne!(references[0], references[1]);
}

#[test]
fn ignore_an_issuer_remittance_in_a_payment_of_a_member() {
    let mut fixture = Fixture::new();
    let funding = fixture.deposit_cash("client-0", 350);
    pay_batch(&mut fixture, "client-0", PaymentKind::Transfer, funding);
    let keys = derive_test_keys("client-1");
    let receipts = fixture.chain.list_receipts(keys.get_account());
    let vireo_protocol::Event::PaymentApplied(effects) = receipts[0].get_event() else {
        panic!("expected a payment")
    };

    let terms = PaymentTerms::open(effects, &keys, fixture.get_market(), &mut rand::rng());

    assert_eq!(
        Vec::from_iter(terms.items.into_iter().map(|item| (item.id, item.amount))),
        [(None, Some(350))]
    );
}

#[test]
fn give_each_leg_of_an_fx_trade_its_own_entry_reference() {
    let files = create_files(&Fixture::with_trading_day(), "client-0", 0);

    let references = select_texts(&files["camt.053.xml"], "Ntry/AcctSvcrRef");

    assert_eq!(BTreeSet::from_iter(&references).len(), references.len());
    let joining_references = select_columns(&files["movements.csv"], &["reference"]);
    assert!(
        select_texts(&files["camt.053.xml"], "Refs/AcctSvcrRef")
            .iter()
            .all(|text| joining_references.contains(text))
    );
}
