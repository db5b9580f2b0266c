//! Refuses an adoption of rules that would stop a node.

use std::time::Duration;

use anyhow::{Result, ensure};
use vireo_harness::network::{NodeEndpoint, request_statuses};
use vireo_protocol::{ChangeAction, Configuration, Release};
use vireo_runtime::{Role, Status};

use crate::{connection::NetworkFiles, output::InvalidArgument};

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

/// A replaced node, and one of a retired venue, may have been shut down.
fn is_in_service(configuration: &Configuration, node: &NodeEndpoint) -> bool {
    let mut active_venues =
        (configuration.venues.iter().zip(0..)).filter(|(_, id)| configuration.is_venue_active(*id));
    if node.role == Role::Issuer {
        return configuration.get_accounts().find_current_issuer(&node.key).is_some();
    }
    !configuration.is_node_key(&node.key)
        || configuration.settlement_nodes.contains(&node.key)
        || active_venues.any(|(venue, _)| {
            venue.decision_nodes.contains(&node.key) || venue.instruction_nodes.contains(&node.key)
        })
}

fn describe_obstacle(status: Option<&Status>, version: u32) -> Option<String> {
    match status.map(|status| status.release) {
        None => Some("does not answer".into()),
        Some(Release::UNKNOWN) => Some("has a replica that does not answer".into()),
        Some(release) => (release.max_rules_version < version)
            .then(|| format!("runs release {release}, which supports rules {}", release.max_rules_version)),
    }
}

/// If `action` raises the version of the rules, checks that every node outside `exempt_names` supports it.
pub(super) async fn check_rules_support(
    network: &NetworkFiles,
    action: &ChangeAction,
    exempt_names: &[String],
) -> Result<()> {
    let NetworkFiles { endpoints, configuration, .. } = network;
    let version = match action {
        ChangeAction::AdoptRules(rules) if rules.version > configuration.get_rules().version => rules.version,
        _ if exempt_names.is_empty() => return Ok(()),
        _ => return Err(InvalidArgument::new("--without-node", "the change adopts no later rules").into()),
    };
    for name in exempt_names {
        endpoints.get_node(name).map_err(|error| InvalidArgument::new("--without-node", error))?;
    }
    let is_required =
        |node: &&NodeEndpoint| !exempt_names.contains(&node.name) && is_in_service(configuration, node);
    let nodes: Vec<_> = endpoints.nodes.iter().filter(is_required).collect();
    let keys: Vec<_> = nodes.iter().map(|node| node.key).collect();
    let statuses =
        request_statuses(endpoints.create_address_book(), &keys, network.timeout.min(STATUS_TIMEOUT)).await?;
    let describe_node = |node: &&NodeEndpoint| {
        Some(format!("\n  {} {}", node.name, describe_obstacle(statuses.get(&node.key), version)?))
    };
    let obstacles: String = nodes.iter().filter_map(describe_node).collect();
    ensure!(
        obstacles.is_empty(),
        "the change is not submitted, because a node stops unless it supports rules {version}; upgrade and start these, or \
         name each with --without-node:{obstacles}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_each_release_that_lacks_the_rules() {
        let describe_release =
            |release| describe_obstacle(Some(&Status { release, ..Status::new(true, None) }), 4);
        let create_release = |max_rules_version| Release { max_rules_version, version: [1, 2, 3] };
        assert_eq!([4, 5].map(|version| describe_release(create_release(version))), [None, None]);
        assert_eq!(
            describe_release(create_release(3)).unwrap(),
            "runs release 1.2.3, which supports rules 3"
        );
        assert_eq!(describe_release(Release::UNKNOWN).unwrap(), "has a replica that does not answer");
    }
}
