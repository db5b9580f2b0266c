//! Statements of netted trades.

use vireo_mock_settlement::{NettedTrade, TestMembers};
use vireo_protocol::{Event, Nullifier, SetKind, Side, Submission};
use vireo_prover::{ActionDraft, testing::BOND_ID};
use vireo_reports::{OrderIds, Statement, StatementBuilder, list_statement_files};
use vireo_wallet::{Wallet, open_account_events};

use crate::fixture::{Fixture, create_viewer};

const CLIENT: usize = 0;
const DEALER: usize = 1;
const MEMBERS: [&str; 2] = ["member-0", "member-1"];
const BOOKING_HEIGHT: u64 = 2;
const TENDER_HEIGHT: u64 = 5;

/// The client buys 500 for 490 and sells them for 470 to a dealer without bonds. Their set is released once, and then
/// settles. A third trade is cancelled, and a fourth stays open.
pub fn create_netted_day() -> Fixture {
    let (mut fixture, mut members) = (Fixture::new(), TestMembers::new(2));
    fixture.deposit_cash(MEMBERS[CLIENT], 1_000);
    let trades = [(Side::Buy, 500, 490), (Side::Sell, 500, 470), (Side::Buy, 7, 8), (Side::Sell, 9, 10)];
    let trades = trades.map(|(side, quantity, cash)| {
        let assets = fixture.get_market().get_line_assets(&BOND_ID.parse().unwrap(), side).unwrap();
        NettedTrade { client: CLIENT, dealer: DEALER, assets, quantity, cash }
    });
    let booking = members.create_booking(&mut fixture.chain.network, &trades);
    fixture.execute_block(vec![booking]);
    members.apply_blocks(&mut fixture.chain);
    let events = fixture.chain.blocks.last().unwrap().records.iter().map(|record| &record.event);
    let nullifiers: Vec<Nullifier> =
        events.filter_map(Event::find_trade).map(|trade| trade.nullifier).collect();
    let mut execute_action = |member, create_action: &dyn Fn(&TestMembers) -> ActionDraft| {
        let netting =
            members.sign_action(&mut fixture.chain.network, member, create_action(&members)).unwrap();
        fixture.execute_block(vec![Submission::Netting(netting)]);
        members.apply_blocks(&mut fixture.chain);
    };
    let create_tender = |members: &TestMembers| {
        ActionDraft::Tender(vec![members.create_set(CLIENT, SetKind::Settlement, &nullifiers[..2])])
    };
    execute_action(CLIENT, &create_tender);
    execute_action(DEALER, &|members| ActionDraft::Release(members.list_sets(DEALER)));
    execute_action(CLIENT, &create_tender);
    execute_action(DEALER, &|members| members.create_settlement(DEALER, &members.list_sets(DEALER)));
    execute_action(DEALER, &|members| {
        ActionDraft::Tender(vec![members.create_set(DEALER, SetKind::Cancellation, &nullifiers[2..3])])
    });
    execute_action(CLIENT, &|members| ActionDraft::Cancel(vec![members.list_sets(CLIENT).remove(0).set]));
    fixture
}

fn list_amounts(statement: &Statement) -> Vec<i128> {
    statement.movements.iter().map(|movement| movement.amount).collect()
}

fn list_states(statement: &Statement) -> Vec<&'static str> {
    statement.obligations.iter().map(|obligation| obligation.state.get_name()).collect()
}

#[test]
fn show_the_gross_legs_of_a_net_settlement() {
    let fixture = create_netted_day();
    let cash = fixture.chain.network.get_asset_id("USD");
    let tendered = fixture.try_create_statement(&create_viewer(MEMBERS[CLIENT]), 1, TENDER_HEIGHT).unwrap();
    assert_eq!(list_amounts(&tendered), []);
    assert_eq!((tendered.holdings[&cash].closing, tendered.holdings[&cash].outgoing), (1_000, 20));
    assert_eq!(list_states(&tendered), ["tendered", "tendered", "open", "open"]);

    let [client, dealer] = MEMBERS.map(|member| fixture.create_statement(member, 1));
    assert_eq!(list_amounts(&client), [-490, 500, -500, 470]);
    assert_eq!(list_amounts(&dealer), [-500, 490, -470, 500]);
    assert_eq!([&client, &dealer].map(|statement| statement.holdings[&cash].closing), [980, 20]);
    assert_eq!(list_states(&dealer), ["settled", "settled", "cancelled", "open"]);
    let trade_states = Vec::from_iter(client.trades.iter().map(|trade| trade.state.get_name()));
    assert_eq!(trade_states, ["settled", "settled", "cancelled", "booked"]);
}

#[test]
fn confirm_the_settlement_of_a_trade_of_an_earlier_period() {
    let (fixture, order_ids) = (create_netted_day(), OrderIds::new());
    let statement = fixture.create_statement(MEMBERS[CLIENT], BOOKING_HEIGHT);
    let read_files = |prefix| {
        let files = list_statement_files(&statement, fixture.get_market(), &order_ids, true);
        Vec::from_iter(files.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, write_content)| {
            let mut bytes = Vec::new();
            write_content(&mut bytes).unwrap();
            String::from_utf8(bytes).unwrap()
        }))
    };
    assert_eq!((statement.trades.len(), read_files("sese.025").len()), (0, 2));
    assert_eq!(read_files("camt.053")[0].matches("<Ntry>").count(), 2);
    let obligations = read_files("obligations.csv").remove(0);
    assert!(obligations.lines().nth(1).unwrap().contains(",buy,5.00,4.90,USD,settled,6,"), "{obligations}");
}

/// A gateway's snapshot can be inside a block, and its replay can begin with earlier events.
#[test]
fn give_the_same_statement_from_each_wallet_and_checkpoint() {
    let fixture = create_netted_day();
    let (market, closing) = (fixture.get_market(), fixture.get_block_time(fixture.chain.get_height()));
    for member in MEMBERS {
        let viewer = create_viewer(member);
        let (receipts, mut wallet) =
            (fixture.chain.list_receipts(viewer.account), Wallet::new(viewer.account));
        let events = receipts.iter().map(|receipt| receipt.get_event());
        let opened = open_account_events(viewer.account, &viewer.viewing_key, events, &mut rand::rng());
        for (receipt, opened) in receipts.iter().zip(&opened) {
            wallet.apply_event(opened);
            let opening = fixture.get_block_time(receipt.get_header().height);
            let mut earlier = StatementBuilder::new(&viewer, market, opening, opening).unwrap();
            earlier.apply_receipts(&receipts).unwrap();
            let create_builder = || StatementBuilder::new(&viewer, market, opening, closing).unwrap();
            for mut builder in [
                create_builder().with_wallet(wallet.clone(), 0),
                create_builder().with_wallet(wallet.clone(), wallet.get_event_count()),
                create_builder().with_checkpoint(earlier.create_checkpoint()).unwrap(),
            ] {
                builder.apply_receipts(&receipts[builder.get_next_sequence() as usize..]).unwrap();
                assert_eq!(builder.finish().unwrap(), fixture.create_statement(member, opening.height));
            }
        }
    }
}
