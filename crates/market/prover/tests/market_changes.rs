//! Market updates, and what they change about which orders and quotes are valid.

use std::sync::Arc;

use vireo_crypto::{Digest, ProofScheme};
use vireo_market::{
    Auction, CommittedUpdate, Date, Instrument, InstrumentKind, MAX_INSTRUMENTS, MAX_MEMBERS, Market,
    MarketChange, MarketError, MarketSpec, MarketUpdate, Member, ROLL_OVERLAP_MS, RollSchedule,
    ScheduledRoll, UpdateError, VerificationError, Verifier,
};
use vireo_protocol::{GenesisSpec, Parameters, Side};
use vireo_prover::{
    OrderDraft, TradeMemo, derive_trade,
    testing::{BOND_ID, TestNetwork, create_genesis_spec, derive_test_keys},
};

const ROLL_TIME_MS: u64 = 100_000;

fn create_update(changes: Vec<MarketChange>) -> MarketUpdate {
    MarketUpdate { salt: Digest([7; 32]), changes }
}

fn apply_changes(network: &mut TestNetwork, changes: Vec<MarketChange>) {
    let committed = CommittedUpdate { ledger_time_ms: ROLL_TIME_MS, update: create_update(changes) };
    network.market = Arc::new(network.market.apply_update(&committed));
}

fn create_roll(network: &TestNetwork, date: &str) -> MarketChange {
    MarketChange::RollDate {
        previous_date: network.market.settlement_date,
        settlement_date: date.parse().unwrap(),
    }
}

fn roll_date(network: &mut TestNetwork, date: &str) {
    let roll = create_roll(network, date);
    apply_changes(network, vec![roll]);
}

fn create_auction(network: &mut TestNetwork) -> Auction {
    let line = network.create_line(BOND_ID, Side::Buy, "1000000", None);
    let draft = network.create_order_draft("order", vec![line], 2);
    network.create_auction(draft, &[&["99.5"], &["99.6"]])
}

fn verify_auction(network: &mut TestNetwork, auction: &Auction) -> Result<(), VerificationError> {
    let mut verifier = Verifier::new(&network.configuration, &network.market);
    verifier.add_auction(auction, 0)?;
    verifier.verify(&mut network.rng)
}

fn create_pair(id: &str, base_currency: &str) -> Instrument {
    let kind = InstrumentKind::Fx { base_currency: base_currency.parse().unwrap() };
    Instrument { id: id.parse().unwrap(), currency: "USD".parse().unwrap(), kind }
}

#[test]
fn verify_the_value_date_of_a_netted_order() {
    let mut network = TestNetwork::default();
    let holiday = MarketChange::AddCurrencyHoliday("USD".parse().unwrap(), "2027-02-02".parse().unwrap());
    apply_changes(&mut network, vec![holiday]);
    for (date, expected) in [
        ("2027-01-29", Ok(())),
        ("2028-02-03", Ok(())),
        ("2027-01-28", Err(VerificationError::WrongDate)),
        ("2027-01-30", Err(VerificationError::InvalidValueDate(0))),
        ("2027-02-02", Err(VerificationError::InvalidValueDate(0))),
        ("2028-02-04", Err(VerificationError::InvalidValueDate(0))),
    ] {
        let line = network.create_line(BOND_ID, Side::Buy, "1000000", None);
        let draft = OrderDraft {
            value_date: date.parse().ok(),
            funding: Default::default(),
            is_claim_allowed: false,
            ..network.create_order_draft("order", vec![line], 2)
        };
        let auction = network.create_auction(draft, &[]);
        assert_eq!(verify_auction(&mut network, &auction), expected, "{date}");
    }
}

#[test]
fn accept_the_previous_date_only_for_an_order_that_expires_soon_after_the_roll() {
    let mut network = TestNetwork::default();
    let (old_market, last_expiry_ms) =
        (network.market.clone(), ROLL_TIME_MS + network.market.quote_timeout_ms + ROLL_OVERLAP_MS);
    let [in_flight, late] = [last_expiry_ms, last_expiry_ms + 1].map(|expiry_ms| {
        network.expiry_ms = expiry_ms;
        create_auction(&mut network)
    });
    roll_date(&mut network, "2027-02-01");
    let rolled = create_auction(&mut network);
    assert_eq!(verify_auction(&mut network, &in_flight), Ok(()));
    assert_eq!(verify_auction(&mut network, &late), Err(VerificationError::WrongDate));
    assert_eq!(verify_auction(&mut network, &rolled), Ok(()));
    // 167 and 170 of the 184 days of a coupon of 19,375.00.
    let accrued = [&in_flight, &rolled].map(|auction| auction.order.request.terms.lines[0].accrued);
    assert_eq!(accrued, [1_758_492, 1_790_082]);
    network.market = old_market;
    assert_eq!(verify_auction(&mut network, &rolled), Err(VerificationError::WrongDate));
}

#[test]
fn refuse_a_bond_once_the_date_reaches_its_maturity() {
    let mut network = TestNetwork::default();
    roll_date(&mut network, "2034-08-15");
    let auction = create_auction(&mut network);
    assert_eq!(verify_auction(&mut network, &auction), Err(VerificationError::InvalidInstrument(0)));
}

#[test]
fn bind_the_date_of_a_memo_to_the_committed_quantity() {
    let mut network = TestNetwork::default();
    let trade = derive_trade(&create_auction(&mut network)).unwrap().trade;
    let mut memo = TradeMemo::open(&trade.dealer_memo, &derive_test_keys("dealer-0").viewing_key).unwrap();
    let commit_quantity = |memo: &TradeMemo| memo.list_openings().next().unwrap().0.commit();
    assert_eq!(memo.lines[0].settlement_date, network.market.settlement_date);
    assert_eq!(commit_quantity(&memo), trade.order.body.lines[0].quantity);
    memo.lines[0].settlement_date = Date::new(2027, 2, 1).unwrap();
    assert_ne!(commit_quantity(&memo), trade.order.body.lines[0].quantity);
}

#[test]
fn refuse_the_orders_and_quotes_of_a_member_until_it_is_reinstated() {
    let mut network = TestNetwork::default();
    let auction = create_auction(&mut network);
    for member in ["client-0", "dealer-1"] {
        apply_changes(&mut network, vec![MarketChange::SuspendMember(member.parse().unwrap())]);
        assert_eq!(verify_auction(&mut network, &auction), Err(VerificationError::Suspended));
        apply_changes(&mut network, vec![MarketChange::ReinstateMember(member.parse().unwrap())]);
        assert_eq!(verify_auction(&mut network, &auction), Ok(()));
    }
}

#[test]
fn list_an_instrument_without_changing_any_asset_id() {
    let mut network = TestNetwork::default();
    let asset_ids = ["USD", "EUR", BOND_ID].map(|asset| network.get_asset_id(asset));
    let instrument = create_pair("GBPUSD", "GBP");
    apply_changes(&mut network, vec![MarketChange::ListInstrument { instrument, issuer_indexes: [].into() }]);
    assert_eq!(["USD", "EUR", BOND_ID].map(|asset| network.get_asset_id(asset)), asset_ids);
    assert!(!asset_ids.contains(&network.get_asset_id("GBP")));
}

#[test]
fn pass_over_the_whole_of_an_invalid_update() {
    let mut network = TestNetwork::default();
    let (date, usd) = (network.market.settlement_date, "USD".parse().unwrap());
    let later_date = "2027-03-01".parse().unwrap();
    let duplicate = Member { id: "other".parse().unwrap(), ..network.market.members[0].clone() };
    let cases = [
        (
            MarketChange::AdmitMember(duplicate.clone()),
            MarketError::DuplicateMember(duplicate.id.clone()).into(),
        ),
        (MarketChange::SuspendMember(duplicate.id.clone()), UpdateError::UnknownMember(duplicate.id)),
        (
            create_roll(&network, "2027-01-29"),
            UpdateError::DateNotLater { previous_date: date, settlement_date: date },
        ),
        (
            MarketChange::RollDate { previous_date: later_date, settlement_date: later_date },
            UpdateError::WrongPreviousDate { previous_date: later_date, settlement_date: date },
        ),
        (
            MarketChange::ListInstrument {
                instrument: create_pair("GBPUSD", "GBP"),
                issuer_indexes: [("USD".parse().unwrap(), 0)].into(),
            },
            UpdateError::InvalidIssuerIndex(usd),
        ),
    ];
    let original = MarketSpec::clone(&network.market);
    for ((change, expected), sequence) in cases.into_iter().zip(1..) {
        let changes = vec![MarketChange::SuspendMember("client-0".parse().unwrap()), change];
        assert_eq!(network.market.check_update(&create_update(changes.clone())), Err(expected));
        apply_changes(&mut network, changes);
        assert_eq!(network.market.get_sequence(), sequence);
        assert!(MarketSpec { history: Default::default(), ..MarketSpec::clone(&network.market) } == original);
    }
}

#[test]
fn accept_an_ex_dividend_order_only_under_rules_that_can_settle_it() {
    for (version, expected) in [(1, Err(VerificationError::InvalidAmounts(0))), (2, Ok(()))] {
        let parameters = Parameters { proof_scheme: ProofScheme::Lookup, ..Default::default() };
        let mut network = TestNetwork::new(GenesisSpec { version, ..create_genesis_spec(parameters) });
        let previous = network.market.instruments[0].clone();
        let mut instrument = previous.clone();
        let InstrumentKind::Bond(bond) = &mut instrument.kind else { unreachable!() };
        bond.ex_dividend_days = 11;
        apply_changes(&mut network, vec![MarketChange::CorrectInstrument { previous, instrument }]);
        let auction = create_auction(&mut network);
        assert_eq!(verify_auction(&mut network, &auction), expected);
    }
}

#[test]
fn refuse_an_order_while_its_instrument_is_suspended() {
    let mut network = TestNetwork::default();
    let auction = create_auction(&mut network);
    apply_changes(&mut network, vec![MarketChange::SuspendInstrument(BOND_ID.parse().unwrap())]);
    assert_eq!(verify_auction(&mut network, &auction), Err(VerificationError::InvalidInstrument(0)));
    apply_changes(&mut network, vec![MarketChange::ReinstateInstrument(BOND_ID.parse().unwrap())]);
    assert_eq!(verify_auction(&mut network, &auction), Ok(()));
}

#[test]
fn end_each_business_date_at_the_local_time_across_a_weekend_a_holiday_and_daylight_saving() {
    for (settlement_days, expected_times) in [
        (0, ["2027-03-12T22:30:00Z", "2027-03-16T21:30:00Z", "2027-03-17T21:30:00Z"]),
        (1, ["2027-03-11T22:30:00Z", "2027-03-12T22:30:00Z", "2027-03-16T21:30:00Z"]),
    ] {
        let mut network = TestNetwork::default();
        let changes = vec![
            create_roll(&network, "2027-03-12"),
            MarketChange::SetTimeZone("America/New_York".parse().unwrap()),
            MarketChange::AddHoliday("2027-03-15".parse().unwrap()),
            MarketChange::SetRollSchedule(RollSchedule::Daily { hour: 17, minute: 30, settlement_days }),
        ];
        apply_changes(&mut network, changes);
        let rolls = [ScheduledRoll { update_count: 1, ledger_time_ms: ROLL_TIME_MS }; 2];
        for (index, expected_date) in ["2027-03-12", "2027-03-16", "2027-03-17"].into_iter().enumerate() {
            let market = network.market.as_ref().clone().replay_history(&[], &rolls[..index]);
            let time =
                jiff::Timestamp::from_millisecond(market.get_next_roll_unix_ms().unwrap() as i64).unwrap();
            assert_eq!(
                [market.settlement_date.to_string(), time.to_string()],
                [expected_date, expected_times[index]]
            );
        }
    }
}

#[test]
fn share_the_members_and_instruments_across_a_roll() {
    let mut network = TestNetwork::default();
    let mut bond = network.market.instruments[0].clone();
    let InstrumentKind::Bond(terms) = &mut bond.kind else { panic!("the first instrument is no bond") };
    terms.ex_dividend_days = 7;
    let correction =
        MarketChange::CorrectInstrument { previous: network.market.instruments[0].clone(), instrument: bond };
    apply_changes(&mut network, vec![correction, MarketChange::AddHoliday("2027-03-01".parse().unwrap())]);
    let previous = network.market.clone();

    roll_date(&mut network, "2027-02-01");

    assert!(network.market.history.void_updates.is_empty());
    assert!(network.market.members.is_shared_with(&previous.members));
    assert!(network.market.instruments.is_shared_with(&previous.instruments));
    assert!(network.market.reference_data.is_shared_with(&previous.reference_data));
}

#[test]
fn refuse_a_listing_above_the_limit_until_a_bond_has_matured() {
    let mut spec = MarketSpec::clone(&TestNetwork::default().market);
    let template = spec.instruments[0].clone();
    let create_bond = |id: String| Instrument { id: id.parse().unwrap(), ..template.clone() };
    let mut short_bond = create_bond("SHORT".into());
    let InstrumentKind::Bond(terms) = &mut short_bond.kind else { panic!("the template is no bond") };
    terms.maturity_date = "2027-02-01".parse().unwrap();
    spec.instruments.push(short_bond);
    let indexes = spec.instruments.len()..MAX_INSTRUMENTS;
    spec.instruments.extend(indexes.map(|index| create_bond(format!("BOND-{index}"))));
    let mut network = TestNetwork { market: Arc::new(spec.try_into().unwrap()), ..Default::default() };
    let instrument = create_bond("NEW".into());
    let issuer_indexes = [(instrument.get_traded_asset(), 0)].into();
    let listing = create_update(vec![MarketChange::ListInstrument { instrument, issuer_indexes }]);

    assert_eq!(network.market.check_size(None), Ok(()));
    assert_eq!(
        network.market.check_update(&listing),
        Err(UpdateError::TooManyInstruments(MAX_INSTRUMENTS + 1))
    );
    roll_date(&mut network, "2027-02-01");
    assert_eq!(network.market.check_update(&listing), Ok(()));
}

#[test]
fn refuse_an_admission_above_the_limit_and_roll_a_stored_market_that_exceeds_it() {
    let mut spec = MarketSpec::clone(&TestNetwork::default().market);
    let template = spec.members[0].clone();
    let create_member = |index: usize| {
        let mut member = Member { id: format!("member-{index}").parse().unwrap(), ..template.clone() };
        member.address.account.0[..8].copy_from_slice(&(index as u64).to_le_bytes());
        member.gateway.0[0] = index as u8;
        member
    };
    let indexes = spec.members.len()..MAX_MEMBERS;
    spec.members.extend(indexes.map(create_member));
    let mut network = TestNetwork { market: Arc::new(Market::try_from(spec).unwrap()), ..Default::default() };
    let admission = vec![MarketChange::AdmitMember(create_member(MAX_MEMBERS))];
    let expected_error = Err(UpdateError::MarketHasTooManyMembers(MAX_MEMBERS + 1));

    assert_eq!(network.market.check_update(&create_update(admission.clone())), expected_error);
    apply_changes(&mut network, admission);
    assert_eq!(network.market.check_size(None), expected_error);
    assert_eq!(
        network.market.check_update(&create_update(vec![create_roll(&network, "2027-02-01")])),
        Ok(())
    );
}
