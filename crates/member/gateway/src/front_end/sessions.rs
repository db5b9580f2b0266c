//! Tells the core which members have a program connected to a front end.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use vireo_crypto::PublicKey;

#[derive(Debug, Default)]
struct MemberSessions {
    open_count: usize,
    /// The end of the latest grace period of a closed session.
    grace_end: Option<Instant>,
    /// Whether a session from before the gateway's start has yet to log on again.
    is_expected: bool,
}

/// Has at most one entry for each hosted account.
#[derive(Clone, Debug, Default)]
pub struct Sessions(Arc<Mutex<HashMap<PublicKey, MemberSessions>>>);

/// Its member counts as connected until `grace_period` after it is dropped.
pub struct SessionGuard {
    sessions: Sessions,
    account: PublicKey,
    grace_period: Duration,
}

impl Sessions {
    fn lock_members(&self) -> MutexGuard<'_, HashMap<PublicKey, MemberSessions>> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub(super) fn open_session(&self, account: PublicKey, grace_period: Duration) -> SessionGuard {
        self.lock_members().entry(account).or_default().open_count += 1;
        SessionGuard { sessions: self.clone(), account, grace_period }
    }

    pub fn set_expected(&self, account: PublicKey, is_expected: bool) {
        self.lock_members().entry(account).or_default().is_expected = is_expected;
    }

    pub fn is_expected(&self, account: &PublicKey) -> bool {
        self.lock_members().get(account).is_some_and(|member| member.is_expected)
    }

    pub(crate) fn is_connected(&self, account: &PublicKey) -> bool {
        (self.lock_members().get(account))
            .is_some_and(|member| member.open_count > 0 || member.grace_end > Some(Instant::now()))
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        let mut members = self.sessions.lock_members();
        let member = members.entry(self.account).or_default();
        member.open_count -= 1;
        member.grace_end = member.grace_end.max(Some(Instant::now() + self.grace_period));
    }
}
