//! Revokes the live attempts of an order by paying its notes to their own account.
//!
//! A halt stops ledger time, so an attempt that was signed just before or during it can be valid afterwards. The ledger
//! executes a block's payments before its instructions, and then refuses the attempt for its spent notes.

use rand::RngExt;
use vireo_crypto::Digest;
use vireo_ledger_client::SubmissionOutcome;
use vireo_protocol::{Nullifier, Payment, PaymentKind, Submission, list_input_assets};
use vireo_prover::{PaymentDraft, PayoutDraft, create_payment};
use vireo_runtime::Priority;

use super::{Orders, order_state::Revocation};
use crate::context::{Completed, Completion, Context};

impl Orders {
    /// Starts a revocation that is valid until the ledger time `expiry_ms`.
    pub(super) fn prove_revocation(&mut self, context: &mut Context, nullifier: Nullifier, expiry_ms: u64) {
        if !self.reserve_inputs(context, nullifier) {
            return self.set_revocation(context, nullifier, Revocation::AwaitingNotes);
        }
        let order = &self.orders[&nullifier];
        let account = &context.accounts[order.account];
        let funding = account.create_funding(&order.progress.inputs);
        let totals = funding.get_totals().iter().map(|total| total.get_amount().unwrap_or(0));
        let amounts = list_input_assets(funding.get_inputs()).into_iter().zip(totals).collect();
        let draft = PaymentDraft {
            kind: PaymentKind::Transfer,
            payment_tag: Digest(context.rng.random()),
            funding,
            payouts: vec![PayoutDraft { payee: account.keys.address, amounts }],
            expiry_ms,
        };
        let (keys, configuration, mut rng) =
            (account.keys.clone(), context.configuration.clone(), context.fork_rng());
        context.effects.spawn_job(Priority::Urgent, move || {
            let result = create_payment(&keys, &configuration, draft, &mut rng);
            Completion(Completed::RevocationProved(nullifier, result))
        });
    }

    pub fn submit_revocation(&mut self, context: &mut Context, nullifier: Nullifier, payment: Payment) {
        if self.orders.get(&nullifier).is_some_and(|order| order.progress.is_revocation_submitted()) {
            let digest = context.submit(&Submission::Payment(payment));
            self.unstored_revocations.insert(digest, nullifier);
        }
    }

    /// Repeats a revocation that no quorum has stored, since an attempt can outlast any halt.
    pub fn handle_submission(&mut self, context: &mut Context, digest: &Digest, outcome: &SubmissionOutcome) {
        if let Some(nullifier) = self.unstored_revocations.remove(digest)
            && *outcome == SubmissionOutcome::TimedOut
            && self.orders.get(&nullifier).is_some_and(|order| order.progress.is_revocation_submitted())
        {
            self.set_revocation(context, nullifier, Revocation::Requested);
        }
    }

    fn set_revocation(&mut self, context: &mut Context, nullifier: Nullifier, revocation: Revocation) {
        self.update_order(context, nullifier, |progress, _| {
            progress.set_revocation(revocation);
            Vec::new()
        });
    }
}
