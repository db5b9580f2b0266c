//! Everything about one block that needs no state: its copies, its submissions and its memos.

use std::collections::HashMap;

use anyhow::Result;
use vireo_protocol::{
    Event, Header, Record, build_record_tree,
    limits::{MAX_LINES_PER_ORDER, MAX_OUTPUTS_PER_PAYMENT},
    wire::encode,
};

use crate::{
    Context,
    logs::{ChainBlock, Logs},
    privacy::LeakSearch,
    report::require,
    submissions::{SubmissionAudit, audit_submissions},
    wallets::{OpenedMemos, ViewingKeys, open_memos},
};

pub(crate) struct PreparedBlock {
    pub header: Header,
    /// Empty if no node has an intact copy.
    pub records: Vec<Record>,
    /// One for each record.
    pub memos: Vec<OpenedMemos>,
    /// The number of nodes whose logs hold exactly the certified records.
    pub holder_count: usize,
    pub submissions: SubmissionAudit,
}

/// Returns whether the output indexes of `event` fit their type, without which its notes have no ids.
fn has_bounded_outputs(event: &Event) -> bool {
    match event {
        Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. } => {
            (1..=MAX_LINES_PER_ORDER).contains(&effects.lines.len())
                && effects.client.change.len() + effects.dealer.change.len() <= MAX_OUTPUTS_PER_PAYMENT
        }
        Event::PaymentApplied(effects) => {
            effects.payouts.iter().map(|payout| payout.outputs.len()).sum::<usize>()
                <= MAX_OUTPUTS_PER_PAYMENT
        }
        Event::NettingApplied(effects) => {
            let escrow_count: usize =
                effects.refused_sets.iter().map(|refused| refused.set.positions.len()).sum();
            effects.outputs.len() + escrow_count <= u16::MAX.into()
        }
        _ => event.find_set().is_none_or(|set| set.positions.len() <= u16::MAX.into()),
    }
}

impl PreparedBlock {
    pub fn prepare(
        context: Context,
        logs: &Logs,
        block: &ChainBlock,
        keys: &ViewingKeys,
        leak_search: &LeakSearch,
    ) -> Result<Self> {
        let (header, height) = (block.header, block.header.height);
        let (mut records, mut validities, mut holder_count) = (Vec::new(), HashMap::new(), 0);
        for copy in &block.copies {
            let is_valid = *validities.entry(copy.entry_digest).or_insert_with(|| {
                let candidate = copy.location.read_records().ok();
                let candidate =
                    candidate.filter(|records| build_record_tree(records).get_root() == header.record_root);
                candidate.map(|candidate| records = candidate).is_some()
            });
            let index = copy.node_index;
            require!(
                context,
                P6,
                is_valid,
                "the records of settlement-{index} at height {height} are not the certified ones"
            );
            holder_count += usize::from(is_valid);
        }
        // The logs are compressed, so a scan of their files could miss a value.
        leak_search.scan_bytes(&encode(&records), || format!("the records at height {height}"));
        records.retain(|record| {
            require!(
                context,
                P2,
                has_bounded_outputs(&record.event),
                "an event at height {height} has no lines or too many outputs"
            )
        });
        let (submissions, memos) = rayon::join(
            || audit_submissions(context, logs, &header, &records),
            || open_memos(keys, &records),
        );
        Ok(Self { header, records, memos, holder_count, submissions })
    }
}
