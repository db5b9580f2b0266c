//! Turns receipts from any number of nodes into one gapless sequence for each stream.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use vireo_protocol::{Header, Receipt, StateValue, Stream, rpc::Cursor};

use crate::{LedgerUpdate, verifier::ResponseError};

#[derive(Default)]
pub(crate) struct Subscription {
    next_sequences: BTreeMap<Stream, u64>,
    /// A header, with the confirmed record counts at it that delivery has not reached yet.
    target: Option<(Header, Vec<Cursor>)>,
    complete_height: u64,
    /// Whether no read has timed out since the latest [`LedgerUpdate::Complete`].
    is_prompt: bool,
}

impl Subscription {
    pub fn add_cursor(&mut self, cursor: Cursor) {
        self.next_sequences.insert(cursor.stream, cursor.sequence);
        (self.target, self.complete_height, self.is_prompt) = (None, 0, false);
    }

    pub fn get_stream_count(&self) -> usize {
        self.next_sequences.len()
    }

    pub fn record_timeout(&mut self) {
        self.is_prompt = false;
    }

    /// Returns whether there are streams, and nothing indicates a backlog of their records.
    pub fn is_current(&self) -> bool {
        self.is_prompt && self.target.is_none() && !self.next_sequences.is_empty()
    }

    pub fn list_cursors(&self) -> Vec<Cursor> {
        self.next_sequences.iter().map(|(&stream, &sequence)| Cursor { stream, sequence }).collect()
    }

    /// Returns the stream that lacks the most records up to the target, with their sequences.
    pub fn find_longest_backlog(&self) -> Option<(Stream, Range<u64>)> {
        let (_, ends) = self.target.as_ref()?;
        let backlogs = ends.iter().map(|end| (end.stream, self.next_sequences[&end.stream]..end.sequence));
        backlogs.max_by_key(|(_, sequences)| sequences.end.saturating_sub(sequences.start))
    }

    /// Appends the new ones of `range`, which another subscription has delivered, to `updates`.
    pub fn deliver_range(&mut self, range: Vec<LedgerUpdate>, updates: &mut Vec<LedgerUpdate>) {
        for update in range {
            if let LedgerUpdate::Receipt { stream, sequence, .. }
            | LedgerUpdate::Withheld { stream, sequence } = update
                && let Some(next_sequence) = self.next_sequences.get_mut(&stream)
                && *next_sequence == sequence
            {
                *next_sequence += 1;
                updates.push(update);
            }
        }
    }

    /// Appends the new records among `receipts` and `withheld` to `updates`, stopping before the first gap.
    pub fn deliver(
        &mut self,
        receipts: &[Arc<Receipt>],
        withheld: &BTreeSet<Cursor>,
        updates: &mut Vec<LedgerUpdate>,
    ) -> Result<(), ResponseError> {
        withheld.iter().for_each(|position| self.skip_withheld(position.stream, withheld, updates));
        for receipt in receipts {
            let mut positions = Vec::new();
            for (stream, actual) in receipt.proved.record.list_positions() {
                match self.next_sequences.get(&stream) {
                    Some(&expected) if actual > expected => {
                        return Err(ResponseError::Gap { stream, expected, actual });
                    }
                    Some(&expected) if actual == expected => positions.push((stream, actual)),
                    _ => {}
                }
            }
            // A client that follows both a party and the challenger must not pass the record to the challenger.
            let withheld_position = receipt.proved.record.find_withheld_position();
            for (stream, sequence) in positions {
                self.next_sequences.insert(stream, sequence + 1);
                updates.push(match withheld_position == Some(Cursor { stream, sequence }) {
                    true => LedgerUpdate::Withheld { stream, sequence },
                    false => {
                        LedgerUpdate::Receipt { stream, sequence, receipt: restrict_receipt(receipt, stream) }
                    }
                });
                self.skip_withheld(stream, withheld, updates);
            }
        }
        Ok(())
    }

    fn skip_withheld(
        &mut self,
        stream: Stream,
        withheld: &BTreeSet<Cursor>,
        updates: &mut Vec<LedgerUpdate>,
    ) {
        while !withheld.is_empty()
            && let Some(sequence) = self.next_sequences.get_mut(&stream)
            && withheld.contains(&Cursor { stream, sequence: *sequence })
        {
            updates.push(LedgerUpdate::Withheld { stream, sequence: *sequence });
            *sequence += 1;
        }
    }

    /// Records the confirmed count of each of `cursors` at `header`.
    ///
    /// An earlier target stays until it is reached, so that a reader which keeps trailing still completes.
    pub fn add_target(&mut self, header: Header, cursors: &[Cursor], counts: &[Option<StateValue>]) {
        if self.target.is_some() || header.height <= self.complete_height {
            return;
        }
        let ends = cursors.iter().zip(counts).filter_map(|(cursor, count)| match count {
            Some(StateValue::RecordCount(count)) => Some(Cursor { stream: cursor.stream, sequence: *count }),
            _ => None,
        });
        self.target = Some((header, ends.collect()));
    }

    /// Appends [`LedgerUpdate::Complete`] if delivery has reached the target.
    pub fn check_target(&mut self, updates: &mut Vec<LedgerUpdate>) {
        let Some((header, ends)) = &mut self.target else { return };
        ends.retain(|end| self.next_sequences[&end.stream] < end.sequence);
        if ends.is_empty() {
            (self.complete_height, self.is_prompt) = (header.height, true);
            updates.push(LedgerUpdate::Complete(*header));
            self.target = None;
        }
    }
}

/// Hides other accounts' sequences and private fields, which a node sends if one gateway follows both parties.
fn restrict_receipt(receipt: &Arc<Receipt>, stream: Stream) -> Arc<Receipt> {
    let mut receipt = receipt.clone();
    if receipt
        .proved
        .record
        .list_positions()
        .any(|(other, _)| other != stream && matches!(other, Stream::Account(_)))
    {
        Arc::make_mut(&mut receipt).proved.record.hide_accounts(|other| *other == stream);
    }
    receipt
}

/// Returns the content of [`crate::VerifiedRead::Records`] for a read from `cursors` on.
pub(crate) fn list_records(
    cursors: &[Cursor],
    receipts: &[Arc<Receipt>],
    withheld: &BTreeSet<Cursor>,
) -> Result<Vec<Option<Arc<Receipt>>>, ResponseError> {
    let (mut subscription, mut updates) = (Subscription::default(), Vec::new());
    cursors.iter().for_each(|cursor| subscription.add_cursor(*cursor));
    subscription.deliver(receipts, withheld, &mut updates)?;
    let select_receipt =
        |update| if let LedgerUpdate::Receipt { receipt, .. } = update { Some(receipt) } else { None };
    let mut records: Vec<_> = updates.into_iter().map(select_receipt).collect();
    let locate_record = |receipt: &Receipt| (receipt.get_header().height, receipt.proved.path.index);
    records.dedup_by(
        |left, right| matches!((left, right), (Some(left), Some(right)) if locate_record(left) == locate_record(right)),
    );
    Ok(records)
}
