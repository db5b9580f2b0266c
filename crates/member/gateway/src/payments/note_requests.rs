//! When a payment gets its notes: after the quotes that need them, and before the orders that wait for a venue.

use std::collections::BTreeMap;

use vireo_market::{MemberRole, timing::AWARD_TIMEOUT_MS};
use vireo_protocol::{AssetId, Nullifier};
use vireo_wallet::{Need, RequestState};

use super::{Payments, operation::Purpose};
use crate::{
    accounts::{AccountIndex, Holder},
    context::Context,
};

type Holding = (AccountIndex, AssetId);

#[derive(Clone, Copy)]
pub(super) struct NoteRequest {
    need: Need,
    since_ms: u64,
    /// Whether it has yet to reach the allocator, because an earlier quote of its dealer may need the amount.
    is_deferred: bool,
}

impl Payments {
    /// A dealer's later quotes count the amount as paid, so the payment waits only for its earlier ones.
    pub(super) fn request_notes(&mut self, context: &mut Context, nullifier: &Nullifier) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        let Purpose::Payment { asset, ref amounts, payee, .. } = operation.request.purpose else { return };
        let (account, need) = (operation.request.account, Need::new(asset, amounts.iter().sum()));
        let sender = context.accounts[account].keys.address;
        let is_deferred = payee != sender
            && context.accounts[account].get_funds().allocator.get_uncertified_total(&asset)
                >= need.amount.into()
            && (context.market.get_member_by_account(&sender.account))
                .is_some_and(|member| member.role == MemberRole::Dealer);
        operation.note_request = Some(NoteRequest { need, since_ms: context.now_ms, is_deferred });
        if is_deferred {
            context.accounts.update_allocator(account).announce_debit(Holder::Payment(*nullifier), need);
            self.is_review_due = true;
        } else {
            self.send_note_request(context, nullifier);
        }
    }

    /// Sends the deferred requests that leave enough for their dealer's earlier quotes, and returns the payments that the
    /// holding covers and that have waited as long as an award may.
    ///
    /// `list_open_legs` returns the arrival time and the amount of each open quote of a dealer, by asset.
    pub fn review_note_requests(
        &mut self,
        context: &mut Context,
        list_open_legs: impl Fn(AccountIndex) -> BTreeMap<AssetId, Vec<(u64, u64)>>,
    ) -> BTreeMap<Holding, Vec<Holder>> {
        let mut starved_holders = BTreeMap::<_, Vec<_>>::new();
        if !std::mem::take(&mut self.is_review_due) {
            return starved_holders;
        }
        let mut deferred_requests = BTreeMap::<_, Vec<_>>::new();
        for (&nullifier, operation) in &self.operations {
            let Some(NoteRequest { need, since_ms, is_deferred }) = operation.note_request else { continue };
            let (account, holder) = (operation.request.account, Holder::Payment(nullifier));
            if is_deferred {
                deferred_requests.entry((account, need.asset)).or_default().push((
                    since_ms,
                    need.amount,
                    nullifier,
                ));
            } else if context.now_ms >= since_ms + AWARD_TIMEOUT_MS
                && context.accounts[account].get_funds().allocator.get_state(holder)
                    == Some(RequestState::Queued)
            {
                starved_holders.entry((account, need.asset)).or_default().push(holder);
            }
        }
        let mut open_legs = BTreeMap::new();
        for (holding @ (dealer, asset), requests) in deferred_requests {
            let legs = open_legs.entry(dealer).or_insert_with(|| list_open_legs(dealer)).remove(&asset);
            self.send_deferred_requests(context, holding, requests, legs.unwrap_or_default());
        }
        starved_holders
    }

    /// Both `requests` and `legs` start with an arrival time and an amount.
    fn send_deferred_requests(
        &mut self,
        context: &mut Context,
        (dealer, asset): Holding,
        mut requests: Vec<(u64, u64, Nullifier)>,
        mut legs: Vec<(u64, u64)>,
    ) {
        requests.sort_unstable();
        legs.sort_unstable();
        let allocator = &context.accounts[dealer].get_funds().allocator;
        let deferred_total: u128 = requests.iter().map(|(_, amount, _)| u128::from(*amount)).sum();
        let (total, mut sent_total) =
            (allocator.get_total(&asset), allocator.get_debit_total(&asset).saturating_sub(deferred_total));
        let (mut legs, mut quoted_total) = (legs.into_iter().peekable(), 0);
        for (since_ms, amount, nullifier) in requests {
            while let Some((_, leg)) = legs.next_if(|(received_ms, _)| *received_ms <= since_ms) {
                quoted_total += u128::from(leg);
            }
            let amount = u128::from(amount);
            // The allocator refuses an amount above the total.
            if quoted_total == 0 || amount > total || quoted_total + sent_total + amount <= total {
                self.send_note_request(context, &nullifier);
            }
            // A request that stays deferred is not compared with later quotes, so no later request may take its amount.
            sent_total += if amount > total { 0 } else { amount };
        }
    }

    fn send_note_request(&mut self, context: &mut Context, nullifier: &Nullifier) {
        let Some(operation) = self.operations.get_mut(nullifier) else { return };
        let Some(request) = &mut operation.note_request else { return };
        (request.since_ms, request.is_deferred) = (context.now_ms, false);
        let allocator = context.accounts.update_allocator(operation.request.account);
        if allocator.request(Holder::Payment(*nullifier), &[request.need]).is_err() {
            self.handle_insufficient(context, nullifier);
        }
    }
}
