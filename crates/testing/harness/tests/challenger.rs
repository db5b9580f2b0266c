//! Runs the challenger in the simulator, against an in-memory ledger.

use std::{cell::RefCell, rc::Rc};

use vireo_crypto::SigningKey;
use vireo_harness::challenger::{
    ChallengerCall, ChallengerCore, ChallengerError, ChallengerReport, ChallengerRequest, ChallengerResponse,
    Flood, FloodTiming,
};
use vireo_mock_settlement::MemoryCommittee;
use vireo_protocol::{
    Event, Mode, Parameters, Submission,
    rpc::{LedgerRequest, Query, SubmitStatus},
    wire::Envelope,
};
use vireo_prover::testing::{TestNetwork, create_genesis_spec, derive_test_key, derive_test_secret};
use vireo_runtime::simulation::Simulation;

const CHALLENGE_WINDOW_MS: u64 = 5_000;
const FLOOD: Flood = Flood {
    duration_ms: 8_000,
    fraction: 1.0,
    timing: FloodTiming::Immediate,
    invalid_per_second: 0,
    invalid_batch_size: 4,
};

struct Fixture {
    simulation: Simulation,
    network: TestNetwork,
    ledger: MemoryCommittee,
    /// Everything that the challenger has sent to the ledger or to its relay.
    requests: Rc<RefCell<Vec<LedgerRequest>>>,
    claim_count: usize,
}

impl Fixture {
    fn new() -> Self {
        let spec = create_genesis_spec(Parameters {
            challenge_window_ms: CHALLENGE_WINDOW_MS,
            ..Parameters::default()
        });
        let (network, ledger) = (TestNetwork::new(spec.clone()), MemoryCommittee::new(spec));
        let mut simulation = Simulation::new(1);
        for key in network.configuration.settlement_nodes {
            let ledger = ledger.clone();
            simulation.add_node(key, move |_| ledger.create_node());
        }
        let configuration = network.configuration.clone();
        simulation.add_node(derive_test_key("challenger"), move |startup| {
            let signing_key = SigningKey::from_secret(&derive_test_secret("challenger"));
            ChallengerCore::new(
                configuration.clone(),
                signing_key,
                derive_test_key("operator"),
                derive_test_key("relay"),
                &startup.seed,
                true,
            )
        });
        let requests = Rc::new(RefCell::new(Vec::new()));
        let recorded_requests = requests.clone();
        simulation.set_message_filter(move |_, envelope| {
            recorded_requests.borrow_mut().extend(envelope.decode().ok());
            true
        });
        simulation.run_for(500);
        Self { simulation, network, ledger, requests, claim_count: 0 }
    }

    fn create_claims(&mut self, claim_count: usize) {
        let order_ids = self.claim_count..self.claim_count + claim_count;
        let auctions: Vec<_> =
            order_ids.map(|index| self.network.create_bond_auction(&index.to_string())).collect();
        self.claim_count += claim_count;
        let (draft, _) = self.network.create_batch_draft(0, &auctions, Mode::Optimistic);
        let batch = Submission::Instructions(self.network.complete_batch(draft));
        for submission in self.network.deposits.drain(..).map(Submission::Payment).chain([batch]) {
            assert_eq!(self.ledger.submit(&submission), SubmitStatus::Stored);
        }
        self.simulation.run_for(100);
    }

    fn call(&mut self, caller: &str, call: ChallengerCall) -> Result<ChallengerReport, ChallengerError> {
        let (caller, request) = (derive_test_key(caller), ChallengerRequest { request_id: 7, call });
        self.simulation.send_message(caller, Envelope::new(derive_test_key("challenger"), &request));
        self.simulation.run_for(10);
        self.simulation.take_messages(caller)[0].decode::<ChallengerResponse>().unwrap().result
    }

    fn start_flood(&mut self, flood: Flood) {
        assert_eq!(self.call("operator", ChallengerCall::StartFlood(flood)).unwrap().active_flood_count, 1);
    }

    /// Runs for `duration_ms`, and returns the number of challenges that the ledger has accepted so far.
    fn count_challenges_after(&mut self, duration_ms: u64) -> usize {
        self.simulation.run_for(duration_ms);
        self.ledger
            .list_events()
            .iter()
            .filter(|event| matches!(event, Event::ClaimChallenged { .. }))
            .count()
    }
}

#[test]
fn stay_idle_without_a_valid_command_from_the_operator() {
    let mut fixture = Fixture::new();
    fixture.create_claims(1);
    assert_eq!(
        fixture.call("client-0", ChallengerCall::StartFlood(FLOOD)),
        Err(ChallengerError::Unauthorized)
    );
    let result = fixture.call("operator", ChallengerCall::StartFlood(Flood { fraction: 1.5, ..FLOOD }));
    assert_eq!(result.unwrap_err().to_string(), "invalid flood: fraction must be from 0 to 1, got 1.5");

    assert_eq!(fixture.count_challenges_after(2_000), 0);
    let is_header_read = |request: &_| matches!(request, LedgerRequest::Read(read) if matches!(read.query, Query::Records { .. }));
    assert!(fixture.requests.borrow().iter().all(is_header_read));
}

#[test]
fn challenge_pending_and_new_claims_until_the_flood_ends() {
    let mut fixture = Fixture::new();
    fixture.simulation.run_for(10_000);
    fixture.create_claims(2);
    fixture.simulation.run_for(4_000);
    fixture.simulation.restart_node(derive_test_key("challenger"));
    fixture.start_flood(Flood { duration_ms: 1_000, ..FLOOD });
    fixture.start_flood(FLOOD);
    assert_eq!(fixture.count_challenges_after(300), 2);
    fixture.create_claims(1);
    assert_eq!(fixture.count_challenges_after(1_000), 3);
    fixture.create_claims(1);
    assert_eq!(fixture.count_challenges_after(1_000), 3);
}

#[test]
fn challenge_only_the_given_fraction() {
    let mut fixture = Fixture::new();
    fixture.start_flood(Flood { fraction: 0.5, ..FLOOD });
    fixture.create_claims(16);
    assert!((4..=12).contains(&fixture.count_challenges_after(500)));
}

#[test]
fn challenge_in_bursts() {
    let mut fixture = Fixture::new();
    fixture.start_flood(Flood { timing: FloodTiming::Bursts { interval_ms: 3_000 }, ..FLOOD });
    for _ in 0..2 {
        assert_eq!(fixture.count_challenges_after(1_000), 0);
        fixture.create_claims(1);
    }
    assert_eq!(fixture.count_challenges_after(700), 0);
    assert_eq!(fixture.count_challenges_after(500), 2);
}

#[test]
fn challenge_at_the_given_age() {
    let mut fixture = Fixture::new();
    fixture.start_flood(Flood { timing: FloodTiming::AtAge { age_ms: CHALLENGE_WINDOW_MS - 200 }, ..FLOOD });
    fixture.create_claims(1);
    assert_eq!(fixture.count_challenges_after(CHALLENGE_WINDOW_MS - 300), 0);
    assert_eq!(fixture.count_challenges_after(300), 1);
}

#[test]
fn challenge_the_claims_of_a_flood_that_ends_before_they_reach_the_given_age() {
    let mut fixture = Fixture::new();
    let timing = FloodTiming::AtAge { age_ms: CHALLENGE_WINDOW_MS - 500 };
    fixture.start_flood(Flood { duration_ms: 1_000, timing, ..FLOOD });
    fixture.create_claims(2);
    assert_eq!(fixture.count_challenges_after(1_500), 0);
    fixture.create_claims(1);
    assert_eq!(fixture.count_challenges_after(2 * CHALLENGE_WINDOW_MS), 2);
    assert_eq!(fixture.call("operator", ChallengerCall::GetReport).unwrap().active_flood_count, 0);
}

#[test]
fn send_invalid_challenges_at_the_given_rate_without_any_effect() {
    let mut fixture = Fixture::new();
    fixture.create_claims(1);
    fixture.simulation.run_for(CHALLENGE_WINDOW_MS - 500);
    fixture.create_claims(1);
    fixture.start_flood(Flood { duration_ms: 2_000, fraction: 0.0, invalid_per_second: 300, ..FLOOD });
    for _ in 0..30 {
        for envelope in fixture.simulation.take_messages(derive_test_key("relay")) {
            let Ok(LedgerRequest::Submit(encoded)) = envelope.decode() else {
                panic!("the relay gets only submissions")
            };
            fixture.ledger.submit(&encoded.decode().unwrap());
        }
        assert_eq!(fixture.count_challenges_after(100), 0);
    }

    let count_claims = |request: &LedgerRequest| match request {
        LedgerRequest::Submit(encoded) => match encoded.decode().unwrap() {
            Submission::Challenges(batch) => batch.body.claims.len(),
            other => panic!("unexpected submission {other:?}"),
        },
        LedgerRequest::Authorize(_) | LedgerRequest::Read(_) | LedgerRequest::GetChanges { .. } => 0,
    };
    assert_eq!(fixture.requests.borrow().iter().map(count_claims).sum::<usize>(), 600);
    let expected = ChallengerReport { active_flood_count: 0, challenge_count: 0, invalid_count: 600 };
    assert_eq!(fixture.call("operator", ChallengerCall::GetReport), Ok(expected));
}
