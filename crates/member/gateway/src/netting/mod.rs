//! Settles the hosted accounts' obligations net, in passes of ledger time. See `journal/net-settlement.md`.
//!
//! Each account has one submission in progress at a time, so the next one can spend its outputs. Nothing here is logged:
//! obligations and sets come from the ledger, which consumes each once, whatever an earlier process has submitted.

mod account_view;
mod batch;
mod cancellations;
mod coupons;
mod reports;
mod responses;
mod schedule;
mod selection;
mod tenders;
#[cfg(test)]
mod tests;
mod window;

use std::{collections::BTreeMap, sync::Arc};

use rand::RngExt;
use vireo_crypto::{Digest, ProofError};
use vireo_protocol::{Event, Nullifier, Receipt, Submission, list_input_assets};
use vireo_prover::{NettingDraft, create_netting};
use vireo_runtime::Priority;
use vireo_wallet::{GroupId, Need};

use self::{
    account_view::AccountView,
    batch::{Batch, Environment},
    cancellations::Cancellations,
    reports::record_set_event,
    schedule::Schedule,
    window::{Share, Window},
};
pub(crate) use self::{
    account_view::list_owed_assets,
    batch::MIN_REMAINING_MS,
    coupons::find_priced_coupons,
    reports::{get_funding, get_obligation, list_obligations},
};
use crate::{
    accounts::{AccountIndex, Holder},
    api::CancellationAction,
    context::{CallResult, Caller, Completed, Completion, Context, SyncAction},
};

/// An account tenders once in a pass.
const PASS_MS: u64 = 10_000;
/// It answers the sets that are tendered to it once in a round.
const ROUND_MS: u64 = 2_000;
/// How long a batch waits for its notes, while later orders wait behind it.
const RESERVATION_TIMEOUT_MS: u64 = 2_000;

/// Each time is on ledger time.
#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Reserving {
        batch: Batch,
        deadline_ms: u64,
    },
    Proving {
        tag: Digest,
        expiry_ms: u64,
    },
    Submitted {
        nullifier: Nullifier,
        expiry_ms: u64,
    },
}

#[derive(Default)]
struct AccountNetting {
    phase: Phase,
    /// That of the latest batch, until [`Netting::handle_complete`] finds it ended.
    share: Option<Share>,
    schedule: Schedule,
    cancellations: Cancellations,
}

#[derive(Default)]
pub(crate) struct Netting {
    /// The accounts that have obligations, or a submission or a call in progress.
    accounts: BTreeMap<AccountIndex, AccountNetting>,
    /// The latest round in which `accounts` was completed.
    listed_round: Option<u64>,
    window: Window,
    /// The accounts take turns at `window`, from this one on.
    next_account: AccountIndex,
}

fn create_view(context: &mut Context, account: AccountIndex) -> AccountView<'_> {
    let time_ms = context.complete.unwrap_or_default().ledger_time_ms;
    AccountView { context, account, time_ms, granted_totals: None }
}

impl AccountNetting {
    fn end_submission(&mut self, context: &mut Context, account: AccountIndex) {
        self.phase = Phase::Idle;
        context.end_settlement(account);
        context.accounts.update_allocator(account).release(Holder::Netting);
    }

    fn start_batch(&mut self, context: &mut Context, account: AccountIndex, window: &mut Window) {
        let (wallet, mut view) =
            (context.accounts[account].get_funds().share_wallet(), create_view(context, account));
        let book = wallet.get_book();
        let batch = self.cancellations.advance(book, &mut view);
        let take_batch = || self.schedule.take_batch(window.find_room(view.time_ms)?, book, &mut view);
        let Some(batch) = batch.or_else(take_batch) else { return };
        self.share = Some(window.take_share(view.time_ms, batch.list_weights(book).iter().sum()));
        // It spends a note of each asset that it delivers, so that its inputs do not show the sign of a net.
        let debits = batch.list_debits(book).into_iter().filter(|(asset, _)| view.get_free_amount(asset) > 0);
        let needs = Vec::from_iter(debits.map(|(asset, debit)| Need::new(asset, debit)));
        self.phase = Phase::Reserving { batch, deadline_ms: view.time_ms + RESERVATION_TIMEOUT_MS };
        if needs.is_empty() {
            self.prove_batch(context, account, &[]);
        } else if context.accounts.update_allocator(account).request(Holder::Netting, &needs).is_err() {
            self.phase = Phase::Idle;
        }
    }

    fn prove_batch(&mut self, context: &mut Context, account: AccountIndex, inputs: &[GroupId]) {
        let Phase::Reserving { batch, .. } = std::mem::take(&mut self.phase) else { return };
        let hosted = &context.accounts[account];
        let (wallet, keys, funding) =
            (hosted.get_funds().share_wallet(), hosted.keys.clone(), hosted.create_funding(inputs));
        let totals = funding.get_totals().iter().map(|total| total.get_amount().unwrap_or(0));
        let granted_totals = Some(list_input_assets(funding.get_inputs()).into_iter().zip(totals).collect());
        // The book and the holds may have changed while the batch waited for its notes.
        let mut view = AccountView { granted_totals, ..create_view(context, account) };
        let Some(batch) = batch.narrow(wallet.get_book(), &mut view) else {
            return self.end_submission(context, account);
        };
        let (tag, expiry_ms) =
            (Digest(context.rng.random()), context.estimate_ledger_time_ms() + MIN_REMAINING_MS);
        if let Batch::Settle(set_ids) = &batch {
            context.start_settlement(account, set_ids, expiry_ms);
        }
        let draft = NettingDraft { tag, funding, action: batch.create_draft(wallet.get_book()), expiry_ms };
        let (configuration, mut rng) = (context.configuration.clone(), context.fork_rng());
        self.phase = Phase::Proving { tag, expiry_ms };
        context.effects.spawn_job(Priority::Normal, move || {
            let result = create_netting(&keys, &configuration, draft, &mut rng);
            Completion(Completed::NettingProved { account, tag, result })
        });
    }
}

impl Netting {
    /// Handles the next event of the account's stream, before its wallet does.
    pub fn observe_receipt(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        sequence: u64,
        receipt: &Arc<Receipt>,
    ) {
        record_set_event(context, account, sequence, receipt);
        let Some(netting) = self.accounts.get_mut(&account) else { return };
        netting
            .schedule
            .history
            .observe_event(context.accounts[account].get_wallet().get_book(), receipt.get_event());
        let ended_nullifier = match receipt.get_event() {
            Event::NettingApplied(effects) => effects.nullifier,
            Event::OperationRefused { nullifier, .. } => *nullifier,
            _ => return,
        };
        if matches!(netting.phase, Phase::Submitted { nullifier, .. } if nullifier == ended_nullifier) {
            netting.end_submission(context, account);
        }
    }

    /// Ends each submission that can no longer apply, and starts the next one of each idle account.
    pub fn handle_complete(&mut self, context: &mut Context, ledger_time_ms: u64) {
        if self.listed_round.replace(ledger_time_ms / ROUND_MS) != self.listed_round {
            let accounts = context.accounts.iter().enumerate();
            for (index, _) in accounts.filter(|(_, account)| !account.get_wallet().get_book().is_empty()) {
                self.accounts.entry(index).or_default();
            }
        }
        // A missing update or roll can change which obligations are due.
        let is_market_current = !context.market.is_behind(&context.configuration)
            && !context.market.is_roll_due(context.ledger.get_header());
        self.accounts.retain(|&account, netting| {
            if let Phase::Reserving { deadline_ms: end_ms, .. }
            | Phase::Proving { expiry_ms: end_ms, .. }
            | Phase::Submitted { expiry_ms: end_ms, .. } = netting.phase
                && end_ms <= ledger_time_ms
            {
                netting.end_submission(context, account);
            }
            if let Some(share) = netting.share.take_if(|_| matches!(netting.phase, Phase::Idle)) {
                self.window.return_share(ledger_time_ms, share);
            }
            !(matches!(netting.phase, Phase::Idle)
                && netting.cancellations.is_empty()
                && context.accounts[account].get_wallet().get_book().is_empty())
        });
        if is_market_current {
            self.start_batches(context);
        }
    }

    fn start_batches(&mut self, context: &mut Context) {
        let first_account = self.next_account;
        for range in [first_account..AccountIndex::MAX, 0..first_account] {
            for (&account, netting) in
                self.accounts.range_mut(range).filter(|(_, netting)| netting.share.is_none())
            {
                netting.start_batch(context, account, &mut self.window);
                if netting.share.is_some() {
                    self.next_account = account + 1;
                }
            }
        }
    }

    /// Handles the allocator's answer, which has no `inputs` if the funds are insufficient.
    pub fn handle_allocation(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        inputs: Option<Vec<GroupId>>,
    ) {
        let Some(netting) = self.accounts.get_mut(&account) else { return };
        match inputs {
            Some(mut inputs) => {
                // Each tendered set leaves a note of every one of its assets, often of zero.
                inputs.extend(context.accounts.update_allocator(account).add_surplus_notes(Holder::Netting));
                netting.prove_batch(context, account, &inputs);
            }
            None => netting.phase = Phase::Idle,
        }
    }

    pub fn handle_proof(
        &mut self,
        context: &mut Context,
        account: AccountIndex,
        proved_tag: Digest,
        result: Result<vireo_protocol::Netting, ProofError>,
    ) {
        let Some(netting) = self.accounts.get_mut(&account) else { return };
        match (&netting.phase, result) {
            (&Phase::Proving { tag, expiry_ms }, Ok(submission)) if tag == proved_tag => {
                let nullifier = submission.body.compute_nullifier(context.configuration.get_network_id());
                netting.phase = Phase::Submitted { nullifier, expiry_ms };
                let submission = Submission::Netting(submission);
                if context.is_settling(account) {
                    context.log.run_after_sync(SyncAction::SubmitSettlement(Box::new(submission)));
                } else {
                    context.submit(&submission);
                }
            }
            (&Phase::Proving { tag, .. }, Err(error)) if tag == proved_tag => {
                tracing::error!(%error, "a netting submission cannot be proved");
                netting.end_submission(context, account);
            }
            _ => {}
        }
    }

    pub fn update_cancellation(
        &mut self,
        context: &mut Context,
        caller: Caller,
        account: AccountIndex,
        request: (Nullifier, CancellationAction),
    ) -> CallResult {
        let (wallet, netting) =
            (context.accounts[account].get_funds().share_wallet(), self.accounts.entry(account).or_default());
        netting.cancellations.add_call(wallet.get_book(), &mut create_view(context, account), caller, request)
    }
}
