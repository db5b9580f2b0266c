//! A production decision core that discloses its proposals to the forger.

use std::sync::Arc;

use anyhow::Result;
use vireo_crypto::PublicKey;
use vireo_decision::{DecisionCore, peer::PeerMessage};
use vireo_market_sync::{MarketFollower, UpdatesFile};
use vireo_metrics::Report;
use vireo_protocol::{Header, wire::Outbox};
use vireo_runtime::{Core, Effects, Input, NodeConfig, NodeContext, run_node};

use super::{CORRUPT_MEMBER_INDEXES, ForgerConfig};
use crate::faults::CounterFile;

struct LeakingCore<C> {
    honest_core: C,
    forger_key: PublicKey,
    target_count: CounterFile,
    /// A coordinator sends one proposal to several members, and its batch ids increase.
    last_batch_id: Option<u64>,
}

/// Runs a decision node that sends the forger a copy of each auction that it coordinates, until SIGTERM.
pub(crate) fn run_leaking_node(config: &NodeConfig, forger: &ForgerConfig) -> Result<()> {
    let (store, market) = UpdatesFile::open(config)?;
    let market = Arc::new(market);
    let gateways: Vec<_> = market.members.iter().map(|member| member.gateway).collect();
    run_node(config, gateways, |NodeContext { configuration, signing_key, seed, entries, .. }| {
        let forger_key =
            configuration.venues[usize::from(forger.venue)].instruction_nodes[CORRUPT_MEMBER_INDEXES[0]];
        let own_key = signing_key.get_public_key();
        let core = DecisionCore::new(configuration, market.clone(), signing_key, &seed, entries)?;
        Ok(LeakingCore {
            honest_core: MarketFollower::new(core, market, store, own_key, &seed),
            forger_key,
            target_count: CounterFile::open(&forger.target_count_file)?,
            last_batch_id: None,
        })
    })
}

impl<C> LeakingCore<C> {
    fn leak_proposals(&mut self, outbox: &mut Outbox) {
        if self.target_count.read_value() == 0 {
            return;
        }
        for index in 0..outbox.envelopes.len() {
            if let Ok(PeerMessage::Proposal(proposal)) = outbox.envelopes[index].decode()
                && Some(proposal.batch_id) > self.last_batch_id
            {
                self.last_batch_id = Some(proposal.batch_id);
                outbox.send(self.forger_key, &PeerMessage::Proposal(proposal));
            }
        }
    }
}

impl<C: Core> Core for LeakingCore<C> {
    type Completion = C::Completion;

    fn handle_input(
        &mut self,
        now_ms: u64,
        input: Input<C::Completion>,
        effects: &mut Effects<C::Completion>,
    ) {
        self.honest_core.handle_input(now_ms, input, effects);
    }

    fn advance(&mut self, now_ms: u64, effects: &mut Effects<C::Completion>) {
        self.honest_core.advance(now_ms, effects);
        self.leak_proposals(&mut effects.outbox);
    }

    fn get_next_deadline_ms(&self) -> Option<u64> {
        self.honest_core.get_next_deadline_ms()
    }

    fn is_ready(&self) -> bool {
        self.honest_core.is_ready()
    }

    fn get_ledger_header(&self) -> Option<&Header> {
        self.honest_core.get_ledger_header()
    }

    fn report_metrics(&self, now_ms: u64, report: &mut Report) {
        self.honest_core.report_metrics(now_ms, report);
    }
}
