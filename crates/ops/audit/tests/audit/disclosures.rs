//! A disclosure shows the trade and every quote as they were, or does not verify.

use vireo_audit::{
    CertifiedAuction, DisclosedTrade, Disclosure, DisclosureError, read_disclosure_file,
    write_disclosure_file,
};
use vireo_crypto::{Digest, Opening, Secret};
use vireo_market::{
    Auction, CommittedUpdate, InstrumentKind, MarketChange, MarketUpdate, messages::QuotedPrices,
};
use vireo_mock_settlement::TestChain;
use vireo_protocol::{Decision, Mode, Side, Submission};
use vireo_prover::testing::{BOND_ID, FX_ID, TestNetwork, derive_test_key, derive_test_secret};
use vireo_reports::{TradeState, Viewer};

fn create_viewer(member: &str) -> Viewer {
    Viewer::from_seed(&derive_test_secret(member))
}

/// Settles `auction`, and returns its client's disclosure.
fn disclose_auction(chain: &mut TestChain, auction: Auction, mode: Mode) -> Disclosure {
    let quotes = auction.select_winner().unwrap().list_ranked_prices();
    let currency_values = auction.order.terms.currency_values.clone();
    let padding_salt = auction.order.terms.derive_padding_salt();
    let (draft, mut defences) = chain.network.create_batch_draft(0, &[auction], mode);
    let batch = Submission::Instructions(chain.network.complete_batch(draft));
    let submissions = chain.prepend_deposits(vec![batch]);
    chain.execute_block(Digest::default(), &submissions);
    let viewer = create_viewer("client-0");
    let first_receipt = chain.list_receipts(viewer.account).pop().unwrap();
    (0..=20).for_each(|_| chain.execute_block(Digest::default(), &[]));
    let final_receipt = chain.list_receipts(viewer.account).pop().filter(|_| mode == Mode::Optimistic);
    let decision = defences.remove(0).decision;
    let auction = Some(CertifiedAuction {
        certificate: (*decision.certificate).clone(),
        decision: decision.proved,
        quotes,
        currency_values,
        padding_salt,
    });
    Disclosure { auction, ..Disclosure::new(&viewer, first_receipt, final_receipt).unwrap() }
}

fn disclose_bond_trade(chain: &mut TestChain, order_id: &str, mode: Mode) -> Disclosure {
    let line = chain.network.create_line(BOND_ID, Side::Buy, "1000000", Some("100"));
    let draft = chain.network.create_order_draft(order_id, vec![line], 3);
    let auction = chain.network.create_auction(draft, &[&["99.625"], &["99.515625"], &["99.875"]]);
    disclose_auction(chain, auction, mode)
}

fn verify_disclosure(chain: &TestChain, disclosure: &Disclosure) -> Result<DisclosedTrade, DisclosureError> {
    disclosure.verify(&chain.network.configuration, &chain.network.market)
}

fn list_certified_flags(chain: &TestChain, disclosure: &Disclosure) -> Vec<bool> {
    verify_disclosure(chain, disclosure).unwrap().quotes.iter().map(|quote| quote.is_certified).collect()
}

fn list_scores(trade: &DisclosedTrade) -> Vec<i128> {
    trade.quotes.iter().map(|quote| quote.score).collect()
}

#[test]
fn show_a_trade_with_its_losing_quotes() {
    for mode in [Mode::Proven, Mode::Optimistic] {
        let (mut chain, directory) = (TestChain::new(TestNetwork::default()), tempfile::tempdir().unwrap());
        let path = directory.path().join("trade.json");
        let disclosure = disclose_bond_trade(&mut chain, "A1", mode);
        write_disclosure_file(&path, &disclosure, &chain.network.configuration).unwrap();
        let trade = verify_disclosure(
            &chain,
            &read_disclosure_file(&path, &mut chain.network.configuration.clone()).unwrap(),
        )
        .unwrap();
        assert!(matches!(trade.state, TradeState::Settled(_)));
        assert_eq!((trade.mode, trade.reference.dealer), (mode, derive_test_key("dealer-1")));
        assert_eq!((trade.lines[0].quantity, trade.lines[0].cash), (100_000_000, 101_274_117));
        assert_eq!(list_scores(&trade), [995_156_250_000, 996_250_000_000, 998_750_000_000]);
    }
}

#[test]
fn rank_a_package_by_net_cash_without_the_quote_beyond_its_limit() {
    let mut chain = TestChain::new(TestNetwork::default());
    let network = &mut chain.network;
    let lines = vec![
        network.create_line(BOND_ID, Side::Sell, "1000", Some("99")),
        network.create_line(FX_ID, Side::Buy, "100", None),
    ];
    let draft = network.create_order_draft("P1", lines, 3);
    let auction = network.create_auction(draft, &[&["100", "1.10"], &["101", "1.12"], &["98", "0.5"]]);
    let disclosure = disclose_auction(&mut chain, auction, Mode::Proven);
    // The client receives 17.58 of accrued interest as well.
    assert_eq!(list_scores(&verify_disclosure(&chain, &disclosure).unwrap()), [-91_558, -90_758]);

    // These prices have the same net cash.
    let mut altered = disclosure.clone();
    altered.auction.as_mut().unwrap().quotes[1].prices = vec![1_010_000_000_000, 1_200_000_000_000];
    assert_eq!(verify_disclosure(&chain, &altered), Err(DisclosureError::WrongQuotes));
    let mut altered = disclosure;
    altered
        .auction
        .as_mut()
        .unwrap()
        .currency_values
        .iter_mut()
        .for_each(|(_, value)| *value = "2".parse().unwrap());
    assert_eq!(verify_disclosure(&chain, &altered), Err(DisclosureError::WrongQuotes));
}

#[test]
fn refuse_every_tampered_disclosure() {
    let mut chain = TestChain::new(TestNetwork::default());
    let [original, other] =
        ["A1", "A2"].map(|order_id| disclose_bond_trade(&mut chain, order_id, Mode::Optimistic));
    let find_error = |edit: &dyn Fn(&mut Disclosure)| {
        let mut disclosure = original.clone();
        edit(&mut disclosure);
        verify_disclosure(&chain, &disclosure).unwrap_err()
    };
    let find_auction_error = |edit: fn(&mut CertifiedAuction)| {
        find_error(&|disclosure| edit(disclosure.auction.as_mut().unwrap()))
    };

    assert_eq!(
        find_error(&|disclosure| disclosure.memo.lines[0].quantity += 1),
        DisclosureError::WrongAmounts
    );
    assert_eq!(find_error(&|disclosure| disclosure.memo = other.memo.clone()), DisclosureError::WrongAmounts);
    assert_eq!(
        find_error(&|disclosure| disclosure.memo.lines[0].price += 1_000_000),
        DisclosureError::WrongPricing { line_number: 1 }
    );
    assert_eq!(find_error(&|disclosure| disclosure.memo.lines[0].price += 1), DisclosureError::WrongQuotes);
    assert_eq!(
        find_error(&|disclosure| disclosure.final_receipt = other.final_receipt.clone()),
        DisclosureError::WrongFinalReceipt
    );
    assert_eq!(
        find_error(&|disclosure| disclosure.auction = other.auction.clone()),
        DisclosureError::UncertifiedDecision
    );
    assert_eq!(
        find_auction_error(|auction| auction.certificate.signatures[0].1.0[0] ^= 1),
        DisclosureError::UncertifiedDecision
    );
    assert_eq!(
        find_auction_error(|auction| auction.decision.decision.rivals.truncate(1)),
        DisclosureError::UncertifiedDecision
    );
    assert_eq!(find_auction_error(|auction| auction.quotes.truncate(2)), DisclosureError::WrongQuotes);
    assert_eq!(find_auction_error(|auction| auction.quotes.clear()), DisclosureError::WrongQuotes);
    assert_eq!(find_auction_error(|auction| auction.quotes[1].prices[0] += 1), DisclosureError::WrongQuotes);
    assert_eq!(find_auction_error(|auction| auction.quotes.swap(0, 1)), DisclosureError::WrongQuotes);
}

#[test]
fn expose_a_certified_decision_that_passed_over_a_better_quote() {
    let mut chain = TestChain::new(TestNetwork::default());
    let mut disclosure = disclose_bond_trade(&mut chain, "A1", Mode::Optimistic);
    let CertifiedAuction { decision, mut quotes, padding_salt, .. } = disclosure.auction.take().unwrap();
    quotes.truncate(2);
    quotes[1].prices[0] = quotes[0].prices[0] - 1;
    let rivals = vec![Opening::new(quotes[1].prices[0], quotes[1].score_blinding.unwrap()).commit()];
    let certified =
        chain.network.certify_decisions(0, vec![Decision { rivals, ..decision.decision }]).remove(0);
    disclosure.auction = Some(CertifiedAuction {
        certificate: (*certified.certificate).clone(),
        decision: certified.proved,
        quotes,
        currency_values: Vec::new(),
        padding_salt,
    });
    assert_eq!(verify_disclosure(&chain, &disclosure), Err(DisclosureError::BetterQuoteLost));
}

#[test]
fn let_only_the_two_parties_disclose() {
    let mut chain = TestChain::new(TestNetwork::default());
    let receipt = disclose_bond_trade(&mut chain, "A1", Mode::Proven).first_receipt;
    let dealer_disclosure = Disclosure::new(&create_viewer("dealer-1"), receipt.clone(), None).unwrap();
    assert_eq!(verify_disclosure(&chain, &dealer_disclosure).unwrap().quotes, []);
    assert_eq!(Disclosure::new(&create_viewer("dealer-0"), receipt, None), None);
}

/// Settles an order to three dealers of which one quotes.
fn disclose_sole_quote(chain: &mut TestChain, side: Side) -> Disclosure {
    let line = chain.network.create_line(BOND_ID, side, "1000000", Some("99.5"));
    let draft = chain.network.create_order_draft("A1", vec![line], 3);
    let auction = chain.network.create_auction(draft, &[&["99.5"]]);
    disclose_auction(chain, auction, Mode::Proven)
}

/// Presents both padding scores of a sole quote's auction as quotes at the winning price.
fn invent_quotes(disclosure: &mut Disclosure) -> &mut CertifiedAuction {
    let auction = disclosure.auction.as_mut().unwrap();
    let winner = auction.quotes[0].clone();
    for index in 1..=2usize {
        let blinding = auction
            .padding_salt
            .derive_blinding("vireo/padding-blinding", &(winner.score_blinding.unwrap(), index));
        auction.quotes.push(QuotedPrices { score_blinding: Some(blinding), ..winner.clone() });
    }
    auction
}

/// Returns a disclosure whose decision is padded with the winning price, as stored ones may be.
fn disclose_stored_padding(chain: &mut TestChain) -> Disclosure {
    let mut disclosure = disclose_sole_quote(chain, Side::Buy);
    let auction = invent_quotes(&mut disclosure);
    let commit_quote =
        |quote: QuotedPrices| Opening::new(quote.prices[0], quote.score_blinding.unwrap()).commit();
    let mut rivals: Vec<_> = auction.quotes.drain(1..).map(commit_quote).collect();
    rivals.sort();
    let decision = Decision { rivals, ..auction.decision.decision.clone() };
    let certified = chain.network.certify_decisions(0, vec![decision]).remove(0);
    (auction.certificate, auction.decision) = ((*certified.certificate).clone(), certified.proved);
    disclosure
}

#[test]
fn refuse_padding_that_is_presented_as_losing_quotes() {
    for side in [Side::Buy, Side::Sell] {
        let mut chain = TestChain::new(TestNetwork::default());
        let mut disclosure = disclose_sole_quote(&mut chain, side);
        assert_eq!(verify_disclosure(&chain, &disclosure).unwrap().quotes.len(), 1);
        invent_quotes(&mut disclosure);
        assert_eq!(verify_disclosure(&chain, &disclosure), Err(DisclosureError::WrongQuotes));
        disclosure.auction.as_mut().unwrap().padding_salt = Secret::from_bytes([9; 32]);
        assert_eq!(verify_disclosure(&chain, &disclosure), Err(DisclosureError::WrongQuotes));
    }
}

#[test]
fn open_a_stored_decision_that_is_padded_with_the_winning_price() {
    let mut chain = TestChain::new(TestNetwork::default());
    let mut disclosure = disclose_stored_padding(&mut chain);
    assert_eq!(verify_disclosure(&chain, &disclosure).unwrap().quotes.len(), 1);
    invent_quotes(&mut disclosure);
    assert_eq!(verify_disclosure(&chain, &disclosure), Err(DisclosureError::WrongQuotes));
}

#[test]
fn certify_no_invented_tie_in_a_stored_decision_under_another_salt() {
    let mut chain = TestChain::new(TestNetwork::default());
    let mut disclosure = disclose_stored_padding(&mut chain);
    invent_quotes(&mut disclosure).padding_salt = Secret::from_bytes([9; 32]);
    assert_eq!(list_certified_flags(&chain, &disclosure), [true, false, false]);
}

#[test]
fn certify_real_ties() {
    for (mode, dealer_count) in [(Mode::Proven, 3), (Mode::Optimistic, 4)] {
        let mut chain = TestChain::new(TestNetwork::default());
        let line = chain.network.create_line(BOND_ID, Side::Buy, "1000000", Some("100"));
        let draft = chain.network.create_order_draft("A1", vec![line], dealer_count);
        let auction = chain.network.create_auction(draft, &[&["99.5"], &["99.75"], &["99.5"]]);
        let disclosure = disclose_auction(&mut chain, auction, mode);
        assert_eq!(list_certified_flags(&chain, &disclosure), [true; 3]);
    }
}

#[test]
fn accept_only_the_price_under_the_terms_at_the_time_of_the_trade() {
    let mut chain = TestChain::new(TestNetwork::default());
    // With a memo key, no altered price verifies under any terms.
    let original =
        Disclosure { auction: None, memo_key: None, ..disclose_bond_trade(&mut chain, "A1", Mode::Proven) };
    let previous = chain.network.market.get_instrument(&BOND_ID.parse().unwrap()).unwrap().clone();
    let (mut instrument, mut altered) = (previous.clone(), original.clone());
    let InstrumentKind::Bond(bond) = &mut instrument.kind else { panic!("expected a bond") };
    bond.coupon_percent = "9".parse().unwrap();
    let line = &mut altered.memo.lines[0];
    let accrued = instrument.compute_accrued(line.quantity, line.settlement_date).unwrap();
    line.price = (line.cash - accrued.cast_unsigned()) * (1_000_000_000_000 / line.quantity);

    let changes = vec![MarketChange::CorrectInstrument { previous, instrument }];
    let trade_time_ms = original.first_receipt.get_header().ledger_time_ms;
    for (ledger_time_ms, expected) in [(trade_time_ms + 1, [true, false]), (trade_time_ms - 1, [false, true])]
    {
        let update = MarketUpdate { salt: Digest::default(), changes: changes.clone() };
        let market = chain.network.market.apply_update(&CommittedUpdate { ledger_time_ms, update });
        let is_valid =
            |disclosure: &Disclosure| disclosure.verify(&chain.network.configuration, &market).is_ok();
        assert_eq!([&original, &altered].map(is_valid), expected);
    }
}

#[test]
fn refuse_a_price_that_is_altered_within_the_rounding_of_its_cash() {
    let mut chain = TestChain::new(TestNetwork::default());
    let mut disclosure = Disclosure { auction: None, ..disclose_bond_trade(&mut chain, "A1", Mode::Proven) };
    disclosure.memo.lines[0].price += 1;
    assert!(verify_disclosure(&chain, &disclosure).is_err(), "an altered price verifies");
}

#[test]
#[should_panic(expected = "an altered price verifies")]
fn refuse_an_altered_price_in_a_disclosure_without_a_memo_key() {
    let mut chain = TestChain::new(TestNetwork::default());
    let mut disclosure =
        Disclosure { auction: None, memo_key: None, ..disclose_bond_trade(&mut chain, "A1", Mode::Proven) };
    disclosure.memo.lines[0].price += 1;
    assert!(verify_disclosure(&chain, &disclosure).is_err(), "an altered price verifies");
}

#[test]
fn show_only_the_price_range_of_a_disclosure_without_a_memo_key() {
    let mut chain = TestChain::new(TestNetwork::default());
    let mut disclosure =
        Disclosure { auction: None, memo_key: None, ..disclose_bond_trade(&mut chain, "A1", Mode::Proven) };
    let (price, original) = (disclosure.memo.lines[0].price, verify_disclosure(&chain, &disclosure).unwrap());
    // A cent of a million's principal is 10,000 price units.
    assert_eq!(original.price_ranges, Some(Vec::from([price - 5_000..=price + 4_999])));

    for (offset, is_valid) in [(-5_001, false), (-5_000, true), (1, true), (4_999, true), (5_000, false)] {
        disclosure.memo.lines[0].price = price.checked_add_signed(offset).unwrap();
        assert_eq!(
            verify_disclosure(&chain, &disclosure).ok().as_ref(),
            is_valid.then_some(&original),
            "{offset}"
        );
    }
}

#[test]
fn report_exact_prices_only_with_a_memo_key_or_an_auction() {
    let mut chain = TestChain::new(TestNetwork::default());
    let original = disclose_bond_trade(&mut chain, "A1", Mode::Proven);
    for (has_memo_key, has_auction) in [(true, false), (false, true), (false, false)] {
        let mut disclosure = original.clone();
        disclosure.memo_key.take_if(|_| !has_memo_key);
        disclosure.auction.take_if(|_| !has_auction);
        let trade = verify_disclosure(&chain, &disclosure).unwrap();
        assert_eq!(trade.price_ranges.is_none(), has_memo_key || has_auction);
    }

    let mut altered = original;
    altered.memo_key.as_mut().unwrap().key = Secret::from_bytes([9; 32]);
    assert_eq!(verify_disclosure(&chain, &altered), Err(DisclosureError::WrongMemo));
}
