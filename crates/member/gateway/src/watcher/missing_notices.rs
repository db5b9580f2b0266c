//! Fetches the notices of hosted clients' trades that the auction archive lacks.
//!
//! A venue sends a notice once, so a gateway that is down or disconnected misses it. The venue keeps it for as long as
//! the trade could have been challenged as a claim, and from then on only for such a gateway.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vireo_crypto::Digest;
use vireo_market::messages::{SealedNotice, ToVenue};
use vireo_protocol::{
    DecisionCertificate, Nullifier, TradeReference, VenueId,
    limits::{DECISION_QUORUM, DECISION_WEAK_QUORUM},
};
use vireo_prover::is_notice_within_limits;
use vireo_runtime::Priority;

use super::{MAX_CHECK_INTERVAL_MS, MAX_CLAIMS_PER_FETCH};
use crate::{
    auctions::scan_recent_notices,
    context::{Completed, Completion, Context},
    venues::DecisionNode,
};

/// How long a recorded notice counts as unsynced. It is several times the archive's delay.
const UNSYNCED_DURATION_MS: u64 = 5_000;
/// The most trades that stay beyond the retention period for lack of responses. A decision node keeps fewer notices.
const MAX_UNANSWERED_TRADES: usize = 8_192;

/// A trade's digest, nullifier, venue and ledger time.
pub(crate) type UnsyncedTrade = (Digest, Nullifier, VenueId, u64);

struct MissingNotice {
    nullifier: Nullifier,
    venue: VenueId,
    /// The ledger time of the trade.
    settled_ms: u64,
    /// The ledger time at which the gateway read the trade, or the latest member's first denial of it.
    read_ms: u64,
    fetch_count: u32,
    /// A bit for each member whose notice has been archived.
    senders: u8,
    /// A bit for each member that no longer has the trade's batch. It may still send the notice.
    denying_members: u8,
}

#[derive(Default)]
pub(crate) struct MissingNotices {
    /// By trade digest.
    trades: BTreeMap<Digest, MissingNotice>,
    /// The trades whose notices have just been recorded, each with the local time of that, oldest first.
    recent_trades: VecDeque<(u64, UnsyncedTrade)>,
    is_search_started: bool,
    /// `None` until the archive has been searched for the notices that earlier processes recorded.
    next_fetch_ms: Option<u64>,
}

/// Returns the ledger time of the oldest trade whose notice a venue still has for any gateway.
fn get_min_settled_ms(context: &Context) -> u64 {
    let retention_ms =
        context.get_attempt_lifetime_ms() + context.configuration.parameters.get_max_challenge_period_ms();
    context.estimate_ledger_time_ms().saturating_sub(retention_ms)
}

impl MissingNotices {
    /// An old trade counts only if `is_order_open`, since an empty disk lacks the notices of all history.
    pub fn add_trade(
        &mut self,
        context: &Context,
        reference: &TradeReference,
        settled_ms: u64,
        is_order_open: bool,
    ) {
        let &TradeReference { nullifier, venue, trade_digest, .. } = reference;
        if context.auctions.directory.is_some()
            && (is_order_open || settled_ms >= get_min_settled_ms(context))
        {
            let read_ms = context.estimate_ledger_time_ms();
            self.trades.insert(
                trade_digest,
                MissingNotice {
                    nullifier,
                    venue,
                    settled_ms,
                    read_ms,
                    fetch_count: 0,
                    senders: 0,
                    denying_members: 0,
                },
            );
        }
    }

    /// Records that the archive has received the notice of a trade.
    pub fn add_archived_trade(&mut self, context: &Context, trade: UnsyncedTrade) {
        while self
            .recent_trades
            .pop_front_if(|(time_ms, _)| *time_ms + UNSYNCED_DURATION_MS <= context.now_ms)
            .is_some()
        {}
        self.recent_trades.extend(context.auctions.directory.is_some().then_some((context.now_ms, trade)));
    }

    /// Returns whether the notice of a trade in the block at `height` is yet to be fetched, or may be unwritten.
    pub fn is_notice_pending(&self, context: &Context, trade_digest: &Digest, height: u64) -> bool {
        context.complete.is_none_or(|complete| complete.height < height)
            || self.trades.contains_key(trade_digest)
            || (self.recent_trades.iter().rev())
                .take_while(|(time_ms, _)| context.now_ms < time_ms + UNSYNCED_DURATION_MS)
                .any(|(_, (digest, ..))| digest == trade_digest)
    }

    /// Returns the trades whose notices a power loss could leave missing. No restart reads those before a checkpoint again.
    pub fn list_unsynced_trades(&self) -> Vec<UnsyncedTrade> {
        let missing_trades = (self.trades.iter())
            .map(|(&digest, trade)| (digest, trade.nullifier, trade.venue, trade.settled_ms));
        missing_trades.chain(self.recent_trades.iter().map(|(_, trade)| *trade)).collect()
    }

    /// Applies a [`crate::log::LogRecord::NoticesUnsynced`].
    pub fn restore_trades(&mut self, trades: Vec<UnsyncedTrade>) {
        self.trades.extend(trades.into_iter().map(|(trade_digest, nullifier, venue, settled_ms)| {
            (
                trade_digest,
                MissingNotice {
                    nullifier,
                    venue,
                    settled_ms,
                    read_ms: 0,
                    fetch_count: 0,
                    senders: 0,
                    denying_members: 0,
                },
            )
        }));
    }

    /// Archives one notice from each member, until they include a correct one.
    pub fn handle_notice(
        &mut self,
        context: &Context,
        sender: DecisionNode,
        certificate: &DecisionCertificate,
        notice: &SealedNotice,
    ) {
        let trade_digest = notice.decision.decision.trade_digest;
        if let Some(trade) = self.trades.get_mut(&trade_digest)
            && trade.venue == sender.venue
            && trade.senders & 1 << sender.index == 0
            && certificate.signatures.len() == DECISION_QUORUM
            && is_notice_within_limits(notice)
        {
            context.auctions.record_claim_notice(context.estimate_ledger_time_ms(), certificate, notice);
            trade.senders |= 1 << sender.index;
            if trade.senders.count_ones() as usize >= DECISION_WEAK_QUORUM {
                let archived_trade = (trade_digest, trade.nullifier, trade.venue, trade.settled_ms);
                self.trades.remove(&trade_digest);
                self.add_archived_trade(context, archived_trade);
            }
        }
    }

    pub fn add_denials(&mut self, context: &Context, sender: DecisionNode, nullifiers: &[Nullifier]) {
        let nullifiers: BTreeSet<_> = nullifiers.iter().collect();
        for trade in self.trades.values_mut() {
            if trade.venue == sender.venue
                && trade.denying_members & 1 << sender.index == 0
                && nullifiers.contains(&trade.nullifier)
            {
                trade.denying_members |= 1 << sender.index;
                trade.read_ms = context.estimate_ledger_time_ms();
            }
        }
    }

    pub fn handle_complete(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.is_search_started, true) {
            self.trades.values_mut().for_each(|trade| trade.read_ms = context.estimate_ledger_time_ms());
            self.start_search(context);
        }
        let Some(next_fetch_ms) = self.next_fetch_ms.as_mut().filter(|due_ms| **due_ms <= context.now_ms)
        else {
            return;
        };
        *next_fetch_ms = context.now_ms + MAX_CHECK_INTERVAL_MS;
        let min_read_ms = get_min_settled_ms(context);
        let mut unanswered_count = 0;
        self.trades.retain(|_, trade| {
            if trade.read_ms >= min_read_ms {
                return true;
            }
            // A venue that is unreachable keeps the notice for this gateway.
            let is_unanswered =
                ((trade.senders | trade.denying_members).count_ones() as usize) < DECISION_QUORUM;
            unanswered_count += usize::from(is_unanswered);
            is_unanswered && unanswered_count <= MAX_UNANSWERED_TRADES
        });
        let mut trades: Vec<_> = self.trades.iter_mut().collect();
        trades.sort_by_key(|(_, trade)| (trade.fetch_count, trade.settled_ms));
        let mut fetches = BTreeMap::<_, Vec<_>>::new();
        for (&trade_digest, trade) in trades.into_iter().take(MAX_CLAIMS_PER_FETCH) {
            fetches.entry(trade.venue).or_default().push((trade.nullifier, trade_digest));
            trade.fetch_count += 1;
        }
        for (venue, claims) in fetches {
            let members = context.configuration.venues[usize::from(venue)].decision_nodes;
            context.effects.outbox.broadcast(members, &ToVenue::FetchDecisions { claims });
        }
    }

    pub fn finish_search(&mut self, archived_trades: &[Digest]) {
        archived_trades.iter().for_each(|trade_digest| _ = self.trades.remove(trade_digest));
        self.next_fetch_ms = Some(0);
    }

    fn start_search(&mut self, context: &mut Context) {
        let min_settled_ms = self.trades.values().map(|trade| trade.settled_ms).min();
        let Some((directory, min_settled_ms)) = context.auctions.directory.clone().zip(min_settled_ms) else {
            return self.finish_search(&[]);
        };
        let mut trade_digests: BTreeSet<_> = self.trades.keys().copied().collect();
        let min_time_ms = min_settled_ms.saturating_sub(context.get_attempt_lifetime_ms());
        context.effects.spawn_job(Priority::Normal, move || {
            let mut archived_trades = Vec::new();
            let result = scan_recent_notices(&directory, min_time_ms, &Default::default(), |_, notice| {
                archived_trades.extend(trade_digests.take(&notice.decision.decision.trade_digest));
            });
            if let Err(error) = result {
                tracing::error!(
                    error = &error as &dyn std::error::Error,
                    "cannot read the notices of recent trades from the auction archive"
                );
            }
            Completion(Completed::ArchivedTradesListed(archived_trades))
        });
    }
}
