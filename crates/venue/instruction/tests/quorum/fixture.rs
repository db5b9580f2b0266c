//! Seven instruction nodes and an in-memory settlement committee, in the simulator.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey};
use vireo_instruction::{InstructionCore, KeyShare, messages::PeerMessage, simulate_key_generation};
use vireo_market::Auction;
use vireo_mock_settlement::MemoryCommittee;
use vireo_protocol::{
    ChallengeBatch, Event, Nullifier, Parameters, Signed, Submission,
    rpc::{LedgerRequest, SubmitStatus},
    wire::Envelope,
};
use vireo_prover::{
    BatchBody, BodyMessage, CertifiedBatch,
    testing::{TestNetwork, create_genesis_spec, derive_test_key, derive_test_keys, derive_test_secret},
};
use vireo_runtime::{
    Core, Effects, Input,
    simulation::{NodeHandle, Simulation},
};

/// What the members have sent.
#[derive(Default)]
pub struct Traffic {
    /// Each distinct submission, with its sender's index and the order in which it was first sent.
    pub submissions: Vec<(usize, Submission)>,
    submission_digests: BTreeSet<Digest>,
    pub peer_message_count: usize,
    pub share_count: usize,
}

pub struct Quorum {
    pub simulation: Simulation,
    pub network: TestNetwork,
    pub committee: MemoryCommittee,
    pub members: Vec<NodeHandle<InstructionCore>>,
    pub traffic: Rc<RefCell<Traffic>>,
    /// Each member's share of the next group key, by node key.
    pub renewed_shares: Rc<RefCell<BTreeMap<PublicKey, KeyShare>>>,
    pub bodies: Rc<RefCell<Bodies>>,
    order_count: usize,
}

/// What the mock decision nodes share.
#[derive(Default)]
pub struct Bodies {
    pub by_root: BTreeMap<Digest, Arc<BatchBody>>,
    unsubscribed: BTreeSet<PublicKey>,
    /// The decision nodes that answer no fetch.
    pub silent_nodes: Vec<PublicKey>,
    /// The recipient of each body that a decision node has sent.
    pub recipients: Vec<PublicKey>,
}

/// A mock decision node.
struct BodyServer {
    key: PublicKey,
    bodies: Rc<RefCell<Bodies>>,
}

impl Core for BodyServer {
    type Completion = ();

    fn handle_input(&mut self, _now_ms: u64, input: Input<()>, effects: &mut Effects<()>) {
        let (Input::Message(envelope), mut bodies) = (input, self.bodies.borrow_mut()) else { return };
        match envelope.decode() {
            Ok(BodyMessage::Unsubscribe) => drop(bodies.unsubscribed.insert(envelope.peer)),
            Ok(BodyMessage::Fetch { roots }) if !bodies.silent_nodes.contains(&self.key) => {
                bodies.unsubscribed.remove(&envelope.peer);
                bodies.recipients.extend(roots.iter().map(|_| envelope.peer));
                let found =
                    roots.into_iter().filter_map(|root| Some((root, bodies.by_root.get(&root)?.clone())));
                effects.outbox.send(envelope.peer, &BodyMessage::Bodies(found.collect()));
            }
            _ => {}
        }
    }

    fn advance(&mut self, _now_ms: u64, _effects: &mut Effects<()>) {}

    fn get_next_deadline_ms(&self) -> Option<u64> {
        None
    }

    fn is_ready(&self) -> bool {
        true
    }
}

/// The first leader is member 0, and the others follow in order.
impl Quorum {
    pub fn start(parameters: Parameters) -> Self {
        let mut spec = create_genesis_spec(parameters);
        let keys = spec.venues[0].instruction_nodes;
        let key_shares = simulate_key_generation(keys, &derive_test_secret("key generation")).unwrap();
        spec.venues[0].instruction_key = key_shares[0].get_group_key();
        let (network, committee) = (TestNetwork::new(spec.clone()), MemoryCommittee::new(spec.clone()));
        let mut simulation = Simulation::new(1);
        for key in spec.settlement_nodes {
            let committee = committee.clone();
            simulation.add_node(key, move |_| committee.create_node());
        }
        let bodies = Rc::<RefCell<Bodies>>::default();
        for key in spec.venues[0].decision_nodes {
            let bodies = bodies.clone();
            simulation.add_node(key, move |_| BodyServer { key, bodies: bodies.clone() });
        }
        let renewed_shares = Rc::<RefCell<BTreeMap<_, _>>>::default();
        let add_member = |(key, key_share): (PublicKey, KeyShare)| {
            let (configuration, renewed_shares) = (network.configuration.clone(), renewed_shares.clone());
            simulation.add_node(key, move |startup| {
                let renewed_shares = renewed_shares.clone();
                InstructionCore::new(configuration.clone(), key, key_share.clone(), &startup.seed)
                    .unwrap()
                    .with_key_share_source(move |_| renewed_shares.borrow().get(&key).cloned())
            })
        };
        let members = keys.into_iter().zip(key_shares).map(add_member).collect();
        let mut quorum = Self {
            simulation,
            network,
            committee,
            members,
            renewed_shares,
            traffic: Rc::default(),
            bodies,
            order_count: 0,
        };
        quorum.set_filter(|_, _| true);
        quorum.simulation.run_for(500);
        assert!(quorum.members.iter().all(|member| quorum.simulation.get_core(*member).is_ready()));
        quorum
    }

    /// Shows `filter` each message of a member, with the member's index, and records those that it keeps.
    pub fn set_filter(&mut self, mut filter: impl FnMut(usize, &mut Envelope) -> bool + 'static) {
        let (keys, traffic) = (self.network.configuration.venues[0].instruction_nodes, self.traffic.clone());
        self.simulation.set_message_filter(move |sender, envelope| {
            let Some(index) = keys.iter().position(|key| key == sender) else { return true };
            if !filter(index, envelope) {
                return false;
            }
            let mut traffic = traffic.borrow_mut();
            if let Ok(message) = envelope.decode::<PeerMessage>() {
                traffic.peer_message_count += 1;
                traffic.share_count +=
                    usize::from(matches!(message, PeerMessage::Share { share: Some(_), .. }));
            } else if let Ok(LedgerRequest::Submit(submission)) = envelope.decode()
                && traffic.submission_digests.insert(submission.compute_digest())
            {
                traffic.submissions.push((index, submission.decode().unwrap()));
            }
            true
        });
    }

    pub fn get_key(&self, index: usize) -> PublicKey {
        self.members[index].key
    }

    pub fn create_auction(&mut self) -> Auction {
        self.order_count += 1;
        self.network.create_bond_auction(&format!("order-{}", self.order_count))
    }

    /// Submits the deposits behind `auctions`, and certifies their decisions.
    pub fn certify_auctions(&mut self, auctions: Vec<Auction>) -> CertifiedBatch {
        for deposit in std::mem::take(&mut self.network.deposits) {
            assert_eq!(self.committee.submit(&Submission::Payment(deposit)), SubmitStatus::Stored);
        }
        let batch = self.network.certify_auctions(0, &auctions);
        self.bodies.borrow_mut().by_root.insert(batch.certificate.root, batch.body.clone().unwrap());
        batch
    }

    pub fn create_batch(&mut self, trade_count: usize) -> CertifiedBatch {
        let auctions = (0..trade_count).map(|_| self.create_auction()).collect();
        self.certify_auctions(auctions)
    }

    pub fn send_batch_to(
        &mut self,
        sender: &str,
        batch: &CertifiedBatch,
        indexes: impl IntoIterator<Item = usize>,
    ) {
        for index in indexes {
            let (key, mut batch, mut bodies) = (self.get_key(index), batch.clone(), self.bodies.borrow_mut());
            batch.body.take_if(|_| bodies.unsubscribed.contains(&key));
            bodies.recipients.extend(batch.body.as_ref().map(|_| key));
            self.simulation.send_message(derive_test_key(sender), Envelope::new(key, &batch));
        }
    }

    pub fn send_batch(&mut self, batch: &CertifiedBatch) {
        self.send_batch_to("decision-0-0", batch, 0..7);
    }

    pub fn count_events(&self, is_counted: impl Fn(&Event) -> bool) -> usize {
        self.committee.list_events().iter().filter(|event| is_counted(event)).count()
    }

    /// Returns how many trades the ledger has accepted as claims, and how many as proven.
    pub fn count_trades(&self) -> (usize, usize) {
        let claim_count = self.count_events(|event| matches!(event, Event::ClaimAccepted { .. }));
        (claim_count, self.count_events(|event| matches!(event, Event::TradeSettled(_))))
    }

    /// Asserts that [`Self::count_trades`] reaches `expected` within `timeout_ms` of simulated time.
    #[track_caller]
    pub fn wait_for_trades(&mut self, timeout_ms: u64, expected: (usize, usize)) {
        for _ in (0..timeout_ms).step_by(50) {
            if self.count_trades() != expected {
                self.simulation.run_for(50);
            }
        }
        assert_eq!(self.count_trades(), expected);
    }

    /// Returns the sender and the size of each instruction batch.
    pub fn list_provers(&self) -> Vec<(usize, usize)> {
        let describe = |(index, submission): &(usize, Submission)| match submission {
            Submission::Instructions(batch) => Some((*index, batch.instructions.len())),
            _ => None,
        };
        self.traffic.borrow().submissions.iter().filter_map(describe).collect()
    }

    pub fn count_proved_trades(&self) -> usize {
        self.list_provers().iter().map(|(_, size)| size).sum()
    }

    pub fn challenge_all_claims(&mut self) {
        let get_claim = |event: &Event| match event {
            Event::ClaimAccepted { effects, .. } => Some(effects.reference.nullifier),
            _ => None,
        };
        let claims: Vec<Nullifier> = self.committee.list_events().iter().filter_map(get_claim).collect();
        let body = ChallengeBatch { challenger: derive_test_key("challenger"), claims, expiry_ms: 60_000 };
        let digest = body.compute_digest(self.network.configuration.get_network_id());
        let signature = derive_test_keys("challenger").signing_key.sign(&digest);
        assert_eq!(
            self.committee.submit(&Submission::Challenges(Signed { body, signature })),
            SubmitStatus::Stored
        );
    }
}
