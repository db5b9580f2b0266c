//! The client against a committee in which five nodes are silent or alter their answers.

use std::{
    collections::BTreeSet,
    sync::{Arc, mpsc},
};

use vireo_crypto::{Digest, PublicKey, Secret};
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate, SubmissionOutcome, VerifiedRead};
use vireo_mock_settlement::{MemoryCommittee, MemoryNode};
use vireo_protocol::{
    BondBalance, CertifiedBlock, CertifiedHeader, ChangeAction, EncodedSubmission, Event, Header, HeaderId,
    HeldHeader, LedgerFork, NodeAddress, Parameters, RULES_VERSION, Receipt, Record, Rules, StateKey,
    StateValue, StopReason, Stream, Submission, UnsupportedRules, build_record_tree,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT},
    rpc::{
        Cursor, InvalidReason, LedgerRequest, LedgerResponse, Query, ReadRequest, ReadResult, SubmitStatus,
    },
    wire::{Envelope, Outbox},
};
use vireo_prover::testing::{OPENING_BOND, TestNetwork, create_genesis_spec, derive_test_key};
use vireo_runtime::{Core, Effects, Input};

const DEPOSIT_COUNT: usize = 6;

/// Alters a faulty node's response, or returns `None` to drop it.
type Fault = Box<dyn FnMut(LedgerResponse) -> Option<LedgerResponse>>;

struct Fixture {
    committee: MemoryCommittee,
    client: LedgerClient,
    nodes: Vec<(PublicKey, MemoryNode)>,
    fault: Fault,
    outbox: Outbox,
    now_ms: u64,
    updates: Vec<LedgerUpdate>,
    /// The bytes per millisecond of the client's link, which the responses in transit share equally.
    link_rate: Option<usize>,
    /// The responses in transit, each with its remaining bytes and its earliest arrival.
    transfers: Vec<(Envelope, usize, u64)>,
    /// The delay of each node's responses.
    delays_ms: [u64; SETTLEMENT_NODE_COUNT],
    /// The node that last answered a poll with a record.
    source_node: Option<PublicKey>,
    /// A node whose responses stay in transit.
    stalled_node: Option<PublicKey>,
    /// The records in all answers to polls so far.
    sent_record_count: usize,
    max_record_count: u32,
    /// The first sequences of the latest step's reads of records.
    read_offsets: BTreeSet<u64>,
}

impl Fixture {
    fn new(seed: u8, fault: Fault) -> Self {
        let (configuration, spec) =
            (TestNetwork::default().configuration, create_genesis_spec(Parameters::default()));
        let committee = MemoryCommittee::new(spec);
        let nodes =
            configuration.settlement_nodes.iter().map(|key| (*key, committee.create_node())).collect();
        let client =
            LedgerClient::new(configuration, &Secret::from_bytes([seed; 32]), ClientOptions::for_gateway());
        Self {
            committee,
            client,
            nodes,
            fault,
            outbox: Outbox::default(),
            now_ms: 0,
            updates: Vec::new(),
            link_rate: None,
            transfers: Vec::new(),
            delays_ms: Default::default(),
            source_node: None,
            stalled_node: None,
            sent_record_count: 0,
            max_record_count: u32::MAX,
            read_offsets: BTreeSet::new(),
        }
    }

    fn wait_for_read(&mut self) -> VerifiedRead {
        loop {
            self.run_for(10);
            for update in self.updates.drain(..) {
                if let LedgerUpdate::Read { result, .. } = update {
                    return result.unwrap();
                }
            }
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            self.now_ms += 10;
            self.updates.extend(self.client.advance(self.now_ms, &mut self.outbox));
            let requests = self.outbox.envelopes.drain(..);
            let requests =
                Vec::from_iter(requests.map(|request| limit_records(&request, self.max_record_count)));
            self.read_offsets = (requests.iter())
                .filter_map(|request| match request.decode().ok()? {
                    LedgerRequest::Read(ReadRequest {
                        query: Query::Records { cursors, with_counts: false, .. },
                        ..
                    }) => Some(cursors.first()?.sequence),
                    _ => None,
                })
                .collect();
            for (index, (key, node)) in self.nodes.iter_mut().enumerate() {
                let mut effects = Effects::default();
                for request in requests.iter().filter(|request| request.peer == *key) {
                    node.handle_input(
                        self.now_ms,
                        Input::Message(Envelope { peer: derive_test_key("client-0"), ..request.clone() }),
                        &mut effects,
                    );
                }
                node.advance(self.now_ms, &mut effects);
                for envelope in effects.outbox.envelopes {
                    let response = envelope.decode().unwrap();
                    let response =
                        if index < SETTLEMENT_FAULT_BOUND { (self.fault)(response) } else { Some(response) };
                    if let Some(response) = response {
                        if let LedgerResponse::Read {
                            result: ReadResult::Records { blocks, counts: None },
                            ..
                        } = &response
                            && !blocks.is_empty()
                        {
                            self.source_node = Some(*key);
                            self.sent_record_count +=
                                blocks.iter().map(|block| block.records.len()).sum::<usize>();
                        }
                        let envelope = Envelope::new(*key, &response);
                        let arrival_ms = self.now_ms + self.delays_ms[index];
                        self.transfers.push((envelope.clone(), envelope.payload.len(), arrival_ms));
                    }
                }
            }
            let share_bytes =
                self.link_rate.map_or(usize::MAX, |rate| 10 * rate / self.transfers.len().max(1));
            self.transfers.retain_mut(|(envelope, remaining_bytes, arrival_ms)| {
                if Some(envelope.peer) == self.stalled_node || self.now_ms < *arrival_ms {
                    return true;
                }
                *remaining_bytes = remaining_bytes.saturating_sub(share_bytes);
                if *remaining_bytes == 0 {
                    self.updates.extend(self.client.handle_message(self.now_ms, envelope));
                }
                *remaining_bytes > 0
            });
        }
    }
}

fn alter_reads(mut alter: impl FnMut(&mut ReadResult) + 'static) -> Fault {
    Box::new(move |mut response| {
        if let LedgerResponse::Read { result, .. } = &mut response {
            alter(result);
        }
        Some(response)
    })
}

fn create_fault(name: &str) -> Fault {
    let mut first_state = None;
    match name {
        "silent" => Box::new(|_| None),
        "refusing" => Box::new(|response| match response {
            LedgerResponse::Changes { .. } | LedgerResponse::Sending { .. } => None,
            LedgerResponse::Submitted { digest, .. } => Some(LedgerResponse::Submitted {
                digest,
                status: SubmitStatus::Invalid { reason: InvalidReason::Malformed },
            }),
            LedgerResponse::Read { request_id, .. } => {
                Some(LedgerResponse::Read { request_id, result: ReadResult::Unavailable })
            }
        }),
        "withholding" => alter_reads(|result| {
            if let ReadResult::Records { blocks, .. } = result {
                blocks.clear();
            }
        }),
        "skipping" => alter_reads(|result| {
            if let ReadResult::Records { blocks, .. } = result
                && let Some(block) = blocks.first_mut()
            {
                block.records.remove(0);
            }
        }),
        "forging" => alter_reads(|result| match result {
            ReadResult::Records { blocks, .. } => {
                for proved in blocks.iter_mut().flat_map(|block| &mut block.records) {
                    if let Event::PaymentApplied(payment) = &mut proved.record.event {
                        payment.nullifier.0[0] ^= 1;
                    }
                }
            }
            ReadResult::State(state) => state.values[0] = None,
            ReadResult::Confirmed(is_confirmed) => *is_confirmed = true,
            _ => {}
        }),
        "undercounting" => alter_reads(|result| match result {
            ReadResult::Records { blocks, counts } => {
                blocks.clear();
                counts.iter_mut().for_each(|counts| counts.values.fill(None));
            }
            ReadResult::Confirmed(is_confirmed) => *is_confirmed = true,
            _ => {}
        }),
        "redacting" => alter_reads(|result| match result {
            ReadResult::Records { blocks, .. } => {
                for block in blocks {
                    let positions = block.records.iter().flat_map(|proved| proved.record.list_positions());
                    let positions = positions
                        .filter(|(stream, _)| *stream == Stream::Account(derive_test_key("client-0")));
                    block.withheld =
                        positions.map(|(stream, sequence)| Cursor { stream, sequence }).collect();
                    block.records.clear();
                }
            }
            ReadResult::Confirmed(is_confirmed) => *is_confirmed = true,
            _ => {}
        }),
        "uncertified" => alter_reads(|result| {
            if let ReadResult::Records { blocks, .. } = result {
                blocks.iter_mut().skip(1).for_each(|block| block.certificate.header.ledger_time_ms += 1);
            }
        }),
        "stale" => alter_reads(move |result| {
            if let ReadResult::State(state) = result {
                *state = first_state.get_or_insert(state.clone()).clone();
            }
        }),
        _ => unreachable!(),
    }
}

const FAULT_NAMES: [&str; 8] =
    ["silent", "refusing", "withholding", "skipping", "forging", "undercounting", "redacting", "stale"];

#[test]
fn deliver_every_record_once_and_in_order_before_reporting_completeness() {
    let mut network = TestNetwork::default();
    for _ in 0..DEPOSIT_COUNT {
        network.create_funding("client-0", vec![(network.get_asset_id("USD"), 1)]);
    }
    let mut expected_nullifiers: Vec<_> = network
        .deposits
        .iter()
        .map(|deposit| deposit.body.compute_nullifier(network.configuration.get_network_id()))
        .collect();
    expected_nullifiers.sort();
    for (name, seed) in FAULT_NAMES.into_iter().flat_map(|name| (0..8).map(move |seed| (name, seed))) {
        let mut fixture = Fixture::new(seed, create_fault(name));
        fixture
            .client
            .subscribe(Cursor { stream: Stream::Account(derive_test_key("client-0")), sequence: 0 });
        for deposit in &network.deposits {
            let submission = EncodedSubmission::new(&Submission::Payment(deposit.clone()));
            fixture.client.submit(fixture.now_ms, submission, &mut fixture.outbox);
            fixture.run_for(60);
        }
        fixture.run_for(8_000);
        let (mut nullifiers, mut complete_height, mut stored_count) = (Vec::new(), 0, 0);
        for update in &fixture.updates {
            match update {
                LedgerUpdate::Receipt { sequence, receipt, .. } => {
                    let Event::PaymentApplied(payment) = receipt.get_event() else {
                        panic!("unexpected event")
                    };
                    assert_eq!(*sequence, nullifiers.len() as u64, "{name}, seed {seed}");
                    assert!(receipt.get_header().height > complete_height, "{name}, seed {seed}");
                    nullifiers.push(payment.nullifier);
                }
                LedgerUpdate::Complete(header) => complete_height = header.height,
                LedgerUpdate::Submission { outcome, .. } => {
                    stored_count += usize::from(*outcome == SubmissionOutcome::Stored)
                }
                LedgerUpdate::Read { .. }
                | LedgerUpdate::Configuration(_)
                | LedgerUpdate::Withheld { .. } => {
                    panic!("no read, change or challenge was started")
                }
            }
        }
        nullifiers.sort();
        assert_eq!((&nullifiers, stored_count), (&expected_nullifiers, DEPOSIT_COUNT), "{name}, seed {seed}");
        assert!(complete_height > 40, "{name}, seed {seed}: complete_height is {complete_height}");
    }
}

#[test]
fn never_read_forged_state_or_state_older_than_a_held_header() {
    for name in FAULT_NAMES {
        let mut fixture = Fixture::new(1, create_fault(name));
        for _ in 0..SETTLEMENT_NODE_COUNT {
            let held_height = fixture.client.get_header().map_or(0, |header| header.height);
            let query = Query::State { keys: vec![StateKey::Bond(derive_test_key("challenger"))] };
            fixture.client.read(fixture.now_ms, query, &mut fixture.outbox);
            fixture.run_for(5_000);
            let mut reads =
                fixture.updates.drain(..).filter(|update| matches!(update, LedgerUpdate::Read { .. }));
            let Some(LedgerUpdate::Read { result: Ok(VerifiedRead::State { header, values }), .. }) =
                reads.next()
            else {
                panic!("{name}: the read did not succeed");
            };
            assert!(header.height >= held_height, "{name}");
            assert_eq!(
                values,
                [Some(StateValue::Bond(BondBalance { available: OPENING_BOND, locked: 0 }))],
                "{name}"
            );
        }
    }
}

#[test]
fn report_no_stale_state_as_complete_after_a_restart() {
    for seed in 0..16 {
        let mut first_counts = None;
        let repeat_first_counts = alter_reads(move |result| {
            if let ReadResult::Records { counts: Some(counts), .. } = result {
                *counts = first_counts.get_or_insert(counts.clone()).clone();
            }
        });
        let mut fixture = Fixture::new(seed, repeat_first_counts);
        fixture.run_for(5_000);
        let held_height = fixture.client.get_header().unwrap().height;
        let (configuration, seed) = (TestNetwork::default().configuration, Secret::from_bytes([!seed; 32]));
        fixture.client = LedgerClient::new(configuration, &seed, ClientOptions::for_gateway());
        fixture.updates.clear();
        fixture.run_for(1_000);
        let first_update = fixture.updates.first();
        assert!(
            matches!(first_update, Some(LedgerUpdate::Complete(header)) if header.height >= held_height),
            "{first_update:?} after held_height {held_height}"
        );
    }
}

#[test]
fn report_a_fork_only_for_a_valid_certificate_of_another_header_at_the_held_height() {
    let (sender, receiver) = mpsc::channel();
    let record_certificates = alter_reads(move |result| {
        result.find_state().into_iter().for_each(|state| sender.send(state.certificate.clone()).unwrap())
    });
    let mut fixture = Fixture::new(1, record_certificates);
    fixture.run_for(1_000);
    let (certificate, configuration) = (receiver.try_recv().unwrap(), TestNetwork::default().configuration);
    let find_fork = |held, certificate: &CertifiedHeader| {
        let mut client = LedgerClient::new(
            configuration.clone(),
            &Secret::from_bytes([1; 32]),
            ClientOptions::for_gateway(),
        );
        client.require_header(HeldHeader { id: held, change_count: 0 });
        let response = LedgerResponse::Read { request_id: 0, result: ReadResult::Fork(certificate.clone()) };
        client.handle_response(0, &configuration.settlement_nodes[0], response);
        let mut outbox = Outbox::default();
        client.advance(0, &mut outbox);
        outbox.stop_reason
    };
    let certified = certificate.header.compute_id(configuration.get_network_id());
    let header = Header { state_root: Digest([1; 32]), ..certificate.header };
    assert_eq!(find_fork(certified, &CertifiedHeader { header, ..certificate.clone() }), None);
    assert_eq!(find_fork(certified, &certificate), None);
    let held = HeaderId { digest: Digest([1; 32]), ..certified };
    assert_eq!(find_fork(HeaderId { height: held.height + 1, ..held }, &certificate), None);
    assert_eq!(
        find_fork(held, &certificate),
        Some(StopReason::Fork(LedgerFork { held, other_digest: certified.digest }))
    );
}

#[test]
fn stop_only_for_a_certified_adoption_of_unsupported_rules() {
    let network = TestNetwork::default();
    let mut change = network.sign_change(ChangeAction::ChangeMarket { digest: Digest([1; 32]) }, Vec::new());
    let version = RULES_VERSION + 1;
    change.change.action = ChangeAction::AdoptRules(Rules { version, ..network.configuration.get_rules() });
    let records = vec![Record { event: Event::ConfigurationChanged(change.into()), sequences: vec![0] }];
    let header = Header {
        height: 1,
        change_count: 1,
        record_root: build_record_tree(&records).get_root(),
        ..Default::default()
    };
    let find_stop_reason = |signed_header| {
        let certificate = CertifiedHeader { header, ..network.certify_header(signed_header) };
        let receipts = CertifiedBlock { certificate, records: records.clone() }.list_change_receipts();
        let mut client = LedgerClient::new(
            network.configuration.clone(),
            &Secret::from_bytes([1; 32]),
            ClientOptions::for_gateway(),
        );
        let (response, mut outbox) =
            (LedgerResponse::Changes { receipts, change_count: 1 }, Outbox::default());
        client.handle_response(0, &network.configuration.settlement_nodes[0], response);
        client.advance(0, &mut outbox);
        outbox.stop_reason
    };
    assert_eq!(find_stop_reason(Header { height: 2, ..header }), None);
    assert_eq!(find_stop_reason(header), Some(StopReason::UnsupportedRules(UnsupportedRules { version })));
}

#[test]
fn report_a_submission_that_honest_nodes_refuse() {
    let mut fixture = Fixture::new(1, create_fault("silent"));
    fixture.client.submit(0, EncodedSubmission(vec![0xff].into()), &mut fixture.outbox);
    fixture.run_for(100);
    let is_invalid = |update: &LedgerUpdate| {
        matches!(update, LedgerUpdate::Submission { outcome: SubmissionOutcome::Invalid { .. }, .. })
    };
    assert!(fixture.updates.iter().any(is_invalid));
}

#[test]
fn report_a_change_before_any_later_receipt_and_reach_the_new_node() {
    let (mut network, key) = (TestNetwork::default(), derive_test_key("new"));
    let address = NodeAddress { key, address: "host:1".into(), consensus_address: Some("host:2".into()) };
    let change = network.sign_change(ChangeAction::ReplaceSettlementNode { index: 15, key }, vec![address]);
    network.create_funding("client-0", vec![(network.get_asset_id("USD"), 1)]);
    for (name, seed) in FAULT_NAMES.into_iter().flat_map(|name| (0..4).map(move |seed| (name, seed))) {
        let mut fixture = Fixture::new(seed, create_fault(name));
        fixture
            .client
            .subscribe(Cursor { stream: Stream::Account(derive_test_key("client-0")), sequence: 0 });
        fixture.committee.submit(&Submission::Change(Box::new(change.clone())));
        fixture.nodes[15].0 = key;
        fixture.run_for(100);
        fixture.committee.submit(&Submission::Payment(network.deposits[0].clone()));
        fixture.run_for(8_000);

        let expected = fixture.committee.get_configuration();
        let mut updates =
            (fixture.updates.iter()).filter(|update| !matches!(update, LedgerUpdate::Complete(_)));
        assert!(
            matches!(updates.next(), Some(LedgerUpdate::Configuration(actual)) if *actual == expected),
            "{name}"
        );
        assert!(
            matches!(updates.next(), Some(LedgerUpdate::Receipt { receipt, .. }) if receipt.get_header().epoch == 1)
        );
        assert!(updates.next().is_none(), "{name}, seed {seed}");
        assert_eq!(fixture.outbox.configuration, Some(expected));

        let submission = EncodedSubmission::new(&Submission::Payment(network.deposits[0].clone()));
        fixture.client.submit(fixture.now_ms, submission, &mut fixture.outbox);
        assert!(fixture.outbox.envelopes.iter().any(|envelope| envelope.peer == key));
    }
}

#[test]
fn deliver_a_backlog_over_a_link_on_which_a_full_page_outlasts_the_timeout() {
    const RECORD_COUNT: usize = 4_096;
    let (mut network, mut fixture) = (TestNetwork::default(), Fixture::new(1, create_fault("silent")));
    for index in 0..RECORD_COUNT {
        network.create_funding("client-0", vec![(network.get_asset_id("USD"), 1)]);
        fixture.committee.submit(&Submission::Payment(network.deposits[index].clone()));
    }
    fixture.run_for(1_000);
    fixture.link_rate = Some(500);
    fixture.client.subscribe(Cursor { stream: Stream::Account(derive_test_key("client-0")), sequence: 0 });
    fixture.run_for(40_000);
    let receipts = fixture.updates.iter().filter(|update| matches!(update, LedgerUpdate::Receipt { .. }));
    assert_eq!(receipts.count(), RECORD_COUNT);
}

/// Returns a fixture whose ledger has `deposits` in blocks of 16, and whose client has begun to read them in ranges.
fn create_backlog_fixture(seed: u8, fault: Fault, deposits: &[Submission]) -> Fixture {
    let mut fixture = Fixture::new(seed, fault);
    for block in deposits.chunks(16) {
        block.iter().for_each(|deposit| _ = fixture.committee.submit(deposit));
        fixture.run_for(100);
    }
    fixture.updates.clear();
    fixture.client.enable_range_reads(256);
    fixture.client.subscribe(Cursor { stream: Stream::Account(derive_test_key("client-0")), sequence: 0 });
    fixture.max_record_count = 1;
    let deadline_ms = fixture.now_ms + 5_000;
    while fixture.read_offsets.len() < 3 {
        assert!(fixture.now_ms < deadline_ms, "the client has not requested three ranges together");
        fixture.run_for(10);
    }
    fixture
}

/// Returns the receipts before the first [`LedgerUpdate::Complete`], and checks their sequences.
#[track_caller]
fn list_backlog(fixture: &Fixture) -> Vec<Arc<Receipt>> {
    let end = fixture.updates.iter().position(|update| matches!(update, LedgerUpdate::Complete(_)));
    let updates = fixture.updates[..end.expect("the client has not caught up")].iter().zip(0..);
    let check_update = |(update, expected_sequence): (&LedgerUpdate, u64)| match update {
        LedgerUpdate::Receipt { sequence, receipt, .. } if *sequence == expected_sequence => receipt.clone(),
        _ => panic!("expected the receipt of sequence {expected_sequence}, got {update:?}"),
    };
    updates.map(check_update).collect()
}

/// Lets no node return more than `record_count` records, as if the others exceeded its limit of bytes.
fn limit_records(request: &Envelope, record_count: u32) -> Envelope {
    match request.decode() {
        Ok(LedgerRequest::Read(mut read)) => {
            if let Query::Records { max_record_count, .. } = &mut read.query {
                *max_record_count = record_count.min(*max_record_count);
            }
            Envelope::new(request.peer, &LedgerRequest::Read(read))
        }
        _ => request.clone(),
    }
}

#[test]
fn read_a_backlog_from_several_nodes_at_once_although_five_are_faulty() {
    let deposits = create_deposits(1_600);
    for (name, seed) in FAULT_NAMES.into_iter().chain(["uncertified"]).zip(0..) {
        let mut fixture = create_backlog_fixture(seed, create_fault(name), &deposits);
        fixture.max_record_count = 200;
        fixture.run_for(10_000);

        let (receipts, configuration) = (list_backlog(&fixture), fixture.client.get_configuration());
        assert_eq!(receipts.len(), deposits.len(), "{name}");
        for receipt in receipts.iter().step_by(16) {
            assert_eq!(receipt.verify(configuration, &mut rand::rng()), Ok(()), "{name}");
        }
    }
}

#[test]
fn read_a_backlog_in_ranges_over_a_slow_link() {
    let deposits = create_deposits(4_096);
    let mut fixture = create_backlog_fixture(1, create_fault("silent"), &deposits);
    (fixture.link_rate, fixture.max_record_count) = (Some(500), u32::MAX);
    fixture.run_for(40_000);
    assert_eq!(list_backlog(&fixture).len(), deposits.len());
}

/// Returns a fixture whose client has received each of `deposits`, at intervals of 100 ms, after an idle second.
fn create_following_fixture(seed: u8, deposits: &[Submission]) -> Fixture {
    let mut fixture = Fixture::new(seed, Box::new(Some));
    fixture.client.subscribe(Cursor { stream: Stream::Account(derive_test_key("client-0")), sequence: 0 });
    fixture.run_for(1_000);
    for deposit in deposits {
        fixture.committee.submit(deposit);
        fixture.run_for(100);
    }
    fixture
}

fn create_deposits(deposit_count: usize) -> Vec<Submission> {
    let mut network = TestNetwork::default();
    for _ in 0..deposit_count {
        network.create_funding("client-0", vec![(network.get_asset_id("USD"), 1)]);
    }
    network.deposits.into_iter().map(Submission::Payment).collect()
}

#[test]
fn deliver_a_record_within_250_ms_although_the_polled_node_stalls() {
    let deposits = create_deposits(12);
    // The stall starts at each phase of the audits.
    for (seed, earlier_count) in (0..16).zip((4..12).cycle()) {
        let mut fixture = create_following_fixture(seed, &deposits[..earlier_count]);
        fixture.stalled_node = fixture.source_node;

        fixture.committee.submit(&deposits[earlier_count]);
        fixture.run_for(250);

        let receipts = fixture.updates.iter().filter(|update| matches!(update, LedgerUpdate::Receipt { .. }));
        assert_eq!(receipts.count(), earlier_count + 1, "seed {seed}");
    }
}

#[test]
fn move_the_poll_to_a_near_node() {
    const NEAR_NODE_COUNT: usize = 4;
    let deposit = &create_deposits(1)[0];
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed, Box::new(Some));
        // A steady flow of records leaves no time for a backup poll either.
        let options = ClientOptions { backup_poll_delay_ms: None, ..ClientOptions::for_gateway() };
        let configuration = fixture.client.get_configuration().clone();
        fixture.client = LedgerClient::new(configuration.clone(), &Secret::from_bytes([seed; 32]), options);
        fixture.delays_ms.fill(30);
        fixture
            .client
            .subscribe(Cursor { stream: Stream::Account(derive_test_key("client-0")), sequence: 0 });
        fixture.run_for(1_000);
        fixture.delays_ms[SETTLEMENT_NODE_COUNT - NEAR_NODE_COUNT..].fill(0);
        fixture.run_for(20_000);

        fixture.committee.submit(deposit);
        fixture.run_for(500);

        let near_nodes = &configuration.settlement_nodes[SETTLEMENT_NODE_COUNT - NEAR_NODE_COUNT..];
        assert!(near_nodes.contains(&fixture.source_node.unwrap()), "seed {seed}");
    }
}

#[test]
fn start_without_a_timeout_although_five_nodes_are_down() {
    let deposit = &create_deposits(1)[0];
    for seed in 0..32 {
        let mut fixture = Fixture::new(seed, create_fault("silent"));
        fixture.committee.submit(deposit);
        fixture.run_for(1_000);
        fixture.client = Fixture::new(seed, create_fault("silent")).client;
        fixture.updates.clear();

        fixture
            .client
            .subscribe(Cursor { stream: Stream::Account(derive_test_key("client-0")), sequence: 0 });
        fixture.client.read(fixture.now_ms, Query::State { keys: Vec::new() }, &mut fixture.outbox);
        fixture.run_for(100);

        let count_updates = |is_match: fn(&LedgerUpdate) -> bool| {
            fixture.updates.iter().filter(|update| is_match(update)).count()
        };
        let counts = [
            count_updates(|update| matches!(update, LedgerUpdate::Receipt { .. })),
            count_updates(|update| matches!(update, LedgerUpdate::Complete(_))),
            count_updates(|update| matches!(update, LedgerUpdate::Read { result: Ok(_), .. })),
        ];
        assert_eq!(counts, [1, 1, 1], "seed {seed}");
    }
}

#[test]
fn read_from_no_silent_node_while_a_quorum_answers() {
    let mut fixture = Fixture::new(1, create_fault("silent"));
    fixture.committee.submit(&create_deposits(1)[0]);
    for _ in 0..32 {
        fixture.run_for(1_000);
        let start_ms = fixture.now_ms;

        fixture.client.read(start_ms, Query::State { keys: Vec::new() }, &mut fixture.outbox);
        fixture.wait_for_read();

        assert!(fixture.now_ms - start_ms < 100, "the read at {start_ms} ms ended at {} ms", fixture.now_ms);
    }
}

#[test]
fn deliver_records_that_five_nodes_announce_and_never_send() {
    let deposits = create_deposits(200);
    for seed in 0..16 {
        let mut fixture = create_following_fixture(seed, &[]);
        fixture.fault =
            Box::new(|response| matches!(response, LedgerResponse::Sending { .. }).then_some(response));

        for block_deposits in deposits.chunks(20) {
            block_deposits.iter().for_each(|deposit| _ = fixture.committee.submit(deposit));
            fixture.run_for(100);
        }
        fixture.run_for(3_000);

        let receipts = fixture.updates.iter().filter(|update| matches!(update, LedgerUpdate::Receipt { .. }));
        assert_eq!(receipts.count(), deposits.len(), "seed {seed}");
    }
}

#[test]
fn poll_one_node_while_records_keep_arriving() {
    let deposits = create_deposits(40);

    let fixture = create_following_fixture(1, &deposits);

    // Both polls return the first record after the idle second.
    assert!(fixture.sent_record_count <= deposits.len() + 1, "{} records", fixture.sent_record_count);
}

#[test]
fn keep_up_with_records_that_fill_two_thirds_of_a_slow_link() {
    let deposits = create_deposits(1_800);
    for seed in 0..4 {
        let mut fixture = create_following_fixture(seed, &[]);
        fixture.link_rate = Some(200);

        for block_deposits in deposits.chunks(25) {
            for deposit in block_deposits {
                fixture.committee.submit(deposit);
            }
            fixture.run_for(100);
        }
        fixture.run_for(1_000);

        let receipts = fixture.updates.iter().filter(|update| matches!(update, LedgerUpdate::Receipt { .. }));
        assert_eq!(receipts.count(), deposits.len(), "seed {seed}");
    }
}

#[test]
fn keep_up_after_a_burst_with_records_that_fill_half_of_a_slow_link() {
    let deposits = create_deposits(1_800);
    let mut fixture = create_following_fixture(0, &[]);
    fixture.link_rate = Some(250);

    for (index, block_deposits) in deposits.chunks(25).enumerate() {
        for deposit in block_deposits {
            fixture.committee.submit(deposit);
        }
        // Four blocks are certified together.
        fixture.run_for(if (10..13).contains(&index) { 0 } else { 100 });
    }
    fixture.run_for(1_000);

    let receipts = fixture.updates.iter().filter(|update| matches!(update, LedgerUpdate::Receipt { .. }));
    assert_eq!(receipts.count(), deposits.len(), "the copies of the second poll fill the link");
}

#[test]
fn locate_a_nullifier_no_later_than_a_correct_node() {
    for (seed, node_count) in (0..16).zip([16, 6].into_iter().cycle()) {
        let overstate_height = alter_reads(|result| {
            if let ReadResult::Located { first_height } = result {
                *first_height = u64::MAX;
            }
        });
        let mut fixture = Fixture::new(seed, overstate_height);
        fixture.run_for(1_000);
        fixture.nodes.truncate(node_count);
        let query = Query::Locate(vireo_protocol::Nullifier([1; 32]));
        fixture.client.read(fixture.now_ms, query, &mut fixture.outbox);
        let read = fixture.wait_for_read();
        assert!(matches!(read, VerifiedRead::Locate { first_height: 1 }), "{read:?} for seed {seed}");
    }
}

#[test]
fn read_the_latest_header_although_five_nodes_lag() {
    for seed in 0..16 {
        let mut fixture = Fixture::new(seed, create_fault("stale"));
        fixture.run_for(1_000);
        fixture.client.broadcast_query(Query::State { keys: Vec::new() }, &mut fixture.outbox);
        fixture.run_for(5_000);
        let certified_height = fixture.client.get_header().unwrap().height;
        let (configuration, secret) = (TestNetwork::default().configuration, Secret::from_bytes([!seed; 32]));
        fixture.client = LedgerClient::new(configuration, &secret, ClientOptions::for_gateway());
        fixture.client.read_latest_header(fixture.now_ms, &mut fixture.outbox);
        let read = fixture.wait_for_read();
        assert!(
            matches!(read, VerifiedRead::State { header, .. } if header.height >= certified_height),
            "{read:?}"
        );
    }
}
