//! A coupon whose bond and currency have different issuers.

use std::{cell::Cell, rc::Rc, sync::Arc};

use vireo_issuer::api::*;
use vireo_market::{CommittedUpdate, Distribution, Market, MarketChange, MarketUpdate};
use vireo_protocol::{Nullifier, Parameters, PaymentKind, Submission, wire::Envelope};
use vireo_prover::{PaymentDraft, PayoutDraft, Remittance, create_payment_with_remittance, testing::*};

use crate::fixture::*;

#[test]
fn pay_the_coupon_on_a_withdrawal_that_another_issuer_rejects() {
    let (mut genesis, mut spec) = (create_genesis_spec(Parameters::default()), create_market_spec());
    genesis.issuers.push(derive_test_key("cash-agent"));
    spec.issuers.push(derive_test_keys("cash-agent").address);
    spec.issuer_indexes.insert("USD".parse().unwrap(), 1);
    let coupon_date = "2027-02-15".parse().unwrap();
    let roll = MarketChange::RollDate { previous_date: spec.settlement_date, settlement_date: coupon_date };
    let update = MarketUpdate { salt: Default::default(), changes: vec![roll] };
    let market =
        Market::try_from(spec).unwrap().apply_update(&CommittedUpdate { ledger_time_ms: 10_000, update });
    let mut fixture = Fixture::from_genesis(1, genesis);
    fixture.network.market = Arc::new(market);

    let (network, custodian) = (&mut fixture.network, derive_test_keys("issuer"));
    let amounts = vec![(network.get_asset_id(BOND_ID), 100_000_000)];
    let funding = network.create_funding("client-0", amounts.clone());
    fixture.committee.submit(&Submission::Payment(network.deposits.pop().unwrap()));
    fixture.simulation.run_for(1_000);
    let (kind, payouts) = (PaymentKind::Withdrawal, vec![PayoutDraft { payee: custodian.address, amounts }]);
    let draft = PaymentDraft {
        kind,
        payment_tag: Default::default(),
        funding,
        payouts,
        expiry_ms: network.expiry_ms,
    };
    let remittance = Some(Remittance::Payment { id: "W1".to_owned(), reference: String::new() });
    let (keys, network_id) = (derive_test_keys("client-0"), network.configuration.get_network_id());
    let mut payment =
        create_payment_with_remittance(&keys, &network.configuration, draft, remittance, &mut network.rng)
            .unwrap();
    let withdrawal = payment.body.compute_nullifier(network_id);
    payment.issuer_signature = Some(custodian.signing_key.sign(&payment.body.compute_digest(network_id)));
    fixture.committee.submit(&Submission::Payment(payment));
    fixture.simulation.run_for(20_000);
    fixture.start_issuer(Vec::new());
    fixture
        .send_call(IssuerCall::DecideWithdrawal { withdrawal, is_approved: false, reference: String::new() })
        .unwrap();

    fixture.issuer_name = "cash-agent";
    fixture.start_issuer(Vec::new());
    let distribution = Distribution { instrument: BOND_ID.parse().unwrap(), coupon_date: Some(coupon_date) };
    let (claim_count, cash_agent) = (Rc::new(Cell::new(0)), derive_test_key("cash-agent"));
    let counter = claim_count.clone();
    fixture.simulation.set_message_filter(move |_, envelope| {
        let is_claim =
            matches!(envelope.decode(), Ok(IssuerRequest { call: IssuerCall::ClaimRefundCoupons(_), .. }));
        counter.set(counter.get() + usize::from(is_claim));
        true
    });
    fixture.simulation.run_for(20_000);
    assert_eq!(claim_count.get(), 0, "the amount is revealed before the announcement");
    fixture.send_call(IssuerCall::Announce(distribution.clone())).unwrap();
    fixture.simulation.run_for(20_000);
    assert_eq!(fixture.get_supply().get_outstanding(), Some(1_937_500), "the cash agent has paid no coupon");

    // Neither the loss of both disks nor a claim by a member's gateway causes another payment.
    for issuer in [get_issuer(), cash_agent] {
        fixture.simulation.wipe_node(issuer);
        fixture.simulation.restart_node(issuer);
    }
    fixture.simulation.run_for(20_000);
    let (withdrawal, account) = (Nullifier([1; 32]), keys.get_account());
    let claim = RefundClaim { distribution, record_time_ms: 10_000, withdrawal, account, face: 100_000_000 };
    let request = IssuerRequest { request_id: 0, call: IssuerCall::ClaimRefundCoupons(vec![claim]) };
    fixture.simulation.send_message(derive_test_key("gateway-client-0"), Envelope::new(cash_agent, &request));
    fixture.simulation.run_for(1_000);
    claim_count.set(0);
    fixture.simulation.run_for(20_000);
    assert_eq!((fixture.get_supply().get_outstanding(), claim_count.get()), (Some(1_937_500), 0));
}
