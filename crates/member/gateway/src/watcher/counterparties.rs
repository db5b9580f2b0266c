//! Exchanges a claim's certified decision with the other party's gateway, so that a venue's outage causes no challenge.
//!
//! Both parties get the same decision from the venue, so neither learns anything new.

use std::sync::Arc;

use vireo_crypto::{Digest, PublicKey};
use vireo_market::messages::{SealedNotice, ToMember};
use vireo_protocol::{DecisionCertificate, Memo, Nullifier, TradeReference, limits::VENUE_COMMITTEE_SIZE};

use super::{MAX_CLAIMS_PER_FETCH, Notice, Watcher, is_well_formed};
use crate::context::Context;

/// The `sender_index` of a notice from the other party's gateway.
pub(super) const COUNTERPARTY_INDEX: usize = VENUE_COMMITTEE_SIZE;

/// The verified decision behind a pending claim, without what only one party may read.
pub(super) struct Backing {
    reference: TradeReference,
    certificate: Arc<DecisionCertificate>,
    notice: SealedNotice,
}

impl Backing {
    pub fn new(reference: TradeReference, Notice { certificate, sealed, .. }: &Notice) -> Self {
        let (order_digest, decision) = (sealed.order_digest, sealed.decision.clone());
        let notice = SealedNotice { order_digest, decision, winner: None, sealed_quotes: Memo(Vec::new()) };
        Self { reference, certificate: certificate.clone(), notice }
    }
}

/// Returns the gateway of the party that this gateway does not host, if there is one.
pub(super) fn find_counterparty_gateway(context: &Context, reference: &TradeReference) -> Option<PublicKey> {
    let mut parties = [reference.client, reference.dealer].into_iter();
    let account = parties.find(|account| context.accounts.find_account(account).is_none())?;
    Some(context.market.get_member_by_account(&account)?.gateway)
}

impl Watcher {
    pub fn serve_decisions(&self, context: &mut Context, gateway: PublicKey, claims: &[(Nullifier, Digest)]) {
        for backing in
            claims.iter().take(MAX_CLAIMS_PER_FETCH).filter_map(|(claim, _)| self.backings.get(claim))
        {
            if find_counterparty_gateway(context, &backing.reference) == Some(gateway) {
                let (certificate, notices) = ((*backing.certificate).clone(), vec![backing.notice.clone()]);
                context.effects.outbox.send(gateway, &ToMember::Matched { certificate, notices });
            }
        }
    }

    /// Keeps the first of `notices` for the next check, if `gateway` hosts the other party of its claim.
    pub fn add_counterparty_notice(
        &mut self,
        context: &Context,
        gateway: PublicKey,
        certificate: DecisionCertificate,
        notices: Vec<SealedNotice>,
    ) {
        if let Some(sealed) = notices.into_iter().next().filter(|sealed| is_well_formed(&certificate, sealed))
            && let Some(claim) =
                self.claim_index.get(&(certificate.venue, sealed.decision.decision.trade_digest))
            && let Some(watched) = self.claims.get_mut(claim)
            && watched.reference.and_then(|reference| find_counterparty_gateway(context, &reference))
                == Some(gateway)
        {
            watched.add_notice(Notice {
                sender_index: COUNTERPARTY_INDEX,
                certificate: Arc::new(certificate),
                sealed,
            });
        }
    }
}
