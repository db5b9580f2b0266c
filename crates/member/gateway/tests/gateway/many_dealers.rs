//! An order that names no dealers asks all of them, and a market admits no more than an order can ask.

use vireo_crypto::Digest;
use vireo_gateway::api::*;
use vireo_market::{Market, MarketChange, MarketSpec, MarketUpdate, Member, MemberRole, UpdateError};
use vireo_protocol::{Event, Mode, Rules, limits::MAX_QUOTES_PER_ORDER};
use vireo_prover::testing::{TestNetwork, create_market_spec, derive_test_keys};

use crate::{fixture::*, late_quotes::hold_venue_messages};

/// Returns dealers at the rival's gateway that precede both of [`DEALERS`] in an order, so those have its last indexes.
fn create_dealers() -> impl Iterator<Item = Member> {
    let min_account =
        DEALERS.map(|dealer| derive_test_keys(dealer).address.account).into_iter().min().unwrap();
    let create_dealer = |id: String| Member {
        id: parse_member(&id),
        role: MemberRole::Dealer,
        address: derive_test_keys(&id).address,
        gateway: get_gateway(DEALERS[0]),
        is_suspended: false,
    };
    let dealers = (0..).map(move |index| create_dealer(format!("added-dealer-{index}")));
    dealers.filter(move |dealer| dealer.address.account < min_account)
}

fn create_market(dealer_count: usize) -> MarketSpec {
    let mut spec = create_market_spec();
    spec.members.retain(|member| member.role != MemberRole::Dealer || DEALERS.contains(&member.id.as_str()));
    spec.members.extend(create_dealers().take(dealer_count - DEALERS.len()));
    spec
}

fn submit_to_all_dealers(fixture: &mut Fixture, order_id: &str, mode: Mode) {
    fixture.submit_order(&NewOrder { dealers: Vec::new(), ..create_order(order_id, MILLION, mode) }).unwrap();
}

#[test]
fn trade_at_the_best_quote_of_all_dealers_up_to_the_limit() {
    for dealer_count in [65, MAX_QUOTES_PER_ORDER] {
        let mut fixture = Fixture::with_market(1, create_market(dealer_count)).fund_members();

        submit_to_all_dealers(&mut fixture, "proven", Mode::Proven);
        fixture.wait_for_settlement("proven", DEALERS[1]);

        submit_to_all_dealers(&mut fixture, "claim", Mode::Optimistic);
        fixture.wait_for_settlement("claim", DEALERS[1]);
        let has_all_quotes = |event: &Event| {
            matches!(event, Event::ClaimAccepted { evidence_weight, .. }
            if usize::from(*evidence_weight) == dealer_count.next_multiple_of(4))
        };
        assert_eq!(fixture.count_events(has_all_quotes), 1);

        hold_venue_messages(&mut fixture, DEALERS[1]);
        submit_to_all_dealers(&mut fixture, "waived", Mode::Proven);
        fixture.wait_for_settlement("waived", DEALERS[0]);
    }
}

#[test]
fn refuse_a_further_dealer_only_beyond_the_limit_of_the_rules() {
    let (latest_rules, dealer) =
        (TestNetwork::default().configuration.get_rules(), create_dealers().nth(200).unwrap());
    let create_update = |change| MarketUpdate { salt: Digest([0; 32]), changes: vec![change] };
    let admission = create_update(MarketChange::AdmitMember(dealer.clone()));
    let client_admission =
        create_update(MarketChange::AdmitMember(Member { role: MemberRole::Client, ..dealer }));
    for (version, max_count) in [(2, 64), (3, 64), (4, MAX_QUOTES_PER_ORDER)] {
        let rules = Rules { version, ..latest_rules };
        let [below, at, above] = [max_count - 1, max_count, max_count + 1]
            .map(|count| Market::try_from(create_market(count)).unwrap());
        let mut suspended = create_market(max_count + 1);
        suspended.members.iter_mut().find(|member| member.id.as_str() == DEALERS[0]).unwrap().is_suspended =
            true;
        let reinstatement = create_update(MarketChange::ReinstateMember(parse_member(DEALERS[0])));
        let refusal = Err(UpdateError::TooManyDealers { dealer_count: max_count + 1, rules });

        assert_eq!(below.check_proposal(&admission, rules), Ok(()));
        assert_eq!(at.check_proposal(&admission, rules), refusal);
        assert_eq!(Market::try_from(suspended).unwrap().check_proposal(&reinstatement, rules), refusal);
        assert_eq!(above.check_proposal(&client_admission, rules), Ok(()));
    }
}
