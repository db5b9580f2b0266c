//! Spreads the clients over all venues, for a scenario that needs orders at venues which a light load would leave idle.

use std::collections::BTreeMap;

use anyhow::Context;
use futures_util::future::try_join_all;
use vireo_market::{MemberRole, messages::MIN_SPREAD_VENUE_COUNT};
use vireo_workload::Scenario;

use super::session::Session;

fn needs_all_venues(scenario: &Scenario) -> bool {
    let fault_venues = scenario.faults.iter().filter_map(|fault| fault.venue);
    let mut venues = fault_venues.chain(scenario.false_claims.iter().map(|claims| claims.venue));
    scenario.use_all_venues || venues.any(|venue| usize::from(venue) >= MIN_SPREAD_VENUE_COUNT)
}

impl Session<'_> {
    /// Gives each client a list of two consecutive venues, if the scenario needs all venues.
    pub(super) async fn assign_venue_lists(&self) -> anyhow::Result<()> {
        if !needs_all_venues(&self.workload.scenario) {
            return Ok(());
        }
        let venues = (0..).take(self.configuration.venues.len());
        let venues = Vec::from_iter(venues.filter(|venue| self.configuration.is_venue_active(*venue)));
        let members = self.workload.members.iter().zip(&self.gateways);
        let clients = members.filter_map(|(member, gateway)| {
            let member = self.market.get_member(&member.id)?;
            (member.role == MemberRole::Client).then_some((member, gateway))
        });
        let mut calls = BTreeMap::<_, Vec<_>>::new();
        for (index, (member, gateway)) in clients.enumerate() {
            let list = [index, index + 1].map(|index| venues[index % venues.len()]);
            calls.entry(member.gateway).or_default().push((gateway, &member.id, list));
        }
        // A gateway saves one list at a time.
        try_join_all(calls.into_values().map(|calls| async move {
            for (gateway, member, list) in calls {
                let result = gateway.set_venues(member.clone(), list.into()).await;
                result.with_context(|| format!("cannot set the venues of {member}"))?;
            }
            anyhow::Ok(())
        }))
        .await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn use_all_venues_for_a_scenario_that_names_a_later_one() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../scenarios");
        let results = ["false-claims", "full/takeovers", "full/false-claims", "full/dual-path-partitioned"]
            .map(|name| {
                needs_all_venues(&Scenario::load(&directory.join(format!("{name}.toml")), 12).unwrap())
            });
        assert_eq!(results, [false, false, true, true]);
    }
}
