//! What a network consists of.

use std::{fmt, num::NonZero, thread::available_parallelism};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_market::{Asset, Currency, Date, Instrument, Market, MemberId, MemberRole};
use vireo_protocol::{
    Genesis, Parameters,
    limits::{SETTLEMENT_NODE_COUNT, VENUE_COMMITTEE_SIZE},
};
use vireo_runtime::Role;
use vireo_workload::Workload;

/// The claim rate for which the opening bonds are sized.
const PEAK_CLAIMS_PER_SECOND: u64 = 5_000;
/// A gateway's or challenger's bond pays for an hour of failed challenges at the peak rate.
const OPENING_CHALLENGE_COUNT: u64 = PEAK_CLAIMS_PER_SECOND * 3_600;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// 49 processes: 2 venues, 2 dealer gateways and 1 client gateway
    #[default]
    Small,
    /// 243 processes: 12 venues, 40 dealer gateways and 16 client gateways
    Full,
}

impl fmt::Display for Profile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Profile {
    pub fn get_venue_count(self) -> usize {
        match self {
            Self::Small => 2,
            Self::Full => 12,
        }
    }

    pub fn get_gateway_count(self, role: MemberRole) -> usize {
        match (self, role) {
            (Self::Small, MemberRole::Dealer) => 2,
            (Self::Small, MemberRole::Client) => 1,
            (Self::Full, MemberRole::Dealer) => 40,
            (Self::Full, MemberRole::Client) => 16,
        }
    }

    pub fn get_challenger_count(self) -> usize {
        match self {
            Self::Small => 1,
            Self::Full => 2,
        }
    }

    pub(crate) fn list_nodes(self) -> Vec<NodeId> {
        let mut nodes: Vec<_> = (0..SETTLEMENT_NODE_COUNT).map(NodeId::Settlement).collect();
        for venue in 0..self.get_venue_count() {
            nodes.extend((0..VENUE_COMMITTEE_SIZE).map(|index| NodeId::Decision(venue, index)));
            nodes.extend((0..VENUE_COMMITTEE_SIZE).map(|index| NodeId::Instruction(venue, index)));
        }
        for role in [MemberRole::Dealer, MemberRole::Client] {
            nodes.extend((0..self.get_gateway_count(role)).map(|index| NodeId::Gateway(role, index)));
        }
        nodes.push(NodeId::Issuer);
        nodes.extend((0..self.get_challenger_count()).map(NodeId::Challenger));
        nodes
    }
}

/// A node's position in its profile. It displays as the node's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum NodeId {
    Settlement(usize),
    /// The venue, and the index in its committee.
    Decision(usize, usize),
    Instruction(usize, usize),
    Gateway(MemberRole, usize),
    Issuer,
    Challenger(usize),
    Quoter,
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = self.get_role();
        match self {
            Self::Settlement(index) | Self::Challenger(index) => write!(formatter, "{role}-{index}"),
            Self::Decision(venue, index) | Self::Instruction(venue, index) => {
                write!(formatter, "{role}-{venue}-{index}")
            }
            Self::Gateway(MemberRole::Dealer, index) => write!(formatter, "{role}-dealer-{index}"),
            Self::Gateway(MemberRole::Client, index) => write!(formatter, "{role}-client-{index}"),
            Self::Issuer | Self::Quoter => write!(formatter, "{role}-0"),
        }
    }
}

impl NodeId {
    pub(super) fn get_role(self) -> Role {
        match self {
            Self::Settlement(_) => Role::Settlement,
            Self::Decision(..) => Role::Decision,
            Self::Instruction(..) => Role::Instruction,
            Self::Gateway(..) => Role::Gateway,
            Self::Issuer => Role::Issuer,
            Self::Challenger(_) => Role::Challenger,
            Self::Quoter => Role::Quoter,
        }
    }

    /// Returns the node's share of this machine's cores. Provers get more, as only a few are busy at a time.
    pub(super) fn get_worker_thread_count(self) -> usize {
        let core_count = available_parallelism().map_or(1, NonZero::get);
        match self.get_role() {
            Role::Issuer => core_count.clamp(2, 64),
            Role::Instruction => (core_count / 4).clamp(2, 16),
            Role::Settlement | Role::Gateway | Role::Challenger => (core_count / 8).clamp(2, 8),
            Role::Decision | Role::Quoter => 2,
        }
    }
}

#[derive(Clone, Debug)]
pub struct NetworkSpec {
    pub profile: Profile,
    pub parameters: Parameters,
    /// Spread round robin over the gateways of their role.
    pub members: Vec<(MemberId, MemberRole)>,
    pub instruments: Vec<Instrument>,
    /// Currencies that members may hold besides those of `instruments`.
    pub currencies: Vec<Currency>,
    pub settlement_date: Date,
    pub quote_timeout_ms: u64,
    /// The number of claims that each venue's bond covers. By default one venue can carry the peak rate alone,
    /// with every claim challenged and defended at the last moment.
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
        Self {
            profile,
            parameters: Parameters {
                challenge_window_ms: scenario.challenge_window_ms,
                response_window_ms: scenario.response_window_ms,
                ..Parameters::default()
            },
            members: workload.members.iter().map(|member| (member.id.clone(), member.role)).collect(),
            instruments: workload.instruments.clone(),
            currencies,
            settlement_date: scenario.settlement_date,
            quote_timeout_ms: scenario.quote_timeout_ms,
            venue_bond_claims: scenario.venue_bond_claims,
            automatic_dealers: Vec::new(),
            discard_proofs_above_bytes: None,
        }
    }

    pub(super) fn list_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.profile.list_nodes();
        nodes.extend((!self.automatic_dealers.is_empty()).then_some(NodeId::Quoter));
        nodes
    }

    pub(super) fn check_network(&self, genesis: &Genesis, market: &Market) -> Result<()> {
        let (actual, expected) = (&genesis.parameters, &self.parameters);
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

    pub(super) fn compute_venue_bond(&self) -> u64 {
        let Parameters { challenge_window_ms, response_window_ms, claim_bond, .. } = self.parameters;
        let max_pending_seconds = challenge_window_ms.saturating_add(response_window_ms).div_ceil(1000) + 1;
        let default_claim_count = max_pending_seconds.saturating_mul(PEAK_CLAIMS_PER_SECOND);
        self.venue_bond_claims.unwrap_or(default_claim_count).saturating_mul(claim_bond)
    }

    pub(super) fn compute_challenger_bond(&self) -> u64 {
        self.parameters.challenge_bond.saturating_mul(OPENING_CHALLENGE_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_the_nodes_of_each_profile() {
        assert_eq!(Profile::Small.list_nodes().len(), 49);
        let names: Vec<_> = Profile::Full.list_nodes().iter().map(NodeId::to_string).collect();
        assert_eq!(names.len(), 243);
        for name in ["settlement-15", "decision-11-6", "instruction-0-2", "gateway-dealer-39", "issuer-0"] {
            assert!(names.iter().any(|actual| actual == name), "{name} is missing");
        }
    }
}
