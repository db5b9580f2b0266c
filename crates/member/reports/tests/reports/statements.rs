//! Balances, movements and their reconciliation.

use vireo_protocol::{Header, Mode, PaymentKind};
use vireo_prover::testing::{BOND_ID, create_market_spec};
use vireo_reports::{Checkpoint, Holding, MovementKind, Statement, StatementBuilder, StatementError, Viewer};

use crate::fixture::{Fixture, create_viewer};

/// What the test network deposits for each leg.
const FUNDING: u128 = 1_000_000_000_000;
/// 995,156.25 of principal, and 167 of 184 days of a 3.875% coupon.
const BOND_CASH: u128 = 99_515_625 + 1_758_492;
const BOND_FACE: u128 = 100_000_000;

/// Returns opening, credits, debits, closing, outgoing and incoming.
fn get_amounts(fixture: &Fixture, statement: &Statement, asset: &str) -> [u128; 6] {
    let holding = statement.holdings.get(&fixture.chain.network.get_asset_id(asset));
    let Holding { opening, credits, debits, closing, outgoing, incoming } =
        holding.copied().unwrap_or_default();
    [opening, credits, debits, closing, outgoing, incoming]
}

#[test]
fn book_a_claim_only_when_it_settles() {
    let mut fixture = Fixture::new();
    fixture.trade_bond("A1", Mode::Optimistic);
    let pending = fixture.create_statement("client-0", 0);
    assert_eq!(get_amounts(&fixture, &pending, "USD"), [0, FUNDING, 0, FUNDING, BOND_CASH, 0]);
    assert_eq!(get_amounts(&fixture, &pending, BOND_ID), [0, 0, 0, 0, 0, BOND_FACE]);
    assert_eq!(pending.trades[0].state.get_name(), "pending");

    fixture.wait_for_window();
    let [client, dealer] = ["client-0", "dealer-1"].map(|member| fixture.create_statement(member, 1));
    assert_eq!(get_amounts(&fixture, &client, "USD"), [FUNDING, 0, BOND_CASH, FUNDING - BOND_CASH, 0, 0]);
    assert_eq!(get_amounts(&fixture, &client, BOND_ID), [0, BOND_FACE, 0, BOND_FACE, 0, 0]);
    assert_eq!(get_amounts(&fixture, &dealer, "USD"), [0, BOND_CASH, 0, BOND_CASH, 0, 0]);
    assert_eq!(fixture.try_create_statement(&create_viewer("client-0"), 0, 1), Ok(pending));
}

#[test]
fn chain_the_statements_of_any_two_adjacent_periods() {
    let fixture = Fixture::with_trading_day();
    let last_height = fixture.chain.get_height();
    for member in ["client-0", "dealer-0", "dealer-1", "challenger"] {
        let whole = fixture.create_statement(member, 0);
        for height in 1..=last_height {
            let first = fixture.try_create_statement(&create_viewer(member), 0, height).unwrap();
            let second = fixture.create_statement(member, height);
            for asset in ["USD", "EUR", BOND_ID] {
                let [first, second, whole] =
                    [&first, &second, &whole].map(|part| get_amounts(&fixture, part, asset));
                assert_eq!(
                    (first[3], second[3]),
                    (second[0], whole[3]),
                    "{member}, {asset}, height {height}"
                );
            }
            assert_eq!([first.movements, second.movements].concat(), whole.movements);
        }
    }
    let states: Vec<_> =
        fixture.create_statement("client-0", 0).trades.iter().map(|trade| trade.state.get_name()).collect();
    assert_eq!(states, ["settled", "settled", "rejected", "pending"]);
}

#[test]
fn record_no_movement_for_a_split() {
    let mut fixture = Fixture::new();
    let funding = fixture.deposit_cash("client-0", 900);
    fixture.pay_cash(PaymentKind::Transfer, funding, &[("client-0", 400), ("client-0", 500)]);
    let statement = fixture.create_statement("client-0", 1);
    assert_eq!(statement.movements, []);
    assert_eq!(get_amounts(&fixture, &statement, "USD"), [900, 0, 0, 900, 0, 0]);
}

#[test]
fn reconcile_a_false_claim_with_an_invalid_memo() {
    for is_challenged in [true, false] {
        let mut fixture = Fixture::new();
        let auction = fixture.chain.network.create_bond_auction("A1");
        let claim = fixture.submit_trade(auction, Mode::Optimistic, true);
        let pending = fixture.create_statement("client-0", 0);
        assert_eq!(get_amounts(&fixture, &pending, "USD"), [0, FUNDING, 0, FUNDING, FUNDING, 0]);

        fixture.execute_block(
            is_challenged.then(|| fixture.chain.create_challenge(claim)).into_iter().collect(),
        );
        fixture.wait_for_window();
        let statement = fixture.create_statement("client-0", 1);
        let kinds: Vec<_> = statement.movements.iter().map(|movement| movement.kind).collect();
        let (closing, expected_kinds) =
            if is_challenged { (FUNDING, vec![]) } else { (0, vec![MovementKind::Unreadable]) };
        assert_eq!(get_amounts(&fixture, &statement, "USD"), [FUNDING, 0, FUNDING - closing, closing, 0, 0]);
        assert_eq!(kinds, expected_kinds);
        assert_eq!(statement.unreadable_note_count == 0, is_challenged);
    }
}

#[test]
fn refuse_a_missing_receipt_and_a_foreign_key() {
    let fixture = Fixture::with_trading_day();
    let (viewer, closing) = (create_viewer("client-0"), fixture.get_block_time(fixture.chain.get_height()));
    let mut receipts = fixture.chain.list_receipts(viewer.account);
    receipts.remove(2);
    let mut builder =
        StatementBuilder::new(&viewer, fixture.get_market(), fixture.get_block_time(0), closing).unwrap();
    assert!(matches!(
        builder.apply_receipts(&receipts),
        Err(StatementError::MissingReceipt { expected_sequence: 2, .. })
    ));

    let foreign_viewer = Viewer { account: viewer.account, ..create_viewer("client-1") };
    assert_eq!(
        fixture.try_create_statement(&foreign_viewer, 0, 1),
        Err(StatementError::WrongViewingKey(viewer.account))
    );
}

#[test]
fn refuse_a_statement_with_an_asset_that_the_market_does_not_list() {
    let (fixture, mut spec) = (Fixture::with_trading_day(), create_market_spec());
    spec.instruments.remove(0);
    let (market, viewer) = (spec.try_into().unwrap(), create_viewer("client-0"));
    let mut builder =
        StatementBuilder::new(&viewer, &market, fixture.get_block_time(0), fixture.get_block_time(1))
            .unwrap();
    builder.apply_receipts(&fixture.chain.list_receipts(viewer.account)).unwrap();

    let message = builder.finish().unwrap_err().to_string();

    assert!(
        message.contains(&format!("does not list asset {}", fixture.chain.network.get_asset_id(BOND_ID)))
    );
}

#[test]
fn continue_from_a_checkpoint_as_from_the_first_receipt() {
    let (fixture, directory) = (Fixture::with_trading_day(), tempfile::tempdir().unwrap());
    let (viewer, market, path) =
        (create_viewer("client-0"), fixture.get_market(), directory.path().join("checkpoint"));
    let (receipts, network_id) =
        (fixture.chain.list_receipts(viewer.account), fixture.chain.network.configuration.get_network_id());
    let closing = fixture.get_block_time(fixture.chain.get_height());
    for height in 1..=closing.height {
        let mut first =
            StatementBuilder::new(&viewer, market, fixture.get_block_time(0), fixture.get_block_time(height))
                .unwrap();
        first.apply_receipts(&receipts).unwrap();
        let header = fixture.chain.blocks[height as usize - 1].certificate.header;
        first.create_checkpoint().write_file(&path, &header, network_id).unwrap();

        let checkpoint = Checkpoint::read_file(&path, network_id).unwrap();
        let mut second = StatementBuilder::new(&viewer, market, checkpoint.get_block(), closing)
            .unwrap()
            .with_checkpoint(checkpoint)
            .unwrap();
        second.apply_receipts(&receipts[second.get_next_sequence() as usize..]).unwrap();

        assert_eq!(second.finish().unwrap(), fixture.create_statement("client-0", height), "height {height}");
    }

    let (checkpoint, other_viewer) =
        (Checkpoint::read_file(&path, network_id).unwrap(), create_viewer("dealer-0"));
    let result =
        StatementBuilder::new(&other_viewer, market, closing, closing).unwrap().with_checkpoint(checkpoint);
    assert!(matches!(result, Err(StatementError::WrongCheckpoint { .. })));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replacen("AAAA", "AAAB", 1)).unwrap();
    assert!(
        Checkpoint::read_file(&path, network_id).is_err_and(|error| error.to_string().contains("damaged"))
    );
}

#[test]
fn match_a_checkpoint_of_either_version_only_with_its_own_block() {
    let (fixture, directory) = (Fixture::with_trading_day(), tempfile::tempdir().unwrap());
    let (viewer, path) = (create_viewer("client-0"), directory.path().join("checkpoint"));
    let (header, network_id) =
        (fixture.chain.blocks[0].certificate.header, fixture.chain.network.configuration.get_network_id());
    let (opening, closing) = (fixture.get_block_time(0), fixture.get_block_time(1));
    let builder = StatementBuilder::new(&viewer, fixture.get_market(), opening, closing).unwrap();
    builder.create_checkpoint().write_file(&path, &header, network_id).unwrap();
    let later_header = Header { wall_time_ms: header.wall_time_ms + 1, ..header };
    let match_headers = || {
        let checkpoint = Checkpoint::read_file(&path, network_id).unwrap();
        [header, later_header, Header { epoch: 1, ..header }]
            .map(|header| checkpoint.is_at_header(&header, network_id))
    };
    assert_eq!(match_headers(), [true, false, false]);

    let text = std::fs::read_to_string(&path).unwrap().replace(r#""version": 2"#, r#""version": 1"#);
    std::fs::write(&path, String::from_iter(text.lines().filter(|line| !line.contains("header_digest"))))
        .unwrap();

    assert_eq!(match_headers(), [true, false, true]);
}
