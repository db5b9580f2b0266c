//! Which committees and gateways were unavailable in an interval of Unix time.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use anyhow::Result;
use vireo_crypto::PublicKey;
use vireo_gateway::api::MembersFile;
use vireo_harness::network::{Layout, split_process_name};
use vireo_market::timing::WAIVER_MARGIN_MS;
use vireo_protocol::{
    VenueId,
    limits::{DECISION_FAULT_BOUND, SETTLEMENT_FAULT_BOUND},
};
use vireo_runtime::read_secret_json;
use vireo_workload::FaultAction;

use super::{Fault, Fingerprint, Observations, compute_fingerprint, get_account};
use crate::Context;

/// A fault ends when its nodes are started or reconnected. They count as unavailable for this much longer.
const RECOVERY_MS: u64 = 5_000;
/// How long a venue waits for a dealer's gateway beyond the quote timeout.
const MAX_AUCTION_EXTENSION_MS: u64 = 3_000;
/// A gateway demotes a replica that has been absent this long, after which the other two restart without it.
const DEMOTION_US: u64 = 5_000_000;

impl Observations {
    /// Adds an outage of a gateway for each time at which two of its replicas are faulty. One alone excuses nothing.
    pub fn add_replica_outages(&mut self) {
        let replica_faults: Vec<_> = (self.list_outages(&(0..=u64::MAX)))
            .flat_map(|fault| fault.nodes.iter().map(move |name| (split_process_name(name), fault)))
            .filter(|((_, replica_index), _)| replica_index.is_some())
            .collect();
        let mut outages = Vec::new();
        for &((gateway, first_index), first) in &replica_faults {
            for &((_, second_index), second) in
                replica_faults.iter().filter(|((name, _), _)| *name == gateway)
            {
                if first_index != second_index
                    && (first.started_us..=first.ended_us).contains(&second.started_us)
                {
                    let is_demoted = second.started_us - first.started_us > DEMOTION_US;
                    let restarted_us =
                        if is_demoted { second.ended_us } else { second.ended_us.max(first.ended_us) };
                    // A replica that has not restarted counts at once, without its peers.
                    let ended_us = ([first, second].into_iter())
                        .filter(|fault| matches!(fault.action, FaultAction::Pause | FaultAction::Partition))
                        .filter(|fault| !is_demoted || fault.started_us == second.started_us)
                        .fold(restarted_us, |ended_us, fault| ended_us.min(fault.ended_us));
                    let (action, nodes) = (FaultAction::Kill, [gateway.to_owned()].into());
                    outages.push(Fault { action, nodes, ended_us, ..*second });
                }
            }
        }
        let first_index = self.faults.keys().next_back().map_or(0, |index| index.saturating_add(1));
        self.faults.extend((first_index..=usize::MAX).zip(outages));
    }

    /// Reads which accounts each faulty gateway hosts.
    pub fn add_gateway_accounts(&mut self, context: Context, layout: &Layout) -> Result<()> {
        let names: BTreeSet<_> = self
            .faults
            .values()
            .flat_map(|fault| &fault.nodes)
            .filter(|name| split_process_name(name).1.is_none())
            .chain(self.stream_resets.iter().map(|(name, _)| name))
            .collect();
        for name in names {
            let path = layout.get_node_directory(name).join("members.json");
            if path.exists() {
                let file: MembersFile = read_secret_json(&path)?;
                let accounts = file.members.iter().filter_map(|member| get_account(context, &member.id));
                self.faulty_gateways
                    .extend(accounts.map(|account| (compute_fingerprint(&account), name.clone())));
            }
        }
        Ok(())
    }

    pub fn has_gateway_outage(&self, account: &PublicKey, interval_ms: &RangeInclusive<u64>) -> bool {
        let Some(name) = self.faulty_gateways.get(&compute_fingerprint(account)) else { return false };
        self.list_outages(interval_ms).any(|fault| fault.nodes.contains(name))
    }

    /// Returns whether a fault in `interval_ms` could keep a quote of `dealer` from the correct members of `venue`.
    pub fn can_lose_quote(
        &self,
        dealer: Fingerprint,
        venue: VenueId,
        interval_ms: &RangeInclusive<u64>,
    ) -> bool {
        let gateway = self.faulty_gateways.get(&dealer);
        let faults: Vec<_> = self.list_outages(interval_ms).collect();
        faults.iter().any(|fault| gateway.is_some_and(|name| fault.nodes.contains(name)))
            || exceeds_fault_bound(venue, &faults)
    }

    /// Returns whether a fault in `interval_ms` could keep a request from the program of `dealer`.
    pub fn can_lose_request(
        &self,
        context: Context,
        dealer: Fingerprint,
        interval_ms: &RangeInclusive<u64>,
    ) -> bool {
        let reset_ms = *interval_ms.start()..=interval_ms.end().saturating_add(RECOVERY_MS);
        self.stream_resets.iter().any(|(name, time_us)| {
            self.faulty_gateways.get(&dealer) == Some(name)
                && reset_ms.contains(&self.compute_unix_ms(*time_us))
        }) || (0..)
            .zip(&context.configuration.venues)
            .any(|(venue, _)| self.can_lose_quote(dealer, venue, interval_ms))
    }

    /// Returns whether faults in `interval_ms` affect the gateway of `client`, or a committee beyond its fault bound.
    pub fn can_delay_order(&self, client: &PublicKey, interval_ms: &RangeInclusive<u64>) -> bool {
        let nodes: BTreeSet<_> = self.list_faults(interval_ms).flat_map(|fault| &fault.nodes).collect();
        let mut node_counts = BTreeMap::<_, usize>::new();
        for (committee, _) in nodes.iter().filter_map(|name| name.rsplit_once('-')) {
            *node_counts.entry(committee).or_default() += 1;
        }
        self.faulty_gateways.get(&compute_fingerprint(client)).is_some_and(|name| nodes.contains(name))
            || node_counts.into_iter().any(|(committee, node_count)| match committee {
                "settlement" => node_count > SETTLEMENT_FAULT_BOUND,
                _ => !committee.starts_with("gateway") && node_count > DECISION_FAULT_BOUND,
            })
    }

    /// Returns whether `time_us` is within [`RECOVERY_MS`] of the history's last order status.
    pub fn is_near_end(&self, time_us: u64) -> bool {
        self.last_status_us.saturating_sub(time_us) / 1000 <= RECOVERY_MS
    }

    /// Returns whether the decision committee of `venue` exceeded its fault bound in `interval_ms`.
    pub fn has_decision_outage(&self, venue: VenueId, interval_ms: &RangeInclusive<u64>) -> bool {
        exceeds_fault_bound(venue, &self.list_outages(interval_ms).collect::<Vec<_>>())
    }

    /// Returns whether more decision members of `venue` than it tolerates lost their logs in `interval_ms`.
    pub fn has_decision_data_loss(&self, venue: VenueId, interval_ms: &RangeInclusive<u64>) -> bool {
        exceeds_fault_bound(venue, &self.list_outages(interval_ms).filter(is_data_loss).collect::<Vec<_>>())
    }

    /// A slow node must not change an auction's winner, and must still act within a challenge or response window.
    fn list_outages(&self, interval_ms: &RangeInclusive<u64>) -> impl Iterator<Item = &Fault> {
        self.list_faults(interval_ms)
            .filter(|fault| !matches!(fault.action, FaultAction::ClockSkew | FaultAction::Slow))
    }

    fn list_faults(&self, interval_ms: &RangeInclusive<u64>) -> impl Iterator<Item = &Fault> {
        self.faults.values().filter(move |fault| {
            self.compute_unix_ms(fault.started_us) <= *interval_ms.end()
                && self.compute_unix_ms(fault.ended_us).saturating_add(RECOVERY_MS) >= *interval_ms.start()
        })
    }
}

/// Returns whether a venue can have stopped waiting for a dealer's gateway within `interval_ms`.
pub(crate) fn covers_longest_wait(interval_ms: &RangeInclusive<u64>, quote_timeout_ms: u64) -> bool {
    interval_ms.end().saturating_sub(*interval_ms.start()) >= quote_timeout_ms + MAX_AUCTION_EXTENSION_MS
}

/// Returns the part of an order's `open_ms` in which the auction of an attempt from `start_ms` can be running.
pub(crate) fn compute_auction_interval_ms(
    start_ms: u64,
    open_ms: &RangeInclusive<u64>,
    quote_timeout_ms: u64,
) -> RangeInclusive<u64> {
    let end_ms = start_ms.saturating_add(quote_timeout_ms + MAX_AUCTION_EXTENSION_MS + WAIVER_MARGIN_MS);
    start_ms.min(*open_ms.end()).max(*open_ms.start())..=end_ms.min(*open_ms.end())
}

fn is_data_loss(fault: &&Fault) -> bool {
    matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback)
}

/// Returns whether `faults` affect more decision members of `venue` at one time than it tolerates.
fn exceeds_fault_bound(venue: VenueId, faults: &[&Fault]) -> bool {
    let prefix = format!("decision-{venue}-");
    faults.iter().any(|latest| {
        let active =
            faults.iter().filter(|fault| (fault.started_us..=fault.ended_us).contains(&latest.started_us));
        let nodes = active.flat_map(|fault| &fault.nodes).filter(|name| name.starts_with(&prefix));
        nodes.collect::<BTreeSet<_>>().len() > DECISION_FAULT_BOUND
    })
}
