//! Decides which batch an account submits next. It reads no clock, and nothing of it needs to survive a restart.

use std::collections::VecDeque;

use vireo_wallet::Book;

use super::{
    PASS_MS, ROUND_MS,
    batch::{Batch, Environment},
    responses::plan_responses,
    tenders::{TenderHistory, plan_tenders},
};

/// Half of what the payment budget earns in one pass, so that the member's payments go on.
const MAX_CHARGED_ITEMS_PER_PASS: usize = 50_000;

#[derive(Default)]
pub(super) struct Schedule {
    pub history: TenderHistory,
    batches: VecDeque<Batch>,
    responded_round: Option<u64>,
    tendered_pass: Option<u64>,
    /// Of the tenders of `tendered_pass`.
    charged_count: usize,
}

impl Schedule {
    /// Returns the next batch, narrowed to what the account can do now. The previous one must have ended.
    /// It exceeds `max_weight` only by what cannot be divided.
    ///
    /// A pass starts with responses, whose proceeds its tenders then use. Each later round has responses only.
    pub fn take_batch(
        &mut self,
        max_weight: usize,
        book: &Book,
        environment: &mut impl Environment,
    ) -> Option<Batch> {
        let (pass, round) = (environment.get_time_ms() / PASS_MS, environment.get_time_ms() / ROUND_MS);
        loop {
            let has_responded_in_pass =
                self.responded_round.is_some_and(|round| round * ROUND_MS / PASS_MS == pass);
            if let Some(batch) = self.batches.pop_front() {
                let can_tender =
                    self.tendered_pass == Some(pass) && self.charged_count < MAX_CHARGED_ITEMS_PER_PASS;
                if (can_tender || !matches!(batch, Batch::Tender(_)))
                    && let Some(mut batch) = batch.narrow(book, environment)
                {
                    if let Some(rest) = batch.split_off(max_weight, book, environment) {
                        self.batches.push_front(rest);
                    }
                    self.charged_count += batch.count_charged_items(book);
                    return Some(batch);
                }
            } else if has_responded_in_pass && self.tendered_pass != Some(pass) {
                (self.tendered_pass, self.charged_count) = (Some(pass), 0);
                self.batches = plan_tenders(book, &self.history, environment).into();
            } else if self.responded_round != Some(round) {
                self.responded_round = Some(round);
                self.batches = plan_responses(book, environment).into();
            } else {
                return None;
            }
        }
    }
}
