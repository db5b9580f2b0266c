//! The user that is logged on to a member's session, and the scope that each of its messages needs.

use std::sync::Arc;

use vireo_gateway::{
    api::{Scope, Scopes},
    front_end::{Credentials, Principal},
};

use super::Member;
use crate::{codec::MessageType, context::Context};

/// A session reports all the member's trades.
pub(crate) const LOGON_SCOPE: Scope = Scope::Read;
/// A user with one of these takes the session from a user with none.
const TRADING_SCOPES: Scopes = Scopes::from_list(&[Scope::Trade, Scope::Quote]);

pub(crate) struct SessionUser {
    pub principal: Arc<Principal>,
    pub scopes: Scopes,
}

fn get_required_scope(message_type: MessageType) -> Scope {
    use MessageType::*;
    match message_type {
        NewOrderSingle | NewOrderMultileg | OrderCancelRequest | QuoteRequest => Scope::Trade,
        Quote | QuoteRequestReject => Scope::Quote,
        OrderStatusRequest | ConfirmationAck => Scope::Read,
        // The session layer handles these.
        Heartbeat | TestRequest | ResendRequest | Reject | SequenceReset | Logout | Logon => LOGON_SCOPE,
        // The gateway only sends these.
        BusinessMessageReject
        | ExecutionReport
        | Confirmation
        | QuoteStatusReport
        | QuoteResponse
        | OrderCancelReject => LOGON_SCOPE,
    }
}

impl Member {
    /// Returns why the logged-on user may not send a message of `message_type`.
    pub(super) fn find_missing_scope(&self, message_type: MessageType) -> Option<String> {
        let SessionUser { principal, scopes } = self.user.as_ref().expect("a Logon has preceded the message");
        scopes
            .require(&principal.actor.user_id, get_required_scope(message_type))
            .err()
            .map(|error| error.message)
    }

    pub(super) fn may_quote(&self) -> bool {
        self.user.as_ref().is_some_and(|user| user.scopes.allows(Scope::Quote))
    }

    /// Logs out a user that can neither trade nor quote, if one with `scopes` can.
    pub fn yield_session(&mut self, context: &mut Context, scopes: Scopes) {
        let is_reader = self.user.as_ref().is_some_and(|user| !user.scopes.allows(TRADING_SCOPES));
        if is_reader && scopes.allows(TRADING_SCOPES) {
            self.session.log_out(context, "a user that may trade or quote has logged on");
        }
    }

    /// Applies the present scopes of the logged-on user, and logs it out if it may no longer log on.
    pub fn update_user(&mut self, context: &mut Context, credentials: &Credentials) {
        let Some(SessionUser { principal, scopes }) = &mut self.user else { return };
        *scopes = credentials.get_scopes(principal);
        if let Err(error) = scopes.require(&principal.actor.user_id, LOGON_SCOPE) {
            self.session.log_out(context, &error.message);
        }
    }
}
