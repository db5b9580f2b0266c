//! Claims the coupons on rejected withdrawals from the issuer of the bond's currency, which cannot open those withdrawals.
//!
//! As from a gateway, that issuer learns an amount only after it has announced the coupon.

use std::collections::BTreeMap;

use vireo_crypto::PublicKey;
use vireo_market::{Announcements, Distribution};
use vireo_protocol::{Nullifier, wire::Outbox};

use crate::{
    api::{IssuerCall, IssuerReply, IssuerRequest, MAX_CLAIMS_PER_CALL, RefundClaim},
    signer::Signer,
};

const POLL_INTERVAL_MS: u64 = 2_000;
const MAX_ANNOUNCEMENTS_PER_ISSUER: usize = 1 << 20;

#[derive(Default)]
struct CashIssuer {
    announcements: Announcements,
    /// By withdrawal and coupon. `None` once the claim is closed.
    claims: BTreeMap<(Nullifier, Distribution), Option<RefundClaim>>,
}

#[derive(Default)]
pub(crate) struct RefundClaims {
    issuers: BTreeMap<PublicKey, CashIssuer>,
    next_poll_ms: u64,
}

impl RefundClaims {
    pub fn add_claim(&mut self, issuer: PublicKey, claim: RefundClaim) {
        let key = (claim.withdrawal, claim.distribution.clone());
        self.issuers.entry(issuer).or_default().claims.entry(key).or_insert(Some(claim));
    }

    /// Asks each issuer with an open claim for its announcements. The ledger's updates are frequent enough to drive this.
    pub fn poll_issuers(&mut self, now_ms: u64, signer: &Signer, outbox: &mut Outbox) {
        if now_ms < self.next_poll_ms {
            return;
        }
        self.next_poll_ms = now_ms + POLL_INTERVAL_MS;
        for (account, issuer) in
            self.issuers.iter().filter(|(_, issuer)| issuer.claims.values().any(Option::is_some))
        {
            let call = IssuerCall::ListAnnouncements { first_index: issuer.announcements.len() as u64 };
            outbox.send(
                signer.configuration.get_accounts().get_issuer_key(*account),
                &IssuerRequest { request_id: 0, call },
            );
        }
    }

    pub fn handle_reply(
        &mut self,
        signer: &Signer,
        peer: PublicKey,
        reply: IssuerReply,
        outbox: &mut Outbox,
    ) {
        let account = signer.configuration.get_accounts().find_current_issuer(&peer);
        let Some(CashIssuer { announcements, claims }) =
            account.and_then(|account| self.issuers.get_mut(&account))
        else {
            return;
        };
        match reply {
            IssuerReply::Announcements(page) => {
                announcements
                    .extend(page.into_iter().take(MAX_ANNOUNCEMENTS_PER_ISSUER - announcements.len()));
                let is_announced = |claim: &&RefundClaim| {
                    (signer.market.find_recorded_coupon(&signer.configuration, &claim.distribution))
                        .is_some_and(|recorded| signer.market.is_coupon_announced(&recorded, announcements))
                };
                let claims = Vec::from_iter(claims.values().flatten().filter(is_announced).cloned());
                for chunk in claims.chunks(MAX_CLAIMS_PER_CALL) {
                    let call = IssuerCall::ClaimRefundCoupons(chunk.to_vec());
                    outbox.send(peer, &IssuerRequest { request_id: 0, call });
                }
            }
            IssuerReply::RefundClaimsClosed(closed_claims) => {
                for claim in closed_claims {
                    claims.entry((claim.withdrawal, claim.distribution)).and_modify(|claim| *claim = None);
                }
            }
            _ => {}
        }
    }
}
