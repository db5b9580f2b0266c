//! Lets the node expire the timer of Simplex's current view early, which makes Simplex vote to nullify that view.

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Running,
    Expiring,
    Expired,
}

#[derive(Default)]
pub(super) struct ViewTimer {
    /// Simplex's current view, and the stage of its timer.
    state: Mutex<(u64, Stage)>,
    expiring: Notify,
}

impl ViewTimer {
    /// Returns whether `view` is new.
    pub fn enter_view(&self, view: u64) -> bool {
        let mut state = self.state.lock();
        (view > state.0).then(|| *state = (view, Stage::Running)).is_some()
    }

    /// Returns whether [`Self::expire_view`] would have an effect, now or once Simplex enters `view`.
    pub fn can_expire(&self, view: u64) -> bool {
        let state = self.state.lock();
        view > state.0 || *state == (view, Stage::Running)
    }

    /// Has no effect on a view that Simplex has left, or a second time.
    pub fn expire_view(&self, view: u64) {
        let mut state = self.state.lock();
        if *state == (view, Stage::Running) {
            state.1 = Stage::Expiring;
            self.expiring.notify_one();
        }
    }

    /// Completes once for each expired view. It is cancel safe.
    pub async fn wait_for_expiry(&self) {
        while !self.take_expiry() {
            self.expiring.notified().await;
        }
    }

    pub fn take_expiry(&self) -> bool {
        let stage = &mut self.state.lock().1;
        (*stage == Stage::Expiring).then(|| *stage = Stage::Expired).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expire_only_the_current_view_and_only_once() {
        let timer = ViewTimer::default();
        timer.enter_view(4);
        timer.expire_view(4);
        timer.enter_view(5);
        let expire_view = |view| {
            timer.expire_view(view);
            timer.take_expiry()
        };
        assert_eq!([4, 6, 5, 5].map(expire_view), [false, false, true, false]);
    }
}
