//! The two calls that each attempt at a withdrawal makes to its issuer.
//!
//! The attempt reserves notes only once the issuer has answered a probe, and releases them if the countersignature
//! is late. That is safe, because the issuer receives neither the sender's signature nor the proof.

use rand::RngExt;
use vireo_crypto::PublicKey;
use vireo_issuer::api::{IssuerCall, IssuerRequest};
use vireo_protocol::{Payment, Revision};

use crate::context::Context;

const ISSUER_TIMEOUT_MS: u64 = 2_000;

pub(super) struct PendingIssuerCall {
    /// The issuer's key when the call started, and its revision.
    pub issuer_key: PublicKey,
    pub issuer_revision: Revision,
    pub request_id: u64,
    pub deadline_ms: u64,
    /// The withdrawal to countersign, or `None` for the probe.
    pub withdrawal: Option<Payment>,
}

impl PendingIssuerCall {
    pub fn start(context: &mut Context, issuer: PublicKey, withdrawal: Option<Payment>) -> Self {
        let (request_id, deadline_ms) = (context.rng.random(), context.now_ms + ISSUER_TIMEOUT_MS);
        let accounts = context.configuration.get_accounts();
        let (issuer_key, issuer_revision) =
            (accounts.get_issuer_key(issuer), accounts.get_issuer_revision(issuer));
        let call = Self { issuer_key, issuer_revision, request_id, deadline_ms, withdrawal };
        call.send_request(context);
        call
    }

    pub fn send_request(&self, context: &mut Context) {
        let call = (self.withdrawal.as_ref())
            .map_or(IssuerCall::Probe, |payment| IssuerCall::Countersign(payment.body.clone()));
        context.effects.outbox.send(self.issuer_key, &IssuerRequest { request_id: self.request_id, call });
    }
}
