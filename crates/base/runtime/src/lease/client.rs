//! Acquires a node's lease on connections of its own, renews it, and withholds the node's signatures without it.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::ensure;
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::{
    Configuration,
    limits::{SETTLEMENT_FAULT_BOUND, SETTLEMENT_NODE_COUNT, SETTLEMENT_QUORUM},
    rpc::LedgerRequest,
    wire::{Channel, Envelope},
};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

use super::{
    LEASE_DURATION, LeaseHolder, LeaseRequest, LeaseResponse, derive_token,
    holder::{HAS_GRANTS, LeaseRefused},
    venue_links::VenueLinks,
};
use crate::{LeaseRequirement, NodeConfig, Role};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between requests while the process does not hold the lease.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_QUEUED_EVENTS: usize = 1_024;

#[derive(Clone, Copy)]
enum NodeState {
    /// Until this time.
    Granting(Instant),
    Unreachable,
    /// The first and the latest of consecutive refusals.
    Refusing(Instant, Instant),
}

#[derive(Clone, Copy)]
struct LeaseState {
    may_run: bool,
    /// Until this time, a quorum grants the lease to no other process.
    held_until: Option<Instant>,
    /// The same, unless a granting node lies. The process has held the lease, and too few other nodes remain for a quorum.
    reserved_until: Option<Instant>,
}

impl LeaseState {
    fn new(may_run: bool, has_held_lease: bool, states: [Option<NodeState>; SETTLEMENT_NODE_COUNT]) -> Self {
        let reserved_until = find_expiry(states, SETTLEMENT_NODE_COUNT - SETTLEMENT_QUORUM + 1);
        Self {
            may_run,
            held_until: find_expiry(states, SETTLEMENT_QUORUM),
            reserved_until: reserved_until.filter(|_| has_held_lease),
        }
    }
}

/// The driver's side of a lease.
pub(crate) struct Lease {
    is_needed: bool,
    holder: LeaseHolder,
    state: watch::Receiver<LeaseState>,
    /// `None` until the configuration changes.
    configuration: watch::Sender<Option<Arc<Configuration>>>,
    node_events: mpsc::Sender<TransportEvent>,
    /// The core's ledger height when the lease was last held.
    held_height: Option<u64>,
}

impl Lease {
    /// Also returns the future that holds the lease if the node's role needs one. It fails if another process keeps the lease.
    pub fn new(
        config: &NodeConfig,
        holder: LeaseHolder,
        secret: Secret,
        node_endpoint: Endpoint,
        addresses: AddressBook,
        first_configuration: Arc<Configuration>,
    ) -> (Self, impl Future<Output = anyhow::Result<()>> + use<>) {
        let is_needed = matches!(config.role, Role::Gateway | Role::Issuer);
        let venue_links = config.replica_index.map(|_| VenueLinks::default());
        let (state_sender, state) = watch::channel(LeaseState::new(!is_needed, false, Default::default()));
        let (configuration, configuration_receiver) = watch::channel(None);
        let get_configuration =
            move || configuration_receiver.borrow().clone().unwrap_or(first_configuration.clone());
        let (node_events, event_receiver) = mpsc::channel(MAX_QUEUED_EVENTS);
        let lease =
            Self { is_needed, holder: holder.clone(), state, configuration, node_events, held_height: None };
        let task = async move {
            if is_needed {
                hold_lease(
                    holder,
                    secret,
                    (node_endpoint, event_receiver),
                    addresses,
                    get_configuration,
                    state_sender,
                    venue_links,
                )
                .await
            } else {
                Ok(())
            }
        };
        (lease, task)
    }

    pub fn get_holder(&self) -> &LeaseHolder {
        &self.holder
    }

    /// Waits while another process may hold the lease. A node that reaches no quorum runs, so that its kill switches
    /// work. [`Self::filter_envelopes`] lets it start nothing meanwhile.
    pub async fn wait_until_held(&mut self) {
        if !self.state.borrow().may_run && self.state.wait_for(|state| state.may_run).await.is_err() {
            std::future::pending().await
        }
    }

    /// Returns whether the messages that need [`LeaseRequirement::Reservation`] are dropped.
    pub fn is_fenced(&self) -> bool {
        self.is_needed && {
            let state = self.state.borrow();
            state.held_until.max(state.reserved_until) <= Some(Instant::now())
        }
    }

    /// Without the lease, drops each message to a venue or a register, and each submission once the core's `ledger_height` has
    /// advanced. Earlier submissions expire no later than those
    /// of a process that crashed when it lost the lease, for which a replacement waits.
    ///
    /// `get_requirement` exempts some submissions, and some messages to a venue.
    pub fn filter_envelopes(
        &mut self,
        envelopes: &mut Vec<Envelope>,
        ledger_height: Option<u64>,
        get_requirement: fn(&Envelope) -> LeaseRequirement,
    ) {
        if !self.is_needed || self.state.borrow().held_until > Some(Instant::now()) {
            self.held_height = ledger_height;
            return;
        }
        let is_reserved = !self.is_fenced();
        envelopes.retain(|envelope| match envelope.channel {
            Channel::ToVenue => match get_requirement(envelope) {
                LeaseRequirement::Quorum => false,
                LeaseRequirement::Reservation => is_reserved,
                LeaseRequirement::None => true,
            },
            Channel::Register => false,
            Channel::LedgerRequest | Channel::AnonymousLedgerRequest if ledger_height > self.held_height => {
                !matches!(borsh::from_slice(&envelope.payload), Ok(LedgerRequest::Submit(_)))
                    || get_requirement(envelope) == LeaseRequirement::None
            }
            _ => true,
        });
    }

    /// Handles a response or a disconnection on the node's own endpoint.
    pub fn handle_event(&self, event: TransportEvent) {
        _ = self.node_events.try_send(event);
    }

    pub fn set_configuration(&self, configuration: Arc<Configuration>) {
        self.configuration.send_replace(Some(configuration));
    }
}

async fn hold_lease(
    holder: LeaseHolder,
    secret: Secret,
    (node_endpoint, mut node_events): (Endpoint, mpsc::Receiver<TransportEvent>),
    addresses: AddressBook,
    get_configuration: impl Fn() -> Arc<Configuration>,
    lease_state: watch::Sender<LeaseState>,
    mut venue_links: Option<VenueLinks>,
) -> anyhow::Result<()> {
    let config = EndpointConfig { addresses, ..EndpointConfig::new(SigningKey::generate(&mut rand::rng())) };
    let (endpoint, mut events) = Endpoint::start(config).await?;
    let (mut states, holder_id) = (HashMap::<PublicKey, NodeState>::new(), holder.id);
    let (started_at, mut interval, mut has_held_lease) = (Instant::now(), RETRY_INTERVAL, holder.is_takeover);
    loop {
        // A deposed replica would take the lease and the node's connections from its successor.
        holder.wait_until_unfenced().await;
        let (configuration, sent_at) = (get_configuration(), Instant::now());
        endpoint.add_changed_peers(&configuration);
        for node in configuration.settlement_nodes {
            let (token, sent_ms) = (derive_token(&secret, &node), (sent_at - started_at).as_millis() as u64);
            let create_request = |is_shared_key| {
                Envelope::new(
                    node,
                    &LeaseRequest {
                        token,
                        holder_id,
                        is_shared_key,
                        has_held_lease,
                        sent_ms,
                        is_query: false,
                    },
                )
            };
            // A flood of unknown keys can displace `endpoint`, but not the node's own connections.
            if lease_state.borrow().may_run {
                node_endpoint.send(create_request(true));
            }
            endpoint.send(create_request(false));
        }
        // Without the lease, a dial could take the connections of the process that holds it.
        if let Some(links) = venue_links.as_mut().filter(|_| lease_state.borrow().held_until > Some(sent_at))
        {
            links.update_counts(&node_endpoint, &configuration);
        }
        while sent_at.elapsed() < interval {
            tokio::select! {
                Some(event) = events.recv() => match event {
                    TransportEvent::Disconnected(node) if node_endpoint.is_connected(&node) => {}
                    event => update_state(&mut states, started_at, event),
                },
                Some(event) = node_events.recv() => update_state(&mut states, started_at, event),
                () = sleep_until(sent_at + interval) => {}
            }
            states.retain(|node, _| configuration.settlement_nodes.contains(node));
            let node_states = configuration.settlement_nodes.map(|node| states.get(&node).copied());
            // More nodes than the fault bound include a correct one.
            let includes_correct_node = |is_counted: fn(&Option<NodeState>) -> bool| {
                node_states.into_iter().filter(is_counted).count() > SETTLEMENT_FAULT_BOUND
            };
            let is_holder_alive = includes_correct_node(
                |state| matches!(state, Some(NodeState::Refusing(first, latest)) if *latest - *first > LEASE_DURATION + RENEWAL_INTERVAL),
            );
            ensure!(!is_holder_alive, LeaseRefused);
            let has_grants = find_expiry(node_states, SETTLEMENT_FAULT_BOUND + 1) > Some(Instant::now());
            HAS_GRANTS.store(has_grants, Ordering::Relaxed);
            let is_refused = includes_correct_node(|state| matches!(state, Some(NodeState::Refusing(..))));
            let is_undecided = started_at.elapsed() < RENEWAL_INTERVAL
                && includes_correct_node(|state| matches!(state, None | Some(NodeState::Refusing(..))));
            let state = LeaseState::new(!is_refused && !is_undecided, has_held_lease, node_states);
            let held_until = state.held_until;
            // The nodes learn of a new holder before it writes anything.
            if !has_held_lease && held_until > Some(Instant::now()) {
                has_held_lease = true;
                break;
            }
            lease_state.send_replace(state);
            interval =
                if held_until > Some(sent_at + RENEWAL_INTERVAL) { RENEWAL_INTERVAL } else { RETRY_INTERVAL };
        }
    }
}

/// Returns the time until which `node_count` nodes grant the lease. Any two quorums share a correct node.
fn find_expiry(states: [Option<NodeState>; SETTLEMENT_NODE_COUNT], node_count: usize) -> Option<Instant> {
    let mut expiries =
        states.map(|state| if let Some(NodeState::Granting(expiry)) = state { Some(expiry) } else { None });
    expiries.sort_unstable();
    expiries[SETTLEMENT_NODE_COUNT - node_count]
}

fn update_state(states: &mut HashMap<PublicKey, NodeState>, started_at: Instant, event: TransportEvent) {
    let (node, response) = match event {
        TransportEvent::Message(envelope) => (envelope.peer, envelope.decode().ok()),
        TransportEvent::Disconnected(node) => (node, None),
        TransportEvent::Connected(_) => return,
    };
    let now = Instant::now();
    let state = match (response, states.get(&node)) {
        (None, _) => NodeState::Unreachable,
        (Some(LeaseResponse { is_granted: true, sent_ms }), _) => NodeState::Granting(
            started_at + Duration::from_millis(sent_ms).min(now - started_at) + LEASE_DURATION,
        ),
        (Some(_), Some(&NodeState::Refusing(first, _))) => NodeState::Refusing(first, now),
        (Some(_), _) => NodeState::Refusing(now, now),
    };
    states.insert(node, state);
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{ChallengeBatch, EncodedSubmission, Signed, Submission};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn send_only_answers_to_a_venue_while_too_few_nodes_remain_for_another_holder() {
        for (grant_count, has_held_lease, expected) in [
            (11, true, &[0, 1, 2][..]),
            (10, true, &[1, 2]),
            (6, true, &[1, 2]),
            (5, true, &[2]),
            (10, false, &[2]),
        ] {
            let grant = NodeState::Granting(Instant::now() + LEASE_DURATION);
            let states = std::array::from_fn(|index| (index < grant_count).then_some(grant));
            let state = watch::channel(LeaseState::new(true, has_held_lease, states)).1;
            let (configuration, node_events) = (watch::channel(None).0, mpsc::channel(1).0);
            let mut lease = Lease {
                is_needed: true,
                holder: LeaseHolder::generate(),
                state,
                configuration,
                node_events,
                held_height: None,
            };
            let create_envelope = |kind: u8| Envelope {
                peer: PublicKey([0; 32]),
                channel: Channel::ToVenue,
                payload: vec![kind].into(),
            };
            let mut envelopes = vec![create_envelope(0), create_envelope(1), create_envelope(2)];

            lease.filter_envelopes(&mut envelopes, Some(1), |envelope| {
                [LeaseRequirement::Quorum, LeaseRequirement::Reservation, LeaseRequirement::None]
                    [usize::from(envelope.payload[0])]
            });

            let kinds: Vec<_> = envelopes.iter().map(|envelope| envelope.payload[0]).collect();
            assert_eq!(kinds, expected, "with {grant_count} grants");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn submit_nothing_new_after_a_pause_in_which_the_grants_expired() {
        let (started_at, mut states) = (Instant::now(), HashMap::new());
        let nodes: [_; SETTLEMENT_NODE_COUNT] = std::array::from_fn(|index| PublicKey([index as u8; 32]));
        let (state_sender, state) = watch::channel(LeaseState::new(true, true, Default::default()));
        let mut receive_grants = |node_count: usize, sent_ms| {
            for &node in &nodes[..node_count] {
                let response = Envelope::new(node, &LeaseResponse { is_granted: true, sent_ms });
                update_state(&mut states, started_at, TransportEvent::Message(response));
            }
            state_sender.send_replace(LeaseState::new(
                true,
                true,
                nodes.map(|node| states.get(&node).copied()),
            ));
        };
        let (configuration, node_events) = (watch::channel(None).0, mpsc::channel(1).0);
        let mut lease = Lease {
            is_needed: true,
            holder: LeaseHolder::generate(),
            state,
            configuration,
            node_events,
            held_height: None,
        };
        let body = ChallengeBatch { challenger: nodes[0], claims: Vec::new(), expiry_ms: 0 };
        let signature = SigningKey::from_secret(&Secret::from_bytes([1; 32])).sign(&Default::default());
        let request = LedgerRequest::Submit(EncodedSubmission::new(&Submission::Challenges(Signed {
            body,
            signature,
        })));
        let mut is_sent = |ledger_height| {
            let mut envelopes = vec![Envelope::new(nodes[0], &request)];
            lease.filter_envelopes(&mut envelopes, Some(ledger_height), |_| LeaseRequirement::None);
            assert!(!envelopes.is_empty(), "an exempt submission is dropped");
            lease.filter_envelopes(&mut envelopes, Some(ledger_height), |_| LeaseRequirement::Quorum);
            !envelopes.is_empty()
        };

        receive_grants(SETTLEMENT_QUORUM, 0);
        assert!(is_sent(1));
        tokio::time::advance(LEASE_DURATION).await;
        receive_grants(SETTLEMENT_NODE_COUNT, 0);
        assert!(is_sent(1) && !is_sent(2));
        receive_grants(SETTLEMENT_QUORUM - 1, 6_000);
        assert!(!is_sent(2));
        receive_grants(SETTLEMENT_QUORUM, 6_000);
        assert!(is_sent(2));
    }
}
