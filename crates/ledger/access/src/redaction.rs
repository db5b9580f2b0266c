//! The answers that omit what their reader must not see. Every correct node computes the same ones, so a reader
//! can have one node's answer confirmed by others.

use std::collections::BTreeSet;

use vireo_ledger_rules::StateTree;
use vireo_protocol::{
    CertifiedHeader, ProvedRecord, Record, Stream,
    rpc::{
        Assertion, BlockRecords, Cursor, EventKind, PublicBlock, PublicPage, PublicQuery, PublicRecord,
        Selection, compute_trade_tag,
    },
};

/// A public page ends with the block at which the records that the node has examined reach this count.
const MAX_EXAMINED_RECORDS: usize = 16_384;
/// The number of records that a block counts as, besides its own.
pub(crate) const BLOCK_OVERHEAD_RECORDS: usize = 16;
/// Examined records count in multiples of this, so that the end of a page does not reveal a block's record count.
const EXAMINED_RECORDS_GRANULARITY: usize = 64;
/// The most records that a node examines for the withheld ones of an assertion. One result spans fewer.
const MAX_CHECKED_RECORDS: usize = 1 << 19;

/// A node's certified blocks and recent states. `None` means that the node lacks the item.
pub trait CertifiedLedger {
    type Error;

    fn get_certified_height(&self) -> u64;

    fn find_state(&self, height: u64) -> Option<StateTree>;

    fn find_record_height(&self, position: Cursor) -> Result<Option<u64>, Self::Error>;

    /// Removes from `note_ids` those that a checkpoint at or above the returned height has as unspent.
    fn remove_checkpointed_notes(
        &self,
        _note_ids: &mut BTreeSet<vireo_protocol::Nullifier>,
    ) -> Result<u64, Self::Error> {
        Ok(0)
    }

    fn inspect_block<T>(
        &self,
        height: u64,
        inspect: impl FnOnce(&CertifiedHeader, &[Record]) -> T,
    ) -> Result<Option<T>, Self::Error>;
}

/// Returns one block's part of the answer to `cursors`. Each of `records` that only a challenger's stream selects is
/// replaced by its position, and the others hide the sequences and private fields of other accounts.
pub fn create_block_records(
    cursors: &[Cursor],
    certificate: CertifiedHeader,
    mut records: Vec<ProvedRecord>,
) -> BlockRecords {
    let (mut withheld, streams) =
        (Vec::new(), BTreeSet::from_iter(cursors.iter().map(|cursor| cursor.stream)));
    records.retain(|ProvedRecord { record, .. }| {
        let Some(position) = record.find_withheld_position() else { return true };
        let is_readable =
            record.list_positions().any(|(stream, _)| stream != position.stream && streams.contains(&stream));
        withheld.extend((!is_readable).then_some(position));
        is_readable
    });
    records.iter_mut().for_each(|proved| proved.record.hide_accounts(|stream| streams.contains(stream)));
    BlockRecords { certificate, records, withheld }
}

/// Returns `None` if the node has no block that `query` could select.
pub fn read_public_page<L: CertifiedLedger>(
    ledger: &L,
    query: &PublicQuery,
) -> Result<Option<PublicPage>, L::Error> {
    let max_height = query.max_height.min(ledger.get_certified_height());
    let (mut page, mut selection, mut examined_count) = (PublicPage::default(), query.selection, 0);
    while examined_count < MAX_EXAMINED_RECORDS
        && let Some(height) = find_next_height(ledger, selection)?.filter(|height| *height <= max_height)
        && let Some(block) = ledger.inspect_block(height, |certificate, records| {
            examined_count +=
                BLOCK_OVERHEAD_RECORDS + records.len() - records.len() % EXAMINED_RECORDS_GRANULARITY;
            select_records(&mut selection, certificate, records)
        })?
    {
        page.last_height = height;
        if matches!(selection, Selection::Blocks { .. }) || !block.records.is_empty() {
            page.blocks.push(block);
        }
    }
    if let Selection::Disputes { first_sequence, .. } = selection {
        page.next_sequence = first_sequence;
    }
    Ok((examined_count > 0).then_some(page))
}

fn find_next_height<L: CertifiedLedger>(ledger: &L, selection: Selection) -> Result<Option<u64>, L::Error> {
    match selection {
        Selection::Blocks { first_height }
        | Selection::Nullifier { first_height, .. }
        | Selection::Trades { first_height, .. } => Ok(Some(first_height)),
        Selection::Disputes { venue, first_sequence } => {
            ledger.find_record_height(Cursor { stream: Stream::Disputes(venue), sequence: first_sequence })
        }
    }
}

/// Returns what `selection` selects of a block, and moves `selection` past that block.
///
/// Proven trades follow all claims, since a trade's index among them would reveal its batch and so its venue.
fn select_records(
    selection: &mut Selection,
    certificate: &CertifiedHeader,
    records: &[Record],
) -> PublicBlock {
    let (mut claim_record_count, mut proven_trade_count) = (0, 0);
    let select_record = |(index, record): (u32, &Record)| {
        let mut public = PublicRecord::new(0, &record.event);
        if public.kind.is_claim() {
            public.index = claim_record_count;
            claim_record_count += 1;
        }
        proven_trade_count += u32::from(public.kind == EventKind::TradeSettled);
        match selection {
            Selection::Blocks { .. } => public.kind.is_claim().then_some(public),
            Selection::Trades { venue, .. } => {
                let trade = record.event.find_trade().filter(|trade| trade.venue == *venue)?;
                Some(PublicRecord {
                    index,
                    trade_tag: Some(compute_trade_tag(&trade.trade_digest)),
                    ..public
                })
            }
            Selection::Nullifier { nullifier, .. } => {
                (public.nullifier == Some(*nullifier)).then_some(public)
            }
            Selection::Disputes { venue, first_sequence } => {
                let (_, sequence) =
                    record.list_positions().find(|(stream, _)| *stream == Stream::Disputes(*venue))?;
                *first_sequence = sequence + 1;
                public.kind.is_claim().then_some(public)
            }
        }
    };
    let mut selected: Vec<_> = (0..).zip(records).filter_map(select_record).collect();
    let record_count = claim_record_count + proven_trade_count;
    if let Selection::Blocks { .. } = selection {
        selected.extend((claim_record_count..record_count).map(PublicRecord::for_proven_trade));
    }
    if let Selection::Blocks { first_height }
    | Selection::Nullifier { first_height, .. }
    | Selection::Trades { first_height, .. } = selection
    {
        *first_height += 1;
    }
    PublicBlock { certificate: certificate.clone(), record_count, records: selected }
}

/// Returns whether `ledger` shows all of `assertion` to be true.
pub fn check_assertion<L: CertifiedLedger>(ledger: &L, assertion: &Assertion) -> Result<bool, L::Error> {
    let Assertion { height, entries, withheld, page } = assertion;
    let has_entries = |state: StateTree| {
        state.get_values(entries.iter().map(|(key, _)| key)).iter().eq(entries.iter().map(|(_, value)| value))
    };
    let has_page = match page {
        Some((query, digest)) => {
            read_public_page(ledger, query)?.is_some_and(|page| page.compute_digest() == *digest)
        }
        None => true,
    };
    Ok(has_page
        && (entries.is_empty() || ledger.find_state(*height).is_some_and(has_entries))
        && are_withheld(ledger, withheld)?)
}

fn are_withheld<L: CertifiedLedger>(ledger: &L, positions: &[(u64, Cursor)]) -> Result<bool, L::Error> {
    let mut checked_count = 0;
    for group in positions.chunk_by(|left, right| left.0 == right.0) {
        let check_block = |_: &CertifiedHeader, records: &[Record]| {
            checked_count += BLOCK_OVERHEAD_RECORDS + records.len();
            let withheld = BTreeSet::from_iter(records.iter().filter_map(Record::find_withheld_position));
            group.iter().all(|(_, position)| withheld.contains(position))
        };
        if ledger.inspect_block(group[0].0, check_block)? != Some(true) || checked_count > MAX_CHECKED_RECORDS
        {
            return Ok(false);
        }
    }
    Ok(true)
}
