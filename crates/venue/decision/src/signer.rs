//! Reviews other members' proposals.

use std::{collections::BTreeMap, sync::Arc};

use foldhash::HashMap;
use vireo_crypto::Digest;
use vireo_market::{Auction, Order, VerificationError, messages::NO_MATCH_MARGIN_MS};
use vireo_protocol::limits::{MAX_MESSAGE_BYTES, VENUE_COMMITTEE_SIZE};
use vireo_runtime::{Budget, Budgets};

use crate::{
    auctioneer::Auctioneer,
    batch::{BatchEntry, VerifiedAuction, VerifiedBatch, verify_batch, verify_orders},
    committee::{Committee, MemberIndex},
    completion::{CompletionKind, ProposalId},
    context::Context,
    endorser::Endorser,
    peer::{DealerMask, MAX_PIPELINED_BATCHES, PeerMessage, Proposal, RejectReason, VERIFY_FIRST_MS},
    quotas::FORGERY_COST,
};

/// The bound on the encoded proposals of one coordinator that are under review.
const MAX_REVIEW_BYTES: usize = MAX_MESSAGE_BYTES;
/// What a small proposal counts toward [`MAX_REVIEW_BYTES`], which bounds their number.
const MIN_REVIEW_BYTES: usize = MAX_REVIEW_BYTES / 128;
/// A member waits this long for its own timer before it tells the coordinator that an auction is early.
const MAX_SILENT_WAIT_MS: u64 = 60;
/// A token is one order of a [`PeerMessage::Watch`]. A correct coordinator has not verified it, so no forgery costs more.
const WATCH_BUDGET: Budget = Budget { capacity: 2_000, period_ms: 1_000 };
/// The most copies of an order's trade that a member signs for one coordinator. A correct one adds a copy when it splits
/// or restarts a batch. Each takes memory at all 14 nodes, so a faulty one could otherwise fill that with one order.
const MAX_TRADE_COPIES: usize = 8;

struct Review {
    byte_count: usize,
    is_verified_by_coordinator: bool,
    /// For each auction, when the coordinator expects the dealers to be told.
    report_times_ms: Vec<u64>,
    /// The verified batch with the time of its next review, while it waits for this member's timers.
    held_batch: Option<(u64, VerifiedBatch)>,
}

#[derive(Default)]
pub(crate) struct Signer {
    reviews: BTreeMap<ProposalId, Review>,
    /// Until when each coordinator must verify a batch before it proposes it.
    verify_first_until_ms: [u64; VENUE_COMMITTEE_SIZE],
    watch_budgets: Budgets<MemberIndex>,
}

fn create_entries(committee: &Committee, auctions: Vec<Arc<Auction>>) -> Vec<BatchEntry> {
    let create_entry = |auction: Arc<Auction>| {
        let order_digest =
            auction.order.get_authorization().compute_digest(committee.configuration.get_network_id());
        BatchEntry::new(order_digest, auction)
    };
    auctions.into_iter().map(create_entry).collect()
}

impl Signer {
    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.reviews.values().filter_map(|review| Some(review.held_batch.as_ref()?.0)).min()
    }

    /// Verifies the orders first, since a dealer's gateway counts a forged request against the member that sends it.
    pub fn handle_watch(
        &mut self,
        context: &mut Context,
        coordinator: MemberIndex,
        watches: Vec<(Order, DealerMask)>,
    ) {
        if self.watch_budgets.try_spend_tokens(
            context.now_ms,
            coordinator,
            WATCH_BUDGET,
            watches.len() as u64,
        ) {
            context.spawn_job(move |committee, rng| {
                let create_auction =
                    |(order, dealers)| (Arc::new(Auction { order, responses: Vec::new() }), dealers);
                let (auctions, dealer_masks) = watches.into_iter().map(create_auction).unzip();
                let mut entries = create_entries(committee, auctions);
                verify_orders(committee, &mut entries, rng);
                CompletionKind::WatchesVerified { coordinator, entries, dealer_masks }
            });
        }
    }

    /// Starts to verify `proposal`, unless this member lacks the capacity. The coordinator repeats an unanswered one.
    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        coordinator: MemberIndex,
        proposal: Proposal,
        byte_count: usize,
    ) {
        let Proposal { batch_id, is_verified, auctions, missing_notes, report_delays_ms } = proposal;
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
        let max_delay_ms = context.committee.market.quote_timeout_ms + NO_MATCH_MARGIN_MS;
        let report_times_ms = report_delays_ms
            .into_iter()
            .map(|delay_ms| context.now_ms + delay_ms.min(max_delay_ms))
            .collect();
        self.reviews.insert(
            id,
            Review { byte_count, is_verified_by_coordinator: is_verified, report_times_ms, held_batch: None },
        );
        context.spawn_job(move |committee, rng| {
            let entries = create_entries(committee, auctions);
            CompletionKind::Verified(id, verify_batch(committee, entries, &[], &missing_notes, rng))
        });
    }

    pub fn handle_verified_proposal(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        endorser: &Endorser,
        id @ (coordinator, _): ProposalId,
        batch: VerifiedBatch,
    ) {
        let Some(review) = self.reviews.get_mut(&id) else { return };
        // Other errors can follow from a market update that only one of the two members has.
        let forgery_count = (batch.invalid_parts.iter())
            .filter(|invalid| {
                matches!(
                    invalid.error,
                    VerificationError::InvalidSignature | VerificationError::InvalidOpening
                )
            })
            .count();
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
        for verified @ VerifiedAuction { order_digest, auction, .. } in &batch.auctions {
            if auction.is_complete() {
                auctioneer.merge_if_tracked(context.now_ms, verified);
            } else if context.check_expiry(&auction.order).is_ok() {
                if let Some(signed_auction) = endorser.get_store().find_auction(*order_digest) {
                    auctioneer.restore_match(context.now_ms, *order_digest, signed_auction);
                }
                // A coordinator's word on an auction's age counts for nothing, so a dealer's time starts when it is asked.
                auctioneer.watch_auction(context, coordinator, *order_digest, auction, DealerMask::MAX);
            }
        }
        review.held_batch = Some((context.now_ms, batch));
    }

    /// Endorses each due batch, refuses it, or holds it until this member's timers have run out.
    pub fn review_due_batches(
        &mut self,
        context: &mut Context,
        auctioneer: &mut Auctioneer,
        endorser: &mut Endorser,
    ) {
        let now_ms = context.now_ms;
        self.reviews.retain(|&id @ (coordinator, batch_id), review| {
            let Some((_, batch)) = review.held_batch.take_if(|(due_ms, _)| *due_ms <= now_ms) else {
                return true;
            };
            let (mut rejections, mut last_deadline_ms) = (BTreeMap::<Digest, RejectReason>::new(), now_ms);
            rejections.extend(
                batch.invalid_parts.iter().map(|invalid| (invalid.order_digest, RejectReason::Invalid)),
            );
            for verified in &batch.auctions {
                match review_auction(context, auctioneer, endorser, verified, &batch.root) {
                    Ok(deadline_ms) => {
                        last_deadline_ms = last_deadline_ms.max(deadline_ms);
                        if deadline_ms > now_ms + MAX_SILENT_WAIT_MS {
                            rejections.entry(verified.order_digest).or_insert(RejectReason::Early);
                        }
                    }
                    Err(reject_reason) => drop(rejections.insert(verified.order_digest, reject_reason)),
                }
            }
            rejections.extend(
                list_excess_copies(endorser, coordinator, &batch)
                    .map(|digest| (digest, RejectReason::Decided)),
            );
            let is_refused = rejections.values().any(|reject_reason| *reject_reason != RejectReason::Early);
            if !rejections.is_empty() {
                context.send_to_member(
                    coordinator,
                    &PeerMessage::Refusal { batch_id, rejections: rejections.into_iter().collect() },
                );
            }
            if !is_refused && last_deadline_ms > now_ms {
                review.held_batch = Some((last_deadline_ms, batch));
            } else if !is_refused {
                endorser.endorse_batch(context, auctioneer, id, batch, &review.report_times_ms);
            }
            review.held_batch.is_some()
        });
    }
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

/// Returns the time from which this member may sign the auction under `root`, if nothing changes until then.
fn review_auction(
    context: &mut Context,
    auctioneer: &mut Auctioneer,
    endorser: &Endorser,
    verified: &VerifiedAuction,
    root: &Digest,
) -> Result<u64, RejectReason> {
    let order = &verified.auction.order;
    context.check_expiry(order).map_err(|_| RejectReason::Invalid)?;
    // A publication during the auction voids only a match that is outside its collar.
    if context.report_outdated_collar(order)
        && (verified.auction.select_winner()).is_ok_and(|best| {
            !context.committee.market.are_within_collars(order, &best.winner.quote.terms.prices)
        })
    {
        return Err(RejectReason::Invalid);
    }
    if endorser
        .get_store()
        .find_resendable_root(verified.order_digest)
        .is_some_and(|certified_root| certified_root != *root)
    {
        return Err(RejectReason::Decided);
    }
    let deadline_ms = auctioneer.review_auction(context, endorser.get_store(), verified)?;
    if endorser.has_winner_lost(verified) { Err(RejectReason::Decided) } else { Ok(deadline_ms) }
}
