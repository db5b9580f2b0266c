//! Tells a front end when the core has first caught up with the ledger and the market.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::SetOnce;

use crate::api::{Call, GatewayClient};

/// How long after the gateway has caught up a request waits for its dealer's program to reconnect.
pub const RECONNECTION_PERIOD: Duration = Duration::from_secs(5);

/// Until the core is ready, the [`super::Directory`] may lack instruments, members and rolls.
#[derive(Clone)]
pub struct Readiness(Arc<SetOnce<Instant>>);

impl Readiness {
    /// Starts to ask the core on the current Tokio runtime.
    pub(crate) fn start_polling(client: GatewayClient) -> Self {
        let ready_time = Arc::new(SetOnce::new());
        let readiness = Self(ready_time.clone());
        tokio::spawn(async move {
            // The core answers this call only once it has caught up, and the client repeats it until its timeout.
            while client.send_call(Call::GetPricePublication { published_unix_ms: u64::MAX }).await.is_err() {
                tokio::task::yield_now().await;
            }
            ready_time.set(Instant::now())
        });
        readiness
    }

    pub fn is_ready(&self) -> bool {
        self.0.initialized()
    }

    pub fn has_reconnection_period_ended(&self) -> bool {
        self.0.get().is_some_and(|ready_time| ready_time.elapsed() >= RECONNECTION_PERIOD)
    }

    /// Returns the time at which the core became ready. Cancel safe.
    pub async fn wait_until_ready(&self) -> Instant {
        *self.0.wait().await
    }
}
