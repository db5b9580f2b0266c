//! Passes each admitted order through the windows of its late dealers, in the order of their keys.

use std::sync::Arc;

use vireo_crypto::PublicKey;
use vireo_protocol::Nullifier;

use super::{
    OpenOrder, Orders,
    dealer_windows::DealerWindows,
    order_state::{Phase, Progress},
    terms::list_open_dealers,
};
use crate::{
    accounts::AccountIndex,
    api::{ApiError, ErrorCode, NewOrder},
    context::Context,
    log::AttemptDraft,
};

/// How an order counts in its dealers' windows.
#[derive(Default)]
pub(super) enum WindowSlot {
    #[default]
    None,
    /// It has passed the windows of these late dealers, and waits for notes or credit.
    Reserving(Vec<PublicKey>),
    Auction {
        draft: Arc<AttemptDraft>,
        start_ms: u64,
    },
}

impl WindowSlot {
    pub fn release(self, now_ms: u64, progress: &Progress, windows: &mut DealerWindows) {
        match self {
            Self::None => {}
            Self::Reserving(dealers) => windows.cancel_auction(&dealers),
            Self::Auction { draft, start_ms } => {
                windows
                    .remove_auction(now_ms, start_ms, &draft.dealers, |dealer| progress.has_response(dealer))
            }
        }
    }
}

impl OpenOrder {
    /// Must follow each transition of `progress`.
    pub fn update_window_slot(&mut self, now_ms: u64, windows: &mut DealerWindows) {
        let is_auction_open = self.progress.is_auction_open();
        let is_current = match self.window_slot {
            WindowSlot::None => !is_auction_open,
            WindowSlot::Reserving(_) => matches!(self.progress.phase, Phase::Reserving { .. }),
            WindowSlot::Auction { .. } => is_auction_open,
        };
        if !is_current {
            std::mem::take(&mut self.window_slot).release(now_ms, &self.progress, windows);
            if let Some(draft) = self.draft.clone().filter(|_| is_auction_open) {
                windows.add_auction(&draft.dealers);
                self.window_slot = WindowSlot::Auction { draft, start_ms: now_ms };
            }
        }
    }
}

impl Orders {
    pub(super) fn check_dealer_capacity(
        &self,
        context: &Context,
        account: AccountIndex,
        order: &NewOrder,
    ) -> Result<(), ApiError> {
        let windows = &self.dealer_health.windows;
        if windows.find_late_dealer(None).is_none() {
            return Ok(());
        }
        let client = context.accounts[account].keys.get_account();
        let full_dealer = list_open_dealers(&context.configuration, &context.market, &client, order)
            .find(|dealer| windows.is_full(dealer, account));
        match full_dealer.and_then(|dealer| context.market.get_member_by_account(&dealer)) {
            Some(dealer) => Err(ApiError::new(
                ErrorCode::Overloaded,
                format!("dealer {} gets more requests than its gateway answers", dealer.id),
            )),
            None => Ok(()),
        }
    }

    /// Queues an order for its next late dealer after `passed_dealer`, or else admits it.
    pub(super) fn route_order(
        &mut self,
        context: &mut Context,
        nullifier: Nullifier,
        passed_dealer: Option<PublicKey>,
    ) {
        let windows = &self.dealer_health.windows;
        let Some(open) = self.orders.get(&nullifier).filter(|_| windows.find_late_dealer(None).is_some())
        else {
            return self.admit_order(context, nullifier);
        };
        let is_last_attempt = open
            .progress
            .history
            .is_last_attempt(&self.create_conditions(context, open), &self.dealer_health);
        let late_dealers = Vec::from_iter(
            list_open_dealers(
                &context.configuration,
                &context.market,
                &open.stored.client,
                &open.stored.order,
            )
            .filter(|dealer| windows.is_limited(dealer, is_last_attempt)),
        );
        if let Some(dealer) = late_dealers.iter().filter(|dealer| Some(**dealer) > passed_dealer).min() {
            return self.dealer_health.windows.push_order(
                dealer,
                open.account,
                nullifier,
                open.stored.attempt_count > 0,
            );
        }
        self.admit_order(context, nullifier);
        if let Some(open) = self.orders.get_mut(&nullifier)
            && let (Phase::Reserving { .. }, WindowSlot::None) = (&open.progress.phase, &open.window_slot)
        {
            self.dealer_health.windows.add_auction(&late_dealers);
            open.window_slot = WindowSlot::Reserving(late_dealers);
        }
    }

    pub(super) fn release_queued_orders(&mut self, context: &mut Context) {
        let mut passed_dealer = None;
        while let Some(dealer) = self.dealer_health.windows.find_late_dealer(passed_dealer) {
            passed_dealer = Some(dealer);
            let mut credit_count =
                self.dealer_health.count_credits(context.now_ms, context.market.quote_timeout_ms, &dealer);
            while credit_count > 0
                && let Some(nullifier) = self.dealer_health.windows.pop_order(&dealer)
            {
                if self
                    .orders
                    .get(&nullifier)
                    .is_some_and(|order| matches!(order.progress.phase, Phase::Queued))
                {
                    credit_count -= 1;
                    self.route_order(context, nullifier, passed_dealer);
                }
            }
        }
    }
}
