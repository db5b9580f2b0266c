//! Tests "Who sees what" in `docs/concepts/privacy.md`.
//!
//! Each test runs histories that differ only in what a party must not learn, under one seed, and expects equal views.
//! Its control differs in one thing that the party may learn, and must give another view.

mod history;
mod queries;
mod run;
mod view;

use vireo_gateway::api::PaymentAction;
use vireo_protocol::{Mode, Side};
use vireo_prover::testing::FX_ID;

use self::{
    history::{
        Action::{self, Order, OrderWithoutNotes, Wait},
        Auction, History, NOTE_AMOUNT, PAR, PERCENT, QUANTITY,
    },
    run::observe_history,
};
use crate::{
    Counter,
    directory::{DEALERS, parse_literal},
};

const OTHER_NOTE_AMOUNT: u64 = 37 * NOTE_AMOUNT + 1;
/// All of a member's notes together are below [`QUANTITY`].
const SMALL_NOTE_AMOUNT: u64 = 1_000;

/// Each of `histories` must put `trade_count` trades on the ledger.
#[track_caller]
fn check_views(observers: &[&str], histories: &[History], trade_count: u64, control: &History) {
    let observe_trades = |history| {
        let (view, counters) = observe_history(history, observers);
        let counts = [Counter::ProvenTrades, Counter::Claims].map(|counter| counters.get(&counter));
        assert_eq!(counts.into_iter().flatten().sum::<u64>(), trade_count);
        assert_eq!(counters.get(&Counter::Claims), counters.get(&Counter::DefendedClaims));
        view
    };
    let first_view = observe_trades(&histories[0]);
    for (index, history) in histories.iter().enumerate().skip(1) {
        if let Some(difference) = first_view.find_difference(&observe_trades(history)) {
            panic!("{observers:?} can tell history 0 from history {index}:\n{difference}");
        }
    }
    assert!(
        first_view.find_difference(&observe_history(control, observers).0).is_some(),
        "the control has an equal view"
    );
}

fn create_trade(client: &'static str, dealer: &'static str) -> Auction {
    Auction::new(client, [(dealer, Some(PAR))])
}

/// Returns a trade that differs from [`create_trade`] in its instrument, side, quantity, limit and price.
fn create_other_trade(client: &'static str, dealer: &'static str) -> Auction {
    let auction = Auction::new(client, [(dealer, Some(108 * PERCENT))]);
    Auction { instrument: FX_ID, side: Side::Sell, quantity: 7 * QUANTITY + 1, limit_price: PAR, ..auction }
}

fn create_transfer(member: &'static str, payee: &str, asset: &str, amount: u64) -> Action {
    Action::create_payment(member, asset, PaymentAction::Transfer { payee: parse_literal(payee), amount })
}

fn create_claim(auction: Auction) -> Action {
    Order(Auction { mode: Mode::Optimistic, ..auction })
}

fn check_settlement_views(has_unfilled_order: bool, omits_registers: bool) {
    let create_history = |winner, loser, scale: u64, last_action| {
        let auction = Auction::new(
            "client-0",
            [(winner, Some(PAR - scale * PERCENT)), (loser, Some(PAR + scale * PERCENT))],
        );
        let auction = Auction { quantity: scale * QUANTITY, limit_price: 104 * PERCENT + scale, ..auction };
        let transfer = create_transfer("client-0", "client-1", "EUR", scale);
        History {
            omits_registers,
            ..History::new([Order(auction.clone()), create_claim(auction), transfer, last_action])
        }
    };
    let unfilled_order = Order(Auction::new("client-1", [("dealer-1", Some(110 * PERCENT))]));
    let histories = [
        create_history("dealer-0", "dealer-1", 1, Wait),
        create_history("dealer-0", "dealer-2", 9, if has_unfilled_order { unfilled_order } else { Wait })
            .with_note_amount(&["client-0", "dealer-0"], OTHER_NOTE_AMOUNT),
    ];
    check_views(&["settlement-0"], &histories, 2, &create_history("dealer-1", "dealer-0", 1, Wait));
}

#[test]
fn hide_amounts_and_losing_dealers_from_a_settlement_node() {
    check_settlement_views(false, false);
}

#[test]
fn hide_unfilled_orders_from_a_settlement_node_outside_the_registers() {
    check_settlement_views(true, true);
}

#[test]
fn hide_amounts_losing_dealers_and_unfilled_orders_from_a_settlement_node() {
    check_settlement_views(true, false);
}

#[test]
fn hide_parties_assets_and_amounts_from_an_outsider_that_challenges() {
    let histories = [
        History::new([
            create_claim(create_trade("client-0", "dealer-0")),
            create_transfer("client-0", "dealer-0", "USD", 1),
        ]),
        History::new([
            create_claim(create_other_trade("client-1", "dealer-1")),
            create_transfer("dealer-2", "client-2", "EUR", 2),
        ]),
    ]
    .map(|history| history.with_venue(&["client-0", "client-1"], 0));
    check_views(&["challenger"], &histories, 1, &histories[0].clone().with_venue(&["client-0"], 1));
}

#[test]
fn hide_the_trades_of_members_that_exclude_a_venue_from_its_nodes() {
    let create_history = |hidden_trade, quantity| {
        let visible_trade = Auction { quantity, ..create_trade("client-1", "dealer-2") };
        History::new([create_claim(hidden_trade), create_claim(visible_trade)])
            .with_venue(&["client-0", "client-2", "dealer-0", "dealer-1"], 0)
            .with_venue(&["client-1"], 1)
    };
    let histories = [
        create_history(create_trade("client-0", "dealer-0"), QUANTITY),
        create_history(create_other_trade("client-2", "dealer-1"), QUANTITY)
            .with_note_amount(&["client-0", "dealer-0"], OTHER_NOTE_AMOUNT),
    ];
    let control = create_history(create_trade("client-0", "dealer-0"), QUANTITY + 1);
    check_views(&["decision-1-1", "instruction-1-0"], &histories, 2, &control);
}

#[test]
fn hide_the_quote_and_notes_of_a_dealer_from_a_venue_that_it_excludes() {
    let create_history = |price, venue| {
        let auction = Auction::new("client-1", [("dealer-0", Some(price)), ("dealer-2", Some(PAR))]);
        History::new([Order(auction)]).with_venue(&["dealer-0"], venue).with_venue(&["client-1"], 1)
    };
    let histories = [
        create_history(PAR + 1, 0),
        create_history(PAR - 1, 0).with_note_amount(&["dealer-0"], OTHER_NOTE_AMOUNT),
    ];
    check_views(&["decision-1-1", "instruction-1-0"], &histories, 1, &create_history(PAR + 1, 1));
}

#[test]
fn hide_the_limit_the_rivals_and_other_trades_from_a_dealer() {
    let create_history = |rival, margin: u64, other_trade, quantity| {
        let create_order = |rival_price| {
            let auction = Auction::new("client-0", [("dealer-0", Some(PAR)), (rival, Some(rival_price))]);
            Order(Auction { limit_price: PAR + 2 * margin, quantity, ..auction })
        };
        History::new([create_order(PAR + margin), create_order(PAR - margin), Order(other_trade)])
    };
    let histories = [
        create_history("dealer-1", PERCENT, create_trade("client-1", "dealer-1"), QUANTITY),
        create_history("dealer-2", 3 * PERCENT, create_other_trade("client-1", "dealer-2"), QUANTITY)
            .with_note_amount(&["client-0", "dealer-1"], OTHER_NOTE_AMOUNT),
    ];
    let control = create_history("dealer-1", PERCENT, create_trade("client-1", "dealer-1"), QUANTITY + 1);
    check_views(&["dealer-0", "gateway-dealer-0"], &histories, 3, &control);
}

/// Exactly one of two simultaneous orders trades, and `dealer-0` answers the first with `price`.
fn check_losing_dealer_views(price: Option<u64>, answer_delay_ms: u64) {
    let create_history = |price, rival_price, other_price| {
        let history = History::new([
            Order(Auction::new("client-0", [("dealer-0", price), ("dealer-1", Some(rival_price))])),
            Order(Auction::new("client-2", [("dealer-1", Some(other_price))])),
        ]);
        History { is_simultaneous: true, answer_delay_ms, ..history }.with_venue(&["client-0", "client-2"], 0)
    };
    let histories = [create_history(price, PAR, 110 * PERCENT), create_history(price, 110 * PERCENT, PAR)];
    let control = create_history(Some(PAR - 1), PAR, 110 * PERCENT);
    check_views(&["dealer-0", "gateway-dealer-0"], &histories, 1, &control);
}

#[test]
fn hide_whether_a_rival_won_from_a_dealer_that_quotes() {
    check_losing_dealer_views(Some(120 * PERCENT), 0);
}

#[test]
fn hide_whether_a_rival_won_from_a_dealer_that_quotes_after_the_no_match_time() {
    check_losing_dealer_views(Some(120 * PERCENT), 560);
}

#[test]
fn hide_whether_a_rival_won_from_a_dealer_that_declines() {
    check_losing_dealer_views(None, 0);
}

#[test]
fn hide_the_number_of_named_dealers_from_the_winner_of_a_proven_order() {
    let auction = Auction::new("client-0", [("dealer-0", Some(PAR)), ("dealer-1", Some(PAR + 1))]);
    let histories =
        [auction, create_trade("client-0", "dealer-0")].map(|auction| History::new([Order(auction)]));
    let control = History::new([Order(create_other_trade("client-0", "dealer-0"))]);
    check_views(&["dealer-0", "gateway-dealer-0"], &histories, 1, &control);
}

#[test]
fn hide_other_trades_and_the_dealers_holdings_from_a_client() {
    let create_history = |other_trade, price| {
        let own_order = Order(Auction::new("client-1", [("dealer-0", Some(price))]));
        History::new([own_order.clone(), Order(other_trade), own_order])
    };
    let histories = [
        create_history(create_trade("client-0", "dealer-1"), PAR),
        create_history(create_other_trade("client-2", "dealer-2"), PAR)
            .with_note_amount(&DEALERS, OTHER_NOTE_AMOUNT),
        create_history(create_other_trade("client-0", "dealer-0"), PAR),
        create_history(create_trade("client-0", "dealer-0"), PAR),
    ];
    check_views(
        &["client-1", "gateway-client-1"],
        &histories,
        3,
        &create_history(create_trade("client-0", "dealer-1"), PAR + 1),
    );
}

/// `payer` delivers about [`QUANTITY`] in `action`, from one note in the first history and from three in the second.
#[track_caller]
fn check_funding_views(observers: &[&str], payer: &'static str, action: Action) {
    let trade_count = action.find_auction().is_some().into();
    let histories = [NOTE_AMOUNT, 2 * QUANTITY / 5]
        .map(|amount| History::new([action.clone()]).with_notes(payer, 3, amount));
    check_views(observers, &histories, trade_count, &History::new([Wait]).with_notes(payer, 3, NOTE_AMOUNT));

    // A settlement node sees the number of inputs, but no amount.
    let [first_view, second_view] = histories.map(|history| observe_history(&history, &["settlement-0"]).0);
    assert!(first_view.find_difference(&second_view).is_some(), "both histories spend equally many notes");
}

#[test]
fn hide_the_dealers_inputs_from_the_client_of_a_proven_trade() {
    let action = Order(create_trade("client-1", "dealer-0"));
    check_funding_views(&["client-1", "gateway-client-1"], "dealer-0", action);
}

#[test]
fn hide_the_dealers_inputs_from_the_client_of_a_claim() {
    let action = create_claim(create_trade("client-1", "dealer-0"));
    check_funding_views(&["client-1", "gateway-client-1"], "dealer-0", action);
}

#[test]
fn hide_the_clients_inputs_from_the_dealer() {
    let action = Order(create_trade("client-1", "dealer-0"));
    check_funding_views(&["dealer-0", "gateway-dealer-0"], "client-1", action);
}

#[test]
fn hide_the_senders_inputs_from_a_payee() {
    let action = create_transfer("client-0", "client-1", "USD", QUANTITY);
    check_funding_views(&["client-1", "gateway-client-1"], "client-0", action);
}

#[test]
fn hide_why_an_auction_had_no_trade_from_a_client_with_a_modified_gateway() {
    let create_history = |price, cash_amount| {
        History::new([OrderWithoutNotes {
            auction: Auction::new("client-1", [("dealer-0", price)]),
            cash_amount,
        }])
    };
    let histories = [
        create_history(None, 1),
        create_history(Some(110 * PERCENT), 1),
        create_history(Some(PAR), 1),
        create_history(Some(PAR), 1).with_note_amount(&DEALERS, SMALL_NOTE_AMOUNT),
    ];
    check_views(
        &["client-1", "gateway-client-1"],
        &histories,
        0,
        &History::new([Order(create_trade("client-1", "dealer-0"))]),
    );
}

#[test]
fn hide_the_match_from_a_client_whose_notes_do_not_exist() {
    let create_history = |price, other_price| {
        let auction = Auction::new("client-1", [("dealer-0", Some(price)), ("dealer-1", Some(other_price))]);
        History::new([OrderWithoutNotes { auction, cash_amount: NOTE_AMOUNT }])
    };
    let histories = [
        create_history(PAR, PAR + 1),
        create_history(98 * PERCENT, 110 * PERCENT).with_note_amount(&DEALERS, OTHER_NOTE_AMOUNT),
        create_history(PAR, PAR + 1).with_note_amount(&DEALERS, SMALL_NOTE_AMOUNT),
        create_history(110 * PERCENT, 110 * PERCENT),
    ];
    let control = History::new([Order(create_trade("client-1", "dealer-0"))]);
    check_views(&["client-1", "gateway-client-1"], &histories, 0, &control);
}

#[test]
fn hide_the_dealers_holdings_from_a_client_that_cannot_afford_its_order() {
    let create_history = |price| {
        let auction = Auction::new("client-1", [("dealer-0", price)]);
        History::new([Order(auction)]).with_note_amount(&["client-1"], QUANTITY / 2)
    };
    let histories = [
        create_history(Some(104 * PERCENT)),
        create_history(Some(104 * PERCENT)).with_note_amount(&DEALERS, SMALL_NOTE_AMOUNT),
        create_history(None),
    ];
    check_views(&["client-1", "gateway-client-1"], &histories, 0, &create_history(Some(90 * PERCENT)));
}

#[test]
fn hide_trades_and_transfers_from_the_issuer() {
    let create_history = |trade, transfer, amount| {
        History::new([
            Order(trade),
            transfer,
            Action::create_payment("client-1", "USD", PaymentAction::Withdraw { amount }),
        ])
    };
    let create_first_history = |amount| {
        create_history(
            create_trade("client-0", "dealer-0"),
            create_transfer("client-0", "dealer-0", "USD", 1),
            amount,
        )
    };
    let histories = [
        create_first_history(QUANTITY),
        create_history(
            create_other_trade("client-2", "dealer-1"),
            create_transfer("dealer-2", "client-2", "EUR", 2),
            QUANTITY,
        ),
    ];
    check_views(&["issuer", "operator"], &histories, 1, &create_first_history(QUANTITY + 1));
}

#[test]
fn hide_the_trades_of_other_gateways_from_a_gateway() {
    let create_history = |other_trade, hosted_client| {
        History::new([Order(other_trade), Order(create_trade(hosted_client, "dealer-0"))])
    };
    let histories = [
        create_history(create_trade("client-1", "dealer-1"), "client-0"),
        create_history(create_other_trade("client-1", "dealer-2"), "client-0")
            .with_note_amount(&["client-1", "dealer-0"], OTHER_NOTE_AMOUNT),
    ];
    let control = create_history(create_trade("client-1", "dealer-1"), "client-2");
    check_views(&["gateway-client-0", "client-0", "client-2"], &histories, 2, &control);
}
