//! What a build supports, and why a node of it must stop.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ChangeAction, DiscardedHistory, Event, LedgerFork, RULES_VERSION};

/// Ordered by `max_rules_version` first, so the minimum of several releases supports only what all of them do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Release {
    pub max_rules_version: u32,
    /// Major, minor and patch.
    pub version: [u16; 3],
}

const fn parse_number(digits: &str) -> u16 {
    match u16::from_str_radix(digits, 10) {
        Ok(number) => number,
        Err(_) => panic!("a part of the package's version exceeds 16 bits"),
    }
}

impl Release {
    pub const CURRENT: Self = Self {
        max_rules_version: RULES_VERSION,
        version: [
            parse_number(env!("CARGO_PKG_VERSION_MAJOR")),
            parse_number(env!("CARGO_PKG_VERSION_MINOR")),
            parse_number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
    };
    /// That of a replica from which the active one has had no message.
    pub const UNKNOWN: Self = Self { max_rules_version: 0, version: [0; 3] };
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::UNKNOWN => formatter.pad("unknown"),
            Self { version: [major, minor, patch], .. } => formatter.pad(&format!("{major}.{minor}.{patch}")),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "unsupported_rules: the network has adopted ledger rules {version}, but release {} supports at most {RULES_VERSION}; \
     install a later release",
    Release::CURRENT
)]
pub struct UnsupportedRules {
    pub version: u32,
}

impl Event {
    pub fn find_unsupported_rules(&self) -> Option<UnsupportedRules> {
        match self.find_change()?.change.action {
            ChangeAction::AdoptRules(rules) if rules.version > RULES_VERSION => {
                Some(UnsupportedRules { version: rules.version })
            }
            _ => None,
        }
    }
}

/// A certificate has shown that the node cannot follow the ledger any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StopReason {
    #[error(transparent)]
    Fork(LedgerFork),
    #[error(transparent)]
    Discarded(DiscardedHistory),
    #[error(transparent)]
    UnsupportedRules(UnsupportedRules),
}
