//! A replica's paths to the settlement nodes and the venues, which its leader compares with those of its peers.

use std::collections::BTreeMap;

use tokio::runtime::Builder;
use vireo_protocol::limits::{DECISION_QUORUM, SETTLEMENT_QUORUM, VENUE_COMMITTEE_SIZE};
use vireo_replication::{Committee, Reachability, Uplink};
use vireo_runtime::{LeaseHolder, NodeConfig};

#[derive(Debug)]
pub(super) struct GatewayUplink(pub NodeConfig);

fn classify_count(count: usize, quorum: usize, node_count: usize) -> Reachability {
    if count >= quorum {
        Reachability::Reachable
    } else if count <= node_count - quorum {
        Reachability::Unreachable
    } else {
        Reachability::Uncertain
    }
}

impl GatewayUplink {
    fn probe_committee(&self, committee: Committee) -> anyhow::Result<Reachability> {
        let configuration = self.0.load_configuration()?;
        let (nodes, quorum) = match committee {
            Committee::Settlement => (&configuration.settlement_nodes[..], SETTLEMENT_QUORUM),
            Committee::Venue(id) => match configuration.get_venue(id) {
                Some(venue) => (&venue.decision_nodes[..], DECISION_QUORUM),
                None => return Ok(Reachability::Uncertain),
            },
        };
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let result = runtime.block_on(self.0.count_responding_nodes(&configuration, nodes, quorum));
        // A lookup of a host name can outlast the probe.
        runtime.shutdown_background();
        Ok(classify_count(result?, quorum, nodes.len()))
    }
}

impl Uplink for GatewayUplink {
    /// Without the settlement nodes no venue counts, since a successor takes no order in a halt.
    fn list_committees(&self) -> BTreeMap<Committee, Reachability> {
        if !LeaseHolder::has_grants() {
            return [(Committee::Settlement, Reachability::Unreachable)].into();
        }
        let venues = LeaseHolder::count_venue_connections().into_iter().map(|(id, count)| {
            (Committee::Venue(id), classify_count(count, DECISION_QUORUM, VENUE_COMMITTEE_SIZE))
        });
        venues.chain([(Committee::Settlement, Reachability::Reachable)]).collect()
    }

    fn probe(&self, committee: Committee) -> Reachability {
        self.probe_committee(committee)
            .inspect_err(|error| tracing::warn!(?committee, "cannot probe a committee: {error:#}"))
            .unwrap_or(Reachability::Uncertain)
    }
}
