//! The credit lines of a new sandbox.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use vireo_gateway::api::{ApiError, CreditLimit};
use vireo_market::{Currency, MAX_VALUE_DAYS};

use super::{AUTOMATIC_DEALERS, CLIENTS, MANUAL_DEALERS, connect_member, parse_constant};
use crate::network::{MemberEndpoint, Network};

/// In US dollars, for each counterparty.
const MAX_OPEN_VALUE: u64 = 1_000_000_000;

/// Lets each client grant credit to every dealer, and each automatic dealer to every client.
///
/// A manual dealer grants none, since its program may not know the statuses and events of netted trades.
pub async fn grant_sandbox_credit(network: &Network) -> Result<()> {
    let (endpoints, currency) = (network.get_endpoints(), parse_constant::<Currency>("USD"));
    let limit = CreditLimit {
        currency,
        max_open_value: MAX_OPEN_VALUE * 10u64.pow(currency.get_minor_digits()),
        max_tenor_days: MAX_VALUE_DAYS as u16,
        max_overdue_value: None,
    };
    let grant_credit = async |member: &MemberEndpoint| {
        let counterparties = match member.id.as_str() {
            id if CLIENTS.contains(&id) => [AUTOMATIC_DEALERS, MANUAL_DEALERS].concat(),
            id if AUTOMATIC_DEALERS.contains(&id) => CLIENTS.to_vec(),
            _ => return Ok(()),
        };
        let limits = BTreeMap::from_iter(counterparties.into_iter().map(|id| (parse_constant(id), limit)));
        let client = connect_member(endpoints, member).await?;
        loop {
            match client.set_credit_limits(member.id.clone(), limits.clone()).await {
                Err(ApiError { retry_after_ms: Some(delay_ms), .. }) => {
                    tokio::time::sleep(Duration::from_millis(delay_ms.into())).await;
                }
                result => {
                    break result
                        .map(drop)
                        .with_context(|| format!("cannot set the credit of {}", member.id));
                }
            }
        }
    };
    try_join_all(endpoints.members.iter().map(grant_credit)).await.map(drop)
}
