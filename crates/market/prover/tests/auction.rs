//! The auction rule, the verifier and the derived trade, from signed orders and quotes.

use vireo_market::{Auction, Response, Unmatched, VerificationError, Verifier};
use vireo_protocol::{Memo, Side};
use vireo_prover::{
    TradeMemo, create_decline, derive_trade,
    testing::{BOND_ID, FX_ID, TestNetwork, derive_test_key, derive_test_keys},
};

fn verify_auction(network: &mut TestNetwork, auction: &Auction) -> Result<(), VerificationError> {
    let mut verifier = Verifier::new(&network.configuration, &network.market);
    verifier.add_auction(auction, 0)?;
    verifier.verify(&mut network.rng)
}

fn assert_winner(auction: &Auction, expected_dealer: &str, expected_rival_count: usize) {
    let derived = derive_trade(auction).unwrap();
    assert_eq!(derived.trade.quote.body.dealer, derive_test_key(expected_dealer));
    assert_eq!(derived.decision.rivals.len(), expected_rival_count);
    let mut relation = Default::default();
    derived.values.append_to(TestNetwork::default().configuration.get_rules(), &mut relation);
    derived.witness.append_to(&mut relation);
    relation.check().unwrap();
}

#[test]
fn select_lowest_price_for_buyer_and_highest_for_seller() {
    let mut network = TestNetwork::default();
    for (side, expected_dealer) in [(Side::Buy, "dealer-1"), (Side::Sell, "dealer-2")] {
        let line = network.create_line(FX_ID, side, "1000000.01", None);
        let draft = network.create_order_draft("order", vec![line], 3);
        let auction = network.create_auction(draft, &[&["1.08345"], &["1.08344"], &["1.08346"]]);
        verify_auction(&mut network, &auction).unwrap();
        assert_winner(&auction, expected_dealer, 2);
    }
}

#[test]
fn trade_at_limit_but_not_one_tick_beyond() {
    let mut network = TestNetwork::default();
    let line = network.create_line(BOND_ID, Side::Buy, "1000000", Some("99.5"));
    let draft = network.create_order_draft("order", vec![line], 2);
    assert_winner(&network.create_auction(draft.clone(), &[&["99.5"], &["99.6"]]), "dealer-0", 1);
    let auction = network.create_auction(draft, &[&["99.50000001"], &["99.6"]]);
    assert_eq!(derive_trade(&auction).err(), Some(Unmatched::NoTrade));
}

#[test]
fn award_package_to_best_net_cash_within_every_limit() {
    let mut network = TestNetwork::default();
    let lines = vec![
        network.create_line(BOND_ID, Side::Buy, "1000000", Some("100")),
        network.create_line(FX_ID, Side::Sell, "1000000", None),
    ];
    let draft = network.create_order_draft("order", lines, 3);
    let auction = network.create_auction(draft, &[&["99", "1.08"], &["99.5", "1.09"], &["100.5", "1.2"]]);
    verify_auction(&mut network, &auction).unwrap();
    assert_winner(&auction, "dealer-1", 2);
    assert_eq!(auction.select_winner().unwrap().rivals.len(), 1);
}

#[test]
fn report_no_trade_when_inputs_fall_short() {
    let mut network = TestNetwork::default();
    let (usd, line) = (network.get_asset_id("USD"), network.create_line(FX_ID, Side::Buy, "100", None));
    let mut draft = network.create_order_draft("order", vec![line], 1);
    draft.funding = network.create_funding("client-0", vec![(usd, 10_799)]);
    let auction = network.create_auction(draft, &[&["1.08"]]);
    assert_eq!(derive_trade(&auction).err(), Some(Unmatched::NoTrade));
}

#[test]
fn open_each_memo_only_with_its_own_key() {
    let trade = derive_trade(&TestNetwork::default().create_bond_auction("order")).unwrap().trade;
    let (client, dealer) =
        (derive_test_keys("client-0").viewing_key, derive_test_keys("dealer-1").viewing_key);
    let memo = TradeMemo::open(&trade.client_memo, &client).unwrap();
    let (quantity, cash) = memo.list_openings().next().unwrap();
    assert_eq!((quantity.commit(), cash.commit()), (trade.order.body.lines[0].quantity, trade.cash[0]));
    // 995,156.25 of principal, and 167 of 184 days of a 3.875% coupon.
    assert_eq!(cash.value, 99_515_625 + 1_758_492);
    assert_eq!(TradeMemo::open(&trade.dealer_memo, &dealer), Some(memo));
    assert_eq!(TradeMemo::open(&trade.client_memo, &dealer), None);
    assert_eq!(trade.client_memo.0.len(), Memo::get_trade_length(1));
}

#[test]
fn refuse_auction_that_a_coordinator_has_altered() {
    let mut network = TestNetwork::default();
    let auction = network.create_bond_auction("order");
    type Alteration = fn(&mut Auction);
    let alterations: [(Alteration, VerificationError); 8] = [
        (|auction| auction.order.terms.dealers.truncate(2), VerificationError::DealerNotNamed),
        (
            |auction| {
                auction.order.terms.dealers.truncate(2);
                auction.responses.truncate(2);
            },
            VerificationError::TermsMismatch,
        ),
        (|auction| auction.order.terms.limits[0] += 1, VerificationError::TermsMismatch),
        (|auction| auction.order.terms.memo_key.salt[0] ^= 1, VerificationError::TermsMismatch),
        (
            |auction| auction.order.request.authorization.body.expiry_ms += 1,
            VerificationError::InvalidSignature,
        ),
        (|auction| auction.responses.push(auction.responses[2].clone()), VerificationError::InvalidDealers),
        (
            |auction| {
                let Response::Quote(quote) = &mut auction.responses[0] else { unreachable!() };
                quote.terms.prices[0] -= 1;
            },
            VerificationError::TermsMismatch,
        ),
        (
            |auction| {
                let forged = create_decline(&derive_test_keys("decision-0-0"), &Default::default());
                let Response::Decline { signature, .. } = forged else { unreachable!() };
                auction.responses[0] =
                    Response::Decline { dealer: *auction.responses[0].get_dealer(), signature };
            },
            VerificationError::InvalidSignature,
        ),
    ];
    for (alter, expected_error) in alterations {
        let mut altered = auction.clone();
        alter(&mut altered);
        assert_eq!(verify_auction(&mut network, &altered), Err(expected_error));
    }
}

#[test]
fn open_the_padding_of_a_decision_only_with_the_salt_of_its_client() {
    let auction = TestNetwork::default().create_bond_auction("order");
    let (order, derived) = (&auction.order, derive_trade(&auction).unwrap());
    let (lines, quotes) =
        (order.request.list_ranked_lines(), auction.select_winner().unwrap().list_ranked_prices());
    let open_witness =
        |salt| vireo_prover::RankingWitness::open(&derived.decision, &lines, &[], &quotes, &salt);

    assert_eq!((quotes.len(), derived.decision.rivals.len()), (2, 2));
    assert_eq!(open_witness(order.terms.derive_padding_salt()).as_ref(), Some(&derived.witness));
    assert_eq!(open_witness(order.request.terms.request_secret.clone()), None);
}

#[test]
fn cover_the_inputs_of_a_salted_order_although_a_dealer_gets_none() {
    use vireo_protocol::{InputBinding, OrderAuthorization, Rules};
    let mut network = TestNetwork::default();
    let direct = network.create_bond_auction("order").order.request.authorization.body;
    let salted = OrderAuthorization { input_binding: InputBinding::Salted([1; 16]), ..direct.clone() };
    let (mut withheld, mut other_inputs) = (salted.clone(), salted.clone());
    withheld.withhold_inputs();
    other_inputs.inputs[0].origin.output_index += 1;
    let unsigned_inputs = OrderAuthorization { inputs: other_inputs.inputs.clone(), ..withheld.clone() };
    let other_salt = OrderAuthorization { input_binding: InputBinding::Salted([2; 16]), ..direct.clone() };
    let other_tag = OrderAuthorization { order_tag: withheld.order_tag, ..salted.clone() };
    let (network_id, rules) = (network.configuration.get_network_id(), network.configuration.get_rules());

    assert_ne!(withheld.compute_nullifier(network_id), salted.compute_nullifier(network_id));
    for (order, has_same_digest, expected_validity) in [
        (&direct, false, [true, true]),
        (&salted, true, [false, true]),
        (&withheld, true, [false, false]),
        (&other_inputs, false, [false, true]),
        (&unsigned_inputs, false, [false, false]),
        (&other_salt, false, [false, true]),
        (&other_tag, false, [false, true]),
    ] {
        assert_eq!(order.compute_digest(network_id) == salted.compute_digest(network_id), has_same_digest);
        assert_eq!(
            [1, 2].map(|version| order.check_input_binding(Rules { version, ..rules }).is_ok()),
            expected_validity
        );
        assert_eq!(borsh::from_slice::<OrderAuthorization>(&borsh::to_vec(order).unwrap()).unwrap(), *order);
    }
}

#[test]
fn derive_one_alias_for_all_attempts_at_an_order() {
    use vireo_prover::{OrderAlias, testing::derive_test_keys};
    let mut network = TestNetwork::default();
    let [first, mut retry, other] = ["a", "a", "b"]
        .map(|order_id| network.create_bond_auction(order_id).order.request.authorization.body);
    (retry.attempt, retry.input_binding) = (1, vireo_protocol::InputBinding::Salted([1; 16]));
    retry.withhold_inputs();

    let key = derive_test_keys("dealer-0").viewing_key;
    assert_eq!(OrderAlias::derive(&key, &first), OrderAlias::derive(&key, &retry));
    assert_ne!(OrderAlias::derive(&key, &first), OrderAlias::derive(&key, &other));
}
