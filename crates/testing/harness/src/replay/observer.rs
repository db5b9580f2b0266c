//! The hooks by which a caller follows a replay.

use futures_util::{
    FutureExt,
    future::{self, LocalBoxFuture},
};
use vireo_gateway::api::Balances;
use vireo_protocol::Mode;

use super::{Outcome, Progress, ReplayClock, Score, Session};
use crate::network::Network;

/// Every method runs on the task that records the outcomes, so none may block. Times count from replay time zero.
pub(crate) trait Observer {
    fn report_progress(&self, progress: Progress);

    /// Runs beside the trading phase. If it completes, the replay ends with its error.
    fn watch_trading<'a>(
        &'a self,
        _session: &'a Session<'a>,
        _clock: ReplayClock,
    ) -> LocalBoxFuture<'a, anyhow::Error> {
        future::pending().boxed_local()
    }

    /// The client has seen the order's trade on the ledger for the first time.
    fn record_acceptance(&self, _order_index: usize, _mode: Mode, _now_ms: f64) {}

    /// The order is final.
    fn record_outcome(&self, _order_index: usize, _outcome: &Outcome, _score: Score) {}

    /// `balances` is in the order of the workload's members.
    fn record_closing_balances(&self, _balances: &[Balances]) {}

    /// Runs after the last read, while the network is still up.
    fn inspect_network<'a>(&'a self, _network: &'a Network) -> LocalBoxFuture<'a, ()> {
        future::ready(()).boxed_local()
    }
}

impl<F: Fn(Progress)> Observer for F {
    fn report_progress(&self, progress: Progress) {
        self(progress);
    }
}
