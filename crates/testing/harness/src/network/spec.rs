//! What a network consists of.

use anyhow::{Context, Result, ensure};
use vireo_ceremony::{LoadMarket, Plan};
use vireo_deployment::Network;
use vireo_market::{Asset, Currency, Date, Instrument, Market, MemberId, MemberRole, ReferenceData};
use vireo_protocol::{Configuration, Parameters};
use vireo_workload::{Scenario, Workload};

use super::{NodeId, Profile, Topology};

#[derive(Clone, Debug)]
pub struct NetworkSpec {
    pub profile: Profile,
    pub topology: Topology,
    pub parameters: Parameters,
    /// Spread round robin over the gateways of their role.
    pub members: Vec<(MemberId, MemberRole)>,
    pub instruments: Vec<Instrument>,
    pub reference_data: ReferenceData,
    /// Currencies that members may hold besides those of `instruments`.
    pub currencies: Vec<Currency>,
    pub settlement_date: Date,
    pub quote_timeout_ms: u64,
    /// The number of claims that each venue's bond covers. The default is that of [`Profile::create_plan`].
    pub venue_bond_claims: Option<u64>,
    /// The dealers for which a quoter node answers. Only a sandbox has any.
    pub automatic_dealers: Vec<MemberId>,
    /// The setting of that name for each settlement node.
    pub discard_proofs_above_bytes: Option<u64>,
}

impl NetworkSpec {
    /// Takes the members, instruments and settings of `workload`.
    pub fn from_workload(profile: Profile, workload: &Workload) -> Self {
        let scenario = &workload.scenario;
        let mut currencies = Vec::new();
        for holding in &workload.holdings {
            if let Asset::Currency(currency) = holding.asset
                && !currencies.contains(&currency)
            {
                currencies.push(currency);
            }
        }
        let mut spec = Self {
            profile,
            topology: Topology::default(),
            parameters: Parameters::default(),
            members: workload.members.iter().map(|member| (member.id.clone(), member.role)).collect(),
            instruments: workload.instruments.clone(),
            reference_data: workload.derive_reference_data(),
            currencies,
            settlement_date: scenario.settlement_date,
            quote_timeout_ms: 0,
            venue_bond_claims: None,
            automatic_dealers: Vec::new(),
            discard_proofs_above_bytes: None,
        };
        spec.apply_scenario(scenario);
        spec
    }

    /// Takes the windows, the quote timeout and the bond size of `scenario`.
    pub(crate) fn apply_scenario(&mut self, scenario: &Scenario) {
        self.parameters.challenge_window_ms = scenario.challenge_window_ms;
        self.parameters.response_window_ms = scenario.response_window_ms;
        self.quote_timeout_ms = scenario.quote_timeout_ms;
        self.venue_bond_claims = scenario.venue_bond_claims;
    }

    pub(super) fn list_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.profile.list_nodes();
        nodes.extend((!self.automatic_dealers.is_empty()).then_some(NodeId::Quoter));
        nodes
    }

    /// Fails if `network` lacks a member, an instrument or a currency of this specification, or has other settings.
    pub fn check_network(&self, network: &Network) -> Result<()> {
        let (configuration, market) = (network.load_configuration()?, network.load_market()?);
        self.check_settings(&configuration, &market).with_context(|| {
            format!(
                "the network in {} does not fit the workload",
                network.get_layout().get_directory().display()
            )
        })
    }

    fn check_settings(&self, configuration: &Configuration, market: &Market) -> Result<()> {
        let (actual, expected) = (&configuration.parameters, &self.parameters);
        for (setting, actual, expected) in [
            ("challenge_window_ms", actual.challenge_window_ms, expected.challenge_window_ms),
            ("response_window_ms", actual.response_window_ms, expected.response_window_ms),
            ("quote_timeout_ms", market.quote_timeout_ms, self.quote_timeout_ms),
        ] {
            ensure!(actual == expected, "its {setting} is {actual}, expected {expected}");
        }
        let (actual, expected) = (market.settlement_date, self.settlement_date);
        ensure!(actual == expected, "its settlement_date is {actual}, expected {expected}");
        for (id, role) in &self.members {
            let actual_role = market.get_member(id).map(|member| member.role);
            ensure!(actual_role == Some(*role), "member {id} is absent or has another role");
        }
        for instrument in &self.instruments {
            let id = &instrument.id;
            ensure!(
                market.get_instrument(id) == Some(instrument),
                "instrument {id} is absent or has other terms"
            );
        }
        for &currency in &self.currencies {
            ensure!(
                market.get_asset_id(&Asset::Currency(currency)).is_some(),
                "currency {currency} is absent"
            );
        }
        Ok(())
    }

    pub(super) fn create_plan(&self) -> Plan {
        let mut plan = self.profile.create_plan(self.parameters.clone());
        plan.is_test_network = true;
        plan.sites = self.topology.assign_sites(&self.list_nodes());
        let other_nodes = self.list_nodes().split_off(self.profile.list_nodes().len());
        plan.other_nodes = other_nodes.iter().map(NodeId::to_string).collect();
        if let Some(claim_count) = self.venue_bond_claims {
            let opening_bond = claim_count.saturating_mul(self.parameters.claim_bond);
            plan.venues.iter_mut().for_each(|venue| venue.opening_bond = opening_bond);
        }
        plan
    }
}
