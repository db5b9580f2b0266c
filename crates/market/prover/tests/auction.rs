//! The auction rule, the verifier and the derived trade, from signed orders and quotes.

use vireo_market::{
    Auction, CANCELLATION_MASK, CompleteAuction, Equivocation, FundedQuote, NoWinner, Response, Unmatched,
    UnsignedResponse, VerificationError, Verifier, Waiver,
};
use vireo_protocol::{Memo, Side};
use vireo_prover::{
    TradeMemo, derive_trade,
    testing::{
        BOND_ID, FX_ID, TestNetwork, change_funded_quote, create_decline, derive_test_key, derive_test_keys,
        get_quote_mut,
    },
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
    assert_eq!(derive_trade(&auction).err(), Some(NoWinner::Unmatched(Unmatched::NoTrade)));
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
    assert_eq!(derive_trade(&auction).err(), Some(NoWinner::Unmatched(Unmatched::NoTrade)));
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
                get_quote_mut(auction, "dealer-0").0.prices[0] -= 1;
                *get_quote_mut(auction, "dealer-0").1 = None;
            },
            VerificationError::InvalidSignature,
        ),
        (
            |auction| {
                let forged = create_decline(&derive_test_keys("decision-0-0"), &Default::default());
                let Response::Decline { signature, .. } = forged else { unreachable!() };
                auction.responses[0] = Response::Decline {
                    dealer: *auction.responses[0].get_dealer(),
                    award_deadline_ms: u64::MAX,
                    signature,
                };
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

#[test]
fn require_a_response_or_the_clients_waiver_for_every_dealer() {
    let mut network = TestNetwork::default();
    let auction = network.create_bond_auction("order");
    let waived = network.waive_dealer(&auction, "dealer-1");
    verify_auction(&mut network, &waived).unwrap();
    assert_winner(&waived, "dealer-0", 2);

    let other_waiver = network.waive_dealer(&auction, "dealer-2").waiver;
    for waiver in [None, other_waiver] {
        assert_eq!(derive_trade(&Auction { waiver, ..waived.clone() }).err(), Some(NoWinner::Incomplete));
    }
    let widened = other_waiver.map(|waiver| Waiver { dealers: 0b111, ..waiver });
    let other_auction = network.create_bond_auction("other");
    for waiver in [widened, network.waive_dealer(&other_auction, "dealer-1").waiver] {
        let result = verify_auction(&mut network, &Auction { waiver, ..waived.clone() });
        assert_eq!(result, Err(VerificationError::InvalidSignature));
    }
}

#[test]
fn let_no_quote_win_under_a_cancellation() {
    let mut network = TestNetwork::default();
    let mut auction = network.create_bond_auction("order");
    let order_digest = network.compute_order_digest(&auction.order);
    auction.waiver =
        Some(Waiver::sign(&derive_test_keys("client-0").signing_key, order_digest, CANCELLATION_MASK));

    assert_eq!(derive_trade(&auction).err(), Some(NoWinner::Incomplete));
    auction.responses.clear();
    assert_eq!(derive_trade(&auction).err(), Some(NoWinner::Unmatched(Unmatched::Timeout)));
}

#[test]
fn pass_over_the_best_quote_only_with_its_dealers_shortfall() {
    let mut network = TestNetwork::default();
    let mut auction = network.create_bond_auction("order");
    *get_quote_mut(&mut auction, "dealer-1").1 = None;
    assert_eq!(derive_trade(&auction).err(), Some(NoWinner::Unfunded));

    network.sign_shortfall(&mut auction, "dealer-1");
    verify_auction(&mut network, &auction).unwrap();
    assert_winner(&auction, "dealer-0", 2);
    assert!(CompleteAuction::new(&auction).unwrap().list_shortfalls().eq([derive_test_key("dealer-1")]));
    let ranked_prices = auction.select_winner().unwrap().list_ranked_prices();
    assert!(ranked_prices.iter().map(|quote| quote.dealer).eq([derive_test_key("dealer-0")]));

    network.sign_shortfall(&mut auction, "dealer-0");
    assert_eq!(derive_trade(&auction).err(), Some(NoWinner::Unmatched(Unmatched::NoTrade)));
    *get_quote_mut(&mut auction, "dealer-1").1 = get_quote_mut(&mut auction, "dealer-0").1.clone();
    assert_eq!(verify_auction(&mut network, &auction), Err(VerificationError::InvalidSignature));
}

#[test]
fn refuse_a_funding_on_other_terms_than_its_quote() {
    let mut network = TestNetwork::default();
    let auction = network.create_bond_auction("order");
    let order_digest = network.compute_order_digest(&auction.order);
    let changes: [fn(&mut FundedQuote); 4] = [
        |funded| funded.terms.prices[0] += 1,
        |funded| funded.authorization.body.expiry_ms -= 1,
        |funded| funded.authorization.body.max_wall_time_ms = Some(1),
        |funded| funded.authorization.body.dealer = derive_test_key("dealer-0"),
    ];
    for change in changes {
        let mut changed = auction.clone();
        change_funded_quote(&mut changed, &order_digest, "dealer-1", change);
        assert_eq!(verify_auction(&mut network, &changed), Err(VerificationError::FundingMismatch));
    }
}

#[test]
fn prove_an_equivocation_only_with_two_different_signed_responses() {
    let mut network = TestNetwork::default();
    let auction = network.create_bond_auction("order");
    let (order_digest, keys) = (network.compute_order_digest(&auction.order), derive_test_keys("dealer-1"));
    let quote = auction.find_response(&keys.get_account()).unwrap();
    let prove = |other: &Response| Equivocation::from_responses(order_digest, [quote, other]);

    let proof = prove(&create_decline(&keys, &order_digest)).unwrap();
    assert!(proof.is_valid());
    assert!(prove(&UnsignedResponse::Timeout.sign(&keys.signing_key, order_digest)).unwrap().is_valid());
    assert!(!Equivocation { responses: [proof.responses[0]; 2], ..proof }.is_valid());
    assert!(!prove(&create_decline(&keys, &Default::default())).unwrap().is_valid());
    assert_eq!(prove(&Response::Quote(quote.as_quote().unwrap().clone(), None)), None);
}
