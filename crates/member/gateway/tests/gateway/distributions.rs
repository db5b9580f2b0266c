//! Coupons for holdings with pending trades, for absent holders, and for holders that lie.

use std::{cell::RefCell, rc::Rc};

use vireo_crypto::{Opening, ProofScheme, hash};
use vireo_gateway::api::*;
use vireo_issuer::api::{
    AttestedPart, CouponClaim, IssuerCall, IssuerError, IssuerReply, IssuerRequest, IssuerResponse, Movement,
    MovementFilter, WithdrawalStatus,
};
use vireo_market::{
    BondInstrument, CouponFrequency, Distribution, Instrument, InstrumentKind, MarketChange, MarketUpdate,
    ROLL_OVERLAP_MS, RollSchedule, UpdateError,
};
use vireo_market_sync::MarketMessage;
use vireo_protocol::{
    ChangeAction, DateBound, Event, GenesisSpec, Mode, Parameters, PaymentKind, Refusal, Rules, Submission,
    rpc::{LedgerResponse, OriginRange, ReadResult},
    wire::{Channel, Envelope},
};
use vireo_prover::{
    PaymentDraft, PayoutDraft, Remittance, create_payment_with_remittance,
    testing::{BOND_ID, create_genesis_spec, derive_test_key, derive_test_keys},
};

use crate::{
    changes::{ask_node, change_market, commit_change, commit_update, create_roll, schedule_roll},
    fixture::*,
    modified_gateway::FAULTY_CLIENT,
    watcher::{create_false_claim, wait_for_rejection},
};

const COUPON_DATE: &str = "2027-02-15";
/// Half a year at 3.875%.
pub const COUPON_PER_MILLION: u64 = 1_937_500;

/// The issuer finds the fixture's deposits at its start, so it waits as after a restart.
///
/// A claim that precedes a roll is still pending at the record time.
fn create_fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::with_challenge_window(seed, 2 * ROLL_OVERLAP_MS).fund_members();
    fixture.run_for(12_000);
    fixture
}

pub fn announce_coupon(fixture: &mut Fixture) {
    announce_dated_coupon(fixture, COUPON_DATE);
}

pub fn announce_dated_coupon(fixture: &mut Fixture, coupon_date: &str) {
    let distribution =
        Distribution { instrument: BOND_ID.parse().unwrap(), coupon_date: coupon_date.parse().ok() };
    let request = IssuerRequest { request_id: 1, call: IssuerCall::Announce(distribution) };
    fixture
        .simulation
        .send_message(derive_test_key("issuer-operator"), Envelope::new(derive_test_key("issuer"), &request));
    fixture.run_for(500);
}

/// Returns after the record time.
pub fn roll_to_coupon_date(fixture: &mut Fixture) {
    let roll = create_roll(fixture, COUPON_DATE);
    change_market(fixture, roll);
    fixture.run_for(fixture.network.market.quote_timeout_ms + ROLL_OVERLAP_MS);
}

/// Returns the cash of the client and of each dealer, once the issuer has had time to pay.
pub fn read_cash(fixture: &mut Fixture) -> [u64; 3] {
    fixture.run_for(15_000);
    [CLIENT, DEALERS[0], DEALERS[1]].map(|member| fixture.get_balance(member, "USD")[0])
}

#[test]
fn pay_the_buyer_of_a_pending_trade_and_the_seller_of_a_later_one() {
    let mut fixture = create_fixture(1);
    announce_coupon(&mut fixture);
    fixture.submit_order(&create_order("pending", 2 * MILLION, Mode::Optimistic)).unwrap();
    fixture.run_until(|fixture| fixture.count_trades() == 1);

    // The gateways learn that the change was a roll only after the claim has settled.
    let roll = create_roll(&fixture, COUPON_DATE);
    let plaintext = commit_update(&mut fixture, roll);
    let mut cost = fixture.wait_for_settlement("pending", DEALERS[1]).lines[0].cash;
    ask_node(&mut fixture, "operator-0", &plaintext);
    fixture.run_for(3_000);
    fixture.submit_order(&create_order("later", MILLION, Mode::Proven)).unwrap();
    cost += fixture.wait_for_settlement("later", DEALERS[1]).lines[0].cash;

    let [client_coupon, first_coupon, second_coupon] = [2, 10, 8].map(|face| face * COUPON_PER_MILLION);
    assert_eq!(
        read_cash(&mut fixture),
        [11 * MILLION - cost + client_coupon, first_coupon, cost + second_coupon]
    );
}

/// Checks that the client gets the coupon on its one purchase if and only if it has paid the accrued interest.
fn check_coupon_follows_price(fixture: &mut Fixture, order_id: &str, has_accrued_interest: bool) {
    let line = fixture.wait_for_settlement(order_id, DEALERS[1]).lines.remove(0);
    assert_eq!(line.accrued > 0, has_accrued_interest);
    let coupon = u64::from(has_accrued_interest) * COUPON_PER_MILLION;
    assert_eq!(
        read_cash(fixture),
        [
            11 * MILLION - line.cash + coupon,
            10 * COUPON_PER_MILLION,
            line.cash + 10 * COUPON_PER_MILLION - coupon
        ]
    );
}

fn create_long_order(order_id: &str) -> NewOrder {
    NewOrder { lifetime_ms: Some(60_000), ..create_order(order_id, MILLION, Mode::Proven) }
}

/// Rolls to the last business day before the coupon, and schedules the next roll for about 2 s after it returns.
fn schedule_coupon_roll(fixture: &mut Fixture) {
    let roll = create_roll(fixture, "2027-02-12");
    change_market(fixture, roll);
    schedule_roll(fixture, 5_000);
}

#[test]
fn reprice_an_order_that_is_matched_before_the_roll_and_reaches_the_ledger_after_it() {
    for is_scheduled in [false, true] {
        let mut fixture = create_fixture(5);
        announce_coupon(&mut fixture);
        if is_scheduled {
            schedule_coupon_roll(&mut fixture);
        }
        fixture.is_instructing = false;
        fixture.submit_order(&create_long_order("late")).unwrap();
        fixture.run_until(|fixture| !fixture.auctions.is_empty());
        let (venue, auction) = fixture.auctions.pop().unwrap();
        assert!(auction.order.request.terms.lines[0].accrued > 0);
        if is_scheduled {
            fixture.run_for(3_000);
        } else {
            let roll = create_roll(&fixture, COUPON_DATE);
            change_market(&mut fixture, roll);
        }

        let expiry_ms = auction.order.get_authorization().expiry_ms;
        let batch = fixture.network.create_batch_draft(venue, &[auction], Mode::Proven).0;
        fixture.submit_batch(batch);
        fixture.is_instructing = true;
        fixture.run_until(|fixture| fixture.count_trades() == 1);

        assert!(fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) < expiry_ms);
        let is_expired =
            |event: &Event| matches!(event, Event::InstructionRefused { refusal: Refusal::Expired, .. });
        assert_eq!(fixture.count_events(is_expired), 1);
        check_coupon_follows_price(&mut fixture, "late", false);
    }
}

#[test]
fn trade_throughout_a_roll_and_pay_the_buyer_of_each_trade_with_accrued_interest() {
    const FACE: u64 = MILLION / 100;
    for is_scheduled in [false, true] {
        let mut fixture = Fixture::new(6);
        fixture.deposit_notes(CLIENT, "USD", &[MILLION; 100]);
        fixture.deposit_notes(DEALERS[1], BOND_ID, &[MILLION; 100]);
        fixture.run_for(12_000);
        announce_coupon(&mut fixture);
        if is_scheduled {
            schedule_coupon_roll(&mut fixture);
        }
        for index in 0..60 {
            fixture.start_order(&create_order(&index.to_string(), FACE, Mode::Proven));
            if index == 20 && !is_scheduled {
                let roll = create_roll(&fixture, COUPON_DATE);
                let plaintext = commit_update(&mut fixture, roll);
                ask_node(&mut fixture, "operator-0", &plaintext);
            }
            fixture.run_for(50);
        }
        fixture.run_for(1_000);
        assert_eq!(fixture.count_trades(), 60);

        let lines: Vec<_> = (0..60)
            .map(|index| fixture.wait_for_settlement(&index.to_string(), DEALERS[1]).lines.remove(0))
            .collect();
        let accrued_count = lines.iter().filter(|line| line.accrued > 0).count() as u64;
        assert!((10..50).contains(&accrued_count), "accrued_count is {accrued_count}");
        let (cost, coupon) =
            (lines.iter().map(|line| line.cash).sum::<u64>(), accrued_count * COUPON_PER_MILLION / 100);
        assert_eq!(
            read_cash(&mut fixture),
            [100 * MILLION - cost + coupon, 0, cost + 100 * COUPON_PER_MILLION - coupon]
        );
    }
}

#[test]
fn ask_no_dealer_about_an_order_whose_date_bound_outlasts_a_roll() {
    type ModifyBound = fn(DateBound) -> Option<DateBound>;
    let cases: [(ModifyBound, usize); 4] = [
        (Some, 1),
        (|_| None, 0),
        (|bound| Some(DateBound { max_change_count: bound.max_change_count + 1, ..bound }), 0),
        (|bound| Some(DateBound { max_wall_time_ms: bound.max_wall_time_ms + 1, ..bound }), 0),
    ];
    for (modify_bound, expected_count) in cases {
        let mut fixture = Fixture::new_funded(8);
        let amounts = vec![(fixture.network.get_asset_id("USD"), 2 * MILLION)];
        let funding = fixture.network.create_funding(FAULTY_CLIENT, amounts);
        fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
        schedule_roll(&mut fixture, 60_000);

        let mut order = fixture.sign_order(MILLION, "100", &[DEALERS[1]], &funding);
        let signed = &mut order.request.authorization;
        signed.body.date_bound = modify_bound(signed.body.date_bound.unwrap());
        let digest = signed.body.compute_digest(fixture.network.configuration.get_network_id());
        signed.signature = derive_test_keys(FAULTY_CLIENT).signing_key.sign(&digest);
        fixture.send_to_coordinator(0, &order);
        fixture.run_for(5_000);

        let requests = fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Request(_)));
        assert_eq!([requests.count(), fixture.count_trades()], [expected_count; 2]);
    }
}

#[test]
fn challenge_a_false_claim_while_a_withheld_update_blocks_a_scheduled_roll() {
    let mut fixture = create_fixture(9);
    schedule_coupon_roll(&mut fixture);
    let claim = create_false_claim(&mut fixture);
    let gateways = [CLIENT, DEALERS[0], DEALERS[1]].map(get_gateway);
    gateways.into_iter().for_each(|key| fixture.simulation.pause_node(key));
    fixture.run_for(1_000);
    fixture.submit_batch(claim);
    fixture.run_until(|fixture| fixture.count_trades() == 1);
    let plaintext = commit_update(&mut fixture, MarketChange::SetCoverPrices { are_shown: true });
    fixture.run_for(4_000);
    gateways.into_iter().for_each(|key| fixture.simulation.resume_node(key));

    wait_for_rejection(&mut fixture);

    ask_node(&mut fixture, "operator-0", &plaintext);
    announce_coupon(&mut fixture);
    assert_eq!(read_cash(&mut fixture), [11 * MILLION, 10 * COUPON_PER_MILLION, 10 * COUPON_PER_MILLION]);
}

#[test]
fn charge_no_accrued_interest_after_the_record_time_of_an_unpublished_roll() {
    for delay_ms in [0, 2 * ROLL_OVERLAP_MS] {
        let mut fixture = create_fixture(7);
        announce_coupon(&mut fixture);
        let roll = create_roll(&fixture, COUPON_DATE);
        let plaintext = commit_update(&mut fixture, roll);
        fixture.run_for(delay_ms);

        fixture.submit_order(&create_long_order("delayed")).unwrap();
        fixture.run_for(3_000);
        ask_node(&mut fixture, "operator-0", &plaintext);

        check_coupon_follows_price(&mut fixture, "delayed", false);
    }
}

#[test]
fn pay_only_the_seller_of_a_pending_claim_that_is_rejected() {
    let mut fixture = create_fixture(2);
    let claim = create_false_claim(&mut fixture);
    let gateways = [CLIENT, DEALERS[0], DEALERS[1]].map(get_gateway);
    gateways.into_iter().for_each(|key| fixture.simulation.pause_node(key));
    fixture.submit_batch(claim);
    fixture.run_until(|fixture| fixture.count_trades() == 1);

    roll_to_coupon_date(&mut fixture);
    gateways.into_iter().for_each(|key| fixture.simulation.resume_node(key));
    announce_coupon(&mut fixture);
    wait_for_rejection(&mut fixture);

    assert_eq!(read_cash(&mut fixture), [11 * MILLION, 10 * COUPON_PER_MILLION, 10 * COUPON_PER_MILLION]);
}

#[test]
fn pay_each_holder_once_whichever_disks_are_lost() {
    let mut fixture = create_fixture(3);
    fixture.simulation.crash_node(get_gateway(DEALERS[0]));
    roll_to_coupon_date(&mut fixture);
    let action = PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount: 10 * MILLION };
    let payment = NewPayment {
        payment_id: "all".to_owned(),
        asset: BOND_ID.parse().unwrap(),
        action,
        reference: String::new(),
    };
    fixture.send_call(DEALERS[1], Call::SubmitPayment { member: parse_member(DEALERS[1]), payment }).unwrap();
    announce_coupon(&mut fixture);
    fixture.run_for(5_000);

    for key in [derive_test_key("issuer"), get_gateway(DEALERS[0]), get_gateway(DEALERS[1])] {
        fixture.simulation.wipe_node(key);
        fixture.simulation.restart_node(key);
    }
    fixture.run_for(3_000);

    assert_eq!(read_cash(&mut fixture), [11 * MILLION, 10 * COUPON_PER_MILLION, 10 * COUPON_PER_MILLION]);
}

/// Drops every coupon claim, and collects it in the result.
fn intercept_claims(fixture: &mut Fixture) -> Rc<RefCell<Vec<CouponClaim>>> {
    let claims = Rc::new(RefCell::new(Vec::new()));
    let intercepted_claims = claims.clone();
    fixture.simulation.set_message_filter(move |_, envelope| {
        let Ok(IssuerRequest { call: IssuerCall::ClaimCoupons(claims), .. }) = envelope.decode() else {
            return true;
        };
        intercepted_claims.borrow_mut().extend(claims);
        false
    });
    claims
}

/// Returns the ledger's event count after the issuer has had time to pay `claim`.
fn send_claim(fixture: &mut Fixture, member: &str, claim: CouponClaim) -> usize {
    let request = IssuerRequest { request_id: 0, call: IssuerCall::ClaimCoupons(vec![claim]) };
    fixture.simulation.send_message(get_gateway(member), Envelope::new(derive_test_key("issuer"), &request));
    fixture.run_for(1_000);
    fixture.committee.list_events().len()
}

#[test]
fn pay_no_coupon_that_a_modified_gateway_claims_in_the_ex_dividend_period() {
    let [(mut source, claims), (mut fixture, _)] = [(); 2].map(|()| {
        let mut fixture = create_fixture(4);
        let claims = intercept_claims(&mut fixture);
        let previous = fixture.network.market.get_instrument(&BOND_ID.parse().unwrap()).unwrap().clone();
        let bond = BondInstrument { ex_dividend_days: 7, ..previous.get_bond_terms().unwrap().clone() };
        let instrument = Instrument { kind: InstrumentKind::Bond(bond), ..previous.clone() };
        change_market(&mut fixture, MarketChange::CorrectInstrument { previous, instrument });
        let roll = create_roll(&fixture, "2027-02-12");
        change_market(&mut fixture, roll);
        announce_coupon(&mut fixture);
        fixture.run_for(15_000);
        (fixture, claims)
    });
    // The two runs are equal so far, so the first supplies the claim that a modified gateway sends in the second.
    roll_to_coupon_date(&mut source);
    let claim = claims.take().into_iter().find(|claim| claim.account == derive_test_key(DEALERS[0])).unwrap();
    DEALERS.into_iter().for_each(|dealer| fixture.simulation.pause_node(get_gateway(dealer)));
    fixture.simulation.set_message_filter(|_, _| true);
    let count_payments = |fixture: &mut Fixture| {
        let event_count = fixture.committee.list_events().len();
        send_claim(fixture, DEALERS[0], claim.clone()) - event_count
    };

    assert_eq!(count_payments(&mut fixture), 0);
    roll_to_coupon_date(&mut fixture);
    assert_eq!(count_payments(&mut fixture), 1);
}

#[test]
fn reveal_no_holding_before_the_announcement_and_pay_no_altered_claim() {
    let mut fixture = create_fixture(4);
    let claims = intercept_claims(&mut fixture);
    roll_to_coupon_date(&mut fixture);
    fixture.run_for(5_000);
    assert!(claims.borrow().is_empty());
    announce_coupon(&mut fixture);
    let find_claim =
        || claims.borrow().iter().find(|claim| claim.account == derive_test_key(DEALERS[0])).cloned();
    fixture.run_until(|_| find_claim().is_some());
    let claim = find_claim().unwrap();
    DEALERS.into_iter().for_each(|dealer| fixture.simulation.pause_node(get_gateway(dealer)));
    fixture.simulation.set_message_filter(|_, _| true);
    let event_count = fixture.committee.list_events().len();
    let repeated_signers =
        AttestedPart { signatures: claim.parts[0].signatures[..5].repeat(2), ..claim.parts[0].clone() };
    let opening = Opening::new(claim.face, claim.blinding);
    let (face, blinding) = (2 * claim.face, (opening + opening).blinding);
    let create_half =
        |first, last| AttestedPart { origins: OriginRange { first, last }, ..claim.parts[0].clone() };
    let halves = vec![create_half(0, u64::MAX / 2), create_half(u64::MAX / 2 + 1, u64::MAX)];

    for (member, altered_claim) in [
        (DEALERS[0], CouponClaim { face, blinding, parts: vec![claim.parts[0].clone(); 2], ..claim.clone() }),
        (DEALERS[0], CouponClaim { face, blinding, parts: halves, ..claim.clone() }),
        (DEALERS[0], CouponClaim { face: claim.face + 1, ..claim.clone() }),
        (DEALERS[0], CouponClaim { parts: vec![repeated_signers], ..claim.clone() }),
        (CLIENT, CouponClaim { account: derive_test_key(CLIENT), ..claim.clone() }),
    ] {
        assert_eq!(send_claim(&mut fixture, member, altered_claim), event_count);
    }
    assert_eq!([(); 2].map(|()| send_claim(&mut fixture, DEALERS[0], claim.clone())), [event_count + 1; 2]);
}

#[test]
fn record_one_set_of_holders_for_a_roll_during_a_halt_whichever_disks_are_lost() {
    let mut fixture = create_fixture(2);
    let roll = create_roll(&fixture, "2027-02-12");
    change_market(&mut fixture, roll);
    schedule_roll(&mut fixture, 12_000);
    fixture.submit_order(&create_order("earlier", 2 * MILLION, Mode::Proven)).unwrap();
    let earlier = fixture.wait_for_settlement("earlier", DEALERS[1]).lines.remove(0);

    fixture.committee.set_halted(true);
    fixture.run_for(20_000);
    fixture.committee.set_halted(false);
    fixture.run_for(3_000);
    fixture.submit_order(&create_long_order("later")).unwrap();
    let later = fixture.wait_for_settlement("later", DEALERS[1]).lines.remove(0);
    assert_eq!([&earlier, &later].map(|line| line.settlement_date.to_string()), ["2027-02-12", "2027-02-15"]);

    for key in [derive_test_key("issuer"), get_gateway(DEALERS[1])] {
        fixture.simulation.wipe_node(key);
        fixture.simulation.restart_node(key);
    }
    fixture.run_for(15_000);
    announce_coupon(&mut fixture);

    let cost = earlier.cash + later.cash;
    let [client_coupon, first_coupon, second_coupon] = [2, 10, 8].map(|face| face * COUPON_PER_MILLION);
    assert_eq!(
        read_cash(&mut fixture),
        [11 * MILLION - cost + client_coupon, first_coupon, cost + second_coupon]
    );
}

#[test]
fn pay_the_holders_at_a_roll_whose_schedule_arrives_after_their_later_receipts() {
    let mut fixture = create_fixture(5);
    let roll = create_roll(&fixture, "2027-02-12");
    change_market(&mut fixture, roll);
    let transfer_bonds = |fixture: &mut Fixture, amount: u64| {
        let payment = NewPayment {
            payment_id: amount.to_string(),
            asset: BOND_ID.parse().unwrap(),
            action: PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount },
            reference: String::new(),
        };
        let call = Call::SubmitPayment { member: parse_member(DEALERS[1]), payment };
        let expected_face = fixture.get_balance(DEALERS[0], BOND_ID)[0] + amount;
        fixture.send_call(DEALERS[1], call).unwrap();
        fixture.run_for(2_000);
        assert_eq!(fixture.get_balance(DEALERS[0], BOND_ID)[0], expected_face);
    };
    let unix_ms = fixture.committee.inspect_ledger(|ledger| ledger.get_header().wall_time_ms) + 20_000;
    let schedule = MarketChange::SetRollSchedule(RollSchedule::Instants([unix_ms].into()));
    let plaintext = commit_update(&mut fixture, schedule);
    fixture.run_for(15_000);
    transfer_bonds(&mut fixture, MILLION);
    fixture.run_for(20_000);
    transfer_bonds(&mut fixture, 3 * MILLION);

    ask_node(&mut fixture, "operator-0", &plaintext);
    fixture.run_for(5_000);
    announce_coupon(&mut fixture);

    assert_eq!(read_cash(&mut fixture), [11 * MILLION, 11 * COUPON_PER_MILLION, 9 * COUPON_PER_MILLION]);
}

#[test]
fn reprice_an_order_whose_distant_coupon_is_detached_by_consecutive_rolls() {
    let mut fixture = create_fixture(5);
    roll_to_coupon_date(&mut fixture);
    fixture.is_instructing = false;
    fixture.submit_order(&create_long_order("late")).unwrap();
    fixture.run_until(|fixture| !fixture.auctions.is_empty());
    let (venue, auction) = fixture.auctions.pop().unwrap();
    for date in ["03-15", "04-12", "05-10", "06-07", "07-02", "07-30", "08-16"] {
        let roll = create_roll(&fixture, &format!("2027-{date}"));
        let plaintext = commit_update(&mut fixture, roll);
        ask_node(&mut fixture, "operator-0", &plaintext);
    }

    let expiry_ms = auction.order.get_authorization().expiry_ms;
    let batch = fixture.network.create_batch_draft(venue, &[auction], Mode::Proven).0;
    fixture.submit_batch(batch);
    fixture.is_instructing = true;
    fixture.run_for(200);
    assert!(fixture.committee.inspect_ledger(|ledger| ledger.get_header().ledger_time_ms) < expiry_ms);

    let line = fixture.wait_for_settlement("late", DEALERS[1]).lines.remove(0);
    assert_eq!(line.settlement_date.to_string(), "2027-08-16");
    announce_dated_coupon(&mut fixture, "2027-08-15");
    let coupon = 10 * COUPON_PER_MILLION;
    assert_eq!(read_cash(&mut fixture), [11 * MILLION - line.cash, coupon, line.cash + coupon]);
}

#[test]
fn ask_no_dealer_about_an_order_for_the_previous_date_with_the_current_date_bound() {
    for (is_date_current, expected_count) in [(true, 1), (false, 0)] {
        let mut fixture = Fixture::new_funded(8);
        let amounts = vec![(fixture.network.get_asset_id("USD"), 2 * MILLION)];
        let funding = fixture.network.create_funding(FAULTY_CLIENT, amounts);
        fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
        let previous_market = fixture.network.market.clone();
        let roll = create_roll(&fixture, COUPON_DATE);
        change_market(&mut fixture, roll);
        let date_bound = fixture.network.market.find_date_bound(&fixture.network.configuration);
        if !is_date_current {
            fixture.network.market = previous_market;
        }

        let mut order = fixture.sign_order(MILLION, "100", &[DEALERS[1]], &funding);
        let signed = &mut order.request.authorization;
        signed.body.date_bound = date_bound;
        let digest = signed.body.compute_digest(fixture.network.configuration.get_network_id());
        signed.signature = derive_test_keys(FAULTY_CLIENT).signing_key.sign(&digest);
        fixture.send_to_coordinator(0, &order);
        fixture.run_for(5_000);

        let requests = fixture.events.iter().filter(|event| matches!(event.kind, EventKind::Request(_)));
        assert_eq!([requests.count(), fixture.count_trades()], [expected_count; 2]);
    }
}

#[test]
fn record_no_coupon_until_every_bond_trade_under_rules_1_has_expired() {
    for (delay_ms, expected_count) in [(0, 0), (12_000, 1)] {
        let parameters = Parameters { proof_scheme: ProofScheme::Lookup, ..Default::default() };
        let spec = GenesisSpec { version: 1, ..create_genesis_spec(parameters) };
        let rules = Rules { version: 2, ..spec.get_rules() };
        let mut fixture = Fixture::from_genesis(1, spec, false);
        fixture.run_for(1_000);
        let bond = fixture.get_bond().clone();

        commit_change(&mut fixture, ChangeAction::AdoptRules(rules), &[]);
        fixture.run_for(delay_ms);
        let roll = create_roll(&fixture, COUPON_DATE);
        commit_update(&mut fixture, roll);

        let network = &fixture.network;
        assert_eq!(
            network.market.list_recorded_coupons(&network.configuration, &bond.id).len(),
            expected_count
        );
    }
}

#[test]
fn challenge_a_false_claim_while_the_wallets_wait_for_a_withheld_update() {
    for is_restarted in [true, false] {
        let mut fixture = create_fixture(9);
        schedule_coupon_roll(&mut fixture);
        let claim = create_false_claim(&mut fixture);
        fixture.simulation.call_core(fixture.client_gateway, |core, _, _| {
            core.get_core_mut().set_max_history_byte_count(1)
        });
        let gateways = [CLIENT, DEALERS[0], DEALERS[1]].map(get_gateway);
        gateways.into_iter().for_each(|key| fixture.simulation.pause_node(key));
        fixture.run_for(1_000);
        fixture.submit_batch(claim);
        fixture.run_until(|fixture| fixture.count_trades() == 1);
        let plaintext = commit_update(&mut fixture, MarketChange::SetCoverPrices { are_shown: true });
        let amounts = vec![(fixture.network.get_asset_id("USD"), MILLION)];
        fixture.network.create_funding(CLIENT, amounts);
        fixture.committee.submit(&Submission::Payment(fixture.network.deposits.pop().unwrap()));
        fixture.run_for(4_000);
        fixture.simulation.resume_node(gateways[0]);
        if is_restarted {
            fixture.simulation.restart_node(gateways[0]);
        }

        fixture.run_until(|fixture| {
            fixture.count_events(|event| matches!(event, Event::ClaimRejected { .. })) == 1
        });
        fixture.run_for(3_000);
        let is_final =
            |event: &MemberEvent| matches!(&event.kind, EventKind::Order(status) if status.is_final());
        assert!(!fixture.events.iter().any(is_final), "the wallet applied the rejection without the update");

        ask_node(&mut fixture, "operator-0", &plaintext);
        gateways[1..].iter().for_each(|key| fixture.simulation.resume_node(*key));
        wait_for_rejection(&mut fixture);
        announce_coupon(&mut fixture);
        assert_eq!(read_cash(&mut fixture), [12 * MILLION, 10 * COUPON_PER_MILLION, 10 * COUPON_PER_MILLION]);
    }
}

fn create_correction(fixture: &Fixture, edit_terms: impl FnOnce(&mut BondInstrument)) -> MarketChange {
    let previous = fixture.get_bond().clone();
    let mut bond = previous.get_bond_terms().unwrap().clone();
    edit_terms(&mut bond);
    let instrument = Instrument { kind: InstrumentKind::Bond(bond), ..previous.clone() };
    MarketChange::CorrectInstrument { previous, instrument }
}

pub fn correct_bond(fixture: &mut Fixture, edit_terms: impl FnOnce(&mut BondInstrument)) {
    let correction = create_correction(fixture, edit_terms);
    change_market(fixture, correction);
}

fn roll_date(fixture: &mut Fixture, date: &str) {
    let roll = create_roll(fixture, date);
    change_market(fixture, roll);
}

/// Returns once the second dealer's payment of bonds has applied.
pub fn pay_bonds(fixture: &mut Fixture, payment_id: &str, action: PaymentAction) {
    let (payment_id, asset) = (payment_id.to_owned(), BOND_ID.parse().unwrap());
    let payment = NewPayment { payment_id, asset, action, reference: String::new() };
    fixture.send_call(DEALERS[1], Call::SubmitPayment { member: parse_member(DEALERS[1]), payment }).unwrap();
    fixture.run_for(2_000);
}

fn transfer_million(fixture: &mut Fixture, payment_id: &str) {
    pay_bonds(
        fixture,
        payment_id,
        PaymentAction::Transfer { payee: parse_member(DEALERS[0]), amount: MILLION },
    );
}

/// Checks each dealer's cash, before and after the issuer and both gateways lose their disks.
#[track_caller]
fn check_dealer_cash(fixture: &mut Fixture, expected_cash: [u64; 2]) {
    assert_eq!(read_cash(fixture)[1..], expected_cash);
    for key in [derive_test_key("issuer"), get_gateway(DEALERS[0]), get_gateway(DEALERS[1])] {
        fixture.simulation.wipe_node(key);
        fixture.simulation.restart_node(key);
    }
    fixture.run_for(5_000);
    assert_eq!(read_cash(fixture)[1..], expected_cash);
}

#[test]
fn pay_the_holders_at_the_change_that_makes_a_bond_ex_dividend() {
    for is_holiday in [true, false] {
        let mut fixture = create_fixture(1);
        correct_bond(&mut fixture, |bond| bond.ex_dividend_days = 3);
        roll_date(&mut fixture, "2027-02-09");
        transfer_million(&mut fixture, "earlier");
        if is_holiday {
            change_market(&mut fixture, MarketChange::AddHoliday("2027-02-11".parse().unwrap()));
        } else {
            correct_bond(&mut fixture, |bond| bond.ex_dividend_days = 4);
        }
        transfer_million(&mut fixture, "later");
        roll_date(&mut fixture, COUPON_DATE);
        announce_coupon(&mut fixture);

        check_dealer_cash(&mut fixture, [11 * COUPON_PER_MILLION, 9 * COUPON_PER_MILLION]);
    }
}

#[test]
fn pay_the_rest_of_a_coupon_at_the_record_time_of_its_stored_payment() {
    let mut fixture = create_fixture(1);
    correct_bond(&mut fixture, |bond| bond.ex_dividend_days = 3);
    roll_date(&mut fixture, "2027-02-09");
    let record_time_ms = fixture.network.market.history.rolls[0].ledger_time_ms;
    transfer_million(&mut fixture, "between");
    change_market(&mut fixture, MarketChange::AddHoliday("2027-02-11".parse().unwrap()));
    roll_date(&mut fixture, COUPON_DATE);
    DEALERS.into_iter().for_each(|dealer| fixture.simulation.wipe_node(get_gateway(dealer)));
    announce_coupon(&mut fixture);

    // An earlier release has paid the first dealer for its holding at the roll.
    let (network, keys, payee) =
        (&mut fixture.network, derive_test_keys("issuer"), derive_test_keys(DEALERS[0]).address);
    let distribution =
        Distribution { instrument: BOND_ID.parse().unwrap(), coupon_date: COUPON_DATE.parse().ok() };
    let draft = PaymentDraft {
        kind: PaymentKind::Deposit,
        payment_tag: keys.viewing_key.0.derive_digest("vireo/coupon-tag", &(&distribution, payee.account)),
        funding: Default::default(),
        payouts: vec![PayoutDraft {
            payee,
            amounts: vec![(network.get_asset_id("USD"), 10 * COUPON_PER_MILLION)],
        }],
        expiry_ms: u64::MAX,
    };
    let remittance =
        Remittance::Coupon { id: distribution.to_string(), distribution, record_time_ms, face: 10 * MILLION };
    let payment = create_payment_with_remittance(
        &keys,
        &network.configuration,
        draft,
        Some(remittance),
        &mut network.rng,
    );
    fixture.committee.submit(&Submission::Payment(payment.unwrap()));
    fixture.run_for(2_000);
    DEALERS.into_iter().for_each(|dealer| fixture.simulation.restart_node(get_gateway(dealer)));
    fixture.run_for(5_000);

    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION; 2]);
}

/// The corrections have no [`MarketChange::RequireUnchangedCoupons`], like those in a stored history.
#[test]
fn keep_the_holders_and_the_rate_of_a_recorded_coupon_after_a_correction() {
    let edits: [fn(&mut BondInstrument); 3] = [
        |bond| bond.ex_dividend_days = 4,
        |bond| bond.ex_dividend_days = 2,
        |bond| bond.coupon_percent = "6".parse().unwrap(),
    ];
    for edit_terms in edits {
        let mut fixture = create_fixture(1);
        correct_bond(&mut fixture, |bond| bond.ex_dividend_days = 3);
        roll_date(&mut fixture, "2027-02-09");
        transfer_million(&mut fixture, "earlier");
        roll_date(&mut fixture, "2027-02-10");
        transfer_million(&mut fixture, "later");
        correct_bond(&mut fixture, edit_terms);
        roll_date(&mut fixture, COUPON_DATE);
        announce_coupon(&mut fixture);

        check_dealer_cash(&mut fixture, [11 * COUPON_PER_MILLION, 9 * COUPON_PER_MILLION]);
    }
}

#[test]
fn pay_a_coupon_once_under_whichever_of_its_dates_is_announced() {
    for (is_recorded, announces_old_date, announces_new_date) in
        [(true, true, true), (true, false, true), (false, true, false)]
    {
        let mut fixture = create_fixture(1);
        if is_recorded {
            roll_date(&mut fixture, COUPON_DATE);
        }
        if announces_old_date {
            announce_coupon(&mut fixture);
            fixture.run_for(15_000);
        }
        correct_bond(&mut fixture, |bond| bond.maturity_date = "2034-08-16".parse().unwrap());
        transfer_million(&mut fixture, "between");
        roll_date(&mut fixture, "2027-02-16");
        if announces_new_date {
            announce_dated_coupon(&mut fixture, "2027-02-16");
        }

        let faces = if is_recorded { [10, 10] } else { [11, 9] };
        check_dealer_cash(&mut fixture, faces.map(|face| face * COUPON_PER_MILLION));
    }
}

/// Lets the bond mature one week after [`COUPON_DATE`], with a short last period.
fn add_short_last_period(bond: &mut BondInstrument) {
    (bond.issue_date, bond.maturity_date) = ("2026-02-15".parse().unwrap(), "2027-02-22".parse().unwrap());
    (bond.first_coupon_date, bond.penultimate_coupon_date) = ("2026-08-15".parse().ok(), None);
}

/// Returns the coupon of the short last period on `million_count` millions.
fn compute_last_coupon(million_count: u64) -> u64 {
    (million_count * COUPON_PER_MILLION * 7 + 90) / 181
}

#[test]
fn pay_both_parts_of_an_announced_period_to_a_holder_that_claims_late() {
    let mut fixture = create_fixture(1);
    correct_bond(&mut fixture, |bond| {
        (bond.maturity_date, bond.penultimate_coupon_date) =
            ("2027-02-22".parse().unwrap(), "2026-08-15".parse().ok());
    });
    announce_dated_coupon(&mut fixture, "2027-02-22");
    correct_bond(&mut fixture, add_short_last_period);
    fixture.simulation.crash_node(get_gateway(DEALERS[1]));
    for date in [COUPON_DATE, "2027-02-22"] {
        roll_date(&mut fixture, date);
        fixture.run_for(15_000);
    }
    fixture.simulation.restart_node(get_gateway(DEALERS[1]));
    fixture.run_for(15_000);

    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION + compute_last_coupon(10); 2]);
    let reply = call_issuer(&mut fixture, IssuerCall::ListDistributions(BOND_ID.parse().unwrap()));
    let Ok(IssuerReply::Distributions(statuses)) = reply else { panic!("expected distributions") };
    let rows = statuses.iter().map(|status| (status.distribution.coupon_date, status.payment_count));
    assert_eq!(Vec::from_iter(rows), [COUPON_DATE, "2027-02-22"].map(|date| (date.parse().ok(), 2)));
}

#[test]
fn pay_only_the_announced_part_of_a_period_that_was_split_earlier() {
    let mut fixture = create_fixture(1);
    correct_bond(&mut fixture, |bond| {
        (bond.maturity_date, bond.penultimate_coupon_date) =
            ("2027-02-22".parse().unwrap(), "2026-08-15".parse().ok());
    });
    correct_bond(&mut fixture, add_short_last_period);
    announce_dated_coupon(&mut fixture, "2027-02-22");
    for date in [COUPON_DATE, "2027-02-22"] {
        roll_date(&mut fixture, date);
        fixture.run_for(15_000);
    }

    check_dealer_cash(&mut fixture, [compute_last_coupon(10); 2]);
}

#[test]
fn pay_an_announced_coupon_of_a_seasoned_bond_that_becomes_quarterly() {
    let mut fixture = create_fixture(1);
    announce_coupon(&mut fixture);
    correct_bond(&mut fixture, |bond| {
        (bond.coupon_frequency, bond.maturity_date) =
            (CouponFrequency::Quarterly, "2034-08-16".parse().unwrap());
    });
    roll_date(&mut fixture, "2027-02-16");

    // Both quarters are paid. The correction itself records the first.
    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION; 2]);
}

#[test]
fn record_no_coupon_before_its_period_has_started() {
    let mut fixture = create_fixture(1);
    correct_bond(&mut fixture, |bond| {
        add_short_last_period(bond);
        bond.ex_dividend_days = 7;
    });
    roll_date(&mut fixture, "2027-02-12");
    transfer_million(&mut fixture, "priced-with-the-last-coupon");
    roll_date(&mut fixture, "2027-02-22");
    announce_dated_coupon(&mut fixture, "2027-02-22");

    check_dealer_cash(&mut fixture, [11, 9].map(compute_last_coupon));
}

#[test]
fn pay_an_announced_coupon_whose_date_and_frequency_are_corrected() {
    let mut fixture = create_fixture(1);
    correct_bond(&mut fixture, |bond| bond.issue_date = "2026-12-01".parse().unwrap());
    announce_coupon(&mut fixture);
    correct_bond(&mut fixture, |bond| {
        (bond.coupon_frequency, bond.maturity_date) =
            (CouponFrequency::Quarterly, "2034-08-16".parse().unwrap());
    });
    roll_date(&mut fixture, "2027-02-16");

    // The coupon is for 77 of the quarter's 92 days.
    check_dealer_cash(&mut fixture, [(5 * COUPON_PER_MILLION * 77 + 46) / 92; 2]);
}

/// Sets the first period of a bond with regular later ones.
fn set_first_period(fixture: &mut Fixture, issue_date: &str, coupon_date: &str) {
    correct_bond(fixture, |bond| {
        (bond.issue_date, bond.first_coupon_date) = (issue_date.parse().unwrap(), coupon_date.parse().ok());
        bond.maturity_date = coupon_date.replace("2027", "2034").parse().unwrap();
    });
}

#[test]
fn pay_an_announced_short_first_coupon_whose_period_a_correction_triples() {
    for (issue_date, day_count) in [("2027-01-25", 21), ("2027-01-20", 26)] {
        let mut fixture = create_fixture(1);
        set_first_period(&mut fixture, "2027-01-25", "2027-02-01");
        announce_dated_coupon(&mut fixture, "2027-02-01");
        set_first_period(&mut fixture, issue_date, COUPON_DATE);
        roll_date(&mut fixture, COUPON_DATE);

        check_dealer_cash(&mut fixture, [(10 * COUPON_PER_MILLION * day_count + 92) / 184; 2]);
    }
}

#[test]
fn pay_only_the_announced_one_of_two_periods_that_were_each_the_first() {
    for (coupon_date, day_count) in [("2027-02-01", 7), (COUPON_DATE, 14)] {
        let mut fixture = create_fixture(1);
        set_first_period(&mut fixture, "2027-01-25", "2027-02-01");
        if coupon_date != COUPON_DATE {
            announce_dated_coupon(&mut fixture, coupon_date);
        }
        roll_date(&mut fixture, "2027-02-01");
        set_first_period(&mut fixture, "2027-02-01", COUPON_DATE);
        announce_dated_coupon(&mut fixture, coupon_date);
        roll_date(&mut fixture, COUPON_DATE);

        check_dealer_cash(&mut fixture, [(10 * COUPON_PER_MILLION * day_count + 92) / 184; 2]);
    }
}

#[test]
fn pay_no_earlier_first_coupon_that_a_corrected_issue_date_adds_to_an_announced_one() {
    let mut fixture = create_fixture(1);
    set_first_period(&mut fixture, "2027-01-25", "2027-08-01");
    announce_dated_coupon(&mut fixture, "2027-08-01");
    set_first_period(&mut fixture, "2026-08-01", "2027-02-01");
    roll_date(&mut fixture, "2027-02-01");

    check_dealer_cash(&mut fixture, [0; 2]);
}

#[test]
fn pay_an_announced_short_coupon_whose_period_a_correction_extends_at_both_ends() {
    let mut fixture = create_fixture(1);
    set_first_period(&mut fixture, "2027-01-25", "2027-02-01");
    announce_dated_coupon(&mut fixture, "2027-02-01");
    correct_bond(&mut fixture, |bond| {
        (bond.issue_date, bond.first_coupon_date) = ("2026-02-15".parse().unwrap(), None);
        bond.maturity_date = "2034-02-15".parse().unwrap();
    });
    roll_date(&mut fixture, COUPON_DATE);

    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION; 2]);
}

#[test]
fn pay_an_announced_short_coupon_of_a_seasoned_bond_whose_maturity_moves() {
    let mut fixture = create_fixture(1);
    correct_bond(&mut fixture, |bond| {
        (bond.issue_date, bond.maturity_date) =
            ("2026-01-25".parse().unwrap(), "2027-02-01".parse().unwrap());
        bond.first_coupon_date = "2026-07-25".parse().ok();
    });
    announce_dated_coupon(&mut fixture, "2027-02-01");
    correct_bond(&mut fixture, |bond| bond.maturity_date = COUPON_DATE.parse().unwrap());
    roll_date(&mut fixture, COUPON_DATE);

    check_dealer_cash(&mut fixture, [(10 * COUPON_PER_MILLION * 21 + 90) / 181; 2]);
}

/// Announces the coupon of 25 January to 1 February, and rolls to its corrected period of 30 January to [`COUPON_DATE`].
/// The issue date was in January 2026, and is then in `issue_year`.
fn correct_announced_period(fixture: &mut Fixture, issue_year: u16) {
    let set_last_period = |fixture: &mut Fixture, (year, day): (u16, u8), maturity_date: &str| {
        correct_bond(fixture, |bond| {
            bond.issue_date = format!("{year}-01-{day}").parse().unwrap();
            bond.first_coupon_date = format!("{year}-07-{day}").parse().ok();
            bond.maturity_date = maturity_date.parse().unwrap();
        })
    };
    set_last_period(fixture, (2026, 25), "2027-02-01");
    announce_dated_coupon(fixture, "2027-02-01");
    set_last_period(fixture, (issue_year, 30), COUPON_DATE);
    roll_date(fixture, COUPON_DATE);
}

/// The correction also adds periods, so the moved one cannot be told from an added one.
fn move_announced_period(fixture: &mut Fixture) {
    correct_announced_period(fixture, 2025);
}

/// Announces the first coupon, of 1 August, and rolls to the part that is split from it under an earlier issue date.
fn split_announced_period(fixture: &mut Fixture) {
    set_first_period(fixture, "2027-01-25", "2027-08-01");
    announce_dated_coupon(fixture, "2027-08-01");
    set_first_period(fixture, "2026-12-01", "2027-02-01");
    roll_date(fixture, "2027-02-01");
}

/// Returns `is_announced`, `payment_count` and `unpaid_face` of each status with `coupon_date`.
fn list_coupon_statuses(fixture: &mut Fixture, coupon_date: &str) -> Vec<(bool, u64, Option<u128>)> {
    let reply = call_issuer(fixture, IssuerCall::ListDistributions(BOND_ID.parse().unwrap()));
    let Ok(IssuerReply::Distributions(statuses)) = reply else { panic!("expected distributions") };
    (statuses.iter().filter(|status| status.distribution.coupon_date == coupon_date.parse().ok()))
        .map(|status| (status.is_announced, status.payment_count, status.unpaid_face))
        .collect()
}

#[test]
fn list_a_corrected_coupon_that_no_announcement_covers_and_pay_it_once_after_its_own() {
    for (correct_period, coupon_date, day_count, period_day_count) in [
        (move_announced_period as fn(&mut Fixture), COUPON_DATE, 16, 181),
        (split_announced_period, "2027-02-01", 62, 184),
    ] {
        let mut fixture = create_fixture(1);
        correct_period(&mut fixture);
        check_dealer_cash(&mut fixture, [0; 2]);
        let total_face = u128::from(20 * MILLION);
        assert_eq!(list_coupon_statuses(&mut fixture, coupon_date), [(false, 0, Some(total_face))]);

        (0..2).for_each(|_| announce_dated_coupon(&mut fixture, coupon_date));

        let coupon = (10 * COUPON_PER_MILLION * day_count + period_day_count / 2) / period_day_count;
        check_dealer_cash(&mut fixture, [coupon; 2]);
        assert_eq!(list_coupon_statuses(&mut fixture, coupon_date), [(true, 2, Some(0))]);
    }
}

/// The first correction is refused, and the other two are those that its error advises.
#[test]
fn record_a_first_coupon_that_a_correction_detaches_and_more_than_doubles() {
    let mut fixture = create_fixture(1);
    set_first_period(&mut fixture, "2027-01-25", "2027-02-08");
    announce_dated_coupon(&mut fixture, "2027-02-08");
    roll_date(&mut fixture, "2027-02-01");
    let (start_date, coupon_date) = ("2026-10-01".parse().unwrap(), "2027-02-01".parse().unwrap());
    let correction = create_correction(&fixture, |bond| {
        (bond.issue_date, bond.first_coupon_date) = (start_date, Some(coupon_date));
        bond.maturity_date = "2034-02-01".parse().unwrap();
    });
    let update = MarketUpdate { salt: hash("test", &0u64), changes: vec![correction] };
    let expected = UpdateError::UnrecordedCoupon { id: BOND_ID.parse().unwrap(), start_date, coupon_date };
    assert_eq!(fixture.network.market.check_update(&update), Err(expected));

    set_first_period(&mut fixture, "2026-10-01", "2027-02-08");
    set_first_period(&mut fixture, "2026-10-01", "2027-02-01");

    check_dealer_cash(&mut fixture, [(10 * COUPON_PER_MILLION * 123 + 92) / 184; 2]);
    assert_eq!(list_coupon_statuses(&mut fixture, "2027-02-01"), [(true, 2, Some(0))]);
}

#[test]
fn pay_an_announced_coupon_whose_start_and_date_are_moved_without_a_second_announcement() {
    let mut fixture = create_fixture(1);
    correct_announced_period(&mut fixture, 2026);

    // The previous period, which the correction has prolonged to 30 January, is not announced.
    check_dealer_cash(&mut fixture, [(10 * COUPON_PER_MILLION * 16 + 90) / 181; 2]);
}

#[test]
fn pay_one_coupon_for_an_announcement_whose_schedule_moves_by_most_of_a_period() {
    let mut fixture = create_fixture(1);
    let set_dates = |fixture: &mut Fixture, month: u8| {
        correct_bond(fixture, |bond| {
            bond.issue_date = format!("2026-{month:02}-15").parse().unwrap();
            bond.maturity_date = format!("2030-{month:02}-15").parse().unwrap();
        })
    };
    set_dates(&mut fixture, 3);
    announce_dated_coupon(&mut fixture, "2027-03-15");
    // The first period now ends on 15 February. The second has the announced one's index, and overlaps it by a month.
    set_dates(&mut fixture, 8);
    roll_date(&mut fixture, COUPON_DATE);
    roll_date(&mut fixture, "2027-08-16");

    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION; 2]);
}

#[test]
fn report_a_moved_coupon_as_unannounced_until_the_issuer_announces_it() {
    let mut fixture = create_fixture(1);
    let read_count = |fixture: &mut Fixture| {
        fixture.run_for(5_000);
        read_gauge(fixture.simulation.get_core(fixture.issuer), "vireo_issuer_unannounced_coupons")
    };
    move_announced_period(&mut fixture);
    assert_eq!((read_count(&mut fixture), list_unpaid_stages(&fixture)), (2.0, vec!["announcement"]));

    // The correction has also moved the previous coupon past the listing.
    announce_dated_coupon(&mut fixture, "2027-01-30");
    assert_eq!(read_count(&mut fixture), 1.0);
    announce_coupon(&mut fixture);

    assert_eq!((read_count(&mut fixture), list_unpaid_stages(&fixture)), (0.0, vec![]));
    assert_eq!(list_coupon_statuses(&mut fixture, COUPON_DATE), [(true, 2, Some(0))]);
}

pub fn read_gauge(core: &impl vireo_runtime::Core, series: &str) -> f64 {
    let mut report = vireo_metrics::Report::default();
    core.report_metrics(0, &mut report);
    report.encode_text().lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).unwrap()
}

/// Returns the stages in which the second dealer has an unpaid coupon.
fn list_unpaid_stages(fixture: &Fixture) -> Vec<&'static str> {
    let core = fixture.simulation.get_core(fixture.best_dealer_gateway);
    let is_unpaid = |stage: &&str| {
        read_gauge(core, &format!("vireo_gateway_unpaid_coupon_age_seconds{{stage=\"{stage}\"}}")) > 0.0
    };
    ["pending_trade", "attestation", "announcement", "payment"].into_iter().filter(is_unpaid).collect()
}

#[test]
fn pay_a_coupon_whose_attestations_all_arrive_after_their_timeout() {
    let mut fixture = create_fixture(1);
    let (responses, gateway) = (Rc::new(RefCell::new(Vec::new())), get_gateway(DEALERS[1]));
    let held_responses = responses.clone();
    fixture.simulation.set_message_filter(move |sender, envelope| {
        let is_held = envelope.peer == gateway
            && matches!(envelope.decode(), Ok(LedgerResponse::Read { result: ReadResult::Holdings(_), .. }));
        if is_held && !held_responses.borrow().contains(&(*sender, envelope.payload.clone())) {
            held_responses.borrow_mut().push((*sender, envelope.payload.clone()));
            return false;
        }
        true
    });
    announce_coupon(&mut fixture);
    roll_date(&mut fixture, COUPON_DATE);
    fixture.run_for(3_000);
    let first_responses = responses.borrow().clone();
    fixture.run_for(12_000);
    assert_eq!(list_unpaid_stages(&fixture), ["attestation"]);

    for (node, payload) in first_responses {
        fixture
            .simulation
            .send_message(node, Envelope { peer: gateway, channel: Channel::LedgerResponse, payload });
    }

    assert_eq!(read_cash(&mut fixture)[2], 10 * COUPON_PER_MILLION);
}

#[test]
fn redeem_a_bond_with_a_last_coupon_that_a_correction_has_appended() {
    let mut fixture = create_fixture(1);
    correct_bond(&mut fixture, |bond| bond.maturity_date = COUPON_DATE.parse().unwrap());
    announce_dated_coupon(&mut fixture, "");
    correct_bond(&mut fixture, add_short_last_period);
    [COUPON_DATE, "2027-02-22"].into_iter().for_each(|date| roll_date(&mut fixture, date));

    check_dealer_cash(&mut fixture, [10 * (MILLION + COUPON_PER_MILLION) + compute_last_coupon(10); 2]);
}

#[test]
fn redeem_a_bond_that_a_correction_has_matured_with_its_last_coupon() {
    let mut fixture = create_fixture(1);
    roll_date(&mut fixture, "2027-02-12");
    correct_bond(&mut fixture, |bond| bond.maturity_date = "2027-02-12".parse().unwrap());
    announce_dated_coupon(&mut fixture, "");

    check_dealer_cash(&mut fixture, [10 * (MILLION + COUPON_PER_MILLION); 2]);
}

pub fn call_issuer(fixture: &mut Fixture, call: IssuerCall) -> Result<IssuerReply, IssuerError> {
    let (operator, request) = (derive_test_key("issuer-operator"), IssuerRequest { request_id: 2, call });
    fixture.simulation.send_message(operator, Envelope::new(derive_test_key("issuer"), &request));
    fixture.run_for(1_000);
    fixture.simulation.take_messages(operator).pop().unwrap().decode::<IssuerResponse>().unwrap().result
}

pub fn decide_withdrawal(
    fixture: &mut Fixture,
    id: &str,
    is_approved: bool,
    reference: &str,
) -> Result<IssuerReply, IssuerError> {
    let call = IssuerCall::ListMovements {
        first_index: 0,
        max_count: 99,
        filter: MovementFilter::Withdrawals(None),
    };
    let Ok(IssuerReply::Movements(movements)) = call_issuer(fixture, call) else {
        panic!("expected movements")
    };
    let withdrawal = movements.iter().find(|movement| movement.id.as_deref() == Some(id)).unwrap().nullifier;
    call_issuer(
        fixture,
        IssuerCall::DecideWithdrawal { withdrawal, is_approved, reference: reference.to_owned() },
    )
}

#[test]
fn pay_the_coupon_on_a_withdrawal_that_is_pending_at_the_record_time_and_then_rejected() {
    let mut fixture = create_fixture(1);
    for id in ["rejected-early", "rejected", "rejected-late", "approved"] {
        pay_bonds(&mut fixture, id, PaymentAction::Withdraw { amount: MILLION });
    }
    decide_withdrawal(&mut fixture, "rejected-early", false, "").unwrap();
    roll_date(&mut fixture, COUPON_DATE);
    pay_bonds(&mut fixture, "later", PaymentAction::Withdraw { amount: MILLION });
    for (id, is_approved) in [("rejected", false), ("approved", true), ("later", false)] {
        decide_withdrawal(&mut fixture, id, is_approved, "").unwrap();
    }
    assert_eq!(read_cash(&mut fixture)[1..], [0, 0]);
    announce_coupon(&mut fixture);
    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION, 8 * COUPON_PER_MILLION]);

    decide_withdrawal(&mut fixture, "rejected-late", false, "").unwrap();

    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION, 9 * COUPON_PER_MILLION]);
    let reply = call_issuer(&mut fixture, IssuerCall::ListDistributions(BOND_ID.parse().unwrap()));
    let Ok(IssuerReply::Distributions(statuses)) = reply else { panic!("expected distributions") };
    assert_eq!((statuses[0].paid_face, statuses[0].unpaid_face), (u128::from(19 * MILLION), Some(0)));
}

#[test]
fn refuse_to_repeat_a_decision_with_another_reference() {
    let mut fixture = create_fixture(1);
    pay_bonds(&mut fixture, "W1", PaymentAction::Withdraw { amount: MILLION });
    let original = decide_withdrawal(&mut fixture, "W1", true, "WIRE-1").unwrap();

    assert_eq!(decide_withdrawal(&mut fixture, "W1", true, "WIRE-1"), Ok(original));
    let error = decide_withdrawal(&mut fixture, "W1", true, "WIRE-2").unwrap_err();
    assert!(error.to_string().contains("WIRE-1"), "{error}");
    assert!(matches!(
        decide_withdrawal(&mut fixture, "W1", false, "WIRE-2"),
        Err(IssuerError::AlreadyDecided(_))
    ));
}

#[test]
fn pay_the_coupon_on_more_notes_than_one_attestation_covers() {
    let mut fixture = create_fixture(1);
    (0..9).for_each(|_| fixture.deposit_notes(DEALERS[0], BOND_ID, &[MILLION; 4_000]));
    fixture.run_for(5_000);
    assert_eq!(fixture.get_balance(DEALERS[0], BOND_ID).iter().sum::<u64>(), 36_010 * MILLION);
    roll_date(&mut fixture, COUPON_DATE);
    announce_coupon(&mut fixture);

    let cash = read_cash(&mut fixture)[1];
    assert!(cash > 0);
    assert_eq!(cash, 36_010 * COUPON_PER_MILLION, "the coupon omits a part of the holding");
}

/// Returns a funded network under rules 1, with the change that adopts rules 2.
fn create_fixture_under_rules_1() -> (Fixture, ChangeAction) {
    let parameters = Parameters { proof_scheme: ProofScheme::Lookup, ..Default::default() };
    let spec = GenesisSpec { version: 1, ..create_genesis_spec(parameters) };
    let adoption =
        ChangeAction::AdoptRules(Rules { version: vireo_protocol::RULES_VERSION, ..spec.get_rules() });
    let mut fixture = Fixture::from_genesis(1, spec, false).fund_members();
    fixture.run_for(12_000);
    (fixture, adoption)
}

#[test]
fn stage_a_roll_that_records_holders_directly_after_an_adoption() {
    let (mut fixture, adoption) = create_fixture_under_rules_1();
    commit_change(&mut fixture, adoption, &[]);
    fixture.run_for(2_000);
    let roll = create_roll(&fixture, COUPON_DATE);
    let update = MarketUpdate { salt: hash("test", &0u64), changes: vec![roll.clone()] };
    let action = ChangeAction::ChangeMarket { digest: update.compute_digest() };
    let message =
        MarketMessage::Stage { signed: Box::new(fixture.network.sign_change(action, Vec::new())), update };
    assert!(!ask_node(&mut fixture, "operator-0", &message).is_empty());

    commit_update(&mut fixture, roll);
    announce_coupon(&mut fixture);

    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION; 2]);
}

#[test]
fn announce_a_coupon_whose_record_time_directly_follows_an_adoption() {
    let (mut fixture, adoption) = create_fixture_under_rules_1();
    schedule_coupon_roll(&mut fixture);
    commit_change(&mut fixture, adoption, &[]);
    fixture.run_for(5_000);
    let distribution =
        Distribution { instrument: BOND_ID.parse().unwrap(), coupon_date: COUPON_DATE.parse().ok() };
    call_issuer(&mut fixture, IssuerCall::Announce(distribution)).unwrap();

    check_dealer_cash(&mut fixture, [10 * COUPON_PER_MILLION; 2]);
}

pub fn list_withdrawals(fixture: &mut Fixture) -> Vec<Movement> {
    let call =
        IssuerCall::ListMovements { first_index: 0, max_count: 9, filter: MovementFilter::Withdrawals(None) };
    let Ok(IssuerReply::Movements(movements)) = call_issuer(fixture, call) else {
        panic!("expected movements")
    };
    movements
}

#[test]
fn reject_a_withdrawal_that_was_signed_under_rules_1() {
    use WithdrawalStatus::{Approved, Pending, Rejected};

    let (mut fixture, adoption) = create_fixture_under_rules_1();
    for id in ["W0", "W1", "W2", "W3", "W0"] {
        pay_bonds(&mut fixture, id, PaymentAction::Withdraw { amount: MILLION });
    }
    let withdrawals = list_withdrawals(&mut fixture);
    assert_eq!(Vec::from_iter(withdrawals.iter().map(|movement| movement.status)), [Some(Pending); 4]);
    let send_decision = |fixture: &mut Fixture, index: usize, is_approved| {
        let (withdrawal, reference) = (withdrawals[index].nullifier, String::new());
        call_issuer(fixture, IssuerCall::DecideWithdrawal { withdrawal, is_approved, reference })
    };
    let mut replies = vec![send_decision(&mut fixture, 0, true), send_decision(&mut fixture, 1, false)];
    commit_change(&mut fixture, adoption, &[]);
    fixture.run_for(1_000);
    replies.extend([send_decision(&mut fixture, 2, true), send_decision(&mut fixture, 3, false)]);
    fixture.run_for(1_000);
    let decisions = fixture.events.iter().filter_map(|event| match &event.kind {
        EventKind::Payment { update: Some(update), .. } => Some((update.purpose?, update.withdrawal)),
        _ => None,
    });
    assert_eq!(
        Vec::from_iter(decisions),
        [
            (PaymentPurpose::WithdrawalApproved, Some(withdrawals[2].nullifier)),
            (PaymentPurpose::WithdrawalRejected, Some(withdrawals[3].nullifier))
        ]
    );

    fixture.simulation.wipe_node(derive_test_key("issuer"));
    fixture.simulation.restart_node(derive_test_key("issuer"));
    fixture.run_for(12_000);
    for (index, reply) in replies.into_iter().enumerate() {
        let is_approved = index % 2 == 0;
        assert_eq!(send_decision(&mut fixture, index, is_approved), Ok(reply.unwrap()));
        let opposite = send_decision(&mut fixture, index, !is_approved);
        assert_eq!(opposite, Err(IssuerError::AlreadyDecided(withdrawals[index].nullifier)));
    }
    let statuses =
        Vec::from_iter(list_withdrawals(&mut fixture).into_iter().flat_map(|movement| movement.status));
    assert_eq!(statuses, [Approved, Rejected, Approved, Rejected]);
    let balances = DEALERS.map(|dealer| fixture.get_balance(dealer, BOND_ID).iter().sum::<u64>());
    assert_eq!(balances, [10 * MILLION, 8 * MILLION]);
}

#[test]
fn pay_a_30_360_coupon_under_the_rules_of_its_record_time() {
    for (is_adopted_first, day_count) in [(true, 180), (false, 178)] {
        let spec = GenesisSpec { version: 2, ..create_genesis_spec(Parameters::default()) };
        let adoption = ChangeAction::AdoptRules(Rules { version: 3, ..spec.get_rules() });
        let mut fixture = Fixture::from_genesis(1, spec, false).fund_members();
        fixture.run_for(12_000);
        correct_bond(&mut fixture, |bond| {
            (bond.day_count, bond.coupon_percent) = ("30/360-US".parse().unwrap(), "3.6".parse().unwrap());
            (bond.issue_date, bond.maturity_date) =
                ("2026-08-31".parse().unwrap(), "2034-08-31".parse().unwrap());
        });
        if is_adopted_first {
            commit_change(&mut fixture, adoption.clone(), &[]);
        }
        [COUPON_DATE, "2027-03-01"].into_iter().for_each(|date| roll_date(&mut fixture, date));
        if !is_adopted_first {
            commit_change(&mut fixture, adoption, &[]);
        }

        announce_dated_coupon(&mut fixture, "2027-02-28");

        check_dealer_cash(&mut fixture, [day_count * MILLION / 1_000; 2]);
    }
}
