//! The sizes of networks, and the names of their nodes.

use std::{fmt, num::NonZero, str::FromStr, thread::available_parallelism};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use vireo_genesis::{Plan, VenuePlan};
use vireo_identity::MemberRole;
use vireo_protocol::{
    Parameters,
    limits::{SETTLEMENT_NODE_COUNT, VENUE_COMMITTEE_SIZE},
};
use vireo_runtime::{FormatVersion, Role};

/// The claim rate for which the opening bonds are sized.
const PEAK_CLAIMS_PER_SECOND: u64 = 5_000;
/// A gateway's or challenger's bond pays for an hour of failed challenges at the peak rate.
const OPENING_CHALLENGE_COUNT: u64 = PEAK_CLAIMS_PER_SECOND * 3_600;

const OPERATOR_COUNT: usize = 5;
const OPERATOR_THRESHOLD: u8 = 3;
/// Key generation takes one port of a block for each instruction node.
const MAX_CUSTOM_VENUES: usize = 36;
const MAX_CUSTOM_GATEWAYS: usize = 128;

/// The size of a network. Its text is `small`, `full`, or three counts such as `6x40x16`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Profile {
    /// 49 nodes in 55 processes: 2 venues, 2 dealer gateways and 1 client gateway.
    #[default]
    Small,
    /// 243 nodes in 355 processes: 12 venues, 40 dealer gateways and 16 client gateways.
    Full,
    Custom {
        venue_count: usize,
        dealer_gateway_count: usize,
        client_gateway_count: usize,
    },
}

impl fmt::Display for Profile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Small => formatter.pad("small"),
            Self::Full => formatter.pad("full"),
            Self::Custom { venue_count, dealer_gateway_count, client_gateway_count } => {
                formatter.pad(&format!("{venue_count}x{dealer_gateway_count}x{client_gateway_count}"))
            }
        }
    }
}

impl FromStr for Profile {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let counts: Result<Vec<usize>, _> = text.split('x').map(str::parse).collect();
        match (text, counts.as_deref()) {
            ("small", _) => Ok(Self::Small),
            ("full", _) => Ok(Self::Full),
            (_, Ok(&[venue_count, dealer_gateway_count, client_gateway_count])) => {
                Ok(Self::Custom { venue_count, dealer_gateway_count, client_gateway_count })
            }
            _ => {
                Err("expected small, full, or VENUESxDEALER_GATEWAYSxCLIENT_GATEWAYS such as 6x40x16".into())
            }
        }
    }
}

impl TryFrom<String> for Profile {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Profile> for String {
    fn from(profile: Profile) -> Self {
        profile.to_string()
    }
}

impl Profile {
    /// A plan does not say which gateways host dealers, so all count as clients' gateways.
    pub(crate) fn from_plan(plan: &Plan) -> Self {
        let (venue_count, client_gateway_count) = (plan.venues.len(), plan.gateways.len());
        Self::Custom { venue_count, dealer_gateway_count: 0, client_gateway_count }
    }

    /// Fails unless a launcher can create a network of this size.
    pub fn check_counts(self) -> Result<()> {
        for (field, actual, max) in [
            ("venues", self.get_venue_count(), MAX_CUSTOM_VENUES),
            ("dealer gateways", self.get_gateway_count(MemberRole::Dealer), MAX_CUSTOM_GATEWAYS),
            ("client gateways", self.get_gateway_count(MemberRole::Client), MAX_CUSTOM_GATEWAYS),
        ] {
            ensure!((1..=max).contains(&actual), "a profile must have from 1 to {max} {field}, got {actual}");
        }
        Ok(())
    }

    /// Parses the size of a new network.
    pub fn parse_argument(text: &str) -> Result<Self, String> {
        let profile: Self = text.parse()?;
        profile.check_counts().map(|()| profile).map_err(|error| error.to_string())
    }

    pub fn get_venue_count(self) -> usize {
        match self {
            Self::Small => 2,
            Self::Full => 12,
            Self::Custom { venue_count, .. } => venue_count,
        }
    }

    pub fn get_gateway_count(self, role: MemberRole) -> usize {
        let (dealer_count, client_count) = match self {
            Self::Small => (2, 1),
            Self::Full => (40, 16),
            Self::Custom { dealer_gateway_count, client_gateway_count, .. } => {
                (dealer_gateway_count, client_gateway_count)
            }
        };
        if role == MemberRole::Dealer { dealer_count } else { client_count }
    }

    pub fn get_challenger_count(self) -> usize {
        match self {
            Self::Small | Self::Custom { .. } => 1,
            Self::Full => 2,
        }
    }

    /// Returns a plan in which one venue's bond can carry the peak rate alone, with every claim challenged and
    /// defended at the last moment.
    pub fn create_plan(self, parameters: Parameters) -> Plan {
        let Parameters { challenge_window_ms, response_window_ms, claim_bond, challenge_bond, .. } =
            parameters;
        let max_pending_seconds = challenge_window_ms.saturating_add(response_window_ms).div_ceil(1000) + 1;
        let nodes = self.list_nodes();
        let list_names = |is_listed: &dyn Fn(NodeId) -> bool| -> Vec<_> {
            nodes.iter().filter(|&&id| is_listed(id)).map(NodeId::to_string).collect()
        };
        let create_venue = |index| VenuePlan {
            decision_nodes: list_names(&|id| matches!(id, NodeId::Decision(venue, _) if venue == index)),
            instruction_nodes: list_names(
                &|id| matches!(id, NodeId::Instruction(venue, _) if venue == index),
            ),
            bond_account: format!("venue-{index}-bond"),
            opening_bond: max_pending_seconds
                .saturating_mul(PEAK_CLAIMS_PER_SECOND)
                .saturating_mul(claim_bond),
        };
        Plan {
            version: FormatVersion,
            rules_version: Some(vireo_protocol::GENESIS_VERSION),
            operators: (0..OPERATOR_COUNT).map(|index| format!("operator-{index}")).collect(),
            operator_threshold: OPERATOR_THRESHOLD,
            settlement_nodes: list_names(&|id| id.get_role() == Role::Settlement),
            gateways: list_names(&|id| id.get_role() == Role::Gateway),
            issuers: vec![NodeId::Issuer.to_string()],
            bond_issuer: NodeId::Issuer.to_string(),
            challengers: list_names(&|id| id.get_role() == Role::Challenger),
            challenger_opening_bond: challenge_bond.saturating_mul(OPENING_CHALLENGE_COUNT),
            other_nodes: Vec::new(),
            is_test_network: false,
            venues: (0..self.get_venue_count()).map(create_venue).collect(),
            parameters,
            sites: Default::default(),
        }
    }

    pub fn list_nodes(self) -> Vec<NodeId> {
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
pub enum NodeId {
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
    pub fn get_role(self) -> Role {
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

    /// Returns the index of an instruction node among those of all venues.
    pub fn get_instruction_index(self) -> Option<usize> {
        let Self::Instruction(venue, index) = self else { return None };
        Some(venue * VENUE_COMMITTEE_SIZE + index)
    }

    /// Returns about the heap that the node uses in its first seconds under load.
    pub fn get_prefaulted_heap_bytes(self) -> Option<u32> {
        match self.get_role() {
            Role::Settlement => Some(512 << 20),
            Role::Gateway => Some(64 << 20),
            Role::Decision => Some(40 << 20),
            Role::Instruction => Some(20 << 20),
            Role::Issuer | Role::Challenger | Role::Quoter => None,
        }
    }

    /// Returns the node's share of this machine's cores. Provers get more, as only a few are busy at a time.
    pub fn get_worker_thread_count(self) -> usize {
        let core_count = available_parallelism().map_or(1, NonZero::get);
        match self.get_role() {
            Role::Issuer => core_count.clamp(2, 64),
            Role::Instruction => (core_count / 4).clamp(2, 16),
            Role::Settlement | Role::Gateway | Role::Challenger => (core_count / 8).clamp(2, 8),
            Role::Decision | Role::Quoter => 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_the_nodes_of_each_profile() {
        assert_eq!(Profile::Small.list_nodes().len(), 49);
        assert_eq!(Profile::parse_argument("3x2x1").unwrap().list_nodes().len(), 63);
        assert!(Profile::parse_argument("0x2x1").unwrap_err().ends_with("venues, got 0"));
        let names: Vec<_> = Profile::Full.list_nodes().iter().map(NodeId::to_string).collect();
        assert_eq!(names.len(), 243);
        for name in ["settlement-15", "decision-11-6", "instruction-0-2", "gateway-dealer-39", "issuer-0"] {
            assert!(names.iter().any(|actual| actual == name), "{name} is missing");
        }
    }
}
