//! Metrics, health checks, logs, alert rules and the console's API, on one network of real processes.

mod http;
mod support;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use serde_json::Value;
use vireo_harness::network::{Network, NetworkSpec, Profile, create_network};
use vireo_runtime::{LogFormat, MAX_LOG_FILE_BYTES, NodeConfig, Role, read_toml, write_toml};
use vireo_workload::Workload;

use self::http::{create_console_url, fetch_text, fetch_url, get_metrics_url};

use self::support::{EXECUTABLE, TIMEOUT, TestDirectory};

const MANUAL: &str = include_str!("../../../docs/operating/monitoring.md");
const ALERT_RULES: &str = include_str!("../../../deploy/prometheus/alerts.yml");
const UNTRUSTED_PEERS: &str = r#"vireo_transport_peers{trust="untrusted"}"#;

/// Repeats `check` until it succeeds, and returns its last error at the timeout.
fn retry_until_success<T>(mut check: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match check() {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(100)),
            result => return result,
        }
    }
}

/// Returns the URL of the node's metrics, which for a gateway are those of its active replica.
fn find_metrics_url<'a>(network: &'a Network, name: &str) -> Result<&'a str> {
    let is_active = |url: &&str| {
        fetch_text(url).is_ok_and(|text| text.contains(r#"vireo_replica_state{state="active"} 1"#))
    };
    let mut urls = network
        .get_endpoints()
        .get_node(name)?
        .replicas
        .iter()
        .filter_map(|replica| replica.metrics_url.as_deref());
    urls.find(is_active).map_or_else(|| get_metrics_url(network, name), Ok)
}

/// Returns each value by its name and labels.
fn scrape_node(network: &Network, name: &str) -> Result<BTreeMap<String, f64>> {
    let text = fetch_text(find_metrics_url(network, name)?)?;
    let samples = text.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
    samples.map(|(series, value)| Ok((series.to_owned(), value.parse()?))).collect()
}

fn wait_for_value(network: &Network, name: &str, series: &str, expected: f64) -> Result<()> {
    retry_until_success(|| {
        let actual = scrape_node(network, name)?.get(series).copied();
        ensure!(actual == Some(expected), "{series} of {name} is {actual:?}, expected {expected}");
        Ok(())
    })
}

fn fetch_health(network: &Network, name: &str, path: &str) -> Result<(u16, String)> {
    fetch_url(&find_metrics_url(network, name)?.replace("/metrics", path))
}

fn fetch_console(network: &Network, path: &str) -> Result<Value> {
    Ok(serde_json::from_str(&fetch_text(&create_console_url(network, path)?)?)?)
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("vireo_") || word.starts_with("process_")).collect()
}

fn check_exported_names(network: &Network) -> Result<()> {
    let mut series = BTreeSet::new();
    for node in &network.get_endpoints().nodes {
        assert_eq!(node.committee, node.role);
        wait_for_value(network, &node.name, "vireo_ready", 1.0)?;
        for path in ["/healthz", "/readyz"] {
            assert_eq!(fetch_health(network, &node.name, path)?, (200, "ready\n".into()), "{}", node.name);
        }
        let values = scrape_node(network, &node.name)?;
        assert!(values["process_resident_memory_bytes"] > 1e6 && values["vireo_ledger_height"] >= 1.0);
        series.extend(values.into_keys());
    }
    let exported: BTreeSet<_> = series.iter().flat_map(|series| list_metric_names(series)).collect();
    let unexported: Vec<_> =
        list_metric_names(ALERT_RULES).into_iter().filter(|name| !exported.contains(name)).collect();
    assert!(unexported.is_empty(), "alerts.yml names {unexported:?}, which no node exports");

    let is_histogram_part = |name: &str| name.ends_with("_seconds_sum") || name.ends_with("_seconds_count");
    let families =
        exported.iter().filter(|name| !is_histogram_part(name)).map(|name| name.trim_end_matches("_bucket"));
    let (families, documented) = (families.collect::<BTreeSet<_>>(), list_metric_names(MANUAL));
    let differences: Vec<_> = families.symmetric_difference(&documented).collect();
    assert!(differences.is_empty(), "docs/operating/monitoring.md and the nodes differ in {differences:?}");
    Ok(())
}

/// `trade_count` counts the settled rows of the replay's `trades.csv`.
fn check_trade_counts(network: &Network, trade_count: f64) -> Result<()> {
    retry_until_success(|| {
        let values = scrape_node(network, "settlement-7")?;
        let count_events = |kind| values[&format!(r#"vireo_ledger_events_total{{kind="{kind}"}}"#)];
        ensure!(count_events("trade_settled") + count_events("claim_settled") == trade_count, "{values:?}");
        ensure!(values[r#"vireo_claims{status="pending"}"#] == 0.0, "{values:?}");
        ensure!(values[r#"vireo_claim_deadline_seconds{status="challenged"}"#] == f64::INFINITY);
        ensure!(values["vireo_consensus_peers"] == 15.0 && values["vireo_disk_sync_seconds_count"] > 0.0);
        Ok(())
    })?;
    wait_for_value(
        network,
        "gateway-client-0",
        r#"vireo_gateway_trade_events_total{stage="settled"}"#,
        trade_count,
    )?;
    let mut certified_count = 0.0;
    for node in network.get_endpoints().nodes.iter().filter(|node| node.role == Role::Decision) {
        certified_count += scrape_node(network, &node.name)?["vireo_decision_certified_auctions_total"];
    }
    assert!(certified_count >= trade_count, "{certified_count} auctions made {trade_count} trades");
    Ok(())
}

fn check_console(network: &Network) -> Result<()> {
    wait_for_value(network, "decision-0-0", UNTRUSTED_PEERS, 0.0)?;
    let overview = retry_until_success(|| {
        let overview = fetch_console(network, "overview")?;
        let ready_count = overview.to_string().matches(r#""state":"ready""#).count();
        ensure!(overview["has_every_claim"] == true && ready_count == 49, "{overview}");
        ensure!(overview["venues"][1]["collateral"].is_object(), "{overview}");
        Ok(overview)
    })?;
    let metrics = scrape_node(network, "settlement-0")?;
    let free_claims = overview["venues"][1]["collateral"]["free_claims"].as_f64();
    assert_eq!(free_claims, Some(metrics[r#"vireo_venue_bond_free_claims{venue="1"}"#]));
    wait_for_value(network, "decision-0-0", UNTRUSTED_PEERS, 1.0)?;

    let records = overview["records"].as_array().unwrap();
    let settled =
        records.iter().find(|record| record["kind"] == "claim_settled").expect("a claim settled last");
    let (nullifier, height) = (settled["nullifier"].as_str().unwrap(), settled["height"].as_u64().unwrap());
    // With `from`, the console scans the blocks without the nodes' index.
    for query in ["", "?from=1"] {
        let blocks = fetch_console(network, &format!("nullifiers/{nullifier}{query}"))?["blocks"].clone();
        let find_record = |kind: &str| {
            let mut records =
                blocks.as_array().unwrap().iter().flat_map(|page| page["records"].as_array().unwrap());
            records
                .find(|record| record["kind"] == kind)
                .unwrap_or_else(|| panic!("no {kind} is in {blocks}"))
        };
        let accepted = find_record("claim_accepted").as_object().unwrap();
        let fields = std::collections::BTreeSet::from_iter(accepted.keys().map(String::as_str));
        assert_eq!(
            fields,
            ["deadline_ms", "height", "index", "kind", "nullifier", "venue", "wall_time_ms"].into()
        );
        assert_eq!(accepted["nullifier"], nullifier);
        assert_eq!(find_record("claim_settled")["height"], height);
        assert_eq!(blocks[0]["certificate"]["signers"].as_array().unwrap().len(), 11);
    }
    let page = fetch_console(network, &format!("blocks/{height}?offset={}", settled["index"]))?;
    assert_eq!(page["records"][0]["nullifier"], nullifier);
    let absent = fetch_console(network, &format!("nullifiers/{}", "0".repeat(64)))?;
    assert_eq!(absent["blocks"], serde_json::json!([]));
    for (path, expected_status) in [
        ("blocks/0", 404),
        ("blocks/18446744073709551615", 404),
        ("blocks/-1", 400),
        ("blocks/1?offset=x", 400),
        ("blocks/1?offset=18446744073709551615", 200),
        ("nullifiers/abc", 400),
    ] {
        let (status, body) = fetch_url(&create_console_url(network, path)?)?;
        assert_eq!(status, expected_status, "{path}: {body}");
    }
    Ok(())
}

/// The node restarts on a full log file while every peer is paused, so it is live and cannot become ready.
fn check_restart(network: &Network) -> Result<()> {
    let (name, layout) = ("instruction-1-4", network.get_layout());
    let (config_file, log_file) = (layout.get_config_file(name), layout.get_log_file(name));
    network.kill_node(name)?;
    write_toml(&config_file, &NodeConfig { log_format: Some(LogFormat::Json), ..read_toml(&config_file)? })?;
    fs::File::options().write(true).open(&log_file)?.set_len(MAX_LOG_FILE_BYTES)?;
    let settlement_nodes =
        || network.get_endpoints().nodes.iter().filter(|node| node.role == Role::Settlement);
    settlement_nodes().try_for_each(|node| network.pause_node(&node.name))?;
    settlement_nodes().try_for_each(|node| network.wait_until_paused(&node.name))?;
    network.restart_node(name)?;
    retry_until_success(|| {
        ensure!(fetch_health(network, name, "/readyz")? == (503, "catching-up\n".into()));
        Ok(())
    })?;
    assert_eq!(fetch_health(network, name, "/healthz")?.0, 200);
    settlement_nodes().try_for_each(|node| network.resume_node(&node.name))?;
    wait_for_value(network, name, "vireo_ready", 1.0)?;

    assert_eq!(fs::metadata(log_file.with_added_extension("1"))?.len(), MAX_LOG_FILE_BYTES);
    let events = fs::read_to_string(&log_file)?
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<Vec<Value>, _>>()?;
    assert!(events.iter().any(|event| event["message"] == "starting" && event["name"] == name), "{events:?}");
    Ok(())
}

#[test]
fn observe_a_network_through_metrics_health_checks_logs_and_the_console() -> Result<()> {
    let (directory, executable) = (TestDirectory::new(), Path::new(EXECUTABLE));
    directory.run_vireo(
        "workload generate workload --rate 20 --seconds 2 --dealers 3 --clients 4 --instruments 5 \
         --challenge-window-ms 3000",
    );
    let workload = Workload::load(&directory.get_path("workload"))?;
    let spec = NetworkSpec::from_workload(Profile::Small, &workload);
    // Dropping the runtime closes the launcher's connections, which would count as untrusted peers.
    let network = tokio::runtime::Runtime::new()?.block_on(async {
        create_network(&directory.get_path("network"), &spec, executable).await?;
        Network::start(&directory.get_path("network"), executable).await
    })?;
    directory.run_vireo("replay workload --output output --network network");
    let trades = fs::read_to_string(directory.get_path("output/trades.csv"))?;
    let settled_rows = trades.lines().filter(|row| row.split(',').any(|cell| cell == "settled"));
    let order_ids: BTreeSet<_> = settled_rows.map(|row| row.split(',').next()).collect();
    assert!(!order_ids.is_empty(), "{trades}");

    check_trade_counts(&network, order_ids.len() as f64)?;
    check_console(&network)?;
    check_exported_names(&network)?;
    check_restart(&network)?;
    // Nobody has looked at the console since `check_console`, so it disconnects.
    wait_for_value(&network, "decision-0-0", UNTRUSTED_PEERS, 0.0)
}

#[test]
fn give_each_alert_rule_a_runbook_entry() {
    let list_values = |prefix| {
        ALERT_RULES.lines().filter_map(move |line| line.trim().strip_prefix(prefix)).map(str::to_owned)
    };
    let alerts: Vec<_> = list_values("- alert: ").collect();
    let entries: Vec<_> = MANUAL
        .lines()
        .filter_map(|line| line.strip_prefix("### "))
        .filter(|title| title.starts_with("Vireo"))
        .collect();
    assert!(!alerts.is_empty());
    assert_eq!(alerts, entries);
    let links: Vec<_> =
        alerts.iter().map(|alert| format!("docs/operating/monitoring.md#{}", alert.to_lowercase())).collect();
    assert_eq!(list_values("runbook: ").collect::<Vec<_>>(), links);
}
