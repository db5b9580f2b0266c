//! `vireo market`: the members, instruments and business date as a directory knows them.

use anyhow::Result;
use serde_json::json;
use vireo_market::Market;
use vireo_market_sync::{MarketStore, UpdatesFile};

use crate::{
    connection::{MemberArguments, NetworkArguments},
    output::OutputFormat,
};

#[derive(clap::Subcommand)]
pub enum MarketCommand {
    /// Show the market as this directory and its nodes know it
    Show {
        #[command(flatten)]
        network: NetworkArguments,
        #[command(flatten)]
        format: OutputFormat,
    },
    /// Save the market's updates from a member's gateway, for a directory in which no gateway or issuer runs
    Fetch {
        #[command(flatten)]
        caller: MemberArguments,
        #[command(flatten)]
        format: OutputFormat,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_command(command: MarketCommand) -> Result<()> {
    match command {
        MarketCommand::Show { network, format } => {
            print_market(&network.load_network()?.load_market()?, format)
        }
        MarketCommand::Fetch { caller, format } => {
            let network = caller.network.load_network()?;
            let client = network.connect_as_member(&caller.member).await?;
            let market = client.update_market(network.load_market()?).await?;
            UpdatesFile::in_directory(network.layout.get_directory()).save_market(&market)?;
            print_market(&market, format)
        }
    }
}

fn print_market(market: &Market, format: OutputFormat) -> Result<()> {
    let suspended_members: Vec<_> =
        market.members.iter().filter(|member| member.is_suspended).map(|member| member.id.as_str()).collect();
    let (update_count, member_count, instrument_count) =
        (market.get_sequence(), market.members.len(), market.instruments.len());
    let json = json!({
        "update_count": update_count,
        "settlement_date": market.settlement_date,
        "member_count": member_count,
        "instrument_count": instrument_count,
        "suspended_members": suspended_members,
    });
    let text = format!(
        "Updates:         {update_count}\nSettlement date: {}\nInstruments:     {instrument_count}\n\
         Members:         {member_count}\nSuspended:       {}",
        market.settlement_date,
        if suspended_members.is_empty() { "none".to_owned() } else { suspended_members.join(", ") }
    );
    format.print_result(&json, &text)
}
