//! Reports what follows the booking of a netted trade: its settlement, its cancellation, and a missed due date.

use vireo_gateway::api::{
    ApiError, ErrorCode, ObligationState, ObligationStep, ObligationUpdate, OrderReport, OrderState, Reply,
    TradeStage,
};

use super::Member;
use crate::{
    codec::UtcTimestamp,
    context::Context,
    reports::{TradeReporter, is_failing},
    storage::LogRecord,
};

/// Returns the reply for the order of a booked trade, in the stage that the reply for its `obligation` shows.
pub(super) fn apply_obligation_state(
    mut report: OrderReport,
    obligation: Result<Reply, ApiError>,
) -> Result<Reply, ApiError> {
    match (obligation, &mut report.status.state) {
        (Ok(Reply::Obligation(status)), OrderState::Traded(trade)) => match status.state {
            ObligationState::Settled(end) => trade.stage = TradeStage::Settled(end.position),
            ObligationState::Cancelled(end) => trade.stage = TradeStage::Rejected(end.position),
            _ => {}
        },
        (Err(error), _) if error.code != ErrorCode::NotFound => return Err(error),
        _ => {}
    }
    Ok(Reply::Order(report))
}

impl Member {
    /// One event can concern more trades than the session's window or one log entry holds.
    fn can_send_report(&self, context: &Context) -> bool {
        self.session.is_receiving() && !context.log.is_entry_full()
    }

    /// Returns `false` if `update` must be read again later. Its trades that have been reported are then not pending.
    pub(super) fn report_obligations(&mut self, context: &mut Context, update: &ObligationUpdate) -> bool {
        if !matches!(update.step, ObligationStep::Settled | ObligationStep::Cancelled) {
            return true;
        }
        for nullifier in &update.nullifiers {
            // A trade that was booked before the first logon has no reports.
            let Some(trade) = self.trades.get_trade(nullifier) else { continue };
            if !self.can_send_report(context) {
                return false;
            }
            let (member, time) = (&self.identity.member, UtcTimestamp(update.wall_time_ms));
            let reporter = TradeReporter { market: &context.market, member, trade: &trade, time };
            let reports = match update.step {
                ObligationStep::Settled => reporter.list_confirmations(update.height),
                _ => reporter.list_cancellations(),
            };
            self.trades.set_trade(*nullifier, None);
            context.log.append_change(member, LogRecord::Trade(*nullifier, None));
            self.send_trade_reports(context, reports);
        }
        true
    }

    /// Reports each trade once that is open past its due date, and returns `false` if some must wait.
    ///
    /// The stream must have been read to its end, or a trade that has settled in time would be reported.
    pub(super) fn report_failing_trades(&mut self, context: &mut Context) -> bool {
        for nullifier in self.trades.list_unreported_before(context.market.settlement_date) {
            let trade = self.trades.get_trade(&nullifier).expect("only pending trades are indexed");
            if !is_failing(&context.market, &trade.status) {
                continue;
            }
            if !self.can_send_report(context) {
                return false;
            }
            let (member, time) = (&self.identity.member, context.get_market_time());
            let reports = TradeReporter { market: &context.market, member, trade: &trade, time }
                .list_stage_reports(trade.status.stage);
            let create_change = |trade| LogRecord::FailingTrade(nullifier, trade);
            let trade = context.log.append_record(member, (*trade).clone(), create_change);
            self.trades.set_failing_trade(nullifier, trade);
            self.send_trade_reports(context, reports);
        }
        true
    }

    /// Reads the stream to its end if a trade may have missed its due date.
    pub fn check_due_dates(&mut self, context: &Context) {
        if self.trades.has_unreported_before(context.market.settlement_date) {
            self.trades.require_ledger_read();
        }
    }
}
