//! Collects settlement nodes' signatures over the holdings behind unpaid coupons.
//!
//! It does so at once, and not when the issuer pays, since a node's work grows with the holder's later trades.

use std::collections::{BTreeMap, VecDeque};

use vireo_crypto::{Digest, PublicKey, Signature};
use vireo_protocol::{
    AssetId,
    rpc::{HoldingQuery, HoldingStatement, MAX_NOTES_PER_HOLDING_QUERY, OriginRange},
};

use super::entitlements::Entitlement;
use crate::{accounts::AccountIndex, context::Context};

const MAX_REQUESTS: usize = 16;
const REQUEST_TIMEOUT_MS: u64 = 10_000;
/// The requests of at least the last 160 s.
const MAX_TIMED_OUT_REQUESTS: usize = 16 * MAX_REQUESTS;

struct Request {
    account: AccountIndex,
    record_time_ms: u64,
    origins: OriginRange,
    /// The digest of each asset's statement.
    digests: BTreeMap<AssetId, Digest>,
    deadline_ms: u64,
}

#[derive(Default)]
pub(super) struct Attestations {
    /// Each account with a record time that awaits a request.
    queue: VecDeque<(AccountIndex, u64)>,
    requests: BTreeMap<u64, Request>,
    /// A timeout only frees a request's slot. Its statements are of final holdings, so a late signature is as valid.
    timed_out_requests: VecDeque<(u64, Request)>,
}

/// Returns each entitlement that lacks signatures, with the first range that does.
fn list_unattested(
    context: &Context,
    account: AccountIndex,
) -> impl Iterator<Item = (&Entitlement, OriginRange)> {
    let coupons = context.accounts[account].entitlements.coupons.iter();
    coupons.filter_map(|entitlement| {
        Some((entitlement, entitlement.find_unattested_range(&context.configuration)?))
    })
}

impl Attestations {
    pub fn request_missing(&mut self, context: &mut Context) {
        self.timed_out_requests
            .extend(self.requests.extract_if(.., |_, request| request.deadline_ms <= context.now_ms));
        self.timed_out_requests.drain(..self.timed_out_requests.len().saturating_sub(MAX_TIMED_OUT_REQUESTS));
        if self.queue.is_empty() {
            for account in 0..context.complete_account_count {
                for key in list_unattested(context, account)
                    .map(|(entitlement, _)| (account, entitlement.coupon.record_time_ms))
                {
                    let is_requested = self
                        .requests
                        .values()
                        .any(|request| (request.account, request.record_time_ms) == key);
                    if !is_requested && self.queue.back() != Some(&key) {
                        self.queue.push_back(key);
                    }
                }
            }
        }
        self.send_requests(context);
    }

    fn send_requests(&mut self, context: &mut Context) {
        while self.requests.len() < MAX_REQUESTS
            && let Some((account, record_time_ms)) = self.queue.pop_front()
        {
            let (key, mut notes, mut digests) =
                (context.accounts[account].keys.get_account(), Vec::new(), BTreeMap::new());
            let list_due = || {
                list_unattested(context, account)
                    .filter(|(entitlement, _)| entitlement.coupon.record_time_ms == record_time_ms)
            };
            let Some((_, origins)) = list_due().next() else { continue };
            for (Entitlement { coupon, holding, .. }, _) in list_due().filter(|(_, range)| *range == origins)
            {
                let (held_notes, total) = holding.select_notes(origins);
                if !digests.contains_key(&coupon.asset)
                    && notes.len() + held_notes.len() <= MAX_NOTES_PER_HOLDING_QUERY
                {
                    let statement = HoldingStatement {
                        account: key,
                        ledger_time_ms: record_time_ms,
                        asset: coupon.asset,
                        total: total.commit(),
                    };
                    digests.insert(
                        coupon.asset,
                        statement.compute_digest(context.configuration.get_network_id(), origins),
                    );
                    notes.extend(held_notes);
                }
            }
            if !digests.is_empty() {
                let request_id = context.ledger.request_attestations(
                    HoldingQuery { account: key, ledger_time_ms: record_time_ms, notes, origins },
                    &mut context.effects.outbox,
                );
                let deadline_ms = context.now_ms + REQUEST_TIMEOUT_MS;
                self.requests
                    .insert(request_id, Request { account, record_time_ms, origins, digests, deadline_ms });
            }
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        node: PublicKey,
        request_id: u64,
        signatures: Vec<Signature>,
    ) {
        let find_timed_out =
            || self.timed_out_requests.iter().find(|(id, _)| *id == request_id).map(|(_, request)| request);
        let Some(request) = self.requests.get(&request_id).or_else(find_timed_out) else { return };
        if !context.configuration.settlement_nodes.contains(&node)
            || signatures.len() != request.digests.len()
        {
            return;
        }
        let (signatures, mut is_complete): (BTreeMap<_, _>, _) =
            (request.digests.keys().zip(signatures).collect(), true);
        for entitlement in &mut context.accounts[request.account].entitlements.coupons {
            let asset = entitlement.coupon.asset;
            if entitlement.coupon.record_time_ms == request.record_time_ms
                && let Some(signature) = signatures.get(&asset)
            {
                if node.verify(&request.digests[&asset], signature).is_ok() {
                    entitlement.add_signature(request.origins, node, *signature);
                }
                is_complete &=
                    entitlement.find_unattested_range(&context.configuration) != Some(request.origins);
            }
        }
        if is_complete {
            let digests = request.digests.clone();
            self.requests.retain(|_, request| request.digests != digests);
            self.timed_out_requests.retain(|(_, request)| request.digests != digests);
            self.send_requests(context);
        }
    }
}
