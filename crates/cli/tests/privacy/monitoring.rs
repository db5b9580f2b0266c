//! Collects everything that monitoring shows an operator.

use std::fs;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use vireo_harness::network::{Network, NodeEndpoint};
use vireo_protocol::rpc::{EventKind, PublicRecord};

use super::{
    CLAIM_COUNT, Exposure, LEDGER_POLL_INTERVAL, LEDGER_TIMEOUT, OBSERVED_NODE,
    http::{create_console_url, fetch_text, get_metrics_url},
    read_ledger,
};

async fn fetch_in_background(url: String) -> Result<String> {
    tokio::task::spawn_blocking(move || fetch_text(&url)).await?
}

async fn fetch_console(network: &Network, path: &str, exposure: &mut Exposure) -> Result<Value> {
    let text = fetch_in_background(create_console_url(network, path)?).await?;
    let value = serde_json::from_str(&text)?;
    exposure.add_streams("console", [text.into_bytes()]);
    Ok(value)
}

pub async fn scrape_nodes(
    network: &Network,
    is_selected: fn(&NodeEndpoint) -> bool,
    exposure: &mut Exposure,
) -> Result<()> {
    for process in network.get_endpoints().list_processes().iter().filter(|process| is_selected(process.node))
    {
        let text = fetch_in_background(get_metrics_url(network, &process.name)?.to_owned()).await?;
        let is_standby = text.contains(r#"vireo_replica_state{state="standby"} 1"#);
        ensure!(
            is_standby || text.contains("vireo_transport_peers"),
            "{} exports only: {text}",
            process.name
        );
        exposure.add_streams("metrics", [text.into_bytes()]);
    }
    Ok(())
}

/// Reads the overview until it shows every claim as challenged.
pub async fn read_overview(network: &Network, exposure: &mut Exposure) -> Result<()> {
    let poll_overview = async {
        while fetch_console(network, "overview", exposure).await?["claims"]["challenged"] != CLAIM_COUNT {
            tokio::time::sleep(LEDGER_POLL_INTERVAL).await;
        }
        Ok(())
    };
    tokio::time::timeout(LEDGER_TIMEOUT, poll_overview)
        .await
        .context("the console shows too few challenges")?
}

/// Adds every node's metrics and log, and the console's pages of every block that has a record, public or not.
pub async fn add_final_outputs(network: &Network, exposure: &mut Exposure) -> Result<()> {
    scrape_nodes(network, |_| true, exposure).await?;
    for process in network.get_endpoints().list_processes() {
        exposure.add_streams("logs", [fs::read(network.get_layout().get_log_file(&process.name))?]);
    }
    let poll_disputes = async {
        while fetch_console(network, "overview", exposure).await?["disputes"][0]["kind"] != "claim_defended" {
            tokio::time::sleep(LEDGER_POLL_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(LEDGER_TIMEOUT, poll_disputes).await.context("the console lists no defence")??;
    network.pause_node(OBSERVED_NODE)?;
    network.wait_until_paused(OBSERVED_NODE)?;
    let blocks = read_ledger(network.get_layout(), OBSERVED_NODE)?;
    network.resume_node(OBSERVED_NODE)?;
    for (header, records) in blocks.into_iter().filter(|(_, records)| !records.is_empty()) {
        let kinds = records.iter().map(|record| PublicRecord::new(0, &record.event).kind);
        let expected_count = kinds.filter(|kind| kind.is_claim() || *kind == EventKind::TradeSettled).count();
        let mut offset = 0;
        loop {
            let page = fetch_console(network, &format!("blocks/{}?offset={offset}", header.height), exposure)
                .await?;
            match page["records"].as_array().context("a page has no list of records")?.len() {
                0 => break,
                record_count => offset += record_count,
            }
        }
        ensure!(
            offset == expected_count,
            "block {} lists {offset} records, expected {expected_count}",
            header.height
        );
    }
    Ok(())
}
