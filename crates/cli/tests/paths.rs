//! S3 with different notes: a client signs each order twice, and both venues' quorums sign an instruction for it.
//!
//! The two instructions share no note, so only the order's nullifier can refuse the second. A gateway signs a second
//! attempt only after a fault, so the test signs as the members and as the quorums.

mod support;

use std::{collections::HashSet, env, path::Path, sync::Arc, time::Duration};

use tokio::{
    sync::mpsc::Receiver,
    time::{Instant, timeout, timeout_at},
};
use vireo_checker::{Promise, check_run};
use vireo_client::{ClientOptions, LedgerClient, LedgerUpdate, SubmissionOutcome};
use vireo_crypto::{Digest, Secret, SigningKey};
use vireo_harness::{
    history::{HISTORY_FILE_NAME, HISTORY_VERSION, HistoryRecord, HistoryWriter},
    network::{Network, create_network},
};
use vireo_instruction::{
    KeyShare,
    signing::{NonceGenerator, sign_with_key_shares},
};
use vireo_market::{Auction, Response};
use vireo_protocol::{
    EncodedSubmission, Event, Mode, Parameters, PaymentKind, Refusal, Side, Stream, Submission, VenueId,
    rpc::Cursor, wire::Outbox,
};
use vireo_prover::{
    AccountKeys, Funding, OrderDraft, PaymentDraft, PayoutDraft, create_order, create_payment, create_quote,
    open_payout_memo,
    testing::{BOND_ID, TestNetwork, create_genesis_spec, derive_test_keys},
};
use vireo_runtime::{NodeConfig, SystemClock, WallClock};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use self::support::{EXECUTABLE, create_minimal_spec};

/// Overrides the number of rounds, which is 2.
const ROUND_COUNT_VARIABLE: &str = "VIREO_TEST_ROUND_COUNT";
const ORDERS_PER_ROUND: usize = 250;
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

/// Builds submissions with the keys of the network's issuer and of three members of each quorum.
struct Signer {
    builder: TestNetwork,
    issuer: AccountKeys,
    key_shares: [[KeyShare; 3]; 2],
}

impl Signer {
    fn load(network: &Network) -> Self {
        let load_config = |name: &str| NodeConfig::load(network.get_layout().get_config_file(name)).unwrap();
        let load_key_share = |venue, index| {
            KeyShare::load(&load_config(&format!("instruction-{venue}-{index}")).key_share_file.unwrap())
                .unwrap()
        };
        let issuer_secret = load_config(&network.get_endpoints().get_issuer().name).load_secret().unwrap();
        let mut builder = TestNetwork::new(create_genesis_spec(Parameters::default()));
        (builder.genesis, builder.expiry_ms) = (network.load_genesis().unwrap(), 3_600_000);
        Self {
            builder,
            issuer: AccountKeys::from_seed(&issuer_secret),
            key_shares: [0, 1].map(|venue| [0, 1, 2].map(|index| load_key_share(venue, index))),
        }
    }

    /// Returns a deposit of one note for each order of a round, and those notes.
    fn create_deposit(&mut self, owner: &AccountKeys, asset: &str) -> (Submission, Vec<Funding>) {
        let amounts = vec![(self.builder.get_asset_id(asset), 200_000_000); ORDERS_PER_ROUND];
        let draft = PaymentDraft {
            kind: PaymentKind::Deposit,
            payment_tag: Digest(rand::random()),
            funding: Funding::default(),
            payouts: vec![PayoutDraft { payee: owner.address, amounts }],
            expiry_ms: self.builder.expiry_ms,
        };
        let TestNetwork { genesis, rng, .. } = &mut self.builder;
        let deposit = create_payment(&self.issuer, genesis, draft, rng).unwrap();
        let (payout, nullifier) =
            (&deposit.body.payouts[0], deposit.body.compute_nullifier(genesis.get_network_id()));
        let openings = open_payout_memo(&payout.memo, &owner.viewing_key).unwrap();
        let notes = payout.outputs.iter().zip(openings).enumerate().map(|(index, (output, opening))| {
            let mut funding = Funding::default();
            funding.add_notes(&[output.create_note(payout.owner, nullifier, index).body], opening);
            funding
        });
        let notes = notes.collect();
        (Submission::Payment(deposit), notes)
    }

    /// Returns two deposits, and the batch in which `venue` spends them on the orders of `round`.
    fn create_attempts(&mut self, round: usize, venue: VenueId) -> ([Submission; 2], Submission) {
        let (client, dealer) = (derive_test_keys("client-0"), derive_test_keys("dealer-0"));
        let (cash_deposit, cash_notes) = self.create_deposit(&client, "USD");
        let (bond_deposit, bond_notes) = self.create_deposit(&dealer, BOND_ID);
        let line = self.builder.create_line(BOND_ID, Side::Buy, "1000000", Some("99.75"));
        let TestNetwork { genesis, market, rng, expiry_ms, .. } = &mut self.builder;
        let create_auction = |(index, (cash, bonds))| {
            let reference = format!("{round}-{index}");
            let draft = OrderDraft {
                order_tag: client.viewing_key.derive_order_tag(&reference),
                attempt: venue,
                reference,
                lines: vec![line.clone()],
                dealers: vec![dealer.get_account()],
                venues: vec![venue],
                is_claim_allowed: true,
                expiry_ms: *expiry_ms,
                funding: cash,
            };
            let (order, digest) =
                create_order(&client, genesis.get_network_id(), market, draft, rng).unwrap();
            let quote =
                create_quote(&dealer, &digest, vec![line.limit_price.unwrap()], bonds, *expiry_ms, rng);
            Auction { order, responses: vec![Response::Quote(quote)] }
        };
        let auctions: Vec<_> =
            cash_notes.into_iter().zip(bond_notes).enumerate().map(create_auction).collect();
        let (draft, _) = self.builder.create_batch_draft(venue, &auctions, Mode::Optimistic);
        let TestNetwork { genesis, rng, .. } = &mut self.builder;
        let key_shares = self.key_shares[usize::from(venue)].each_ref();
        let mut nonces = NonceGenerator::new(&Secret::generate(rng));
        let signature =
            sign_with_key_shares(&key_shares, &draft.compute_digest(genesis), &mut nonces).unwrap();
        let proof = draft.create_proof(genesis, rng).unwrap();
        ([cash_deposit, bond_deposit], Submission::Instructions(draft.into_batch(proof, signature)))
    }
}

/// Submits to all settlement nodes, and follows the events of the client.
struct Ledger {
    client: LedgerClient,
    endpoint: Endpoint,
    messages: Receiver<TransportEvent>,
    started_at: Instant,
    events: Vec<Event>,
    unstored_digests: HashSet<Digest>,
}

impl Ledger {
    async fn connect(network: &Network) -> Self {
        let secret = Secret::generate(&mut rand::rng());
        let addresses = network.get_endpoints().create_address_book();
        let config = EndpointConfig { addresses, ..EndpointConfig::new(SigningKey::from_secret(&secret)) };
        let (endpoint, messages) = Endpoint::start(config).await.unwrap();
        let mut client =
            LedgerClient::new(network.load_genesis().unwrap(), &secret, ClientOptions::for_gateway());
        client.subscribe(Cursor {
            stream: Stream::Account(derive_test_keys("client-0").get_account()),
            sequence: 0,
        });
        let (events, unstored_digests) = Default::default();
        Self { client, endpoint, messages, started_at: Instant::now(), events, unstored_digests }
    }

    fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    fn submit(&mut self, submission: &Submission) {
        let mut outbox = Outbox::default();
        let digest = self.client.submit(self.get_time_ms(), EncodedSubmission::new(submission), &mut outbox);
        self.unstored_digests.insert(digest);
        outbox.envelopes.into_iter().for_each(|envelope| self.endpoint.send(envelope));
    }

    /// Waits until every submission is stored, and `expected_count` events satisfy `is_counted`.
    async fn wait_for_events(&mut self, expected_count: usize, is_counted: fn(&Event) -> bool) {
        let follow_ledger = async {
            while !self.unstored_digests.is_empty()
                || self.events.iter().filter(|event| is_counted(event)).count() < expected_count
            {
                self.run_step().await;
            }
        };
        timeout(STEP_TIMEOUT, follow_ledger).await.unwrap();
    }

    async fn run_step(&mut self) {
        let mut outbox = Outbox::default();
        let mut updates = self.client.advance(self.get_time_ms(), &mut outbox);
        outbox.envelopes.into_iter().for_each(|envelope| self.endpoint.send(envelope));
        let deadline = self.started_at + Duration::from_millis(self.client.get_next_deadline_ms().unwrap());
        if let Ok(Some(TransportEvent::Message(envelope))) = timeout_at(deadline, self.messages.recv()).await
        {
            updates.extend(self.client.handle_message(self.get_time_ms(), &envelope));
        }
        for update in updates {
            match update {
                LedgerUpdate::Receipt { receipt, .. } => self.events.push(receipt.get_event().clone()),
                LedgerUpdate::Submission { digest, outcome } => {
                    assert_eq!(outcome, SubmissionOutcome::Stored);
                    self.unstored_digests.remove(&digest);
                }
                _ => {}
            }
        }
    }
}

/// Five nodes are paused while the first batch is ordered. In even rounds the second batch races it, and in odd
/// rounds it reaches those five as they resume, before they have executed the first.
async fn run_round(network: &Network, signer: &mut Signer, ledger: &mut Ledger, round: usize) {
    let mut attempts = [0, 1].map(|venue| signer.create_attempts(round, venue));
    attempts.rotate_left(round / 2 % 2);
    attempts.iter().flat_map(|(deposits, _)| deposits).for_each(|deposit| ledger.submit(deposit));
    ledger.wait_for_events(2 * (round + 1), |event| matches!(event, Event::PaymentApplied(_))).await;

    let lagging_nodes: Vec<_> =
        (0..5).map(|index| format!("settlement-{}", (round + 3 * index) % 16)).collect();
    lagging_nodes.iter().for_each(|name| network.pause_node(name).unwrap());
    let (early, late) = attempts.split_at(2 - round % 2);
    early.iter().for_each(|(_, batch)| ledger.submit(batch));
    let order_count = (round + 1) * ORDERS_PER_ROUND;
    ledger.wait_for_events(order_count, |event| matches!(event, Event::ClaimAccepted { .. })).await;
    late.iter().for_each(|(_, batch)| ledger.submit(batch));
    lagging_nodes.iter().for_each(|name| network.resume_node(name).unwrap());
    let is_duplicate = |event: &Event| {
        matches!(event, Event::InstructionRefused { refusal: Refusal::DuplicateNullifier, .. })
    };
    ledger.wait_for_events(order_count, is_duplicate).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn settle_once_each_order_that_two_venues_fund_with_different_notes() {
    let round_count = env::var(ROUND_COUNT_VARIABLE).map_or(2, |text| text.parse().unwrap());
    let (directory, executable) = (tempfile::tempdir().unwrap(), Path::new(EXECUTABLE));
    let mut spec = create_minimal_spec();
    spec.parameters.challenge_window_ms = 3_000;
    create_network(directory.path(), &spec, executable).await.unwrap();
    let network = Network::start(directory.path(), executable).await.unwrap();
    let (mut signer, mut ledger) = (Signer::load(&network), Ledger::connect(&network).await);
    let history = HistoryWriter::create(&directory.path().join(HISTORY_FILE_NAME)).unwrap();
    let start = HistoryRecord::Start {
        version: HISTORY_VERSION,
        unix_time_ms: SystemClock.get_unix_time_ms(),
        genesis: Box::new(Arc::unwrap_or_clone(network.load_genesis().unwrap())),
        accounts: Default::default(),
    };
    history.append_record(start).unwrap();

    for round in 0..round_count {
        run_round(&network, &mut signer, &mut ledger, round).await;
    }
    let order_count = round_count * ORDERS_PER_ROUND;
    ledger.wait_for_events(order_count, |event| matches!(event, Event::ClaimSettled { .. })).await;

    network.stop().unwrap();
    history.append_record(HistoryRecord::End).unwrap();
    history.finish().unwrap();
    let report = check_run(directory.path(), directory.path()).unwrap();
    println!("{report}");
    assert!(!report.has_violation());
    assert_eq!(report.get_promise(Promise::P2).counts["trades"], order_count as u64);
    let expected_remark = format!(" 0 with the same notes, {order_count} with different notes");
    assert!(report.get_promise(Promise::S3).remarks[0].contains(&expected_remark));
}
