//! Awards, and the dealers that refuse, ignore or contradict them.

use vireo_crypto::{Digest, PublicKey};
use vireo_market::{
    Auction, Response, Unmatched, UnsignedResponse,
    messages::{OrderRefusal, ToMember, ToVenue},
    timing::AWARD_TIMEOUT_MS,
};
use vireo_prover::testing::{
    change_funded_quote, create_decline, create_quote, derive_test_key, derive_test_keys, get_quote_mut,
};

use crate::fixture::*;

fn list_awarded_dealers(fixture: &Fixture, order_digest: Digest) -> Vec<PublicKey> {
    let first_awards = fixture.orders[&order_digest].awards.iter().filter(|award| award.resent.is_none());
    first_awards.map(|award| award.dealer).collect()
}

fn replace_response(auction: &mut Auction, response: Response) {
    let index = auction.order.terms.dealers.binary_search(response.get_dealer()).unwrap();
    auction.responses[index] = response;
}

/// Submits an order whose best dealer, `dealer-1`, ignores its award.
fn submit_ignored_order(fixture: &mut Fixture) -> Digest {
    let mut auction = fixture.create_auction();
    *get_quote_mut(&mut auction, "dealer-1").1 = None;
    fixture.submit_order(&auction, PROMPT_DEALERS)
}

#[test]
fn pass_the_award_to_the_next_best_quote_after_a_shortfall() {
    let mut fixture = Fixture::new(1);
    let mut auction = fixture.create_auction();
    fixture.network.sign_shortfall(&mut auction, "dealer-1");
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    fixture.wait_for_outcomes(100);

    fixture.assert_decided_without(order_digest, "dealer-1");
    assert_eq!(list_awarded_dealers(&fixture, order_digest), ["dealer-1", "dealer-0"].map(derive_test_key));
}

#[test]
fn report_no_trade_after_a_shortfall_of_every_eligible_quote() {
    let mut fixture = Fixture::new(2);
    let mut auction = fixture.create_auction();
    ["dealer-0", "dealer-1"]
        .into_iter()
        .for_each(|dealer| fixture.network.sign_shortfall(&mut auction, dealer));
    let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
    fixture.wait_for_outcomes(700);

    let order = &fixture.orders[&order_digest];
    assert!(order.no_match_reasons.values().eq([&Unmatched::NoTrade; 5]));
}

#[test]
fn report_an_ignored_award_and_pass_it_on_only_with_a_waiver() {
    for is_waiving in [true, false] {
        let mut fixture = Fixture::new(3);
        fixture.is_waiving = is_waiving;
        let order_digest = submit_ignored_order(&mut fixture);
        fixture.wait_for_outcomes(4_100);

        let order = &fixture.orders[&order_digest];
        let (report_ms, report) = order.reports[0];
        assert!((AWARD_TIMEOUT_MS..AWARD_TIMEOUT_MS + 100).contains(&report_ms), "report_ms {report_ms}");
        assert!(report.is_awarded);
        assert!(order.auction.order.terms.list_dealers(report.dealers).eq([&derive_test_key("dealer-1")]));
        if is_waiving {
            fixture.assert_decided_without(order_digest, "dealer-1");
        } else {
            assert_eq!(order.refusal, Some(OrderRefusal::Incomplete));
            assert!(order.awards.iter().all(|award| award.dealer == derive_test_key("dealer-1")));
        }
    }
}

#[test]
fn repeat_a_lost_award_with_its_request_and_quote() {
    let mut fixture = Fixture::new(4);
    fixture.set_tamper(|_, envelope| !matches!(envelope.decode(), Ok(ToMember::Awards(awards)) if awards[0].resent.is_none()));
    let order_digest = fixture.submit_bond_order(PROMPT_DEALERS);
    fixture.wait_for_outcomes(1_150);

    fixture.assert_best_quote_won(order_digest);
    let (request, quote) = &**fixture.orders[&order_digest].awards[0].resent.as_ref().unwrap();
    assert_eq!(
        request.authorization.body.compute_digest(fixture.network.configuration.get_network_id()),
        order_digest
    );
    assert!(quote.has_valid_signature(&order_digest));
}

#[test]
fn take_no_funding_at_a_worse_price_or_with_a_nearer_expiry() {
    let changes: [fn(&mut vireo_market::FundedQuote); 2] =
        [|funded| funded.terms.prices[0] += 1, |funded| funded.authorization.body.expiry_ms -= 1];
    for change in changes {
        let mut fixture = Fixture::new(5);
        fixture.is_waiving = true;
        let mut auction = fixture.create_auction();
        let order_digest = fixture.network.compute_order_digest(&auction.order);
        change_funded_quote(&mut auction, &order_digest, "dealer-1", change);
        fixture.submit_order(&auction, PROMPT_DEALERS);
        fixture.wait_for_outcomes(1_150);

        fixture.assert_decided_without(order_digest, "dealer-1");
    }
}

#[test]
fn take_no_shortfall_before_its_award() {
    let mut fixture = Fixture::new(6);
    let order_digest = fixture.submit_bond_order(&[300, 10, 10]);
    fixture.run_for(100);
    let keys = derive_test_keys("dealer-1");
    let shortfall = vireo_market::QuoteFunding::sign_shortfall(&keys.signing_key, &order_digest);
    fixture.send(
        get_gateway_key("dealer-1"),
        0,
        &ToVenue::Fundings(vec![(order_digest, keys.get_account(), shortfall)]),
    );
    fixture.wait_for_outcomes(300);

    fixture.assert_best_quote_won(order_digest);
}

#[test]
fn award_nothing_beside_a_second_forged_response_of_a_gateway() {
    let mut fixture = Fixture::new(7);
    let award_counts = [(); 2].map(|()| {
        let mut auction = fixture.create_auction();
        get_quote_mut(&mut auction, "dealer-0").0.signature.0[0] ^= 1;
        let order_digest = fixture.submit_order(&auction, PROMPT_DEALERS);
        fixture.run_for(300);
        fixture.orders[&order_digest].awards.len()
    });

    assert_eq!(award_counts, [1, 0]);
}

/// Returns the proofs that the client gets if `dealer-1` ignores its award, and gives a backup the `second` response.
fn list_equivocations(second: fn(Digest) -> Response) -> Vec<vireo_market::Equivocation> {
    let mut fixture = Fixture::new(8);
    let order_digest = submit_ignored_order(&mut fixture);
    fixture.run_for(200);
    replace_response(&mut fixture.get_order_mut(&order_digest).auction, second(order_digest));
    fixture.send_poll(order_digest, 3);
    fixture.wait_for_outcomes(700);
    fixture.orders[&order_digest].equivocations.clone()
}

#[test]
fn prove_that_an_awarded_dealer_has_declined_to_a_backup() {
    let proofs =
        list_equivocations(|order_digest| create_decline(&derive_test_keys("dealer-1"), &order_digest));

    assert_eq!(proofs.len(), 1);
    assert!(proofs[0].is_valid() && proofs[0].dealer == derive_test_key("dealer-1"));
}

#[test]
fn count_no_venue_decline_as_an_equivocation() {
    let proofs = list_equivocations(|order_digest| {
        UnsignedResponse::VenueDecline(0).sign(&derive_test_keys("dealer-1").signing_key, order_digest)
    });

    assert_eq!(proofs, []);
}

#[test]
fn refuse_an_auction_with_an_expired_response_whatever_its_price() {
    // `dealer-0` responds after the others' lifetime of T + 1,000 ms has under 500 ms left. It is beyond the limit.
    let outcomes = [Some("99.5"), Some("99.9"), None].map(|price| {
        let mut fixture = Fixture::new(9);
        let (order_id, keys) = (fixture.prepare_order(), derive_test_keys("dealer-1"));
        let line = fixture.network.create_line(
            vireo_prover::testing::BOND_ID,
            vireo_protocol::Side::Buy,
            "1000000",
            Some("99.75"),
        );
        let draft = fixture.network.create_order_draft(&order_id, vec![line], 2);
        let mut auction = fixture.network.create_auction(draft, &[&["99.9"], &[price.unwrap_or("1")]]);
        let order_digest = fixture.network.compute_order_digest(&auction.order);
        let (prices, expiry_ms) = (
            get_quote_mut(&mut auction, "dealer-1").0.prices.clone(),
            fixture.simulation.get_time_ms() + 2_000,
        );
        let response = match price {
            Some(_) => create_quote(&keys, order_digest, prices, expiry_ms, &mut fixture.network.rng),
            None => UnsignedResponse::Decline { award_deadline_ms: expiry_ms }
                .sign(&keys.signing_key, order_digest),
        };
        replace_response(&mut auction, response);
        fixture.submit_order(&auction, &[10, 10]);
        fixture.get_order_mut(&order_digest).backlogs_ms = [(derive_test_key("dealer-0"), 1_800)].into();
        fixture.wait_for_outcomes(1_900);

        let order = &fixture.orders[&order_digest];
        let dealers = auction.order.terms.get_dealer_mask(&keys.get_account());
        assert_eq!(
            (&order.refusal, order.awards.len()),
            (&Some(OrderRefusal::ResponseExpired { dealers }), 0)
        );
        order.latency_ms.unwrap() / 50
    });

    assert_eq!(outcomes, [outcomes[0]; 3]);
}

#[test]
fn give_an_attempt_that_is_about_to_expire_no_award_and_no_result() {
    for limit_price in ["99", "100"] {
        let mut fixture = Fixture::new(10);
        fixture.network.expiry_ms = fixture.simulation.get_time_ms() + 1_200;
        let line = fixture.network.create_line(
            vireo_prover::testing::BOND_ID,
            vireo_protocol::Side::Buy,
            "1000000",
            Some(limit_price),
        );
        let draft = fixture.network.create_order_draft("short", vec![line], 1);
        let auction = fixture.network.create_auction(draft, &[&["99.5"]]);
        let order_digest = fixture.submit_order(&auction, &[500]);
        fixture.wait_for_outcomes(450);
        fixture.run_for(1_000);

        let order = &fixture.orders[&order_digest];
        assert_eq!(
            (&order.refusal, order.awards.len(), order.no_match_reasons.len()),
            (&Some(OrderRefusal::Incomplete), 0, 0)
        );
    }
}
