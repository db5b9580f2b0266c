//! The commands with which a member trades, pays and reconciles.

pub mod credit;
pub mod file_totals;
pub mod obligations;
mod order_file;
mod order_tables;
pub mod orders;
mod respelled_orders;
pub mod statement;
pub mod terms;
pub mod trades;
pub mod users;
mod venues;
pub mod wallet;

use std::time::Duration;

use vireo_gateway::api::{ApiError, GatewayClient, Scope};
use vireo_market::MemberId;

/// Precedes the first effect of a command that then reads the result, so that a missing scope changes nothing.
async fn require_read_scope(client: &GatewayClient, member: &MemberId) -> Result<(), ApiError> {
    client.check_scope(member.clone(), Scope::Read).await
}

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
