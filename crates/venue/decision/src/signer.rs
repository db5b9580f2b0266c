//! Reviews other members' proposals.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::HashMap;
use vireo_crypto::Digest;
use vireo_market::Auction;
use vireo_protocol::limits::{MAX_MESSAGE_BYTES, VENUE_COMMITTEE_SIZE};

use crate::{
    auctioneer::Auctioneer,
    batch::{BatchEntry, VerifiedAuction, VerifiedBatch, is_forgery, verify_batch},
    committee::{Committee, MemberIndex},
    completion::{CompletionKind, ProposalId},
    context::Context,
    endorser::Endorser,
    peer::{MAX_PIPELINED_BATCHES, PeerMessage, Proposal, VERIFY_FIRST_MS},
    quotas::FORGERY_COST,
};

/// The bound on the encoded proposals of one coordinator that are under review.
const MAX_REVIEW_BYTES: usize = MAX_MESSAGE_BYTES;
/// What a small proposal counts toward [`MAX_REVIEW_BYTES`], which bounds their number.
const MIN_REVIEW_BYTES: usize = MAX_REVIEW_BYTES / 128;
/// The most copies of an order's trade that a member signs for one coordinator. A correct one adds a copy when it splits
/// or restarts a batch. Each takes memory at all 14 nodes, so a faulty one could otherwise fill that with one order.
const MAX_TRADE_COPIES: usize = 8;

struct Review {
    byte_count: usize,
    is_verified_by_coordinator: bool,
    /// The verified batch, while it waits for the settlement nodes' answers on a missing note.
    held_batch: Option<VerifiedBatch>,
}

#[derive(Default)]
pub(crate) struct Signer {
    reviews: BTreeMap<ProposalId, Review>,
    /// Until when each coordinator must verify a batch before it proposes it.
    verify_first_until_ms: [u64; VENUE_COMMITTEE_SIZE],
}

fn create_entries(committee: &Committee, auctions: Vec<Arc<Auction>>) -> Vec<BatchEntry> {
    let create_entry = |auction: Arc<Auction>| {
        let order_digest =
            auction.order.get_authorization().compute_digest(committee.configuration.get_network_id());
        BatchEntry { order_digest, auction, is_order_verified: false }
    };
    auctions.into_iter().map(create_entry).collect()
}

impl Signer {
    /// Starts to verify `proposal`, unless this member lacks the capacity. The coordinator repeats an unanswered one.
    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        coordinator: MemberIndex,
        proposal: Proposal,
        byte_count: usize,
    ) {
        let Proposal { batch_id, is_verified, auctions, missing_notes, hints } = proposal;
        let (id, byte_count) = ((coordinator, batch_id), byte_count.max(MIN_REVIEW_BYTES));
        let reviews =
            || self.reviews.range((coordinator, 0)..=(coordinator, u64::MAX)).map(|(_, review)| review);
        let is_unverified_allowed = context.now_ms >= self.verify_first_until_ms[usize::from(coordinator)]
            && reviews()
                .filter(|review| !review.is_verified_by_coordinator && review.held_batch.is_none())
                .count()
                < MAX_PIPELINED_BATCHES;
        if !(is_verified || is_unverified_allowed)
            || (!context.disputes.get_defender().can_sign_claims()
                && auctions.iter().any(|auction| auction.order.get_authorization().is_claim_allowed))
            || reviews().map(|review| review.byte_count).sum::<usize>() + byte_count > MAX_REVIEW_BYTES
            || self.reviews.contains_key(&id)
            || auctions.iter().any(|auction| auction.check_response_order().is_err())
            // Rejections would make the coordinator drop the auctions.
            || auctions.iter().any(|auction| context.committee.is_ahead_of_market(&auction.order))
        {
            return;
        }
        self.reviews
            .insert(id, Review { byte_count, is_verified_by_coordinator: is_verified, held_batch: None });
        context.spawn_job(move |committee, rng| {
            let entries = create_entries(committee, auctions);
            CompletionKind::Verified(id, verify_batch(committee, entries, &missing_notes, hints, rng))
        });
    }

    pub fn handle_verified_proposal(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        endorser: &mut Endorser,
        id @ (coordinator, _): ProposalId,
        batch: VerifiedBatch,
    ) {
        let Some(review) = self.reviews.get_mut(&id) else { return };
        let forgery_count = batch.invalid_parts.iter().filter(|invalid| is_forgery(invalid.error)).count();
        if review.is_verified_by_coordinator {
            context.quotas.add_cost(
                context.now_ms,
                context.committee.get_key(coordinator),
                FORGERY_COST * forgery_count,
            );
        } else if forgery_count > 0 {
            // Half of the coordinator's period, so that this one ends first.
            self.verify_first_until_ms[usize::from(coordinator)] = context.now_ms + VERIFY_FIRST_MS / 2;
        }
        let coordinator_key = context.committee.get_key(coordinator);
        batch
            .auctions
            .iter()
            .for_each(|verified| auctioneer.compare_responses(context, coordinator_key, verified));
        review.held_batch = review_batch(context, auctioneer, endorser, id, batch);
        if review.held_batch.is_none() {
            self.reviews.remove(&id);
        }
    }

    /// Must follow each message of a settlement node, which can decide a missing note or let an order expire.
    pub fn review_held_batches(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        endorser: &mut Endorser,
    ) {
        self.reviews.retain(|&id, review| {
            let Some(batch) = review.held_batch.take() else { return true };
            review.held_batch = review_batch(context, auctioneer, endorser, id, batch);
            review.held_batch.is_some()
        });
    }
}

/// Endorses or refuses `batch`, or returns it if a missing note is undecided.
fn review_batch(
    context: &mut Context,
    auctioneer: &mut Auctioneer,
    endorser: &mut Endorser,
    id @ (coordinator, batch_id): ProposalId,
    batch: VerifiedBatch,
) -> Option<VerifiedBatch> {
    let mut rejected_digests: BTreeSet<_> =
        batch.invalid_parts.iter().map(|invalid| invalid.order_digest).collect();
    rejected_digests.extend(list_excess_copies(endorser, coordinator, &batch));
    let mut is_undecided = false;
    for verified in &batch.auctions {
        match review_auction(context, auctioneer, endorser, verified, &batch) {
            Some(true) => {}
            Some(false) => _ = rejected_digests.insert(verified.order_digest),
            None => is_undecided = true,
        }
    }
    if !rejected_digests.is_empty() {
        let order_digests = rejected_digests.into_iter().collect();
        context.send_to_member(coordinator, &PeerMessage::Refusal { batch_id, order_digests });
    } else if is_undecided {
        return Some(batch);
    } else {
        endorser.endorse_batch(context, auctioneer, id, batch);
    }
    None
}

/// Returns the order digest of each trade of `batch` that exceeds [`MAX_TRADE_COPIES`].
fn list_excess_copies(
    endorser: &Endorser,
    coordinator: MemberIndex,
    batch: &VerifiedBatch,
) -> impl Iterator<Item = Digest> {
    let (store, mut copy_counts) = (endorser.get_store(), HashMap::default());
    let is_counted = move |root: &Digest| {
        *root != batch.root && store.get(root).is_some_and(|signed| signed.coordinator == coordinator)
    };
    batch.trades.iter().map(|trade| trade.order_digest).filter(move |&order_digest| {
        let copy_count = (copy_counts.entry(order_digest))
            .or_insert_with(|| store.list_roots(order_digest).filter(is_counted).count());
        *copy_count += 1;
        *copy_count > MAX_TRADE_COPIES
    })
}

/// Returns whether this member may sign the auction in `batch`, or `None` while its missing note is undecided.
fn review_auction(
    context: &mut Context,
    auctioneer: &mut Auctioneer,
    endorser: &Endorser,
    verified @ VerifiedAuction { order_digest, auction, outcome, .. }: &VerifiedAuction,
    batch: &VerifiedBatch,
) -> Option<bool> {
    let is_contradicted =
        outcome.is_err() && batch.trades.iter().any(|trade| trade.order_digest == *order_digest);
    let winning_quote = outcome.as_ref().ok().and_then(|winner| auction.find_response(winner)?.as_quote());
    if is_contradicted
        || context.check_expiry(&auction.order).is_err()
        || endorser.get_store().find_resendable_root(*order_digest).is_some_and(|root| root != batch.root)
        || winning_quote.is_some_and(|quote| context.is_outside_new_collar(&auction.order, &quote.prices))
        || !endorser.can_sign(&context.committee, verified)
    {
        return Some(false);
    }
    auctioneer.note_checks.review_missing_note(context.now_ms, verified)
}
