//! A committee of seven with scripted dealers, and a client gateway that has the production link.

use std::{
    cell::{Ref, RefCell},
    collections::BTreeMap,
    rc::Rc,
    sync::Arc,
};

use vireo_crypto::{Digest, PublicKey, SignatureBatch, SigningKey};
use vireo_decision::{
    DecisionCore,
    peer::{PeerMessage, Proposal},
};
use vireo_market::{
    Auction, DealerMask, Equivocation, Order, Response, Unmatched, UnsignedResponse, Waiver,
    messages::{Award, OrderRefusal, OverdueReport, SealedNotice, SilentDealer, ToMember, ToVenue},
};
use vireo_mock_settlement::MemoryCommittee;
use vireo_protocol::{
    Decision, DecisionCertificate, Parameters,
    rpc::{LedgerResponse, ReadResult},
    wire::{Channel, Envelope, Message},
};
use vireo_prover::{
    CertifiedBatch, SealedBatch, derive_trade,
    testing::{
        DEALER_COUNT, ProposedAuctions, TestNetwork, create_genesis_spec, derive_test_key, derive_test_keys,
        derive_test_secret,
    },
};
use vireo_rounds::VenueLink;
use vireo_runtime::{
    Core,
    simulation::{NodeHandle, Simulation},
};

pub const ORDER_LIFETIME_MS: u64 = 5_000;
pub const CHALLENGE_WINDOW_MS: u64 = 4_000;
pub const RESPONSE_WINDOW_MS: u64 = 8_000;
/// The think times of `dealer-0` to `dealer-2`. `dealer-1` has the best quote in a bond auction.
pub const PROMPT_DEALERS: &[u64] = &[10, 40, 20];
/// The think time of a dealer whose gateway signs a timeout.
pub const SILENT_MS: u64 = 1_000_000;
/// The think time of a dealer whose gateway sends nothing.
pub const DEAD_GATEWAY_MS: u64 = 2_000_000;

pub fn get_member_key(member: usize) -> PublicKey {
    derive_test_key(&format!("decision-0-{member}"))
}

pub fn get_gateway_key(name: &str) -> PublicKey {
    derive_test_key(&format!("gateway-{name}"))
}

/// Returns `auction` without the response of `dealer`.
pub fn omit_response(auction: &Auction, dealer: &str) -> Auction {
    let mut auction = auction.clone();
    auction.responses.retain(|response| *response.get_dealer() != derive_test_key(dealer));
    auction
}

pub fn create_proposal(batch_id: u64, auctions: &[Auction]) -> Proposal {
    Proposal {
        batch_id,
        is_verified: true,
        auctions: auctions.iter().cloned().map(Arc::new).collect(),
        ..Proposal::default()
    }
}

pub fn sign_waiver(order_digest: Digest, dealers: DealerMask) -> Waiver {
    Waiver::sign(&derive_test_keys("client-0").signing_key, order_digest, dealers)
}

pub fn derive_decision(auction: &Auction) -> Decision {
    derive_trade(auction).expect("the auction matches").decision
}

/// One order, with what its client and its dealers have seen.
pub struct ScriptedOrder {
    pub auction: Auction,
    pub sent_ms: u64,
    think_times_ms: BTreeMap<PublicKey, u64>,
    /// The time that each dealer's gateway adds to its response.
    pub backlogs_ms: BTreeMap<PublicKey, u64>,
    /// When each dealer that has been asked has its response.
    ready_times_ms: BTreeMap<PublicKey, u64>,
    /// (dealer, member) for each request that is not answered yet.
    open_requests: Vec<(PublicKey, PublicKey)>,
    /// The link sends it until it has an outcome.
    open_order: Option<Arc<Order>>,
    pub notice: Option<SealedNotice>,
    pub winner_notice: Option<SealedNotice>,
    pub no_match_reasons: BTreeMap<PublicKey, Unmatched>,
    pub refusal: Option<OrderRefusal>,
    /// The time that each dealer takes to send the funding that `auction` holds for it. Without one it sends nothing.
    pub funding_delay_ms: u64,
    /// (due time, dealer, member) for each award that is not answered yet.
    open_awards: Vec<(u64, PublicKey, PublicKey)>,
    pub awards: Vec<Award>,
    /// Each with the time from sending the order.
    pub reports: Vec<(u64, OverdueReport)>,
    pub equivocations: Vec<Equivocation>,
    pub win_count: usize,
    waived_dealers: DealerMask,
    /// The time from sending the order to its outcome.
    pub latency_ms: Option<u64>,
}

/// Alters a message of the given sender, or drops it by returning `false`.
type Tamper = Box<dyn FnMut(&PublicKey, &mut Envelope) -> bool>;

/// The contents of a certified batch.
pub struct ReceivedBatch {
    pub auctions: Vec<Auction>,
    pub decisions: Vec<Decision>,
}

pub struct Fixture {
    pub simulation: Simulation,
    pub network: TestNetwork,
    pub ledger: MemoryCommittee,
    pub members: Vec<NodeHandle<DecisionCore>>,
    pub link: VenueLink,
    pub orders: BTreeMap<Digest, ScriptedOrder>,
    /// What has reached the first instruction node.
    pub certified_batches: Vec<ReceivedBatch>,
    /// Whether the client waives each dealer as soon as a member reports it.
    pub is_waiving: bool,
    /// By member, its latest answer to a poll.
    pub silent_dealers: BTreeMap<usize, Vec<SilentDealer>>,
    proposed_auctions: ProposedAuctions,
    /// Every message between members, as (sender, recipient, message).
    peer_messages: Rc<RefCell<Vec<(PublicKey, PublicKey, PeerMessage)>>>,
    tamper: Rc<RefCell<Tamper>>,
    client_gateway: PublicKey,
    gateways: Vec<PublicKey>,
    auction_count: usize,
}

impl Fixture {
    pub fn new(seed: u64) -> Self {
        Self::with_market(seed, vireo_prover::testing::create_market_spec())
    }

    pub fn with_market(seed: u64, market: vireo_market::MarketSpec) -> Self {
        let spec = create_genesis_spec(Parameters {
            challenge_window_ms: CHALLENGE_WINDOW_MS,
            response_window_ms: RESPONSE_WINDOW_MS,
            ..Parameters::default()
        });
        let market = Arc::new(market.try_into().expect("the market is valid"));
        let network = TestNetwork { market, ..TestNetwork::new(spec.clone()) };
        let ledger = MemoryCommittee::new(spec);
        let mut simulation = Simulation::new(seed);
        simulation.take_recorded_messages(Channel::DecisionPeer);
        for key in network.configuration.settlement_nodes {
            let ledger = ledger.clone();
            simulation.add_node(key, move |_| ledger.create_node());
        }
        let add_member = |member| {
            let (configuration, market) = (network.configuration.clone(), network.market.clone());
            let signing_key = SigningKey::from_secret(&derive_test_secret(&format!("decision-0-{member}")));
            simulation.add_node(signing_key.get_public_key(), move |startup| {
                DecisionCore::new(
                    configuration.clone(),
                    market.clone(),
                    signing_key.clone(),
                    &startup.seed,
                    startup.entries,
                )
                .expect("the log is valid")
            })
        };
        let members = (0..7).map(add_member).collect();
        let peer_messages = Rc::new(RefCell::new(Vec::new()));
        let tamper = Rc::new(RefCell::new(Box::new(|_: &_, _: &mut _| true) as Tamper));
        let (recorded_messages, current_tamper) = (peer_messages.clone(), tamper.clone());
        simulation.set_message_filter(move |sender, envelope| {
            if let Ok(message) = envelope.decode() {
                recorded_messages.borrow_mut().push((*sender, envelope.peer, message));
            }
            // The scripted orders' deposits are not submitted, so the settlement nodes are scripted to have them.
            if let Ok(LedgerResponse::Read { request_id, result: ReadResult::Notes(answers) }) =
                envelope.decode()
            {
                let result = ReadResult::Notes(vec![true; answers.len()]);
                *envelope = Envelope::new(envelope.peer, &LedgerResponse::Read { request_id, result });
            }
            current_tamper.borrow_mut()(sender, envelope)
        });
        let client_gateway = get_gateway_key("client-0");
        let dealer_gateways = (0..DEALER_COUNT).map(|index| get_gateway_key(&format!("dealer-{index}")));
        let mut fixture = Self {
            gateways: dealer_gateways.chain([client_gateway]).collect(),
            simulation,
            network,
            ledger,
            members,
            link: VenueLink::new(0),
            orders: BTreeMap::new(),
            certified_batches: Vec::new(),
            is_waiving: false,
            silent_dealers: BTreeMap::new(),
            proposed_auctions: ProposedAuctions::default(),
            peer_messages,
            tamper,
            client_gateway,
            auction_count: 0,
        };
        fixture.wait_until_ready();
        fixture
    }

    pub fn wait_until_ready(&mut self) {
        self.run_until(3_000, |Self { simulation, members, .. }| {
            members
                .iter()
                .all(|member| !simulation.is_running(member.key) || simulation.get_core(*member).is_ready())
        });
    }

    pub fn set_tamper(&mut self, tamper: impl FnMut(&PublicKey, &mut Envelope) -> bool + 'static) {
        *self.tamper.borrow_mut() = Box::new(tamper);
    }

    /// Removes the member from the simulation, so that the test can speak with its key.
    pub fn silence_member(&mut self, member: usize) {
        self.simulation.pause_node(get_member_key(member));
    }

    pub fn list_peer_messages(&self) -> Ref<'_, Vec<(PublicKey, PublicKey, PeerMessage)>> {
        self.peer_messages.borrow()
    }

    pub fn count_peer_messages(&self, is_counted: impl Fn(&PeerMessage) -> bool) -> usize {
        self.list_peer_messages().iter().filter(|(.., message)| is_counted(message)).count()
    }

    pub fn count_endorsements(&self, expected_id: u64) -> usize {
        self.count_peer_messages(
            |message| matches!(message, PeerMessage::Endorsement { batch_id, .. } if *batch_id == expected_id),
        )
    }

    /// Returns the order digests of all refusals between members.
    pub fn list_rejections(&self) -> Vec<Digest> {
        let messages = self.list_peer_messages();
        let refusals = messages.iter().filter_map(|(.., message)| match message {
            PeerMessage::Refusal { order_digests, .. } => Some(order_digests.clone()),
            _ => None,
        });
        refusals.flatten().collect()
    }

    /// Gives the next orders and quotes a realistic expiry, and returns a fresh order id.
    pub fn prepare_order(&mut self) -> String {
        self.network.expiry_ms = self.simulation.get_time_ms() + ORDER_LIFETIME_MS;
        self.auction_count += 1;
        format!("order-{}", self.auction_count)
    }

    pub fn create_auction(&mut self) -> Auction {
        let order_id = self.prepare_order();
        self.network.create_bond_auction(&order_id)
    }

    pub fn send<M: Message>(&mut self, sender: PublicKey, member: usize, message: &M) {
        self.simulation.send_message(sender, Envelope::new(self.members[member].key, message));
    }

    /// Sends `auctions` from `coordinator` to all the other members.
    pub fn forge_proposal(&mut self, coordinator: usize, batch_id: u64, auctions: &[Auction]) {
        let proposal = PeerMessage::Proposal(create_proposal(batch_id, auctions));
        for member in (0..7).filter(|member| *member != coordinator) {
            self.send(get_member_key(coordinator), member, &proposal);
        }
    }

    /// Makes the dealers answer requests for `auction`, whose client sends nothing.
    pub fn script_dealers(&mut self, auction: &Auction, think_times_ms: &[u64]) -> Digest {
        let order_digest = self.network.compute_order_digest(&auction.order);
        let dealers = (0..).map(|index| derive_test_key(&format!("dealer-{index}")));
        let order = ScriptedOrder {
            auction: auction.clone(),
            sent_ms: self.simulation.get_time_ms(),
            think_times_ms: dealers.zip(think_times_ms.iter().copied()).collect(),
            backlogs_ms: BTreeMap::new(),
            ready_times_ms: BTreeMap::new(),
            open_requests: Vec::new(),
            open_order: None,
            notice: None,
            winner_notice: None,
            no_match_reasons: BTreeMap::new(),
            refusal: None,
            funding_delay_ms: 0,
            open_awards: Vec::new(),
            awards: Vec::new(),
            reports: Vec::new(),
            equivocations: Vec::new(),
            win_count: 0,
            waived_dealers: 0,
            latency_ms: None,
        };
        self.orders.insert(order_digest, order);
        order_digest
    }

    pub fn submit_order(&mut self, auction: &Auction, think_times_ms: &[u64]) -> Digest {
        let order_digest = self.script_dealers(auction, think_times_ms);
        let order = self.orders.get_mut(&order_digest).expect("the order was just added");
        self.link.submit_order(order_digest, order.open_order.insert(Arc::new(auction.order.clone())));
        self.advance_link();
        order_digest
    }

    pub fn submit_bond_order(&mut self, think_times_ms: &[u64]) -> Digest {
        let auction = self.create_auction();
        self.submit_order(&auction, think_times_ms)
    }

    /// Sends the order to all members as overdue, earlier than the link would.
    pub fn send_poll(&mut self, order_digest: Digest, backup_index: u8) {
        let overdue_orders = vec![(Arc::new(self.orders[&order_digest].auction.order.clone()), None)];
        let message = ToVenue::Poll { round: 0, backup_mask: 1 << backup_index, overdue_orders };
        (0..7).for_each(|member| self.send(self.client_gateway, member, &message));
    }

    fn advance_link(&mut self) {
        let (members, mut outbox) =
            (&self.network.configuration.venues[0].decision_nodes, Default::default());
        self.link.advance(
            self.simulation.get_time_ms(),
            members,
            self.network.market.quote_timeout_ms,
            &mut outbox,
        );
        outbox
            .envelopes
            .into_iter()
            .for_each(|envelope| self.simulation.send_message(self.client_gateway, envelope));
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_millisecond());
    }

    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) {
        for _ in 0..timeout_ms {
            if condition(self) {
                return;
            }
            self.run_millisecond();
        }
        assert!(condition(self), "the condition is false after timeout_ms {timeout_ms}");
    }

    /// Waits until every order has an outcome, and then for the messages that were sent with it.
    #[track_caller]
    pub fn wait_for_outcomes(&mut self, timeout_ms: u64) {
        self.run_until(timeout_ms, |fixture| fixture.orders.values().all(|order| order.latency_ms.is_some()));
        self.run_for(20);
    }

    /// Asserts that the client and the instruction quorum hold the decision of `auction`, and no other.
    #[track_caller]
    pub fn assert_decided_as(&self, order_digest: Digest, auction: &Auction) {
        let expected = derive_decision(auction);
        let notice = self.orders[&order_digest].notice.as_ref().expect("the client has a notice");
        assert_eq!(notice.decision.decision, expected);
        let decisions =
            self.certified_batches.iter().flat_map(|batch| batch.auctions.iter().zip(&batch.decisions));
        let decisions: Vec<_> = decisions.filter(|(certified, _)| certified.order == auction.order).collect();
        assert!(!decisions.is_empty(), "the instruction quorum lacks the decision");
        assert!(decisions.iter().all(|(_, decision)| **decision == expected));
    }

    #[track_caller]
    pub fn assert_best_quote_won(&self, order_digest: Digest) {
        self.assert_decided_as(order_digest, &self.orders[&order_digest].auction);
    }

    #[track_caller]
    pub fn assert_decided_without(&self, order_digest: Digest, dealer: &str) {
        self.assert_decided_as(
            order_digest,
            &self.network.waive_dealer(&self.orders[&order_digest].auction, dealer),
        );
    }

    fn verify_certificate(&mut self, certificate: &DecisionCertificate) {
        let mut signatures = SignatureBatch::new();
        certificate
            .add_signatures(&self.network.configuration, &mut signatures)
            .expect("the signers are a quorum");
        signatures.verify(&mut self.network.rng).expect("the signatures are valid");
    }

    fn run_millisecond(&mut self) {
        self.simulation.run_for(1);
        for gateway in self.gateways.clone() {
            for envelope in self.simulation.take_messages(gateway) {
                self.handle_member_message(
                    gateway,
                    envelope.peer,
                    envelope.decode().expect("members send ToMember"),
                );
            }
        }
        for envelope in self.simulation.take_recorded_messages(Channel::DecisionPeer) {
            if let Ok(PeerMessage::Proposal(proposal)) = envelope.decode() {
                self.proposed_auctions.add_auctions(&proposal.auctions);
            }
        }
        for envelope in
            self.simulation.take_messages(self.network.configuration.venues[0].instruction_nodes[0])
        {
            if matches!(envelope.channel, Channel::CertificateRequest | Channel::BatchBody) {
                continue;
            }
            assert_eq!(envelope.channel, Channel::ToInstruction);
            let batch: CertifiedBatch = envelope.decode().expect("the batch is well formed");
            self.verify_certificate(&batch.certificate);
            let auctions = self.proposed_auctions.list_auctions(&batch);
            let trades: Vec<_> = auctions.iter().map(|auction| derive_trade(auction).unwrap()).collect();
            let sealed = SealedBatch::new(trades.iter());
            assert_eq!(sealed.build_tree().get_root(), batch.certificate.root);
            assert_eq!((sealed.manifest, Some(sealed.body)), (batch.manifest, batch.body));
            let decisions = trades.into_iter().map(|derived| derived.decision).collect();
            self.certified_batches.push(ReceivedBatch { auctions, decisions });
        }
        let now_ms = self.simulation.get_time_ms();
        for (&order_digest, order) in &mut self.orders {
            let is_ready = |(dealer, _): &mut (PublicKey, PublicKey)| order.ready_times_ms[dealer] <= now_ms;
            for (dealer, member) in order.open_requests.extract_if(.., is_ready) {
                let gateway =
                    self.network.market.get_member_by_account(&dealer).expect("it is a member").gateway;
                let timeout =
                    (order.think_times_ms[&dealer] >= self.network.market.quote_timeout_ms).then(|| {
                        let id =
                            &self.network.market.get_member_by_account(&dealer).expect("it is a member").id;
                        UnsignedResponse::Timeout
                            .sign(&derive_test_keys(id.as_str()).signing_key, order_digest)
                    });
                let answer = order.auction.find_response(&dealer).map(|response| match response {
                    Response::Quote(quote, _) => Response::Quote(quote.clone(), None),
                    other => other.clone(),
                });
                if let Some(response) = timeout.or(answer) {
                    let message = ToVenue::Responses(vec![(order_digest, response)]);
                    self.simulation.send_message(gateway, Envelope::new(member, &message));
                }
            }
            for (_, dealer, member) in order.open_awards.extract_if(.., |(due_ms, ..)| *due_ms <= now_ms) {
                let gateway =
                    self.network.market.get_member_by_account(&dealer).expect("it is a member").gateway;
                if let Some(funding) = order.auction.find_response(&dealer).and_then(Response::get_funding) {
                    let message = ToVenue::Fundings(vec![(order_digest, dealer, funding.clone())]);
                    self.simulation.send_message(gateway, Envelope::new(member, &message));
                }
            }
        }
        self.advance_link();
    }

    pub fn get_order_mut(&mut self, order_digest: &Digest) -> &mut ScriptedOrder {
        self.orders.get_mut(order_digest).expect("the order is scripted")
    }

    fn conclude_order(&mut self, order_digest: &Digest) {
        let now_ms = self.simulation.get_time_ms();
        let order = self.get_order_mut(order_digest);
        order.latency_ms.get_or_insert(now_ms - order.sent_ms);
        self.link.remove_order(order_digest);
    }

    fn handle_member_message(&mut self, gateway: PublicKey, member: PublicKey, message: ToMember) {
        let now_ms = self.simulation.get_time_ms();
        let index =
            self.members.iter().position(|handle| handle.key == member).expect("the sender is a member");
        match message {
            ToMember::Acknowledgement { round, credit, silent_dealers, .. } => {
                self.silent_dealers.extend(silent_dealers.map(|dealers| (index, dealers)));
                _ = self.link.handle_acknowledgement(now_ms, index, round, credit)
            }
            ToMember::Refused { order_digest, refusal } => {
                self.get_order_mut(&order_digest).refusal = Some(refusal);
                self.conclude_order(&order_digest);
            }
            ToMember::Requests(requests) => {
                for (dealer, request) in requests {
                    let order_digest = request
                        .authorization
                        .body
                        .compute_digest(self.network.configuration.get_network_id());
                    let timeout_ms = self.network.market.quote_timeout_ms;
                    let order = self.get_order_mut(&order_digest);
                    let think_time_ms = order.think_times_ms[&dealer];
                    let delay_ms = if think_time_ms == DEAD_GATEWAY_MS {
                        think_time_ms
                    } else {
                        think_time_ms.min(timeout_ms)
                    };
                    let backlog_ms = order.backlogs_ms.get(&dealer).copied().unwrap_or(0);
                    order.ready_times_ms.entry(dealer).or_insert(now_ms + delay_ms + backlog_ms);
                    order.open_requests.push((dealer, member));
                }
            }
            ToMember::Matched { certificate, notices } => {
                self.verify_certificate(&certificate);
                for notice in notices {
                    assert_eq!(notice.decision.compute_root(), Some(certificate.root));
                    let order_digest = notice.order_digest;
                    if gateway == self.client_gateway {
                        self.link.record_match(now_ms, index, &order_digest, certificate.root, 0);
                        self.get_order_mut(&order_digest).notice = Some(notice);
                        self.conclude_order(&order_digest);
                    } else {
                        self.get_order_mut(&order_digest).winner_notice = Some(notice);
                    }
                }
            }
            ToMember::Unmatched(results) => {
                for (order_digest, no_match_reason) in results {
                    let no_match_reasons = &mut self.get_order_mut(&order_digest).no_match_reasons;
                    no_match_reasons.insert(member, no_match_reason);
                    if no_match_reasons.len() >= 5 {
                        self.conclude_order(&order_digest);
                    }
                }
            }
            ToMember::Awards(awards) => {
                for award in awards {
                    let order = self.get_order_mut(&award.order_digest);
                    order.open_awards.push((now_ms + order.funding_delay_ms, award.dealer, member));
                    order.awards.push(award);
                }
            }
            ToMember::Overdue(reports) => {
                for report in reports {
                    let order = self.orders.get_mut(&report.order_digest).expect("the order is scripted");
                    order.reports.push((now_ms - order.sent_ms, report));
                    if self.is_waiving {
                        order.waived_dealers |= report.dealers;
                        self.link
                            .submit_waiver(now_ms, sign_waiver(report.order_digest, order.waived_dealers));
                    }
                }
            }
            ToMember::Wins(wins) => {
                for (order_digest, winner) in wins {
                    assert_eq!(
                        self.network.market.get_member_by_account(&winner).map(|member| member.gateway),
                        Some(gateway)
                    );
                    self.orders.entry(order_digest).and_modify(|order| order.win_count += 1);
                }
            }
            ToMember::Equivocation(proof) => {
                self.get_order_mut(&proof.order_digest).equivocations.push(*proof)
            }
            ToMember::Unsigned { .. } | ToMember::Price(_) | ToMember::Covers { .. } => {}
        }
    }
}
