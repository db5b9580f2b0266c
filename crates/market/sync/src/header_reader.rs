//! Reads the certified headers that a scheduled roll requires. Between rolls it has no ledger client.

use std::sync::Arc;

use rand::CryptoRng;
use vireo_crypto::Secret;
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate, VerifiedRead};
use vireo_protocol::{
    Configuration, Header,
    rpc::{PublicQuery, Query},
    wire::{Channel, Envelope, Outbox},
};

#[derive(Default)]
pub(crate) struct HeaderReader {
    ledger: Option<Box<LedgerClient>>,
    is_reading: bool,
    header: Option<Header>,
}

impl HeaderReader {
    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    /// Starts to read the header at `height`, or the latest for `None`.
    pub fn start_read(
        &mut self,
        now_ms: u64,
        height: Option<u64>,
        configuration: &Arc<Configuration>,
        rng: &mut impl CryptoRng,
        outbox: &mut Outbox,
    ) {
        self.ledger.take_if(|ledger| {
            ledger.get_configuration().get_change_count() != configuration.get_change_count()
        });
        let ledger = self.ledger.get_or_insert_with(|| {
            Box::new(LedgerClient::new(
                configuration.clone(),
                &Secret::generate(rng),
                ClientOptions::for_venue(),
            ))
        });
        let query = height.map_or(Query::State { keys: Vec::new() }, |height| {
            Query::Public(PublicQuery::for_block(height))
        });
        ledger.read(now_ms, query, outbox);
        self.is_reading = true;
    }

    /// Returns whether `envelope` was for this reader. It takes no changes, so it verifies no header that follows a change
    /// which the core lacks.
    pub fn handle_message(&mut self, now_ms: u64, envelope: &Envelope) -> bool {
        let Some(ledger) = self.ledger.as_mut().filter(|_| envelope.channel == Channel::LedgerResponse)
        else {
            return false;
        };
        let Some(response) = envelope.decode().ok().filter(|response| ledger.expects_response(response))
        else {
            return false;
        };
        let updates = ledger.handle_response(now_ms, &envelope.peer, response);
        self.handle_updates(updates);
        true
    }

    /// Returns the header of a read that has succeeded. A read that times out, or that precedes a change, ends without one.
    pub fn advance(
        &mut self,
        now_ms: u64,
        configuration: &Configuration,
        outbox: &mut Outbox,
    ) -> Option<Header> {
        let ledger = self.ledger.as_mut()?;
        self.is_reading &= ledger.get_configuration().get_change_count() == configuration.get_change_count();
        let updates = ledger.advance(now_ms, outbox);
        self.handle_updates(updates);
        self.header.take()
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.ledger.as_ref()?.get_next_deadline_ms()
    }

    fn handle_updates(&mut self, updates: Vec<LedgerUpdate>) {
        for update in updates {
            let LedgerUpdate::Read { result, .. } = update else { continue };
            self.is_reading = false;
            self.header = match result {
                Ok(VerifiedRead::State { header, .. }) => Some(header),
                Ok(VerifiedRead::Public(page)) => page.blocks.first().map(|block| block.certificate.header),
                _ => None,
            };
        }
    }
}
