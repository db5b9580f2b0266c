//! The figures of S3: the orders for which the ledger executed instructions of two venues.

use std::collections::HashMap;

use vireo_protocol::{Nullifier, TradeEffects, VenueId};

use crate::{
    Context, Promise,
    observations::{Fingerprint, Observations, compute_fingerprint},
};

/// One valid instruction in a block, applied or refused.
#[derive(Clone, Copy)]
pub(crate) struct ExecutedInstruction {
    nullifier: Nullifier,
    venue: VenueId,
    /// Of the client's and of the dealer's input notes.
    notes: [Fingerprint; 2],
}

impl ExecutedInstruction {
    pub fn new(effects: &TradeEffects) -> Self {
        let notes = [&effects.client, &effects.dealer].map(|party| compute_fingerprint(&party.spent_notes));
        Self { nullifier: effects.reference.nullifier, venue: effects.reference.venue, notes }
    }
}

#[derive(Default)]
pub(crate) struct PathAudit(HashMap<Nullifier, Vec<ExecutedInstruction>>);

impl PathAudit {
    pub fn add_instructions(&mut self, instructions: &[ExecutedInstruction]) {
        for instruction in instructions {
            self.0.entry(instruction.nullifier).or_default().push(*instruction);
        }
    }

    /// That each of these orders has one receipt is P3.
    pub fn finish(self, context: Context, observations: &Observations) {
        let [mut order_count, mut equal_count, mut different_count, mut partitioned_count] = [0usize; 4];
        for (nullifier, instructions) in self.0 {
            let pairs =
                instructions.iter().flat_map(|left| instructions.iter().map(move |right| (left, right)));
            let pairs: Vec<_> = pairs.filter(|(left, right)| left.venue < right.venue).collect();
            if pairs.is_empty() {
                continue;
            }
            order_count += 1;
            equal_count += usize::from(pairs.iter().any(|(left, right)| left.notes == right.notes));
            // No spent note refuses the second of such a pair, so only the order's nullifier does.
            different_count += usize::from(
                (pairs.iter())
                    .any(|(left, right)| (0..2).all(|party| left.notes[party] != right.notes[party])),
            );
            let sent = observations.orders.get(&nullifier).and_then(|order| order.sent.as_ref());
            partitioned_count +=
                usize::from(sent.is_some_and(|sent| observations.is_partitioned(sent.sent_us)));
        }
        context.findings.add_count(
            Promise::S3,
            "orders with executed instructions of two venues",
            order_count,
        );
        if order_count > 0 {
            let remark = format!(
                "through two venues: {equal_count} with the same notes, {different_count} with different notes of both \
                 parties, {partitioned_count} sent during a partition"
            );
            context.findings.add_remark(Promise::S3, remark);
        }
    }
}
