//! `vireo order venues`: shows or sets the venues that a member trusts with its orders, quotes and notes.

use anyhow::Result;
use vireo_protocol::VenueId;

use super::retry_call;
use crate::connection::MemberArguments;

#[derive(clap::Args)]
pub struct VenuesArguments {
    /// Trust only these venues, given by their numbers and separated by commas
    #[arg(long, value_name = "VENUES", value_delimiter = ',')]
    set: Vec<VenueId>,
    /// Remove the list, so that any venue may be used
    #[arg(long, conflicts_with = "set")]
    clear: bool,
    #[command(flatten)]
    caller: MemberArguments,
}

pub async fn run_command(VenuesArguments { set, clear, caller }: VenuesArguments) -> Result<()> {
    let member = &caller.member;
    let client = caller.load_network()?.connect_as_member(member).await?;
    let venues = if clear || !set.is_empty() {
        retry_call(async || client.set_venues(member.clone(), set.clone()).await).await?
    } else {
        retry_call(async || client.get_venues(member.clone()).await).await?
    };
    if venues.is_empty() {
        crate::output::print_text(&format!("{member} has no venue list, so any venue may be used"))?;
    } else {
        crate::output::print_text(&format!(
            "{member} trusts only these venues: {}",
            venues.iter().map(VenueId::to_string).collect::<Vec<_>>().join(",")
        ))?;
    }
    Ok(())
}
