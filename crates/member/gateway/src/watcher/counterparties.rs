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
    /// `None` for a claim that precedes this process.
    pub reference: Option<TradeReference>,
    pub certificate: Arc<DecisionCertificate>,
    pub notice: SealedNotice,
}

impl Backing {
    pub fn new(reference: Option<TradeReference>, Notice { certificate, sealed, .. }: &Notice) -> Self {
        let (order_digest, decision) = (sealed.order_digest, sealed.decision.clone());
        let notice = SealedNotice { order_digest, decision, winner: None, sealed_quotes: Memo(Vec::new()) };
        Self { reference, certificate: certificate.clone(), notice }
    }
}

/// Returns the gateway of the party of `claim` that this gateway does not host, if there is one.
///
/// Without `reference`, the hosted party's pending trade names the other.
pub(super) fn find_counterparty_gateway(
    context: &Context,
    claim: &Nullifier,
    reference: Option<TradeReference>,
) -> Option<PublicKey> {
    let is_unhosted = |account: &PublicKey| context.accounts.find_account(account).is_none();
    let member = match reference {
        Some(TradeReference { client, dealer, .. }) => {
            context.market.get_member_by_account(&[client, dealer].into_iter().find(is_unhosted)?)
        }
        None => {
            let trade = context.accounts.iter().find_map(|account| account.pending_trades.get(claim))?;
            context.market.get_member(trade.status.counterparty.as_ref()?)
        }
    };
    member.filter(|member| is_unhosted(&member.address.account)).map(|member| member.gateway)
}

impl Watcher {
    /// Sends `gateway` the decisions of those of `claims` whose other party it hosts.
    ///
    /// A client's decision that an earlier process verified is read from the auction archive, for the next request.
    pub fn serve_decisions(
        &mut self,
        context: &mut Context,
        gateway: PublicKey,
        claims: &[(Nullifier, Digest)],
    ) {
        for (claim, _) in claims.iter().take(MAX_CLAIMS_PER_FETCH) {
            let Some(backing) = self.backings.get(claim).or(self.decision_log.find_restored_backing(claim))
            else {
                self.own_claims.request_search(claim);
                continue;
            };
            if find_counterparty_gateway(context, claim, backing.reference) == Some(gateway) {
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
            && find_counterparty_gateway(context, claim, watched.reference) == Some(gateway)
        {
            watched.add_notice(Notice {
                sender_index: COUNTERPARTY_INDEX,
                certificate: Arc::new(certificate),
                sealed,
            });
        }
    }
}
