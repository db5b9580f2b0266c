//! The frozen accounts: no value leaves one, and none reaches one except from an issuer or a pending claim.

use vireo_crypto::PublicKey;
use vireo_protocol::{Event, PaymentKind, Refusal};

use super::LedgerModel;
use crate::{Promise, report::require};

/// Returns the accounts that must not be frozen when `event` occurs.
fn list_required_accounts(event: &Event) -> Vec<PublicKey> {
    match event {
        Event::TradeSettled(effects) | Event::TradeBooked(effects) | Event::ClaimAccepted { effects, .. } => {
            vec![effects.reference.client, effects.reference.dealer]
        }
        Event::PaymentApplied(effects) if effects.kind != PaymentKind::Deposit => {
            effects.list_payout_notes().map(|(payout, _)| payout.owner).chain([effects.sender]).collect()
        }
        Event::SetTendered(tendered) => vec![tendered.set.tenderer, tendered.set.counterparty],
        Event::SetSettled(set) | Event::SetCancelled(set) => vec![set.tenderer, set.counterparty],
        Event::NettingApplied(effects) if !effects.spent_notes.is_empty() => vec![effects.account],
        _ => Vec::new(),
    }
}

impl LedgerModel<'_> {
    pub(super) fn check_freezes(&self, event: &Event) {
        let (context, height, configuration) = (self.context, self.header.height, &self.configuration);
        if let Event::InstructionRefused { reference, refusal: Refusal::AccountFrozen, .. } = event {
            let is_true =
                configuration.is_frozen(&reference.client) || configuration.is_frozen(&reference.dealer);
            require!(
                context,
                P19,
                is_true,
                "a trade at height {height} was refused as frozen, but neither party is"
            );
        }
        if !configuration.has_frozen_accounts() {
            return;
        }
        for account in list_required_accounts(event) {
            require!(
                context,
                P19,
                !configuration.is_frozen(&account),
                "value moves from or to frozen account {account:.16} at height {height}"
            );
        }
        context.findings.add_count(Promise::P19, "events during a freeze", 1);
    }
}
