//! The challenge game and the bonds.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_ledger_rules::StateTree;
use vireo_protocol::{BondBalance, Event, Header, Nullifier, TradeReference};

use super::{Oracle, windows::Windows};
use crate::{
    ByzantineBehavior,
    directory::{CHALLENGER, DIRECTORY, get_name},
    report::{CheckResult, require},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Pending,
    Challenged { challenger: PublicKey, response_deadline_ms: u64 },
    Defended,
}

pub struct Claims {
    /// Each open claim with its earliest challenge deadline.
    open_claims: BTreeMap<Nullifier, (u64, Stage)>,
    bonds: BTreeMap<PublicKey, BondBalance>,
    pub windows: Windows,
}

impl Claims {
    pub fn new() -> Self {
        let bonds = (DIRECTORY.configuration.opening_bonds.iter())
            .map(|bond| (bond.account, BondBalance { available: bond.amount, locked: 0 }));
        Self { open_claims: BTreeMap::new(), bonds: bonds.collect(), windows: Windows::default() }
    }

    pub fn has_open_claims(&self) -> bool {
        !self.open_claims.is_empty()
    }

    /// The model only moves bonds, so equality with it shows that their total is conserved.
    pub fn check_state(&self, header: &Header, tree: &StateTree) -> CheckResult {
        for (account, expected) in &self.bonds {
            let actual = tree.get_bond(account);
            require!(
                P5,
                actual == *expected,
                "the bond of {} is {actual:?}, expected {expected:?}",
                get_name(account)
            );
        }
        for (nullifier, &claim) in &self.open_claims {
            let deadline_ms = self.get_end_ms(claim);
            require!(
                Liveness,
                header.ledger_time_ms < deadline_ms,
                "claim {nullifier:.8} is open after {deadline_ms}"
            );
        }
        Ok(())
    }

    /// Returns the end of the current window of a claim.
    fn get_end_ms(&self, (challenge_deadline_ms, stage): (u64, Stage)) -> u64 {
        let parameters = &DIRECTORY.configuration.parameters;
        match stage {
            Stage::Challenged { response_deadline_ms, .. } => {
                self.windows.get_end_ms(response_deadline_ms, parameters.response_window_ms)
            }
            Stage::Pending | Stage::Defended => {
                self.windows.get_end_ms(challenge_deadline_ms, parameters.challenge_window_ms)
            }
        }
    }

    fn lock_bond(&mut self, account: PublicKey, amount: u64) {
        let bond = self.bonds.entry(account).or_default();
        (bond.available, bond.locked) = (bond.available - amount, bond.locked + amount);
    }

    fn release_bond(&mut self, owner: PublicKey, recipient: PublicKey, amount: u64) {
        self.bonds.entry(owner).or_default().locked -= amount;
        self.bonds.entry(recipient).or_default().available += amount;
    }

    fn apply_event(&mut self, header: &Header, reference: &TradeReference, event: &Event) -> CheckResult {
        let (parameters, nullifier) = (&DIRECTORY.configuration.parameters, reference.nullifier);
        let venue = DIRECTORY.configuration.venues[usize::from(reference.venue)].bond_account;
        let (now_ms, claim) = (header.ledger_time_ms, self.open_claims.remove(&nullifier));
        let end_ms = claim.map_or(0, |claim| self.get_end_ms(claim));
        match (event, claim) {
            (&Event::ClaimAccepted { challenge_deadline_ms, .. }, None) => {
                let is_full_window = challenge_deadline_ms >= now_ms + parameters.challenge_window_ms;
                require!(
                    P4,
                    is_full_window,
                    "a claim at {now_ms} has challenge_deadline_ms {challenge_deadline_ms}"
                );
                self.windows.open_window(header);
                self.lock_bond(venue, parameters.claim_bond);
                self.open_claims.insert(nullifier, (challenge_deadline_ms, Stage::Pending));
            }
            (
                &Event::ClaimChallenged { challenger, response_deadline_ms, .. },
                Some((deadline_ms, Stage::Pending)),
            ) if now_ms < end_ms && response_deadline_ms >= now_ms + parameters.response_window_ms => {
                self.windows.open_window(header);
                self.lock_bond(challenger, parameters.challenge_bond);
                self.open_claims
                    .insert(nullifier, (deadline_ms, Stage::Challenged { challenger, response_deadline_ms }));
            }
            (Event::ClaimDefended { .. }, Some((deadline_ms, Stage::Challenged { challenger, .. })))
                if now_ms < end_ms =>
            {
                self.release_bond(challenger, venue, parameters.challenge_bond);
                self.open_claims.insert(nullifier, (deadline_ms, Stage::Defended));
            }
            (Event::ClaimRejected { .. }, Some((_, Stage::Challenged { challenger, .. })))
                if now_ms >= end_ms =>
            {
                self.release_bond(challenger, challenger, parameters.challenge_bond);
                self.release_bond(venue, challenger, parameters.claim_bond);
            }
            (Event::ClaimSettled { .. }, Some((_, Stage::Pending | Stage::Defended))) => {
                require!(P4, now_ms >= end_ms, "a claim settled at {now_ms}, before its deadline {end_ms}");
                self.release_bond(venue, venue, parameters.claim_bond);
            }
            (_, claim) => {
                return Err((
                    crate::Promise::P5,
                    format!("{event:?} at {now_ms} is not allowed for {claim:?}"),
                ));
            }
        }
        Ok(())
    }
}

impl Oracle {
    /// Applies an event of the challenge game, and checks that only a faulty node loses by it.
    pub(super) fn check_dispute(&mut self, header: &Header, event: &Event) -> CheckResult {
        let reference = match event {
            Event::ClaimAccepted { effects, .. } => &effects.reference,
            Event::ClaimChallenged { reference, .. }
            | Event::ClaimDefended { reference, .. }
            | Event::ClaimRejected { reference, .. }
            | Event::ClaimSettled { reference, .. } => reference,
            _ => return Ok(()),
        };
        self.claims.apply_event(header, reference, event)?;
        let order_id = self.notes.get_order_id(&reference.nullifier);
        let is_forged = self.forged_trades.contains(&reference.trade_digest);
        let is_certified = self.certified_trades.contains(&reference.trade_digest);
        // A corrupt triple submits a claim whether or not any correct member holds its certificate.
        let has_corrupt_quorum =
            self.plan.has_venue_behavior(reference.venue, ByzantineBehavior::ConflictingInstructions);
        match event {
            Event::ClaimDefended { challenger, .. } => {
                let name = get_name(challenger);
                // A corrupt triple can claim an outcome whose fifth signer is paused until after the challenge.
                require!(
                    P5,
                    name == CHALLENGER || (is_forged && is_certified),
                    "the watcher of {name} lost a bond on {order_id}"
                );
            }
            Event::ClaimRejected { .. } => {
                require!(
                    P5,
                    is_forged || has_corrupt_quorum,
                    "venue {} lost its bond on {order_id}",
                    reference.venue
                );
            }
            Event::ClaimSettled { .. } => {
                require!(P5, !is_forged || is_certified, "the false claim on {order_id} settled");
            }
            _ => {}
        }
        Ok(())
    }
}
