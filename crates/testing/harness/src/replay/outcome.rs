//! What a client observed of one order.

use vireo_gateway::api::{Failure, LedgerPosition, OrderState, TradeStage, TradeStatus};
use vireo_protocol::Nullifier;

/// When the client saw each stage of an order, in milliseconds from replay time zero.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Timeline {
    /// The order's `time_ms` divided by the speed.
    pub due_ms: f64,
    pub sent_ms: f64,
    /// The match that led to the trade. If its status was missed, this is `accepted_ms`.
    pub matched_ms: Option<f64>,
    pub accepted_ms: Option<f64>,
    /// Of the claim's challenge, on ledger time.
    pub response_deadline_ledger_ms: Option<u64>,
    /// The ledger time of the first receipt that shows the challenge answered.
    pub defended_ledger_ms: Option<u64>,
}

impl Timeline {
    /// `receipt_ledger_ms` is the ledger time of the receipt that came with `state`.
    pub fn record_state(&mut self, state: &OrderState, receipt_ledger_ms: Option<u64>, now_ms: f64) {
        if let OrderState::Traded(trade) = state {
            match trade.stage {
                TradeStage::Challenged { response_deadline_ledger_ms } => {
                    self.response_deadline_ledger_ms = Some(response_deadline_ledger_ms);
                }
                TradeStage::Defended | TradeStage::Settled(_) if trade.was_challenged => {
                    self.defended_ledger_ms = self.defended_ledger_ms.or(receipt_ledger_ms);
                }
                _ => {}
            }
        }
        if self.accepted_ms.is_some() {
            return;
        }
        match state {
            OrderState::Matched { .. } => self.matched_ms = Some(now_ms),
            OrderState::Traded(_) => {
                self.matched_ms.get_or_insert(now_ms);
                self.accepted_ms = Some(now_ms);
            }
            OrderState::Open | OrderState::Failed { .. } => {}
        }
    }
}

/// The final result of an order.
pub(crate) struct Outcome {
    pub timeline: Timeline,
    /// When the client held the final status, with its receipt verified.
    pub final_ms: f64,
    /// `None` if no gateway accepted the order.
    pub nullifier: Option<Nullifier>,
    pub result: Result<Box<TradeStatus>, Failure>,
}

impl Outcome {
    /// Returns the value of the `status` column.
    pub fn get_status(&self) -> &'static str {
        match self.result {
            Ok(_) if self.get_settled_trade().is_some() => "settled",
            Ok(_) if self.get_booked_trade().is_some() => "booked",
            Err(Failure::NoTrade | Failure::QuoteTimeout | Failure::Expired | Failure::Cancelled) => {
                "no_trade"
            }
            Err(Failure::Unfunded | Failure::CreditLimit) => "unfunded",
            Ok(_) | Err(Failure::Refused | Failure::Duplicate) => "rejected",
        }
    }

    pub fn get_settled_trade(&self) -> Option<&TradeStatus> {
        self.result.as_deref().ok().filter(|trade| matches!(trade.stage, TradeStage::Settled(_)))
    }

    pub fn get_booked_trade(&self) -> Option<&TradeStatus> {
        self.result.as_deref().ok().filter(|trade| trade.is_netted())
    }

    /// Returns the block of the final receipt.
    pub fn get_final_position(&self) -> Option<LedgerPosition> {
        match self.result.as_ref().ok()?.stage {
            TradeStage::Settled(position) | TradeStage::Rejected(position) | TradeStage::Booked(position) => {
                Some(position)
            }
            TradeStage::Pending | TradeStage::Challenged { .. } | TradeStage::Defended => None,
        }
    }
}
