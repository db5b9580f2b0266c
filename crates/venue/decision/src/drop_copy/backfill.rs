//! Fetches the terms that the other members hold, so that disks can be lost in turn without losing a trade.
//!
//! All peers' archives are read one period at a time. Terms are accepted once three peers have sent the same.

use foldhash::HashMap;
use vireo_crypto::{Digest, hash};
use vireo_protocol::limits::VENUE_COMMITTEE_SIZE;

use super::{MAX_TRADES_PER_REQUEST, Page, PageRequest, TradeTerms};
use crate::committee::{HONEST_WITNESS_COUNT, MemberIndex, MemberSet};

const RESEND_INTERVAL_MS: u64 = 1_000;
/// How long after the latest peer has completed a period one further peer is waited for.
const GRACE_MS: u64 = 2_000;
/// Bounds the memory that a faulty peer can take. It allows 3,400 trades a second at one venue.
const MAX_TRADES_PER_PERIOD: usize = 1 << 21;

#[derive(Clone, Copy, Default)]
struct PeerCursor {
    after_tag: Option<Digest>,
    trade_count: usize,
    send_ms: u64,
}

/// The peers that have sent the same terms, and the first period in which one has.
struct Copies {
    peers: MemberSet,
    period: u64,
}

pub(super) struct Backfill {
    own_index: MemberIndex,
    period: u64,
    last_period: u64,
    /// By member index. `None` once the member has sent all of `period`.
    cursors: [Option<PeerCursor>; VENUE_COMMITTEE_SIZE],
    /// By the digest of the terms.
    copies: HashMap<Digest, Copies>,
    /// The first period after `period` that any peer has.
    next_period: Option<u64>,
    grace_end_ms: u64,
    /// When to check whether `period` is complete.
    review_ms: Option<u64>,
}

impl Backfill {
    pub fn new(own_index: MemberIndex, first_period: u64, last_period: u64) -> Self {
        let (period, cursors, copies, next_period, grace_end_ms, review_ms) = Default::default();
        let mut backfill =
            Self { own_index, period, last_period, cursors, copies, next_period, grace_end_ms, review_ms };
        backfill.start_period(first_period);
        backfill
    }

    /// Members can file one trade under two adjacent periods, so the unconfirmed copies of the previous one are kept.
    fn start_period(&mut self, period: u64) {
        self.copies
            .retain(|_, copies| copies.peers.len() < HONEST_WITNESS_COUNT && copies.period + 1 == period);
        (self.period, self.cursors) = (period, [Some(PeerCursor::default()); VENUE_COMMITTEE_SIZE]);
        self.cursors[usize::from(self.own_index)] = None;
    }

    pub fn get_next_deadline_ms(&self) -> Option<u64> {
        self.cursors.iter().flatten().map(|cursor| cursor.send_ms).chain(self.review_ms).min()
    }

    pub fn take_due_requests(&mut self, now_ms: u64) -> Vec<(MemberIndex, PageRequest)> {
        let cursors =
            (0..).zip(&mut self.cursors).filter_map(|(peer, cursor)| Some((peer, cursor.as_mut()?)));
        let create_request = |(peer, cursor): (MemberIndex, &mut PeerCursor)| {
            cursor.send_ms = now_ms + RESEND_INTERVAL_MS;
            (peer, PageRequest { period: self.period, after_tag: cursor.after_tag })
        };
        cursors.filter(|(_, cursor)| cursor.send_ms <= now_ms).map(create_request).collect()
    }

    /// Returns the trades that `page` confirms, each with its period.
    pub fn handle_page(&mut self, now_ms: u64, peer: MemberIndex, page: Page) -> Vec<(u64, TradeTerms)> {
        let (Page { request, mut trades, next_period }, period) = (page, self.period);
        let Some(PeerCursor { trade_count, .. }) = self.cursors[usize::from(peer)]
            .take_if(|cursor| request == PageRequest { period, after_tag: cursor.after_tag })
        else {
            return Vec::new();
        };
        trades.truncate(MAX_TRADES_PER_REQUEST);
        let trade_count = trade_count + trades.len();
        if trades.len() == MAX_TRADES_PER_REQUEST && trade_count < MAX_TRADES_PER_PERIOD {
            let after_tag = trades.last().map(|trade| trade.trade_tag);
            self.cursors[usize::from(peer)] = Some(PeerCursor { after_tag, trade_count, send_ms: now_ms });
        } else {
            let next_period = next_period.filter(|next| *next > period && *next <= self.last_period);
            self.next_period = self.next_period.into_iter().chain(next_period).min();
            (self.grace_end_ms, self.review_ms) = (now_ms + GRACE_MS, Some(now_ms));
        }
        let add_copy = |trade: TradeTerms| {
            let copies = (self.copies.entry(hash("vireo/trade-terms", &trade)))
                .or_insert(Copies { peers: MemberSet::default(), period });
            let was_confirmed = copies.peers.len() >= HONEST_WITNESS_COUNT;
            copies.peers.insert(peer);
            (!was_confirmed && copies.peers.len() == HONEST_WITNESS_COUNT).then_some((copies.period, trade))
        };
        trades.into_iter().filter_map(add_copy).collect()
    }

    /// Ends the current period if it is complete, and then returns the next one, or `Some(None)` after the last.
    ///
    /// A period is complete if the peers that have yet to answer could confirm no further trade. After [`GRACE_MS`]
    /// one of them is disregarded: a certified trade has four other signers, and at most one further member is faulty.
    pub fn finish_due_period(&mut self, now_ms: u64) -> Option<Option<u64>> {
        self.review_ms.take_if(|review_ms| *review_ms <= now_ms)?;
        let counts = self.copies.values().map(|copies| copies.peers.len());
        let max_copy_count = counts.filter(|count| *count < HONEST_WITNESS_COUNT).max().unwrap_or(0);
        let is_in_grace = now_ms < self.grace_end_ms;
        let awaited_count = self.cursors.iter().flatten().count().saturating_sub((!is_in_grace).into());
        if max_copy_count + awaited_count >= HONEST_WITNESS_COUNT {
            self.review_ms = is_in_grace.then_some(self.grace_end_ms);
            return None;
        }
        let next_period = self.next_period.take();
        next_period.inspect(|period| self.start_period(*period));
        Some(next_period)
    }
}

#[cfg(test)]
mod tests {
    use vireo_prover::testing::derive_test_key;

    use super::{super::archive::Archive, *};

    fn create_terms(number: u16, dealer: &str) -> TradeTerms {
        let dealer = derive_test_key(dealer);
        TradeTerms { trade_tag: hash("test", &number), client: dealer, dealer, lines: Vec::new() }
    }

    /// Returns what member 0 fetches from the peers that hold `archives`, or `None` if it does not finish in a minute.
    fn run_backfill(archives: &[Vec<(u64, TradeTerms)>]) -> Option<Vec<(u64, TradeTerms)>> {
        let directory = tempfile::tempdir().unwrap();
        let create_archive = |(index, trades): (usize, &Vec<_>)| {
            let mut archive = Archive::new(directory.path().join(index.to_string()));
            archive.append_trades(trades).unwrap();
            archive
        };
        let mut archives: Vec<_> = archives.iter().enumerate().map(create_archive).collect();
        let (mut backfill, mut trades) = (Backfill::new(0, 0, 100), Vec::new());
        while let Some(now_ms) = backfill.get_next_deadline_ms().filter(|now_ms| *now_ms < 60_000) {
            for (peer, request) in backfill.take_due_requests(now_ms) {
                if let Some(archive) = archives.get_mut(usize::from(peer) - 1) {
                    trades.extend(backfill.handle_page(now_ms, peer, archive.read_page(request)));
                }
            }
            if backfill.finish_due_period(now_ms) == Some(None) {
                return Some(trades);
            }
        }
        None
    }

    #[test]
    fn fetch_every_page_and_period_while_one_peer_is_down() {
        let mut trades: Vec<_> = (0..600).map(|number| (7, create_terms(number, "true"))).collect();
        trades.push((90, create_terms(600, "true")));

        let fetched =
            run_backfill(&[vec![], trades.clone(), trades.clone(), vec![], trades.clone()]).unwrap();

        assert!(fetched.len() == trades.len() && trades.iter().all(|trade| fetched.contains(trade)));
    }

    #[test]
    fn accept_three_equal_copies_from_adjacent_periods_and_no_fewer() {
        let copies = [(7, "false"), (7, "false"), (7, "true"), (7, "true"), (8, "true"), (8, "true")];

        let fetched = run_backfill(&copies.map(|(period, dealer)| vec![(period, create_terms(0, dealer))]));

        assert!(fetched.unwrap() == [(7, create_terms(0, "true"))]);
    }

    #[test]
    fn wait_while_two_silent_peers_may_hold_the_missing_copies() {
        let trades = vec![(7, create_terms(0, "true"))];

        assert!(run_backfill(&[trades.clone(), trades, vec![], vec![]]).is_none());
    }
}
