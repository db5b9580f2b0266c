//! Finds a venue's final trades in the ledger's list of its trade records.

use std::{
    collections::{BTreeSet, HashMap},
    fmt,
    str::FromStr,
};

use vireo_crypto::Digest;
use vireo_protocol::{
    Header, HistoryId, Lineage, Mode, Nullifier, PositionError,
    rpc::{EventKind, PublicPage},
};

/// A position in a venue's feed. It depends only on the ledger.
#[derive(Clone, Copy)]
pub struct FeedCursor {
    /// The height from which a reader meets the acceptance of every claim that is pending at `position`.
    pub first_height: u64,
    /// The height and the record index of the last trade's final event.
    position: (u64, u32),
}

impl FeedCursor {
    /// Precedes every trade that the ledger accepts from `first_height` on.
    pub fn from_height(first_height: u64) -> Self {
        Self { first_height, position: (0, 0) }
    }
}

/// A [`FeedCursor`] as a reader stores it.
#[derive(Clone, Copy)]
pub struct StoredCursor {
    cursor: FeedCursor,
    /// An earlier release's cursor has none.
    history: Option<HistoryId>,
}

impl StoredCursor {
    /// Fails if a recovery has discarded the cursor's trade.
    pub fn resolve_position(self, lineage: &Lineage) -> Result<FeedCursor, PositionError> {
        match lineage.find_shared_height(self.history)? {
            Some(shared_height) if shared_height < self.cursor.position.0 => {
                Err(PositionError::above_height(shared_height, self.history))
            }
            _ => Ok(self.cursor),
        }
    }
}

impl FromStr for StoredCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (position, history) = HistoryId::split_cursor(text);
        Ok(Self { cursor: position.parse()?, history })
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}-{}", self.first_height, self.position.0, self.position.1)
    }
}

impl FromStr for FeedCursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = || {
            let [first_height, height, index] = text.split('-').collect::<Vec<_>>()[..] else { return None };
            Some(Self {
                first_height: first_height.parse().ok()?,
                position: (height.parse().ok()?, index.parse().ok()?),
            })
        };
        (parse_fields().filter(|cursor| (1..=cursor.position.0).contains(&cursor.first_height)))
            .ok_or("expected the cursor of a trade in the feed")
    }
}

#[derive(Clone, Copy)]
pub(super) struct FinalTrade {
    pub cursor: FeedCursor,
    pub nullifier: Nullifier,
    pub trade_tag: Digest,
    pub mode: Mode,
    pub is_settled: bool,
    /// Whether it is booked for a net settlement, which no venue sees.
    pub is_netted: bool,
    pub accepted_header: Header,
    pub final_header: Header,
}

pub(super) struct OutcomeScanner {
    start: FeedCursor,
    /// Trades that the ledger accepts above this height are ignored.
    last_accepted_height: u64,
    pub next_height: u64,
    /// The header of each pending claim's acceptance.
    pending_claims: HashMap<Nullifier, Header>,
    pending_heights: BTreeSet<(u64, Nullifier)>,
}

impl OutcomeScanner {
    pub fn new(start: FeedCursor, last_accepted_height: u64) -> Self {
        let (pending_claims, pending_heights) = Default::default();
        Self { start, last_accepted_height, next_height: start.first_height, pending_claims, pending_heights }
    }

    /// Returns whether every trade up to `last_accepted_height` is final, and has been returned.
    pub fn is_complete(&self) -> bool {
        self.next_height > self.last_accepted_height && self.pending_claims.is_empty()
    }

    /// Returns the trades that become final in `page`, which must start at `next_height`. It ignores those
    /// whose accepting block fails `is_selected`.
    pub fn scan_page(
        &mut self,
        page: &PublicPage,
        mut is_selected: impl FnMut(&Header) -> bool,
    ) -> Vec<FinalTrade> {
        let mut trades = Vec::new();
        for block in &page.blocks {
            let (header, height) = (block.certificate.header, block.certificate.header.height);
            let is_accepting = height <= self.last_accepted_height && is_selected(&header);
            for record in &block.records {
                let Some((nullifier, trade_tag)) = record.nullifier.zip(record.trade_tag) else { continue };
                let (mode, accepted_header) = match record.kind {
                    EventKind::TradeSettled | EventKind::TradeBooked if is_accepting => {
                        (Mode::Proven, header)
                    }
                    EventKind::ClaimAccepted if is_accepting => {
                        self.pending_claims.insert(nullifier, header);
                        self.pending_heights.insert((height, nullifier));
                        continue;
                    }
                    EventKind::ClaimSettled | EventKind::ClaimRejected => {
                        let Some(accepted_header) = self.pending_claims.remove(&nullifier) else { continue };
                        self.pending_heights.remove(&(accepted_header.height, nullifier));
                        (Mode::Optimistic, accepted_header)
                    }
                    _ => continue,
                };
                let first_height = self.pending_heights.first().map_or(height, |(height, _)| *height);
                let cursor = FeedCursor { first_height, position: (height, record.index) };
                if cursor.position > self.start.position {
                    let is_netted = record.kind == EventKind::TradeBooked;
                    let is_settled = record.kind != EventKind::ClaimRejected && !is_netted;
                    trades.push(FinalTrade {
                        cursor,
                        nullifier,
                        trade_tag,
                        mode,
                        is_settled,
                        is_netted,
                        accepted_header,
                        final_header: header,
                    });
                }
            }
        }
        self.next_height = page.last_height + 1;
        trades
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{
        CertifiedHeader,
        rpc::{EventKind::*, PublicBlock, PublicRecord},
    };

    use super::*;

    /// The kind and the trade of each record, two in each block.
    const RECORDS: [(EventKind, u8); 10] = [
        (ClaimAccepted, 1),
        (InstructionRefused, 2),
        (TradeSettled, 2),
        (ClaimAccepted, 3),
        (ClaimChallenged, 1),
        (ClaimSettled, 3),
        (ClaimRejected, 1),
        (TradeSettled, 4),
        (ClaimAccepted, 5),
        (TradeSettled, 6),
    ];

    fn scan_from(cursor: FeedCursor, last_accepted_height: u64) -> Vec<(u8, bool, String)> {
        let create_record = |(index, &(kind, id))| {
            let (nullifier, trade_tag) = (Some(Nullifier([id; 32])), Some(Digest([id; 32])));
            PublicRecord { index, kind, nullifier, venue: Some(0), deadline_ms: None, trade_tag }
        };
        let blocks =
            (1..).zip(RECORDS.chunks(2)).skip(cursor.first_height as usize - 1).map(|(height, records)| {
                PublicBlock {
                    certificate: CertifiedHeader::new(Header { height, ..Default::default() }, Vec::new()),
                    record_count: 2,
                    records: (0..).zip(records).map(create_record).collect(),
                }
            });
        let page = PublicPage { blocks: blocks.collect(), last_height: 5, next_sequence: 0 };
        let trades = OutcomeScanner::new(cursor, last_accepted_height).scan_page(&page, |_| true);
        trades
            .iter()
            .map(|trade| (trade.nullifier.0[0], trade.is_settled, trade.cursor.to_string()))
            .collect()
    }

    #[test]
    fn return_each_final_trade_once_from_every_cursor() {
        let trades = scan_from(FeedCursor::from_height(1), u64::MAX);
        let outcomes: Vec<_> = trades.iter().map(|&(id, is_settled, _)| (id, is_settled)).collect();
        assert_eq!(outcomes, [(2, true), (3, true), (1, false), (4, true), (6, true)]);
        for (index, (_, _, cursor)) in trades.iter().enumerate() {
            assert_eq!(scan_from(cursor.parse().unwrap(), u64::MAX), trades[index + 1..]);
        }
        assert_eq!(scan_from(FeedCursor::from_height(1), 2), trades[..3]);
    }
}
