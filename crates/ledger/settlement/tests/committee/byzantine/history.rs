//! The certified blocks that the client has read, and the checks of the promises against them.

use std::collections::{HashMap, HashSet};

use vireo_protocol::{
    Event, Header, Nullifier, Parameters,
    rpc::{Query, ReadResult},
};
use vireo_runtime::{SystemClock, WallClock};
use vireo_settlement::MAX_CLOCK_SKEW_MS;

use crate::network::Network;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// A payment, a proven trade or a claim has consumed the nullifier.
    Consumed,
    Challenged,
    Defended,
    Settled,
    Rejected,
}

#[derive(Default)]
pub struct History {
    pub headers: Vec<Header>,
    /// The ledger time at which each nullifier reached each stage.
    stage_times_ms: HashMap<(Nullifier, Stage), u64>,
}

impl History {
    /// Appends the new blocks of node `index`. Panics if a nullifier reaches a stage twice, or a block is postdated.
    pub fn read_new_blocks(&mut self, network: &mut Network, index: usize) {
        let query = Query::Blocks { first_height: self.headers.len() as u64 + 1 };
        let ReadResult::Blocks(blocks) = network.read(index, 0, 0, &query) else { return };
        for block in blocks {
            block.verify(&network.configuration, &mut rand::rng()).unwrap();
            let header = block.certificate.header;
            let min_wall_time_ms = self.headers.last().map_or(0, |parent| parent.wall_time_ms + 1);
            assert!(
                header.wall_time_ms
                    <= min_wall_time_ms.max(SystemClock.get_unix_time_ms() + MAX_CLOCK_SKEW_MS)
            );
            if let Some(parent) = self.headers.last() {
                assert_eq!(header.parent, parent.compute_digest(network.configuration.get_network_id()));
                assert!(
                    header.ledger_time_ms - parent.ledger_time_ms
                        <= header.wall_time_ms - parent.wall_time_ms
                );
            }
            self.headers.push(header);
            for record in &block.records {
                let key = match &record.event {
                    Event::PaymentApplied(effects) => (effects.nullifier, Stage::Consumed),
                    Event::TradeSettled(effects) | Event::ClaimAccepted { effects, .. } => {
                        (effects.reference.nullifier, Stage::Consumed)
                    }
                    Event::ClaimChallenged { reference, .. } => (reference.nullifier, Stage::Challenged),
                    Event::ClaimDefended { reference, .. } => (reference.nullifier, Stage::Defended),
                    Event::ClaimSettled { reference, .. } => (reference.nullifier, Stage::Settled),
                    Event::ClaimRejected { reference, .. } => (reference.nullifier, Stage::Rejected),
                    _ => continue,
                };
                assert_eq!(
                    self.stage_times_ms.insert(key, header.ledger_time_ms),
                    None,
                    "{key:?} occurs twice"
                );
            }
        }
    }

    pub fn get_ledger_time_ms(&self) -> u64 {
        self.headers.last().map_or(0, |header| header.ledger_time_ms)
    }

    pub fn get_time_ms(&self, nullifier: Nullifier, stage: Stage) -> Option<u64> {
        self.stage_times_ms.get(&(nullifier, stage)).copied()
    }

    pub fn count_nullifiers(&self, stage: Stage) -> usize {
        self.stage_times_ms.keys().filter(|key| key.1 == stage).count()
    }

    pub fn is_final(&self, claim: Nullifier) -> bool {
        self.get_time_ms(claim, Stage::Settled).or(self.get_time_ms(claim, Stage::Rejected)).is_some()
    }

    /// Checks P4 and P5 for a final `claim`. `timely_disputes` has the stages that a timely submission must cause.
    pub fn check_claim(
        &self,
        claim: Nullifier,
        timely_disputes: &HashSet<(Nullifier, Stage)>,
        parameters: &Parameters,
    ) {
        let get_time_ms = |stage| self.get_time_ms(claim, stage);
        for stage in [Stage::Challenged, Stage::Defended] {
            let is_censored = timely_disputes.contains(&(claim, stage)) && get_time_ms(stage).is_none();
            assert!(!is_censored, "P5: {claim:?} is not {stage:?} despite a timely submission");
        }
        let undefended_since_ms =
            get_time_ms(Stage::Challenged).filter(|_| get_time_ms(Stage::Defended).is_none());
        match (undefended_since_ms, get_time_ms(Stage::Settled), get_time_ms(Stage::Rejected)) {
            (None, Some(settled_ms), None) => {
                let deadline_ms = get_time_ms(Stage::Consumed).unwrap() + parameters.challenge_window_ms;
                assert!(settled_ms >= deadline_ms, "P4: settled_ms {settled_ms}, deadline_ms {deadline_ms}");
            }
            (Some(challenged_ms), None, Some(rejected_ms)) => {
                let deadline_ms = challenged_ms + parameters.response_window_ms;
                assert!(
                    rejected_ms >= deadline_ms,
                    "P5: rejected_ms {rejected_ms}, deadline_ms {deadline_ms}"
                );
            }
            times_ms => panic!("P5: {claim:?} is undefended, settled and rejected at {times_ms:?}"),
        }
    }
}
