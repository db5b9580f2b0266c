//! Lets a venue node start before the change that gives it a slot.

use std::sync::Arc;

use vireo_crypto::Secret;
use vireo_ledger_client::{ClientOptions, LedgerClient, LedgerUpdate};
use vireo_metrics::Report;
use vireo_protocol::{Configuration, Header, wire::Channel};
use vireo_runtime::{Core, Effects, Input};

type CreateCore<C> = Box<dyn FnMut(&Arc<Configuration>) -> Option<C>>;

enum State<C> {
    Waiting { ledger: Box<LedgerClient>, create_core: CreateCore<C> },
    Running(C),
}

/// Follows the ledger's configuration, and ignores everything else, until a core can be created from it.
pub struct Joining<C>(State<C>);

impl<C: Core> Joining<C> {
    pub fn from_core(core: C) -> Self {
        Self(State::Running(core))
    }

    /// Calls `create_core` after each change and each audit of the ledger, until it returns a core.
    pub fn new(
        configuration: Arc<Configuration>,
        seed: &Secret,
        create_core: impl FnMut(&Arc<Configuration>) -> Option<C> + 'static,
    ) -> Self {
        let seed = seed.derive_secret("vireo/joining", &());
        let mut ledger = Box::new(LedgerClient::new(configuration, &seed, ClientOptions::for_venue()));
        ledger.subscribe_to_changes();
        Self(State::Waiting { ledger, create_core: Box::new(create_core) })
    }

    fn get_core(&self) -> Option<&C> {
        if let State::Running(core) = &self.0 { Some(core) } else { None }
    }
}

impl<C: Core> Core for Joining<C> {
    type Completion = C::Completion;

    fn handle_input(
        &mut self,
        now_ms: u64,
        input: Input<C::Completion>,
        effects: &mut Effects<C::Completion>,
    ) {
        match (&mut self.0, input) {
            (State::Running(core), input) => core.handle_input(now_ms, input, effects),
            (State::Waiting { ledger, create_core }, Input::Message(envelope))
                if envelope.channel == Channel::LedgerResponse =>
            {
                let is_progress =
                    |update: &_| matches!(update, LedgerUpdate::Configuration(_) | LedgerUpdate::Complete(_));
                if ledger.handle_message(now_ms, &envelope).iter().any(is_progress)
                    && let Some(core) = create_core(ledger.get_configuration())
                {
                    tracing::info!("taking a slot at a venue");
                    effects.outbox.configuration = Some(ledger.get_configuration().clone());
                    self.0 = State::Running(core);
                }
            }
            (State::Waiting { ledger, .. }, Input::Disconnected(peer)) => {
                ledger.handle_disconnect(now_ms, &peer)
            }
            (State::Waiting { .. }, _) => {}
        }
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<C::Completion>) {
        match &mut self.0 {
            State::Running(core) => core.advance(now_ms, effects),
            State::Waiting { ledger, .. } => drop(ledger.advance(now_ms, &mut effects.outbox)),
        }
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        match &self.0 {
            State::Running(core) => core.get_next_deadline_ms(),
            State::Waiting { ledger, .. } => ledger.get_next_deadline_ms(),
        }
    }

    fn is_ready(&self) -> bool {
        self.get_core().is_some_and(C::is_ready)
    }

    fn get_ledger_header(&self) -> Option<&Header> {
        match &self.0 {
            State::Running(core) => core.get_ledger_header(),
            State::Waiting { ledger, .. } => ledger.get_header(),
        }
    }

    fn set_cpu_pressure(&mut self, pressure: vireo_runtime::CpuPressure) {
        if let State::Running(core) = &mut self.0 {
            core.set_cpu_pressure(pressure);
        }
    }

    fn report_metrics(&self, now_ms: u64, report: &mut Report) {
        if let Some(core) = self.get_core() {
            core.report_metrics(now_ms, report);
        }
    }
}
