//! What a stranger, a member, a venue, the issuer and an auditor can read from real settlement nodes.

mod support;

use std::time::Duration;

use serde_json::Value;
use tokio::time::timeout;
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_harness::{
    network::Profile,
    sandbox::{create_sandbox_spec, fund_sandbox},
};
use vireo_protocol::{
    EncodedSubmission, Nullifier, StateKey, Stream,
    rpc::{
        Assertion, Cursor, LedgerRequest, LedgerResponse, PublicQuery, Query, ReadCapability, ReadRequest,
        ReadResult, ReadScope, Selection,
    },
    wire::{Envelope, encode},
};
use vireo_runtime::{NodeConfig, read_key_file, read_toml, write_key_file, write_secret_json, write_toml};
use vireo_transport::{Endpoint, EndpointConfig, PeerQuota, TransportEvent};

use self::support::{TIMEOUT, TestDirectory, TestNetwork, wait_until};

fn generate_key() -> SigningKey {
    SigningKey::generate(&mut rand::rng())
}

fn create_records_query(stream: Stream) -> Query {
    Query::Records { cursors: vec![Cursor { stream, sequence: 0 }], max_record_count: 100, with_counts: true }
}

fn create_read(query: Query) -> LedgerRequest {
    LedgerRequest::Read(ReadRequest {
        request_id: 0,
        min_height: 0,
        max_wait_ms: 30_000,
        query,
        held_header: None,
    })
}

fn contains_bytes(result: &ReadResult, bytes: &[u8; 32]) -> bool {
    encode(result).windows(32).any(|window| window == bytes)
}

impl TestNetwork {
    /// Starts a funded sandbox whose nodes list `auditor.key`, and in which claims stay pending.
    fn start() -> Self {
        let (directory, mut spec) =
            (TestDirectory::for_member("client-1"), create_sandbox_spec(Profile::Small));
        spec.parameters.challenge_window_ms = Duration::from_hours(1).as_millis() as u64;
        directory.create_network(&spec);
        let auditor_secret = Secret::from_bytes([7; 32]);
        write_key_file(directory.get_path("auditor.key"), &auditor_secret).unwrap();
        for index in 0..16 {
            let path = directory.get_path(&format!("net/nodes/settlement-{index}/config.toml"));
            let auditor_keys = vec![SigningKey::from_secret(&auditor_secret).get_public_key()];
            write_toml(&path, &NodeConfig { auditor_keys, ..read_toml(&path).unwrap() }).unwrap();
        }
        let test = directory.start_network();
        test.runtime.block_on(fund_sandbox(&test.network)).unwrap();
        test
    }

    fn load_node_key(&self, name: &str) -> SigningKey {
        SigningKey::from_secret(
            &NodeConfig::load(self.network.get_layout().get_config_file(name))
                .unwrap()
                .load_secret()
                .unwrap(),
        )
    }

    fn export_member_key(&self, member: &str) -> SigningKey {
        self.run_vireo(&format!("wallet export-seed --member {member} --output {member}.key"));
        SigningKey::from_secret(&read_key_file(self.get_path(&format!("{member}.key"))).unwrap())
    }

    fn sign_capability(&self, grantor: &SigningKey, reader: &PublicKey) -> ReadCapability {
        ReadCapability::new(self.network.load_configuration().unwrap().get_network_id(), grantor, reader)
    }

    /// Connects under a new key and sends each request after the previous one's response. Returns the last response,
    /// or `None` if the node closes the connection.
    fn send_requests(
        &self,
        create_capability: impl Fn(&PublicKey) -> ReadCapability,
        requests: &[LedgerRequest],
    ) -> Option<LedgerResponse> {
        let node = self.network.get_endpoints().get_node("settlement-0").unwrap();
        let config = EndpointConfig {
            addresses: [(node.key, node.address.clone())].into(),
            max_queue_age: TIMEOUT,
            ..EndpointConfig::new(generate_key())
        };
        self.runtime.block_on(async {
            let (endpoint, mut events) = Endpoint::start(config).await.unwrap();
            let capability = create_capability(&endpoint.get_public_key());
            endpoint.send(Envelope::new(node.key, &LedgerRequest::Authorize(vec![capability])));
            assert!(matches!(events.recv().await, Some(TransportEvent::Connected(_))));
            let mut response = None;
            for request in requests {
                endpoint.send(Envelope::new(node.key, request));
                let TransportEvent::Message(envelope) = timeout(TIMEOUT, events.recv()).await.unwrap()?
                else {
                    return None;
                };
                response = Some(envelope.decode().unwrap());
            }
            response
        })
    }

    fn read_with(
        &self,
        create_capability: impl Fn(&PublicKey) -> ReadCapability,
        query: Query,
    ) -> ReadResult {
        match self.send_requests(create_capability, &[create_read(query)]) {
            Some(LedgerResponse::Read { result, .. }) if result != ReadResult::Unavailable => result,
            response => panic!("expected the result of a read, got {response:?}"),
        }
    }

    fn read_as(&self, grantor: &SigningKey, query: Query) -> ReadResult {
        self.read_with(|reader| self.sign_capability(grantor, reader), query)
    }

    /// Returns the nullifier of a claim of `client-1` that the gateway of `dealer-1`, which is no party, has challenged.
    fn create_defended_claim(&self) -> Nullifier {
        self.run_vireo("order submit --id claim --instrument ZZ0000000016 --side buy --quantity 1000 --mode optimistic --dealer auto-dealer-1 --no-wait");
        let read_order = || self.read_json("order status claim", 0)[0].take();
        wait_until(|| read_order()["status"] == "pending");
        let nullifier = read_order()["nullifier"].as_str().unwrap().parse().unwrap();
        self.run_vireo(&format!("trade challenge {nullifier} --member dealer-1"));
        wait_until(|| read_order()["status"] == "defended");
        nullifier
    }
}

fn check_each_readers_rights(test: &TestNetwork, client: &SigningKey, dealer: &SigningKey) {
    let readers = [
        ("stranger", generate_key()),
        ("client", client.clone()),
        ("dealer", dealer.clone()),
        ("decision", test.load_node_key("decision-0-0")),
        ("instruction", test.load_node_key("instruction-1-0")),
        ("issuer", test.load_node_key("issuer-0")),
        ("auditor", SigningKey::from_secret(&read_key_file(test.get_path("auditor.key")).unwrap())),
    ];
    let stream = Stream::Account(client.get_public_key());
    let confirm = |assertion| Query::Confirm(Box::new(assertion));
    let trades = [0, 1].map(|venue| PublicQuery {
        selection: Selection::Trades { venue, first_height: 1 },
        max_height: u64::MAX,
    });
    let batch_count = StateKey::RecordCount(Stream::Batches(0));
    let everybody = "stranger client dealer decision instruction issuer auditor";
    for (query, expected) in [
        (create_records_query(stream), "client auditor"),
        (Query::State { keys: vec![StateKey::RecordCount(stream)] }, "client auditor"),
        (
            confirm(Assertion { entries: vec![(StateKey::RecordCount(stream), None)], ..Default::default() }),
            "client auditor",
        ),
        (
            confirm(Assertion { withheld: vec![(1, Cursor { stream, sequence: 0 })], ..Default::default() }),
            "client auditor",
        ),
        (create_records_query(Stream::Account(readers[5].1.get_public_key())), "issuer auditor"),
        (create_records_query(Stream::Disputes(0)), "decision auditor"),
        (create_records_query(Stream::Batches(1)), "instruction auditor"),
        (Query::State { keys: vec![batch_count] }, "decision auditor"),
        (confirm(Assertion { entries: vec![(batch_count, None)], ..Default::default() }), "decision auditor"),
        (Query::Public(trades[0]), "decision auditor"),
        (
            confirm(Assertion { page: Some((trades[0], Default::default())), ..Default::default() }),
            "decision auditor",
        ),
        (Query::Blocks { first_height: 1 }, "auditor"),
        (Query::State { keys: vec![StateKey::Salt] }, "auditor"),
        (Query::State { keys: vec![StateKey::PaymentBudget(client.get_public_key())] }, "auditor"),
        (Query::State { keys: vec![StateKey::Venue(0), StateKey::Bond(client.get_public_key())] }, everybody),
        (create_records_query(Stream::Changes), everybody),
        (Query::Public(PublicQuery::from_height(1)), everybody),
    ] {
        let served =
            readers.iter().filter(|(_, key)| test.read_as(key, query.clone()) != ReadResult::Unauthorized);
        assert_eq!(served.map(|(name, _)| *name).collect::<Vec<_>>().join(" "), expected, "{query:?}");
    }

    let network_id = *test.network.load_configuration().unwrap().get_network_id();
    let sign_with_expiry = |reader: &_, expiry_ms| {
        ReadCapability::with_scope(&network_id, &readers[3].1, reader, ReadScope::VenueTrades { expiry_ms })
    };
    let for_drop_copy = |reader: &_| sign_with_expiry(reader, u64::MAX);
    let sign_expired = |reader: &_| sign_with_expiry(reader, 1);
    assert_eq!(test.read_with(sign_expired, Query::Public(trades[0])), ReadResult::Unauthorized);
    let extend_expired =
        |reader: &_| ReadCapability { scope: for_drop_copy(reader).scope, ..sign_expired(reader) };
    assert_eq!(test.read_with(extend_expired, Query::Public(trades[0])), ReadResult::Unauthorized);
    let queries =
        [Query::Public(trades[0]), Query::Public(trades[1]), create_records_query(Stream::Disputes(0))];
    assert_eq!(
        queries.map(|query| test.read_with(for_drop_copy, query) != ReadResult::Unauthorized),
        [true, false, false]
    );
    let with_wider_scope = |reader: &_| ReadCapability { scope: ReadScope::All, ..for_drop_copy(reader) };
    assert_eq!(test.read_with(with_wider_scope, Query::Public(trades[0])), ReadResult::Unauthorized);

    let for_another_reader = |_: &_| test.sign_capability(client, &generate_key().get_public_key());
    assert_eq!(test.read_with(for_another_reader, create_records_query(stream)), ReadResult::Unauthorized);
    let by_another_signer = |reader: &_| ReadCapability {
        grantor: client.get_public_key(),
        ..test.sign_capability(dealer, reader)
    };
    assert_eq!(test.read_with(by_another_signer, create_records_query(stream)), ReadResult::Unauthorized);
}

fn check_that_only_parties_see_the_parties(test: &TestNetwork, claim: Nullifier, parties: [&SigningKey; 2]) {
    let list_named = |result: &ReadResult| parties.map(|key| contains_bytes(result, &key.get_public_key().0));
    let read_own_stream =
        |key: &SigningKey| test.read_as(key, create_records_query(Stream::Account(key.get_public_key())));
    let members = &test.network.get_endpoints().members;
    let challenger =
        test.load_node_key(&members.iter().find(|member| member.id.as_str() == "dealer-1").unwrap().gateway);
    wait_until(|| {
        let ReadResult::Records { blocks, .. } = read_own_stream(&challenger) else { return false };
        blocks.iter().map(|block| block.withheld.len()).sum::<usize>() == 2
    });

    let feed = test.read_as(&generate_key(), Query::Public(PublicQuery::from_height(1)));
    assert!(contains_bytes(&feed, &claim.0));
    assert_eq!([&feed, &read_own_stream(&challenger)].map(list_named), [[false; 2]; 2]);
    assert_eq!(list_named(&read_own_stream(parties[0])), [true; 2]);
}

fn check_that_only_a_funded_or_bonded_account_raises_the_quota(
    test: &TestNetwork,
    funded_keys: [&SigningKey; 2],
) {
    let is_answered = |grantor: &SigningKey| {
        let submission = EncodedSubmission(vec![0xff; PeerQuota::UNTRUSTED.max_payload_bytes].into());
        let requests = [create_read(Query::State { keys: Vec::new() }), LedgerRequest::Submit(submission)];
        test.send_requests(|reader| test.sign_capability(grantor, reader), &requests).is_some()
    };
    assert!(!is_answered(&generate_key()));
    assert!(is_answered(&test.load_node_key("challenger-0")));
    // Their common gateway has one sponsor, which leaves the other account free.
    assert!(funded_keys.into_iter().any(is_answered));
}

fn check_commands(test: &TestNetwork) {
    test.check_error(
        "history export --output refused.bin --key-file stranger.key",
        1,
        "16 settlement nodes do not list",
    );
    test.run_vireo("history export --output history.bin --key-file auditor.key");
    assert_eq!(test.read_json("audit history.bin --genesis net/genesis.json", 0)["trade_count"], 1);

    test.run_vireo("wallet export-viewing-key --output view.json");
    let mut file: Value = serde_json::from_str(&test.read_file("view.json")).unwrap();
    file["account"] = test.load_node_key("issuer-0").get_public_key().to_string().into();
    write_secret_json(test.get_path("foreign.json"), &file).unwrap();
    file.as_object_mut().unwrap().remove("read_signature").unwrap();
    write_secret_json(test.get_path("unsigned.json"), &file).unwrap();
    assert_eq!(test.read_json("trade list --viewing-key view.json", 0).as_array().unwrap().len(), 1);
    test.check_error("trade list --viewing-key foreign.json", 1, "unauthorized");
    test.check_error("trade list --viewing-key unsigned.json", 1, "export-viewing-key");
}

#[test]
fn serve_each_reader_only_what_it_may_see() {
    let test = TestNetwork::start();
    let claim = test.create_defended_claim();
    let [client, other_client, dealer] =
        ["client-1", "client-2", "auto-dealer-1"].map(|id| test.export_member_key(id));

    check_each_readers_rights(&test, &client, &dealer);
    check_that_only_parties_see_the_parties(&test, claim, [&client, &dealer]);
    check_that_only_a_funded_or_bonded_account_raises_the_quota(&test, [&client, &other_client]);
    check_commands(&test);

    // The challenger's gateway catches up over its withheld records.
    test.restart_network().network.check_processes().unwrap();
}
