//! A direct connection to the settlement nodes.

use std::{collections::HashSet, time::Duration};

use tokio::{
    sync::mpsc::Receiver,
    time::{Instant, timeout, timeout_at},
};
use vireo_crypto::{Digest, Secret, SigningKey};
use vireo_harness::network::Network;
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate, SubmissionOutcome};
use vireo_protocol::{
    EncodedSubmission, Event, Stream, Submission,
    rpc::{Cursor, ReadCapability},
    wire::Outbox,
};
use vireo_transport::{Endpoint, EndpointConfig, TransportEvent};

use super::TIMEOUT;

/// Submits to all settlement nodes, and follows the events of one account.
pub struct Ledger {
    client: LedgerClient,
    endpoint: Endpoint,
    messages: Receiver<TransportEvent>,
    started_at: Instant,
    events: Vec<Event>,
    unstored_digests: HashSet<Digest>,
}

impl Ledger {
    pub async fn connect(network: &Network, account_key: &SigningKey) -> Self {
        let secret = Secret::generate(&mut rand::rng());
        let addresses = network.get_endpoints().create_address_book();
        let config = EndpointConfig { addresses, ..EndpointConfig::new(SigningKey::from_secret(&secret)) };
        let (endpoint, messages) = Endpoint::start(config).await.unwrap();
        let mut client =
            LedgerClient::new(network.load_configuration().unwrap(), &secret, ClientOptions::for_gateway());
        let network_id = client.get_configuration().get_network_id();
        client.add_capability(ReadCapability::new(network_id, account_key, &endpoint.get_public_key()));
        client.subscribe(Cursor { stream: Stream::Account(account_key.get_public_key()), sequence: 0 });
        let (events, unstored_digests) = Default::default();
        Self { client, endpoint, messages, started_at: Instant::now(), events, unstored_digests }
    }

    fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

    pub fn submit(&mut self, submission: &Submission) {
        let mut outbox = Outbox::default();
        let digest = self.client.submit(self.get_time_ms(), EncodedSubmission::new(submission), &mut outbox);
        self.unstored_digests.insert(digest);
        outbox.envelopes.into_iter().for_each(|envelope| self.endpoint.send(envelope));
    }

    /// Waits until every submission is stored, and `expected_count` events satisfy `is_counted`.
    pub async fn wait_for_events(&mut self, expected_count: usize, is_counted: fn(&Event) -> bool) {
        let follow_ledger = async {
            while !self.unstored_digests.is_empty()
                || self.events.iter().filter(|event| is_counted(event)).count() < expected_count
            {
                self.run_step().await;
            }
        };
        timeout(TIMEOUT, follow_ledger).await.unwrap();
    }

    pub async fn submit_until_answered(&mut self, submission: &Submission) -> SubmissionOutcome {
        self.submit(submission);
        loop {
            for update in self.receive_updates().await {
                if let LedgerUpdate::Submission { outcome, .. } = update {
                    return outcome;
                }
            }
        }
    }

    async fn receive_updates(&mut self) -> Vec<LedgerUpdate> {
        let mut outbox = Outbox::default();
        let mut updates = self.client.advance(self.get_time_ms(), &mut outbox);
        outbox.envelopes.into_iter().for_each(|envelope| self.endpoint.send(envelope));
        let deadline = self.started_at + Duration::from_millis(self.client.get_next_deadline_ms().unwrap());
        if let Ok(Some(TransportEvent::Message(envelope))) = timeout_at(deadline, self.messages.recv()).await
        {
            updates.extend(self.client.handle_message(self.get_time_ms(), &envelope));
        }
        updates
    }

    async fn run_step(&mut self) {
        for update in self.receive_updates().await {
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
