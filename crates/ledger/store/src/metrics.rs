//! The metrics of the ledger's state. A bond appears as the number of claims that it covers.

use std::time::Duration;

use strum::VariantNames;
use vireo_ledger_rules::ClaimStatus;
use vireo_metrics::{Counts, Report};
use vireo_protocol::{Configuration, Event, Record, Refusal, VenueId};

use crate::StoreReader;

/// Covers the blocks that this process has executed or applied, and not those that it recovered.
#[derive(Clone)]
pub(crate) struct RecordCounts {
    events: Counts,
    refusals: Counts,
}

impl Default for RecordCounts {
    fn default() -> Self {
        Self { events: Counts::new(Event::VARIANTS), refusals: Counts::new(Refusal::VARIANTS) }
    }
}

impl RecordCounts {
    pub fn add_records(&mut self, records: &[Record]) {
        for Record { event, .. } in records {
            self.events.increment(event);
            match event {
                Event::BatchExecuted { refusals, .. } => {
                    refusals.iter().for_each(|(_, refusal)| self.refusals.increment(refusal))
                }
                Event::OperationRefused { refusal, .. } => self.refusals.increment(refusal),
                _ => {}
            }
        }
    }
}

impl StoreReader {
    /// Reports the latest executed state. It scans the open claims while execution continues.
    pub fn report_metrics(&self, configuration: &Configuration, report: &mut Report) {
        let counts = self.shared.record_counts.lock().clone();
        report.add_counters("vireo_ledger_events", "Executed events", "kind", counts.events.iter());
        report.add_counters(
            "vireo_ledger_refusals",
            "Instructions and operations that execution refused",
            "reason",
            counts.refusals.iter(),
        );

        let (header, tree) = self.shared.executed.read().clone();
        report.add_gauge("vireo_ledger_executed_height", "The latest executed height", header.height);
        self.report_claims(header.ledger_time_ms, report);
        let venues = || (0..=VenueId::MAX).zip(&configuration.venues);
        let claim_bond = configuration.parameters.claim_bond;
        report.add_gauges(
            "vireo_venue_bond_free_claims",
            "The further claims that the venue's available bond covers",
            "venue",
            venues().map(|(id, venue)| (id, tree.get_bond(&venue.bond_account).available / claim_bond)),
        );
        report.add_gauges(
            "vireo_venue_bond_locked_claims",
            "The venue's locked bond, in claims",
            "venue",
            venues().map(|(id, venue)| (id, tree.get_bond(&venue.bond_account).locked / claim_bond)),
        );
        let weight_cap = configuration.get_venue_weight_cap().max(1) as f64;
        report.add_gauges(
            "vireo_venue_evidence_weight_ratio",
            "The venue's pending evidence weight over its cap",
            "venue",
            venues().map(|(id, _)| (id, tree.get_venue_status(id).pending_weight as f64 / weight_cap)),
        );
        report.add_gauges(
            "vireo_venue_suspended",
            "1 while a forfeit bars the venue from making claims",
            "venue",
            venues().map(|(id, _)| (id, tree.get_venue_status(id).is_suspended(header.ledger_time_ms))),
        );
    }

    fn report_claims(&self, ledger_time_ms: u64, report: &mut Report) {
        let mut groups = ["pending", "challenged", "defended"].map(|status| (status, 0u64, u64::MAX));
        self.shared.claims.visit_claims(|claim| {
            let summary = claim.get_summary();
            let (_, count, deadline_ms) = &mut groups[match summary.status {
                ClaimStatus::Pending => 0,
                ClaimStatus::Challenged => 1,
                ClaimStatus::Defended => 2,
            }];
            (*count, *deadline_ms) = (*count + 1, summary.deadline_ms.min(*deadline_ms));
        });
        report.add_gauges(
            "vireo_claims",
            "Open claims",
            "status",
            groups.map(|(status, count, _)| (status, count)),
        );
        report.add_gauges(
            "vireo_claim_deadline_seconds",
            "The ledger time until the nearest deadline, or +Inf without such a claim",
            "status",
            groups.map(|(status, count, deadline_ms)| {
                let remaining = Duration::from_millis(deadline_ms.saturating_sub(ledger_time_ms));
                (status, if count == 0 { f64::INFINITY } else { remaining.as_secs_f64() })
            }),
        );
    }
}
