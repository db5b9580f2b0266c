//! The commands with which a member trades, pays and reconciles.

pub mod file_totals;
mod order_file;
mod order_tables;
pub mod orders;
mod respelled_orders;
pub mod statement;
pub mod terms;
pub mod trades;
mod venues;
pub mod wallet;

use std::time::Duration;

use vireo_gateway::api::ApiError;

/// Repeats a call for as long as the gateway asks for a retry. Every call is idempotent.
async fn retry_call<T>(call: impl AsyncFn() -> Result<T, ApiError>) -> Result<T, ApiError> {
    loop {
        match call().await {
            Err(ApiError { retry_after_ms: Some(delay_ms), .. }) => {
                tokio::time::sleep(Duration::from_millis(delay_ms.into())).await;
            }
            result => return result,
        }
    }
}
