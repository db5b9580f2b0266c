//! The Simplex engine, its peer-to-peer network and their settings.

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::{NonZeroU16, NonZeroU32, NonZeroUsize},
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, anyhow, bail};
use commonware_actor::Feedback;
use commonware_codec::DecodeExt as _;
use commonware_consensus::{
    Automaton, CertifiableAutomaton, Relay, Reporter, Viewable as _,
    simplex::{
        self, Engine, Floor, ForwardPolicy, Plan, SkipBudget, SkipPolicy,
        elector::{self, Elector as _, RoundRobin, RoundRobinElector},
        types::{self, Activity},
    },
    types::{Epoch, Round, View, ViewDelta},
};
use commonware_cryptography::{ChaCha20Poly1305, Sha256, certificate::Scheme as _, ed25519};
use commonware_p2p::{Address, AddressableManager as _, Ingress, authenticated::lookup};
use commonware_parallel::Sequential;
use commonware_runtime::{Handle, Quota, Supervisor as _, buffer::paged::CacheRef};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{
    Hostname, NZDuration, NZU16, NZU32, NZUsize,
    ordered::{Map, Quorum as _, Set},
};
use tokio::sync::oneshot;
use vireo_crypto::{Digest, PublicKey, SigningKey};
use vireo_protocol::{Configuration, limits::SETTLEMENT_NODE_COUNT};
use vireo_transport::AddressBook;

use super::{
    certificate_relay::{CertificateRelay, RELAY_DELAY},
    consensus_clock::{ConsensusClock, ConsensusContext},
    driver::{Event, EventSender, Responder},
    view_timer::ViewTimer,
    vote_registry::VoteRegistry,
};
use crate::{IDLE_BLOCK_INTERVAL_MS, Input, NodeIndex, chain::ChainBase};

pub(super) type Context = commonware_runtime::tokio::Context;
pub(super) type Scheme = super::vote_scheme::VoteScheme;
pub(super) type BlockDigest = commonware_cryptography::blake3::Digest;
pub(super) type Vote = types::Vote<Scheme, BlockDigest>;
pub(super) type Certificate = types::Certificate<Scheme, BlockDigest>;
pub(super) type Finalization = types::Finalization<Scheme, BlockDigest>;

pub(super) const JOURNAL_PARTITION: &str = "simplex";
pub(super) const JOURNAL_BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);
/// With its 12-byte checksum, a page fills 4 KiB.
const JOURNAL_PAGE_BYTES: NonZeroU16 = NZU16!(4084);
const JOURNAL_CACHE_PAGES: NonZeroUsize = NZUsize!(64);

/// Simplex measures this and the next five durations on a [`ConsensusClock`], which lengthens them while views are slow.
///
/// An idle leader proposes only after the idle interval, so the timeout must exceed it.
const LEADER_TIMEOUT: Duration = Duration::from_millis(IDLE_BLOCK_INTERVAL_MS + 250);
/// A faulty leader's view lasts at most 1,100 ms, even if it ends with a certificate that only one correct node holds.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_millis(1_100).saturating_sub(RELAY_DELAY);
/// A leader that has been silent for this long is skipped at once. Two leader timeouts exceed it, so any number of
/// adjacent failed leaders cost two of them at most.
const SKIP_TIMEOUT: Duration = Duration::from_millis(1_200);
const NULLIFY_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const CERTIFICATE_FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const CERTIFICATE_FETCH_RETRY_DELAY: Duration = Duration::from_millis(50);
const RETAINED_VIEW_COUNT: u64 = 32;

/// The socket timeout closes the links of a paused node, which would otherwise replay stale votes on resuming.
const PING_INTERVAL: Duration = Duration::from_secs(1);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(3);
const DIAL_INTERVAL: Duration = Duration::from_millis(20);
const CONNECTION_COOLDOWN: Duration = Duration::from_millis(250);
const PEER_BAN_DURATION: Duration = Duration::from_secs(5);
const HANDSHAKES_PER_SECOND: NonZeroU32 = NZU32!(256);
const MESSAGES_PER_SECOND: NonZeroU32 = NZU32!(256);
const MAILBOX_CAPACITY: NonZeroUsize = NZUsize!(1024);
/// The network carries only votes and certificates, the largest of which has about 1.1 KiB.
const MAX_MESSAGE_BYTES: u32 = 4096;

pub(super) fn create_runtime_config(storage_directory: &Path) -> commonware_runtime::tokio::Config {
    commonware_runtime::tokio::Config::new()
        .with_worker_threads(1)
        .with_storage_directory(storage_directory)
        .with_connect_timeout(SOCKET_TIMEOUT)
        .with_read_write_timeout(SOCKET_TIMEOUT)
}

pub(super) fn create_page_cache() -> CacheRef {
    CacheRef::new(JOURNAL_PAGE_BYTES, JOURNAL_CACHE_PAGES)
}

/// The 16 settlement nodes in Simplex's types, with this node's signing key.
pub(super) struct Committee {
    namespace: Vec<u8>,
    pub epoch: Epoch,
    /// The block from which the epoch starts.
    base_digest: Digest,
    private_key: ed25519::PrivateKey,
    /// By node index. Simplex numbers its participants in key order.
    pub members: Vec<(PublicKey, ed25519::PublicKey)>,
    pub scheme: Scheme,
}

impl Committee {
    pub fn new(configuration: &Configuration, signing_key: &SigningKey) -> anyhow::Result<Self> {
        let epoch_number = configuration.get_current_epoch().number;
        let namespace =
            [b"vireo/simplex/", &configuration.get_network_id().0[..], &epoch_number.to_le_bytes()].concat();
        let private_key = ed25519::PrivateKey::decode(signing_key.expose_seed().to_vec())?;
        let convert_key = |key: &PublicKey| {
            let converted = ed25519::PublicKey::decode(key.0.to_vec());
            anyhow::Ok((
                *key,
                converted.with_context(|| format!("settlement node key {key} is not an Ed25519 key"))?,
            ))
        };
        let members =
            configuration.settlement_nodes.iter().map(convert_key).collect::<anyhow::Result<Vec<_>>>()?;
        let participants = Set::from_iter_dedup(members.iter().map(|(_, key)| key.clone()));
        let scheme = Scheme::new(&namespace, participants, private_key.clone())
            .context("the node's key is not among the settlement nodes")?;
        let (epoch, base_digest) =
            (Epoch::new(epoch_number.into()), ChainBase::from_configuration(configuration).digest);
        Ok(Self { namespace, epoch, base_digest, private_key, members, scheme })
    }

    pub fn find_index(&self, key: &ed25519::PublicKey) -> Option<NodeIndex> {
        self.members.iter().position(|(_, member)| member == key)
    }

    /// `addresses` overrides those in the changes of `configuration`, whose syntax the ledger has checked.
    fn parse_addresses(
        &self,
        addresses: &AddressBook,
        configuration: &Configuration,
    ) -> anyhow::Result<Map<ed25519::PublicKey, Address>> {
        let parse_member = |(key, member): &(PublicKey, ed25519::PublicKey)| {
            let announced = configuration.list_addresses().find(|node| node.key == *key);
            let address = (addresses.get(key).or(announced.and_then(|node| node.consensus_address.as_ref())))
                .with_context(|| format!("settlement node {key} has no consensus address"))?;
            let parsed = parse_address(address)
                .with_context(|| format!("consensus address {address} is not host:port"))?;
            anyhow::Ok((member.clone(), parsed))
        };
        Ok(Map::from_iter_dedup(self.members.iter().map(parse_member).collect::<anyhow::Result<Vec<_>>>()?))
    }
}

/// A host name is resolved at each dial, so a peer may move, and its missing name does not stop this node.
fn parse_address(address: &str) -> anyhow::Result<Address> {
    if let Ok(socket_address) = address.parse() {
        return Ok(Address::Symmetric(socket_address));
    }
    let (host, port) = address.rsplit_once(':').context("the port is missing")?;
    let ingress = Ingress::Dns { host: Hostname::new(host)?, port: port.parse()? };
    // `bypass_ip_check` leaves `egress` unused.
    Ok(Address::Asymmetric { ingress, egress: (Ipv4Addr::UNSPECIFIED, 0).into() })
}

type Channel = (lookup::Sender<ed25519::PublicKey, ConsensusContext>, lookup::Receiver<ed25519::PublicKey>);

/// A running network whose engine has not started. It connects while the node is held back.
pub(super) struct ConsensusNetwork {
    task: Handle<()>,
    oracle: lookup::Oracle<ed25519::PublicKey>,
    channels: [Channel; 3],
}

impl ConsensusNetwork {
    pub async fn start(
        context: ConsensusContext,
        committee: &Committee,
        listen_address: SocketAddr,
        addresses: &AddressBook,
        configuration: &Configuration,
    ) -> anyhow::Result<Self> {
        context.bind_listener(listen_address).await.with_context(|| {
            format!(
                "cannot listen on consensus_listen_address {listen_address}, which must be free and local"
            )
        })?;
        let handshake = Sake {
            signer: committee.private_key.clone(),
            // Any timestamp is accepted, so that links depend on no clock. Both sides sign fresh ephemeral keys, so a
            // replayed message cannot complete a handshake.
            synchrony_bound: Duration::from_millis(u64::MAX),
            max_handshake_age: Duration::from_millis(u64::MAX),
            version: sake::Version::V1,
        };
        let defaults = lookup::Config::local(
            Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
            &committee.namespace,
            listen_address,
            NZUsize!(SETTLEMENT_NODE_COUNT),
            MAX_MESSAGE_BYTES,
            MAILBOX_CAPACITY,
        );
        let config = lookup::Config {
            // The key authenticates a peer. Behind a NAT its source address is not the one that others dial.
            bypass_ip_check: true,
            handshake_timeout: SOCKET_TIMEOUT,
            dial_timeout: SOCKET_TIMEOUT,
            dial_frequency: DIAL_INTERVAL,
            ping_frequency: PING_INTERVAL,
            peer_connection_cooldown: CONNECTION_COOLDOWN,
            allowed_handshake_rate_per_ip: Quota::per_second(HANDSHAKES_PER_SECOND),
            allowed_handshake_rate_per_subnet: Quota::per_second(HANDSHAKES_PER_SECOND),
            tracked_peer_sets: NZUsize!(1),
            block_duration: PEER_BAN_DURATION,
            ..defaults
        };
        let (mut network, mut oracle) = lookup::Network::new(context, config);
        oracle.track(0, committee.parse_addresses(addresses, configuration)?);
        let channels =
            [0, 1, 2].map(|channel| network.register(channel, Quota::per_second(MESSAGES_PER_SECOND)));
        Ok(Self { task: network.start(), oracle, channels })
    }

    /// Runs Simplex from the highest finalization in `vote_registry`. Returns only on a failure.
    pub async fn run_engine(
        self,
        context: ConsensusContext,
        committee: &Arc<Committee>,
        vote_registry: VoteRegistry,
        view_timer: Arc<ViewTimer>,
        events: EventSender,
    ) -> anyhow::Result<()> {
        let genesis_floor = Floor::Genesis(committee.base_digest.0.into());
        let floor = vote_registry.get_highest_finalization().map_or(genesis_floor, Floor::Finalized);
        let clock = Arc::new(ConsensusClock::start(view_timer));
        let context = context.child("simplex").with_clock(clock.clone());
        let [votes, (certificate_sender, certificate_receiver), resolver] = self.channels;
        let relay = CertificateRelay::start(certificate_sender, committee, vote_registry.clone());
        let rotation = RoundRobin::<Sha256>::default();
        let elector = elector::Config::<Scheme>::build(rotation.clone(), committee.scheme.participants());
        let application = Application { committee: committee.clone(), elector, vote_registry, clock, events };
        let config = simplex::Config {
            scheme: committee.scheme.clone(),
            elector: rotation,
            blocker: self.oracle,
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            track_historical_votes: false,
            strategy: Sequential,
            partition: JOURNAL_PARTITION.into(),
            mailbox_size: MAILBOX_CAPACITY,
            epoch: committee.epoch,
            floor,
            replay_buffer: JOURNAL_BUFFER_BYTES,
            write_buffer: JOURNAL_BUFFER_BYTES,
            page_cache: create_page_cache(),
            leader_timeout: LEADER_TIMEOUT,
            certification_timeout: CERTIFICATION_TIMEOUT,
            timeout_retry: NULLIFY_RETRY_INTERVAL,
            view_retention: ViewDelta::new(RETAINED_VIEW_COUNT),
            skip: SkipPolicy::Enabled { timeout: SKIP_TIMEOUT, budget: SkipBudget::Participants },
            fetch_timeout: NZDuration!(CERTIFICATE_FETCH_TIMEOUT),
            fetch_retry_delay: CERTIFICATE_FETCH_RETRY_DELAY,
            forward: ForwardPolicy::Disabled,
        };
        let engine = Engine::new(context, config).start(votes, (relay, certificate_receiver), resolver);
        tokio::select! {
            result = engine => bail!("Simplex has stopped: {result:?}"),
            result = self.task => Err(anyhow!("the consensus network has stopped: {result:?}")),
        }
    }
}

/// Forwards Simplex's requests and reports to the replica.
#[derive(Clone)]
struct Application {
    committee: Arc<Committee>,
    elector: RoundRobinElector<Scheme>,
    vote_registry: VoteRegistry,
    clock: Arc<ConsensusClock>,
    events: EventSender,
}

impl Application {
    fn add_certificate(&self, certificate: Certificate) {
        self.clock.record_certificate(certificate.view().get());
        self.vote_registry.add_certificate(certificate);
    }

    /// Records that Simplex has entered the view after `previous_view`.
    fn leave_view(&self, previous_view: View) {
        let view = previous_view.next();
        if self.clock.view_timer.enter_view(view.get()) {
            let participant = self.elector.elect(Round::new(self.committee.epoch, view), ());
            let leader = (self.committee.scheme.participants().key(participant))
                .and_then(|key| self.committee.find_index(key))
                .expect("Simplex elects a committee member");
            let slowdown = self.clock.get_slowdown();
            self.send_event(Event::Input(Input::ViewStarted { view: view.get(), leader, slowdown }));
        }
    }

    fn send_event(&self, event: Event) -> Feedback {
        self.events.send(event).map_or(Feedback::Closed, |()| Feedback::Ok)
    }
}

impl Automaton for Application {
    type Context = types::Context<BlockDigest, ed25519::PublicKey>;
    type Digest = BlockDigest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<BlockDigest> {
        let (sender, receiver) = oneshot::channel();
        let view = context.view().get();
        let input = Input::Propose { view, parent: Digest(context.parent.1.0) };
        self.send_event(Event::Request { view, input, responder: Responder::Proposal(sender) });
        receiver
    }

    async fn verify(&mut self, context: Self::Context, payload: BlockDigest) -> oneshot::Receiver<bool> {
        let (sender, receiver) = oneshot::channel();
        let view = context.view().get();
        let leader = self.committee.find_index(&context.leader).expect("Simplex elects a committee member");
        let (parent, digest) = (Digest(context.parent.1.0), Digest(payload.0));
        let input = Input::Validate { view, leader, parent, digest, slowdown: self.clock.get_slowdown() };
        self.send_event(Event::Request { view, input, responder: Responder::Vote(sender) });
        receiver
    }
}

/// Every notarized block certifies, because its voters synced it and its submissions first.
impl CertifiableAutomaton for Application {}

impl Relay for Application {
    type Digest = BlockDigest;
    type PublicKey = ed25519::PublicKey;
    type Plan = Plan<ed25519::PublicKey>;

    /// The replica has sent the block already, while it was syncing it.
    fn broadcast(&mut self, _: BlockDigest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for Application {
    type Activity = Activity<Scheme, BlockDigest>;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let registry = &self.vote_registry;
        match activity {
            Activity::Notarize(vote) => registry.add_vote(Vote::Notarize(vote)),
            Activity::Nullify(vote) => {
                let (view, vote) = (vote.view().get(), Vote::Nullify(vote));
                if let Some(voter) = registry.find_signer(&vote)
                    && self.clock.view_timer.can_expire(view)
                {
                    self.send_event(Event::Input(Input::NullifyVote { view, voter }));
                }
                registry.add_vote(vote);
            }
            Activity::Finalize(vote) => registry.add_vote(Vote::Finalize(vote)),
            Activity::Notarization(notarization) => {
                self.add_certificate(Certificate::Notarization(notarization))
            }
            Activity::Nullification(nullification) => {
                let view = nullification.view();
                self.add_certificate(Certificate::Nullification(nullification));
                self.leave_view(view);
            }
            Activity::Finalization(finalization) => {
                let (view, digest) = (finalization.view().get(), Digest(finalization.proposal.payload.0));
                self.add_certificate(Certificate::Finalization(finalization));
                self.send_event(Event::Input(Input::Finalized { view, digest }));
                self.leave_view(View::new(view));
            }
            Activity::Certification(notarization) => self.leave_view(notarization.view()),
            Activity::ConflictingNotarize(_)
            | Activity::ConflictingFinalize(_)
            | Activity::NullifyFinalize(_) => {
                tracing::error!(view = activity.view().get(), ?activity, "a peer has sent conflicting votes");
            }
        }
        Feedback::Ok
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, tokio::Runner};

    use super::*;
    use crate::{
        node::journal_storage::JournalStorage,
        test_support::{create_genesis, create_node_key},
    };

    /// Fails if Simplex renames its `voter` context, or stops timing views with that context's `sleep_until`.
    #[test]
    fn deliver_an_early_expiry_to_the_view_timer_of_simplex() {
        let (directory, configuration) = (tempfile::tempdir().unwrap(), create_genesis());
        let committee = Arc::new(Committee::new(&configuration, &create_node_key(0)).unwrap());
        let listen_address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
        let silent_peer = std::net::TcpListener::bind(listen_address).unwrap();
        let peer_address = silent_peer.local_addr().unwrap().to_string();
        let addresses = configuration.settlement_nodes.map(|key| (key, peer_address.clone())).into();
        let registry = VoteRegistry::new(committee.clone(), Default::default()).unwrap();
        let view_timer = Arc::new(ViewTimer::default());
        view_timer.enter_view(1);
        view_timer.expire_view(1);

        Runner::new(create_runtime_config(directory.path())).start(async |context| {
            let context = ConsensusContext::new(context, JournalStorage::open(directory.path()).unwrap());
            let network_context = context.child("network");
            let network = ConsensusNetwork::start(
                network_context,
                &committee,
                listen_address,
                &addresses,
                &configuration,
            );
            let (events, _event_receiver) = tokio::sync::mpsc::unbounded_channel();
            let engine = network.await.unwrap().run_engine(
                context,
                &committee,
                registry.clone(),
                view_timer.clone(),
                events,
            );
            // Without a proposal the only possible vote is to nullify, at the latest after Simplex's own timeout.
            let wait_for_vote = async {
                while registry.encode_votes()[0].is_none() {
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            };
            tokio::select! {
                result = engine => panic!("the engine stopped with {result:?}"),
                () = wait_for_vote => {}
            }
        });

        assert!(!view_timer.take_expiry(), "no task of Simplex under VOTER_LABEL took the expiry");
    }

    #[test]
    fn parse_an_address_without_resolving_its_host() {
        let get_ingress = |address| parse_address(address).ok().map(|address| address.ingress());
        let host = Hostname::new("node-3.invalid").unwrap();
        assert_eq!(get_ingress("node-3.invalid:7000"), Some(Ingress::Dns { host, port: 7000 }));
        for address in ["127.0.0.1:7000", "[::1]:7000"] {
            assert_eq!(get_ingress(address), Some(Ingress::Socket(address.parse().unwrap())));
        }
        for address in ["node-3", "node-3:70000", ":7000", "node 3:7000"] {
            assert_eq!(get_ingress(address), None, "{address}");
        }
    }

    /// The network panics on a larger payload.
    #[test]
    fn fit_every_payload_of_simplex_in_a_message() {
        let max_payload_bytes =
            simplex::max_payload_size::<Scheme, BlockDigest>(SETTLEMENT_NODE_COUNT as u32);
        assert!(max_payload_bytes <= MAX_MESSAGE_BYTES as usize, "{max_payload_bytes}");
    }
}
