//! Acquires and renews a node's lease, on connections of its own.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::ensure;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};
use vireo_crypto::{PublicKey, Secret, SigningKey};
use vireo_protocol::{Configuration, limits::SETTLEMENT_FAULT_BOUND, wire::Envelope};
use vireo_transport::{AddressBook, Endpoint, EndpointConfig, TransportEvent};

use super::{LEASE_DURATION, LeaseRequest, LeaseResponse};
use crate::Role;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between requests while another process holds the lease.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

enum NodeState {
    /// The node has granted the lease, or is unreachable.
    NotRefusing,
    /// The first and the latest of consecutive refusals.
    Refusing(Instant, Instant),
}

/// The driver's side of a lease.
pub(crate) struct Lease {
    may_run: watch::Receiver<bool>,
    configuration: watch::Sender<Arc<Configuration>>,
}

impl Lease {
    /// Also returns the future that holds the lease if `role` needs one. It fails if another process keeps the lease.
    pub fn new(
        role: Role,
        secret: Secret,
        addresses: AddressBook,
        configuration: Arc<Configuration>,
    ) -> (Self, impl Future<Output = anyhow::Result<()>>) {
        let is_needed = matches!(role, Role::Gateway | Role::Issuer);
        let (may_run_sender, may_run) = watch::channel(!is_needed);
        let (configuration, configuration_receiver) = watch::channel(configuration);
        let task = async move {
            if is_needed {
                hold_lease(secret, addresses, configuration_receiver, may_run_sender).await
            } else {
                Ok(())
            }
        };
        (Self { may_run, configuration }, task)
    }

    /// Waits while another process may hold the lease. A node that reaches no quorum runs, so that its kill switches
    /// work. It can settle nothing meanwhile.
    pub async fn wait_until_held(&mut self) {
        if !*self.may_run.borrow() && self.may_run.wait_for(|may_run| *may_run).await.is_err() {
            std::future::pending().await
        }
    }

    pub fn set_configuration(&self, configuration: Arc<Configuration>) {
        self.configuration.send_replace(configuration);
    }
}

async fn hold_lease(
    secret: Secret,
    addresses: AddressBook,
    configuration: watch::Receiver<Arc<Configuration>>,
    may_run: watch::Sender<bool>,
) -> anyhow::Result<()> {
    let config = EndpointConfig { addresses, ..EndpointConfig::new(SigningKey::generate(&mut rand::rng())) };
    let (endpoint, mut events) = Endpoint::start(config).await?;
    let mut states = HashMap::<PublicKey, NodeState>::new();
    let (started_at, mut interval) = (Instant::now(), RENEWAL_INTERVAL);
    loop {
        let (configuration, sent_at) = (configuration.borrow().clone(), Instant::now());
        endpoint.add_changed_peers(&configuration);
        for node in configuration.settlement_nodes {
            endpoint.send(Envelope::new(
                node,
                &LeaseRequest { token: secret.derive_digest("vireo/lease", &node) },
            ));
        }
        while sent_at.elapsed() < interval {
            if let Ok(Some(event)) = timeout_at(sent_at + interval, events.recv()).await {
                update_state(&mut states, event);
            }
            // More nodes than the fault bound include a correct one.
            let includes_correct_node = |is_counted: &dyn Fn(Option<&NodeState>) -> bool| {
                let nodes = configuration.settlement_nodes.iter();
                nodes.filter(|node| is_counted(states.get(node))).count() > SETTLEMENT_FAULT_BOUND
            };
            let is_holder_alive = includes_correct_node(
                &|state| matches!(state, Some(NodeState::Refusing(first, latest)) if *latest - *first > LEASE_DURATION + RENEWAL_INTERVAL),
            );
            ensure!(!is_holder_alive, "another process is running with this node's key; stop it first");
            let is_refused = includes_correct_node(&|state| matches!(state, Some(NodeState::Refusing(..))));
            let is_undecided = started_at.elapsed() < RENEWAL_INTERVAL
                && includes_correct_node(&|state| !matches!(state, Some(NodeState::NotRefusing)));
            may_run.send_replace(!is_refused && !is_undecided);
            interval = if is_refused { RETRY_INTERVAL } else { RENEWAL_INTERVAL };
        }
    }
}

fn update_state(states: &mut HashMap<PublicKey, NodeState>, event: TransportEvent) {
    let (node, is_refused) = match event {
        TransportEvent::Message(envelope) => {
            (envelope.peer, matches!(envelope.decode(), Ok(LeaseResponse { is_granted: false })))
        }
        TransportEvent::Disconnected(node) => (node, false),
        TransportEvent::Connected(_) => return,
    };
    let now = Instant::now();
    let first = if let Some(NodeState::Refusing(first, _)) = states.get(&node) { *first } else { now };
    states.insert(node, if is_refused { NodeState::Refusing(first, now) } else { NodeState::NotRefusing });
}
