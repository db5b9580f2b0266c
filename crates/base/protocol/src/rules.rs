//! The versions of the ledger's rules. A network starts under those of its genesis file, and a change adopts others.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vireo_crypto::ProofScheme;

use crate::{ChangeAction, Configuration, GenesisSpec, Revision};

/// The latest version of the rules.
pub const RULES_VERSION: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// The predicates below name what each version adds.
    pub version: u32,
    pub proof_scheme: ProofScheme,
}

impl Rules {
    /// Release 0.1 must be able to read every network of version 1, and cannot decode [`ProofScheme::Bits`].
    pub fn allows_proof_scheme(self) -> bool {
        self.version >= 2 || self.proof_scheme != ProofScheme::Bits
    }

    pub fn allows_redemptions(self) -> bool {
        self.version >= 2
    }

    pub fn allows_salted_inputs(self) -> bool {
        self.version >= 2
    }

    pub fn allows_date_bounds(self) -> bool {
        self.version >= 2
    }

    pub fn allows_remittances(self) -> bool {
        self.version >= 2
    }

    pub fn allows_negative_accrued(self) -> bool {
        self.version >= 2
    }

    pub fn has_payment_budgets(self) -> bool {
        self.version >= 2
    }

    /// Returns whether the state root and the accounts' sequences are salted.
    pub fn has_salted_state(self) -> bool {
        self.version >= 2
    }

    /// Returns whether a window starts with [`crate::Event::WindowsStarted`], instead of in the block that opens it.
    pub fn has_certified_windows(self) -> bool {
        self.version >= 2
    }

    /// Returns whether a change from rules 1 to these is submitted only after the last trade without a date bound has expired.
    pub fn records_coupons_at_adoption(self) -> bool {
        self.version >= 3
    }

    /// Returns how many dealers one order may ask.
    pub fn get_max_quote_count(self) -> usize {
        if self.version >= 4 { crate::limits::MAX_QUOTES_PER_ORDER } else { 64 }
    }

    /// Returns whether a quote may have a [`crate::QuoteAuthorization::max_wall_time_ms`].
    pub fn allows_quote_wall_bounds(self) -> bool {
        self.version >= 3
    }

    /// Returns whether an order may be netted, and a [`crate::Netting`] is valid.
    pub fn allows_netting(self) -> bool {
        self.version >= 4
    }

    /// Returns whether a change may freeze an account, or replace an issuer's key.
    pub fn allows_account_changes(self) -> bool {
        self.version >= 4
    }

    /// Returns whether each regular 30/360 coupon is the rate over the frequency, instead of its period's accrued interest.
    pub fn has_equal_coupons(self) -> bool {
        self.version >= 3
    }
}

impl GenesisSpec {
    /// Through a [`Configuration`], returns the latest rules.
    pub fn get_rules(&self) -> Rules {
        Rules { version: self.version, proof_scheme: self.parameters.proof_scheme }
    }
}

impl Configuration {
    /// Returns the ledger time at which the proof scheme of the rules of `revision` was replaced, unless it is the current one.
    pub fn find_scheme_replacement_ms(&self, revision: Revision) -> Option<u64> {
        let scheme = self.find_rules(revision)?.proof_scheme;
        let replacement = self.list_changes().iter().skip(revision as usize).find(|certified| {
            matches!(certified.get_change().action, ChangeAction::AdoptRules(rules) if rules.proof_scheme != scheme)
        })?;
        (scheme != self.parameters.proof_scheme).then_some(replacement.get_header().ledger_time_ms)
    }

    /// Returns the last rules that were adopted before `ledger_time_ms`.
    pub fn find_rules_at(&self, ledger_time_ms: u64) -> Rules {
        let adopted =
            self.list_changes().iter().rev().find_map(|certified| match certified.get_change().action {
                ChangeAction::AdoptRules(rules) if certified.get_header().ledger_time_ms < ledger_time_ms => {
                    Some(rules)
                }
                _ => None,
            });
        adopted.unwrap_or(self.get_genesis_spec().get_rules())
    }

    /// Returns the rules that change `revision` adopted, or those of the genesis file for 0.
    pub fn find_rules(&self, revision: Revision) -> Option<Rules> {
        let Some(index) = revision.checked_sub(1) else { return Some(self.get_genesis_spec().get_rules()) };
        match self.list_changes().get(index as usize)?.get_change().action {
            ChangeAction::AdoptRules(rules) => Some(rules),
            _ => None,
        }
    }
}
